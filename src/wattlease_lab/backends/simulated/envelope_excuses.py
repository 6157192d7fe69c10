"""What the envelope does not claim to bound. Each excuse holds only where the plant shows its
cause, and ends by a stated time."""

import numpy as np

from wattlease.control.arrays import Floats, Mask
from wattlease.control.fleet.profiles import RAISE_RETRIED_S
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.model.site import Site
from wattlease_lab.plant.plant import Plant
from wattlease_lab.scenario.schema import Scenario

NEWS_STEPS = 13
"""A report can take 0.6 s to reach the leader, through a second relay."""
LEARNED_S = 2.0
"""From an agent's having watched a whole swing until the leader has gone by that."""
_NEVER = -(10**9)


class Excuses:
    def __init__(self, scenario: Scenario, site: Site, plant: Plant, step_s: float) -> None:
        self._step_s = step_s
        self._plant, self._ratings, count = plant, site.ratings, scenario.servers
        self._misdeclared = any(each.true_busy_w for each in scenario.workloads)
        paused_w = {each.name: each.true_paused_w or 0.0 for each in scenario.server_types}
        self._paused_w = np.array([paused_w[each.type] for each in site.servers])
        self._steps = self._term = self._looked_at = 0
        self._cap_w, self._running = plant.physics.cap_w.copy(), plant.physics.running.copy()
        self._heard_at, self._unwatched = np.zeros((2, count), int)
        self._there, self._falls_until, self._inherited_until = np.full((3, count), _NEVER)

    def step(self) -> None:
        physics, ratings = self._plant.physics, self._ratings
        self._steps += 1
        falls_s = np.where(physics.cap_w < self._cap_w, ratings.cap_settle_s, 0.0)
        falls_s = np.maximum(falls_s, ratings.pause_settle_s * (self._running & ~physics.running))
        if len(at := np.flatnonzero(falls_s)):
            until = self._steps + np.ceil(falls_s[at] / self._step_s).astype(int)
            self._falls_until[at] = np.maximum(self._falls_until[at], until)
            # The plant shows an order only at its next step.
            at = at[self._heard_at[at] == self._steps - 1]
            self._inherited_until[at] = self._falls_until[at]
        self._cap_w, self._running = physics.cap_w.copy(), physics.running.copy()

    def allowed_w(self, term: int, snapshot: FleetSnapshot) -> Floats:
        """By server: how far it may be over the leader's bounds just now."""
        unbounded = self._inherited(term, snapshot) | self._just_ended(snapshot)
        allowed_w: Floats = (snapshot.inventory.peak_w - snapshot.top_w) * unbounded
        allowed_w += self._stray_w(snapshot)
        return allowed_w + self._understated_w(snapshot) + self._unmeasured_w(snapshot)

    def _understated_w(self, snapshot: FleetSnapshot) -> Floats | float:
        """A job counts as declared until its agent has watched it run freely for a whole swing."""
        if not self._misdeclared:
            return 0.0
        period_s = snapshot.profiles.swing_period_s[snapshot.allocations.workload]
        watched_s = snapshot.envelope.fleet.readings["watched_s"] * snapshot.measured
        self._unwatched[watched_s < np.maximum(period_s, RAISE_RETRIED_S)] = self._steps
        watched = self._steps > self._unwatched + LEARNED_S / self._step_s
        beyond_w: Floats = np.maximum(self._plant.span_w()[1] - snapshot.draws.high_w, 0)
        return np.where(watched, 0.0, beyond_w)

    def _stray_w(self, snapshot: FleetSnapshot) -> Floats | float:
        """Stray load that was too light to keep a job off its server, until that job starts."""
        strays = [x for x in self._plant.unregistered() if snapshot.allocations.number[x] > 0]
        if not strays:
            return 0.0
        stray_w = np.zeros(snapshot.inventory.count)
        stray_w[strays] = (self._plant.span_w()[1] - snapshot.inventory.idle_w)[strays]
        return stray_w

    def _unmeasured_w(self, snapshot: FleetSnapshot) -> Floats:
        """A stop counts as rated until one has been measured, and never as worse than running."""
        draws = snapshot.draws
        rated = (draws.stop.left == 0) | (draws.stop.left >= 1) | draws.empty
        beyond_w: Floats = np.maximum(self._paused_w - draws.rest_w, 0)
        return np.where(rated & snapshot.has_job & ~snapshot.top_run, beyond_w, 0.0)

    def _inherited(self, term: int, snapshot: FleetSnapshot) -> Mask:
        """A new leader cannot tell that the last one's order is still taking hold."""
        if term != self._term:
            self._term, self._heard_at[:] = term, -_NEVER
        np.minimum(self._heard_at, self._steps, out=self._heard_at, where=snapshot.responsive)
        first = self._heard_at == self._steps
        self._inherited_until[first] = self._falls_until[first]
        inherited: Mask = self._inherited_until >= self._looked_at
        self._looked_at = self._steps
        return inherited

    def _just_ended(self, snapshot: FleetSnapshot) -> Mask:
        """A job may end at the top of a swing or a slice, which nothing covers once it is gone."""
        there = ~snapshot.draws.empty
        self._there[there] = self._steps
        ended: Mask = ~there & (self._there > self._steps - NEWS_STEPS)
        return ended
