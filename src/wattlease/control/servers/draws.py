"""What each server draws under a given cap, with its job running, paused or gone."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, between, pick, select
from wattlease.control.frozen import derived
from wattlease.control.groups import Groups
from wattlease.control.remembered import remembered
from wattlease.control.servers.ripple import Pulses, clipped_slice
from wattlease.control.servers.stops import StopCurve
from wattlease.model.draws import level_under_cap_w
from wattlease.model.slices import PERIOD_S


class _Residue(NamedTuple):
    """What is left of a paused job's draw."""

    base_w: Floats
    span_w: Floats
    """How far a slice would take it above that, with no cap."""
    run_s: Floats
    """For how long in each period it draws as if running."""


@dataclass(frozen=True, eq=False)
class Draws:
    """What each server draws under a given cap. A level is the mean over a swing or a slice."""

    rest_w: Floats
    """With no job at work on it."""
    low_w: Floats
    high_w: Floats
    capless: Mask
    """Its cap is not working, by its own meter."""
    blind: Mask
    """It cannot be metered or controlled, so it offers nothing."""
    empty: Mask
    """No process of a job is there, so a pause leaves it at rest."""
    duty: Floats
    phase_s: Floats
    stop: StopCurve
    settle_s: float
    """How long a draw takes to follow a stop or a resume, once that has taken hold."""
    least_left: Floats | None = None
    """What a stop was seen to leave, where `stop.left` allows for tenants that may draw more."""
    overshoot: float = 0.0
    """The share by which a slice passes what the server would draw if it ran all the time."""

    def __getitem__(self, servers: Ints) -> "Draws":
        """Of only these servers."""
        watts = (pick(each, servers) for each in (self.rest_w, self.low_w, self.high_w))
        rest_w, low_w, high_w = watts
        capless, blind, empty = (pick(x, servers) for x in (self.capless, self.blind, self.empty))
        duty, phase_s = pick(self.duty, servers), pick(self.phase_s, servers)
        stop = StopCurve(*(pick(each, servers) for each in self.stop))
        least_left = None if self.least_left is None else pick(self.least_left, servers)
        stopping = duty, phase_s, stop, self.settle_s, least_left, self.overshoot
        return Draws(rest_w, low_w, high_w, capless, blind, empty, *stopping)

    def beside_unsliced(self, share: Floats) -> "Draws":
        """With this share of each server's draw going on through a stop, if that is more."""
        if not share.any():
            return self
        stop = self.stop._replace(left=np.maximum(self.stop.left, share))
        return replace(self, stop=stop, least_left=self.with_quiet_tenants.stop.left)

    @property
    def with_quiet_tenants(self) -> "Draws":
        """As if unsliced tenants drew only what was seen. Slices and resumes then rise most."""
        return self if self.least_left is None else self._with_quiet_tenants

    @derived
    def _with_quiet_tenants(self) -> "Draws":
        left = np.minimum(self.stop.left, 1.0 if self.least_left is None else self.least_left)
        return replace(self, stop=self.stop._replace(left=left), least_left=None)

    @derived
    def as_rated(self) -> "Draws":
        """As if every stop did all that the site file says, whatever has been measured."""
        return replace(self, stop=StopCurve(*np.zeros_like(self.stop)))

    def with_capless(self, capless: Mask) -> "Draws":
        """As if just these servers' caps had failed."""
        return self._with_capless(capless) if (capless != self.capless).any() else self

    @remembered
    def _with_capless(self, capless: Mask) -> "Draws":
        return replace(self, capless=capless.copy())

    def running_w(self, cap_w: Floats) -> Floats:
        return level_under_cap_w(self.low_w, self.high_w, self._in_effect_w(cap_w))

    def stopped_w(self, cap_w: Floats) -> Floats:
        """While a lease says pause: what a stop leaves, and the mean of its slices."""
        return self.rest_w if self._stops_fully else self._with_residue_w(cap_w)

    @remembered
    def level_w(self, cap_w: Floats, run: Mask) -> Floats:
        """With its job running, or else paused."""
        if (run := run | self.blind).all():
            return self.running_w(cap_w)
        # Running servers' caps change often. Without them, the stopped levels are remembered.
        return select(run, self.running_w(cap_w), self.stopped_w(cap_w * ~run))

    def occupied_w(self, cap_w: Floats, busy: Mask) -> Floats:
        """With its job running, or else gone."""
        return select(busy | self.blind, self.running_w(cap_w), self.rest_w)

    def swing_w(self, cap_w: Floats, run: Mask) -> Floats:
        """How far a job goes either side of its level. A sliced one swings while it runs."""
        swing_w = (between(self._in_effect_w(cap_w), self.low_w, self.high_w) - self.low_w) / 2
        share = run | self.blind
        return swing_w * (np.maximum(share, self.running_share) if self.sliced.any() else share)

    @derived
    def running_share(self) -> Floats:
        """Of the time for which a paused server draws as if running."""
        sliced_s = self.duty * PERIOD_S + self.stop.overrun_s + self.settle_s
        return np.minimum(sliced_s / PERIOD_S, 1) * self.sliced

    @derived
    def sliced(self) -> Mask:
        """A pause leaves its job running in slices."""
        return (self.duty > 0) & ~self.empty

    def trough_w(self, cap_w: Floats) -> Floats:
        """The least that a paused server draws: between slices, if it has any."""
        if self._stops_fully:
            return self.rest_w
        base_w, height_w, length_s, _ = self._slice(self._residue, cap_w)
        return base_w + height_w * (length_s >= PERIOD_S)

    def above_mean_w(self, cap_w: Floats, stopped_s: Floats) -> Floats:
        """How far a sliced server is over `stopped_w`, this long after a slice was told to end."""
        if self._stops_fully:
            return np.zeros_like(self.rest_w)
        _, height_w, length_s, edge_s = self._slice(self._residue, cap_w)
        since_s = (stopped_s + self.duty * PERIOD_S) % PERIOD_S
        rises, falls, fell = (
            np.clip((since_s - at_s) / np.maximum(edge_s, 1e-3), 0, 1)
            for at_s in (0, length_s, length_s - PERIOD_S)
        )
        above_w: Floats = height_w * (rises - falls + 1 - fell - length_s / PERIOD_S)
        return above_w

    def pulses(self, units: Groups, cap_w: Floats, paused: Mask) -> Pulses:
        """By job: the slices of these servers under these caps, at their tallest."""
        return self.with_quiet_tenants.pulses_over_level(units, cap_w, paused)

    def pulses_over_level(self, units: Groups, cap_w: Floats, paused: Mask) -> Pulses:
        """The slices that go with `level_w`, and so the ones to add to it for a peak.

        Busy unsliced tenants raise the draw between slices, which leaves the slices less tall. A
        taller slice would have a deeper gap after it, and that would hide the peaks of others.
        """
        if self._stops_fully:
            return Pulses(*np.zeros((4, units.count)))
        slicing = paused & self.sliced & ~self.blind
        return self._pulses(units, cap_w * slicing, slicing)

    @remembered
    def _pulses(self, units: Groups, cap_w: Floats, slicing: Mask) -> Pulses:
        # The ripple is highest at the top of a swing.
        swing_w = (self.high_w - self.low_w) / 2 * self.sliced
        residue = self._residue._replace(span_w=self._residue.span_w + swing_w)
        _, height_w, length_s, edge_s = self._slice(residue, cap_w)
        height_w *= slicing & (length_s < PERIOD_S)
        total_w = units.sum(height_w)
        length_s, edge_s = (
            units.sum(height_w * each_s) / np.maximum(total_w, 1e-9)
            for each_s in (length_s, edge_s)
        )
        return Pulses(self.phase_s[units.heads], length_s, edge_s, total_w)

    @remembered
    def _with_residue_w(self, cap_w: Floats) -> Floats:
        base_w, height_w, length_s, _ = self._slice(self._residue, cap_w)
        return base_w + height_w * (length_s * (1 / PERIOD_S))

    def _in_effect_w(self, cap_w: Floats) -> Floats:
        return np.maximum(cap_w, self._uncappable_w)

    @derived
    def _uncappable_w(self) -> Floats:
        """What no cap takes: its draw at rest, or all of its draw if its cap has failed."""
        return select(self.capless, self.high_w, self.rest_w)

    @derived
    def _stops_fully(self) -> bool:
        """Every pause goes all the way to rest."""
        return not (self.sliced.any() or self.stop.left.any())

    @derived
    def _residue(self) -> _Residue:
        busy_w = (self.low_w + self.high_w) / 2
        base_w = self.rest_w + (busy_w - self.rest_w) * (self.stop.left * ~self.empty)
        run_s = np.minimum(self.duty * PERIOD_S + self.stop.overrun_s, PERIOD_S)
        return _Residue(base_w, (busy_w - base_w) * self.sliced, run_s)

    def _slice(self, residue: _Residue, cap_w: Floats) -> tuple[Floats, Floats, Floats, Floats]:
        """Its base and its pulse's height, length and edge."""
        cap_w = self._in_effect_w(cap_w)
        base_w = np.minimum(residue.base_w, cap_w)
        length_s, edge_s, height_w = clipped_slice(
            residue.span_w, cap_w - base_w, residue.run_s, self.settle_s
        )
        if self.overshoot:
            # A limiter makes up for the gaps, but never takes the mean past that of a running job.
            spare_w = height_w * (PERIOD_S / length_s.clip(1e-3) - 1)
            height_w = height_w + np.minimum(self.overshoot * (base_w + height_w), spare_w)
        return base_w, height_w, length_s, edge_s
