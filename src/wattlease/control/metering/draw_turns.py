"""Learning what jobs draw under a long limit, by letting a few at a time run with no cap.

An agent learns its job's draw only while the server has no cap, and a limit caps every job. During
its turn a job counts at the peak of its servers, so the plan makes room before the cap is lifted.
It is also the last job that the plan lowers, but it is lowered if the limit needs that.
"""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Mask, fitting
from wattlease.control.frozen import freeze
from wattlease.control.limits import Limit
from wattlease.control.plan.planner import GOLDEN
from wattlease.control.plan.reach import affordable_w, is_out_of_reach
from wattlease.control.servers.profiles import RAISE_RETRIED_S
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase

SHARE, ALONE_SHARE = 0.02, 0.1
"""Of the lowest target: the power that turns may take together, or one job by itself."""
RISE_S = 30.0
"""A job that has not lost its cap within this time gives up its turn."""
LONGEST_WATCH_S = 60.0
"""A job is watched through one of its swings, unless that takes longer than this."""
AGAIN_S = 1800.0
"""A job that is capped at its usual peak has another turn this often, in case it has grown."""
LOOK_S = 1.0


class DrawTurns:
    """Each array has one element for each server."""

    def __init__(self, servers: int) -> None:
        self._nobody: Mask = freeze(np.zeros(servers, bool))
        self.on_turn = self._nobody
        self._token = np.zeros(servers, np.uint32)
        self._tried, self._stale, self._uncapped = np.zeros((3, servers), bool)
        self._until = np.full(servers, LONG_AGO)
        self._looked_at = LONG_AGO

    def tick(self, snapshot: SiteSnapshot, limits: list[Limit]) -> None:
        """`limits` are the long ones. With none, all turns end at once."""
        elapsed_s = snapshot.now - self._looked_at
        if limits and elapsed_s < LOOK_S:
            return
        self._looked_at = snapshot.now
        if not (limits := [x for x in limits if not is_out_of_reach(x, snapshot)]):
            self.on_turn = self._nobody
            return
        able = _able(snapshot, limits)
        going_on = self._follow(snapshot, able)
        self._note_due(snapshot, min(elapsed_s, 2 * LOOK_S))
        self._choose(snapshot, able, going_on, limits)

    def _follow(self, snapshot: SiteSnapshot, able: Mask) -> Mask:
        """The turns that go on. A job's watch begins once all of its caps are gone."""
        now, new = snapshot.now, self._token != snapshot.allocations.token
        self._token = snapshot.allocations.token
        free = (snapshot.envelope.standing.cap_w >= snapshot.inventory.peak_w) & snapshot.verified
        begins = self.on_turn & ~self._uncapped & _whole(snapshot, free)
        self._uncapped |= begins
        self._until[begins] = now + _watch_s(snapshot)[begins] + LOOK_S
        self._tried |= self.on_turn & (self._until < now)
        self._tried[new] = self._stale[new] = False
        return self.on_turn & able & ~new & (now <= self._until)

    def _note_due(self, snapshot: SiteSnapshot, elapsed_s: float) -> None:
        """Each job's times are scattered over the calendar, so that a new leader keeps to them."""
        since_s = (snapshot.calendar_s + snapshot.units.head * (GOLDEN * AGAIN_S)) % AGAIN_S
        due = since_s < elapsed_s
        self._stale[due], self._tried[due] = True, False

    def _choose(
        self, snapshot: SiteSnapshot, able: Mask, going_on: Mask, limits: list[Limit]
    ) -> None:
        units, draws, peak_w = snapshot.units, snapshot.draws, snapshot.inventory.peak_w
        watched_s = snapshot.envelope.server_table.readings["watched_s"]
        unknown = ~snapshot.measured | (watched_s < _watch_s(snapshot))
        # One that the limit holds under its usual peak could not use more, whatever it wants.
        wanted = unknown | (self._stale & (snapshot.cap_w >= draws.high_w - 1))
        wanted &= able & snapshot.run & ~self._tried & ~going_on & (snapshot.cap_w < peak_w)
        needs_w = units.sum(peak_w - snapshot.likely.level_w(snapshot.cap_w, snapshot.run))
        target_w = min(limit.target_w for limit in limits)
        waiting = (units.tally(wanted) > 0) & (needs_w <= ALONE_SHARE * target_w)
        if waiting.any():
            most_w = min(affordable_w(x.lowest_w, x.scope, snapshot) for x in limits)
            waiting &= units.sum(peak_w - snapshot.least_cap_w) <= most_w

        # New jobs go first, and the largest of those, since offers wait most for them.
        order = np.lexsort((-needs_w, units.tally(unknown) == 0))
        order, chosen = order[waiting[order]], going_on[units.heads]
        room_w = SHARE * target_w - float(needs_w[chosen].sum())
        chosen[order[: max(fitting(needs_w[order], room_w), not chosen.any())]] = True
        self.on_turn = freeze(units.servers(chosen))
        begins = self.on_turn & ~going_on
        self._until[begins], self._uncapped[begins] = snapshot.now + RISE_S, False


def _able(snapshot: SiteSnapshot, limits: list[Limit]) -> Mask:
    """The servers of launched jobs that these limits cover, and that can be uncapped."""
    units, phase = snapshot.units, snapshot.phase
    covered = np.any([units.within(limit.scope) for limit in limits], axis=0)
    launched = snapshot.current & (phase >= Phase.RUNNING.value) & (phase <= Phase.HELD.value)
    fit = snapshot.controlled & snapshot.staying & launched & ~snapshot.draws.capless
    fit &= snapshot.most_cap_w >= snapshot.inventory.peak_w
    return units.servers(covered) & _whole(snapshot, fit)


def _whole(snapshot: SiteSnapshot, servers: Mask) -> Mask:
    """Those of these servers whose jobs have no other."""
    return snapshot.units.servers(snapshot.units.tally(~servers) == 0)


def _watch_s(snapshot: SiteSnapshot) -> Floats:
    """For how long each server's job must be seen with no cap, for its draw to be known."""
    profiles = snapshot.profiles
    whole_s = np.clip(
        profiles.swing_period_s * (profiles.swing > 0), RAISE_RETRIED_S, LONGEST_WATCH_S
    )
    watch_s: Floats = whole_s[snapshot.allocations.workload]
    return watch_s
