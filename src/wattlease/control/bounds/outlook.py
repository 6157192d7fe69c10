"""Where each server's draw can be from now on, if it is given no further order.

Most servers are at rest at the highest level that they reported or were granted. The few that are
*moving* are still falling after an order, will lapse because they are silent, or are running on to
a safe point at which they pause. Only those need their course worked out.
"""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, between, excess
from wattlease.control.bounds.failed_caps import CapRisk, likely_failures_w
from wattlease.control.bounds.sums import ScopeSums
from wattlease.control.frozen import derived, freeze
from wattlease.control.remembered import remembered
from wattlease.control.servers.envelope import Envelope
from wattlease.model.draws import cap_left, failed_cap_chance, stop_left
from wattlease.model.timing import LeaseTime


class Prospect(NamedTuple):
    levels_w: ScopeSums
    """With the expected share of the risk."""
    risk: CapRisk


class Outlook:
    def __init__(self, envelope: Envelope) -> None:
        self._envelope, self._ratings = envelope, envelope.inventory.ratings
        self._prospects: dict[LeaseTime, Prospect] = {}
        failed_w = envelope.most_w(np.maximum(envelope.changes.proved_cap_w, envelope.top_cap_w))
        self._unproved_w = excess(failed_w - envelope.top_w)
        """What it would add if no cap has taken since its meter last proved one."""
        self._changed_s = (envelope.standing.now - envelope.changes.at).astype(np.float32)
        self._moving = _Moving.of(envelope, failed_w)

    def at(self, at: LeaseTime) -> Prospect:
        if at not in self._prospects:
            self._prospects[at] = self._prospect(at)
        return self._prospects[at]

    @remembered
    def sudden_failure_w(self, scope: int) -> float:
        """The most that one cap which commonly fails can add just now, at the top of a slice."""
        risk = self.at(self._envelope.standing.now).risk
        common = risk.common(scope)
        most_w = np.maximum(risk.extra_w[common], self._over_cap_in_slice_w(common))
        return float((most_w - risk.expected_w[common]).max(initial=0))

    def failed_slices_w(self, scope: int) -> float:
        """The same for as many such caps as may fail together. Their slices' tops can coincide."""
        draws, risk = self._envelope.draws, self.at(self._envelope.standing.now).risk
        if not draws.sliced[common := risk.common(scope)].any():
            return 0.0
        in_slice_w = self._over_cap_in_slice_w(common) * (1 + draws.overshoot)
        beyond_w = np.maximum(risk.extra_w[common], in_slice_w) - risk.expected_w[common]
        return likely_failures_w(beyond_w, np.broadcast_to(risk.chance, draws.sliced.shape)[common])

    def _over_cap_in_slice_w(self, servers: Ints) -> Floats:
        draws = self._envelope.draws
        return (draws.high_w[servers] - self._envelope.top_cap_w[servers]) * draws.sliced[servers]

    @derived
    def late_w(self) -> Floats:
        """What the levels leave out just now, since it is gone once a cap or a slice settles."""
        envelope, now = self._envelope, self._envelope.standing.now
        late_w = np.zeros(envelope.inventory.count, np.float32)
        if moving := self._moving:
            late_w[moving.servers] = moving.late_w()
        if len(new := np.flatnonzero(envelope.unsettled_slices)):
            top_w = np.minimum(envelope.draws.high_w[new], envelope.changes.falling_cap_w(new, now))
            # The ripple has these slices at their uncapped height, so their means must match.
            in_slices_w = envelope.most_w(envelope.inventory.peak_w)[new]
            top_w = np.where(envelope.newly_sliced[new], top_w, in_slices_w)
            late_w[new] += excess(top_w - self.at(now).levels_w.values[new])
        if (draws := envelope.draws).overshoot and draws.sliced.any():
            # Slices that may fill their period have no pulse in the ripple, yet can overshoot.
            full = draws.running_share * (1 + draws.overshoot) > 1
            late_w += draws.overshoot * draws.high_w * (full & ~envelope.standing.running)
        return late_w

    @derived
    def swing_w(self) -> Floats:
        """How far it may be from its level just now: a cap or a stop ends a swing as it bites."""
        envelope = self._envelope
        swing_w = envelope.draws.swing_w(envelope.top_cap_w, envelope.top_run)
        if moving := self._moving:
            swing_w[moving.servers] = moving.swing_w()
        return swing_w

    def _prospect(self, at: LeaseTime) -> Prospect:
        envelope = self._envelope
        level_w, extra_w = envelope.top_w.copy(), self._unproved_w.copy()
        chance = failed_cap_chance(self._ratings, self._changed_s + (at - envelope.standing.now))
        if moving := self._moving:
            servers = moving.servers
            took_w, worst_w, lapse_chance = moving.at(at)
            level_w[servers], extra_w[servers] = took_w, worst_w - took_w
            chance[servers] = np.maximum(chance[servers], lapse_chance)
        if len(covered := np.flatnonzero(envelope.covered & ~envelope.standing.off)):
            # No order of ours takes this away, so it is no part of `top_w`.
            read_w = envelope.server_table.readings["draw_w"][covered]
            level_w[covered] = np.maximum(level_w[covered], read_w)
        risk = CapRisk(envelope.inventory.scopes, extra_w, chance)
        return Prospect(ScopeSums(risk.scopes, freeze(level_w + risk.expected_w)), risk)


class _Moving:
    """Arrays have one element for each of `servers`."""

    @classmethod
    def of(cls, envelope: Envelope, failed_w: Floats) -> "_Moving | None":
        standing, changes, copying = envelope.standing, envelope.changes, envelope.copying
        was_w = changes.was_w.copy()
        room_w = changes.proved_cap_w[copying] - was_w[copying]
        was_w[copying] += between(room_w, 0, envelope.inventory.checkpoint_w[copying])
        falling = ~envelope.verified & (np.maximum(was_w, failed_w) > envelope.top_w)
        servers = np.flatnonzero(falling | standing.silent | standing.pausing)
        return cls(envelope, servers, was_w[servers], failed_w[servers]) if len(servers) else None

    def __init__(self, envelope: Envelope, servers: Ints, was_w: Floats, failed_w: Floats) -> None:
        """`was_w` is the level at which its last change began."""
        standing = envelope.standing
        self.servers, self._envelope, self._failed_w = servers, envelope, failed_w
        self._ratings, self._now = envelope.inventory.ratings, standing.now
        self._draws, self._top_w = envelope.draws[servers], envelope.top_w[servers]
        self._changed_at = envelope.changes.at[servers] - envelope.changes.head_start_s[servers]
        self._proved_cap_w = envelope.changes.proved_cap_w[servers]
        self._lapse_at = np.where(standing.silent[servers], envelope.lapse_at[servers], np.inf)
        self._leaseless_w = envelope.leaseless_w[servers] if standing.silent.any() else self._top_w
        self._stopped_w = self._draws.stopped_w(envelope.loosest_cap_w[servers])
        """Where a stop leaves it, before the cap that came with the stop has had any effect."""
        fall_w = excess(was_w - self._top_w) * ~envelope.verified[servers]
        self._by_stop_w = between(was_w - self._stopped_w, 0, fall_w) * ~standing.running[servers]
        self._by_cap_w = fall_w - self._by_stop_w

    def at(self, at: LeaseTime) -> tuple[Floats, Floats, Floats]:
        """Its level if its caps work, its level if they fail, and the chance that a lapse fails."""
        ratings, elapsed_s = self._ratings, at - self._changed_at
        took_w, failed_w = self._after_stop_w(elapsed_s)
        worst_w = np.maximum(took_w + self._by_cap_w, failed_w)
        took_w = took_w + self._by_cap_w * cap_left(ratings, elapsed_s)
        lapsed_s = at - self._lapse_at
        lapsing_w = excess(took_w - self._leaseless_w) * (1 - cap_left(ratings, lapsed_s))
        took_w -= lapsing_w
        if self._envelope.standing.pausing.any():
            paused_w = self._at_safe_point_w(at)
            took_w, worst_w = np.minimum(took_w, paused_w), np.minimum(worst_w, paused_w)
        return took_w, worst_w, failed_cap_chance(ratings, lapsed_s) * (lapsing_w > 0)

    def late_w(self) -> Floats:
        """A cap starts to fall from the most that the job can want, so it bites a little late."""
        envelope, draws, servers = self._envelope, self._draws, self.servers
        most_w = draws.high_w + envelope.inventory.checkpoint_w[servers]
        above_w = np.minimum(self._proved_cap_w, most_w)
        above_w -= np.minimum(self._proved_cap_w, (draws.low_w + draws.high_w) / 2)
        above_w *= np.maximum(envelope.top_run[servers], draws.running_share)
        lapsed = self._lapse_at < self._now
        since = np.where(lapsed, self._lapse_at, self._changed_at)
        left = cap_left(self._ratings, self._now - since)
        fall_w = np.where(lapsed, self._top_w - self._leaseless_w, self._by_cap_w)
        return np.minimum(above_w * left, fall_w * (1 - left))

    def swing_w(self) -> Floats:
        envelope, servers, now = self._envelope, self.servers, self._now
        cap_w = np.maximum(
            envelope.top_cap_w[servers], envelope.changes.falling_cap_w(servers, now)
        )
        lapsed = self._lapse_at + self._ratings.cap_settle_s < now
        cap_w = np.where(lapsed, np.minimum(cap_w, envelope.inventory.safe_cap_w[servers]), cap_w)
        stopping = self._by_stop_w * self._unstopped(now - self._changed_at) > 0
        return self._draws.swing_w(cap_w, envelope.top_run[servers] | stopping)

    def _after_stop_w(self, elapsed_s: Floats) -> tuple[Floats, Floats]:
        """With what is left of a stop's fall: under its last cap, and under its last proved one.

        What the job wants falls in a straight line, and a cap hides the first part of that.
        """
        top_w, by_stop_w = self._top_w, self._by_stop_w
        if not by_stop_w.any():
            return top_w, self._failed_w
        wanted_w = (self._draws.high_w - top_w) * self._unstopped(elapsed_s)
        unhidden_w = top_w + wanted_w * (by_stop_w > 0)
        took_w = top_w + between(wanted_w, 0, by_stop_w)
        took_w = np.where(self._draws.capless, np.maximum(took_w, unhidden_w), took_w)
        return took_w, np.maximum(self._failed_w, np.minimum(unhidden_w, self._proved_cap_w))

    def _at_safe_point_w(self, at: LeaseTime) -> Floats:
        """Infinite unless it was running on to a safe point, and will surely have got there."""
        standing, servers = self._envelope.standing, self.servers
        paused_by = standing.paused_by[servers]
        sure = (paused_by < at) & ~(standing.overdue | standing.rising | standing.doubted)[servers]
        left = self._unstopped(at - np.where(sure, paused_by, self._now))
        paused_w = self._stopped_w + (self._draws.high_w - self._stopped_w) * left
        return np.where(sure, paused_w, np.inf)

    def _unstopped(self, elapsed_s: Floats) -> Floats:
        return stop_left(self._ratings, elapsed_s - self._draws.stop.lag_s)
