"""Where each server's draw can be from now on, if it is given no further order.

Most servers are at rest at the highest level that they reported or were granted. The few that are
*moving* are still falling after an order, or will lapse because they are silent. Only those need
their course worked out. A fall has a quick part, by the throttle, and a slow one, by the cap.
"""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, between, excess
from wattlease.control.bounds.failed_caps import CapRisk
from wattlease.control.bounds.sums import ScopeSums
from wattlease.control.frozen import derived, freeze
from wattlease.control.remembered import remembered
from wattlease.control.servers.envelope import Envelope
from wattlease.model.draws import cap_left, failed_cap_chance, failed_throttle_chance, throttle_left
from wattlease.model.timing import LeaseTime


class Prospect(NamedTuple):
    levels_w: ScopeSums
    """With the expected share of the risks."""
    risks: tuple[CapRisk, ...]
    """That of caps, and then that of throttles if any has yet to be checked."""


class Outlook:
    def __init__(self, envelope: Envelope) -> None:
        self._envelope, self._ratings = envelope, envelope.inventory.ratings
        self._prospects: dict[LeaseTime, Prospect] = {}
        cap_w = envelope.top_cap_w
        failed_w = envelope.most_w(cap_w, np.maximum(envelope.changes.proved_cap_w, cap_w))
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
        """The most that one cap or throttle which commonly fails can add just now."""
        risks = self.at(self._envelope.standing.now).risks
        return max(float(x.beyond_w.values[x.common(scope)].max(initial=0)) for x in risks)

    @derived
    def late_w(self) -> Floats:
        """What the levels leave out just now, since it is gone once a cap settles."""
        late_w = np.zeros(self._envelope.inventory.count, np.float32)
        if moving := self._moving:
            late_w[moving.servers] = moving.late_w()
        return late_w

    @derived
    def swing_w(self) -> Floats:
        """How far it may be from its level just now: an order ends a swing as it bites."""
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
        scopes = envelope.inventory.scopes
        risks = [CapRisk(scopes, extra_w, chance)]
        if moving and moving.by_throttle_w.any():
            extra_w, chance = np.zeros((2, len(level_w)), np.float32)
            extra_w[moving.servers], chance[moving.servers] = moving.throttle_risk(at, took_w)
            risks.append(CapRisk(scopes, extra_w, chance))
        level_w += sum(risk.expected_w for risk in risks)
        return Prospect(ScopeSums(scopes, freeze(level_w)), tuple(risks))


class _Moving:
    """Arrays have one element for each of `servers`."""

    @classmethod
    def of(cls, envelope: Envelope, failed_w: Floats) -> "_Moving | None":
        standing, changes, copying = envelope.standing, envelope.changes, envelope.copying
        was_w = changes.was_w.copy()
        room_w = changes.proved_cap_w[copying] - was_w[copying]
        was_w[copying] += between(room_w, 0, envelope.inventory.checkpoint_w[copying])
        falling = ~envelope.verified & (np.maximum(was_w, failed_w) > envelope.top_w)
        servers = np.flatnonzero(falling | standing.silent)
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
        fall_w = excess(was_w - self._top_w) * ~envelope.verified[servers]
        changes = envelope.changes
        throttled_w = changes.was_w[servers] - np.maximum(changes.bitten_w[servers], self._top_w)
        # One that has gone off is never read again, and no cap's failure could undo that fall.
        self.by_throttle_w = between(
            np.where(standing.off[servers], fall_w, throttled_w), 0, fall_w
        )
        self._by_cap_w = fall_w - self.by_throttle_w

    def at(self, at: LeaseTime) -> tuple[Floats, Floats, Floats]:
        """Its level if its caps work, its level if they fail, and the chance that a lapse fails."""
        ratings, elapsed_s = self._ratings, at - self._changed_at
        took_w, failed_w = self._top_w, self._failed_w
        if self.by_throttle_w.any():
            left = self._unthrottled(elapsed_s)
            # Under a cap that has failed, the throttle's fall begins from higher up.
            began_w = np.minimum(self._draws.high_w, self._proved_cap_w) * (self.by_throttle_w > 0)
            took_w = took_w + self.by_throttle_w * left
            failed_w = failed_w + excess(began_w - failed_w) * left
        worst_w = np.maximum(took_w + self._by_cap_w, failed_w)
        took_w = took_w + self._by_cap_w * cap_left(ratings, elapsed_s)
        if self._draws.lag_s.any():  # A cap may overtake a slow throttle.
            capped_w = self._envelope.changes.falling_cap_w(self.servers, at)
            capped_w = np.maximum(capped_w, self._draws.running_w(self._draws.knee_w))
            took_w = np.minimum(took_w, np.maximum(capped_w, self._top_w))
        lapsed_s = at - self._lapse_at
        lapsing_w = excess(took_w - self._leaseless_w) * (1 - cap_left(ratings, lapsed_s))
        return took_w - lapsing_w, worst_w, failed_cap_chance(ratings, lapsed_s) * (lapsing_w > 0)

    def throttle_risk(self, at: LeaseTime, took_w: Floats) -> tuple[Floats, Floats]:
        """What it would add if its throttle had been ignored, and the chance of that."""
        elapsed_s, draws = at - self._changed_at, self._draws
        # With no throttle, it draws what it did until its cap comes down to that.
        was_w = self._top_w + self.by_throttle_w + self._by_cap_w
        ignored_w = np.minimum(was_w, self._envelope.changes.falling_cap_w(self.servers, at))
        extra_w = self.by_throttle_w * (1 - self._unthrottled(elapsed_s))
        extra_w = np.maximum(extra_w, ignored_w - took_w) * (self.by_throttle_w > 0) * ~draws.still
        return extra_w, failed_throttle_chance(self._ratings, elapsed_s - draws.lag_s)

    def late_w(self) -> Floats:
        """A cap starts to fall from the most that the job can want, so it bites a little late."""
        envelope, draws, servers = self._envelope, self._draws, self.servers
        most_w = draws.high_w + envelope.inventory.checkpoint_w[servers]
        above_w = np.minimum(self._proved_cap_w, most_w)
        above_w -= np.minimum(self._proved_cap_w, (draws.low_w + draws.high_w) / 2)
        share = draws.share(envelope.top_cap_w[servers])
        above_w *= (share + (1 - share) * draws.left) * (envelope.top_run[servers] | ~draws.still)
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
        biting = self.by_throttle_w * self._unthrottled(now - self._changed_at) > 0
        order_w = np.where(biting, cap_w, envelope.top_cap_w[servers])
        return self._draws.swing_w(order_w, envelope.top_run[servers] | biting, cap_w)

    def _unthrottled(self, elapsed_s: Floats) -> Floats:
        return throttle_left(self._ratings, elapsed_s - self._draws.lag_s)
