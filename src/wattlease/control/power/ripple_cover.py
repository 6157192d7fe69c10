"""What slices add to a floor: their ripple, and the spare gangs that would fill a gap in them."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Ints, excess
from wattlease.control.servers.ripple import Pulses
from wattlease.model.site import TARGET_SLACK
from wattlease.model.slices import PERIOD_S


@dataclass(frozen=True)
class SpareCover:
    """What spare gangs draw beyond their slices, now or once any jobs of one server have ended.

    Their end calls for more spares, and frees only what their own slices drew. The floor has the
    difference from the start, so that it does not rise when they go.
    """

    gain_w: Floats
    """By job: what slices take from a gang, beyond its cap."""
    lone_w: Floats
    """By job: what the end of a sliced job of one server frees."""
    share: float
    most_share: float
    """Of the gangs that are spares: now, and with no job of one server left."""
    most_w: float
    """What it would cost to slice no gang at all."""

    @property
    def power_w(self) -> float:
        return float(self.after_parking_w(np.zeros(0, np.intp))[0])

    def after_parking_w(self, rows: Ints) -> Floats:
        """With the first 0, 1, ... of these jobs gone."""
        gain_w, lone_w = (
            x.sum() - np.append(0.0, np.cumsum(x[rows])) for x in (self.gain_w, self.lone_w)
        )
        spare_w = np.maximum(self.share * gain_w, self.most_share * gain_w - lone_w)
        return excess(np.minimum(spare_w, self.most_w))


@dataclass(frozen=True)
class RippleCover:
    """A ripple has no mean, so it may use the target's slack."""

    pulses: Pulses
    """By job, under the lowest cap."""
    top_w: float
    """The ripple's peak, which is highest before the caps have settled."""
    cut_w: float
    """What it costs if the servers that are cut off would all have been between slices."""
    most_w: float
    """The largest ripple, from peak to trough, that the ramp limit allows."""
    spares: SpareCover | None

    def over_w(self, mean_w: float) -> float:
        return float(_beyond_slack_w(self.top_w + self.cut_w, mean_w))

    def after_parking_w(self, rows: Ints, mean_w: Floats, sizes: Floats, cut_off: int) -> Floats:
        """With the first 0, 1, ... of these jobs gone. Those that are left may be less even.

        Each of `cut_off` silent servers may also keep a gang of these `sizes` from going.
        The result has the spares in it, and `mean_w` does not.
        """
        spare_w = self.spares.after_parking_w(rows) if self.spares else 0.0
        mean_w = mean_w + spare_w
        gone, whole_w = self.pulses[rows], self.pulses.ripple_w()
        left_w = whole_w - np.cumsum(gone.each_w(), axis=0)
        # A cut-off server's gap is no deeper than its pulse is high.
        heights_w = self.pulses.height_w.sum() - np.cumsum(gone.height_w)
        unsettled_w = self.top_w - whole_w.max()
        peak_w = left_w.max(axis=1) + np.minimum(self.cut_w + unsettled_w, heights_w)
        kept_w = gone.height_w * (1 - gone.length_s / PERIOD_S) * (1 - 1 / sizes)
        peak_w += np.minimum(np.cumsum(kept_w), cut_off * np.maximum.accumulate(kept_w))
        over_w = _beyond_slack_w(peak_w, mean_w[1:])
        over_w = np.where(
            np.ptp(left_w, axis=1) > np.maximum(self.most_w, np.ptp(whole_w)), NEVER, over_w
        )
        return np.append(self.over_w(mean_w[0]), over_w) + spare_w


def _beyond_slack_w(peak_w: Floats | float, mean_w: Floats | float) -> Floats:
    over_w: Floats = np.maximum(peak_w - TARGET_SLACK * mean_w, 0) / (1 + TARGET_SLACK)
    return over_w
