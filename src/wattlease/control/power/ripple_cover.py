"""What the slices' ripple adds to a floor. It has no mean, so it may use the target's slack."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Ints
from wattlease.control.servers.ripple import Pulses
from wattlease.model.site import TARGET_SLACK
from wattlease.model.slices import PERIOD_S


@dataclass(frozen=True)
class RippleCover:
    pulses: Pulses
    """By job, under the lowest cap."""
    top_w: float
    """The ripple's peak, which is highest before the caps have settled."""
    cut_w: float
    """What it costs if the servers that are cut off would all have been between slices."""
    most_w: float
    """The largest ripple, from peak to trough, that the ramp limit allows."""

    def over_w(self, mean_w: float) -> float:
        return float(_beyond_slack_w(self.top_w + self.cut_w, mean_w))

    def after_parking_w(self, rows: Ints, mean_w: Floats, sizes: Floats, cut_off: int) -> Floats:
        """With the first 0, 1, ... of these jobs gone. Those that are left may be less even.

        Each of `cut_off` silent servers may also keep a gang of these `sizes` from going.
        """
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
        return np.append(self.over_w(mean_w[0]), over_w)


def _beyond_slack_w(peak_w: Floats | float, mean_w: Floats | float) -> Floats:
    over_w: Floats = np.maximum(peak_w - TARGET_SLACK * mean_w, 0) / (1 + TARGET_SLACK)
    return over_w
