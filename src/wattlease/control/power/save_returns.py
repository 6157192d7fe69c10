"""Room in the ramp for jobs to come back from a save.

A program that saves may fall to idle, and rises again when it likes: no order marks that moment.
So its whole draw is kept clear in the budget, until a reading shows it at work again. A job that
is held for a move needs that room only if the move is dropped, and is not released without it.
"""

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints, Mask, fitting
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase
from wattlease.model.stop_curves import AT_WORK
from wattlease.model.timing import LeaseTime

SHARE = 0.5
"""Of the budget: the most that routine saves may hold, unless one job alone needs more."""
PROMPT_S = 10.0
"""A job that is still at work this long after it was asked holds nothing until it is seen to stop.
Those that wait minutes for a safe point would otherwise keep all others from their checkpoints."""
PATIENCE_S = 60.0
"""A job that stays low for this long after its save is taken to want no more."""
LINGER_S = 1.0
"""Its rise may have come just before the reading that shows it, and is part of a whole second."""


class SaveReturns:
    def __init__(self, servers: int) -> None:
        self._token = np.zeros(servers, np.uint32)
        """Of the instance that has yet to come back; 0 if none."""
        self._asked_at, self._saving_at = np.full((2, servers), LONG_AGO)
        self._before_w = np.full(servers, NEVER)
        """What it drew as it was asked, if it was in a light phase. It comes back to that."""
        self._held_until = np.full(servers, LONG_AGO)
        self._holding, self._returning = np.zeros((2, servers), bool)
        """Its move was dropped, and it has yet to be given room, or has been."""
        self.held_w = 0.0

    def watch(self, snapshot: SiteSnapshot) -> None:
        allocations, now = snapshot.allocations, snapshot.now
        saving = (snapshot.phase == Phase.SAVING) & ~self._holding
        saving |= (snapshot.phase == Phase.HELD) & self._returning
        saving &= snapshot.responsive & snapshot.current
        self._open(saving & (self._token != allocations.token), snapshot)
        self._saving_at[saving] = now
        if len(at := np.flatnonzero(self._token)):
            self._follow(at, snapshot)
        held = self._held_until > now
        self.held_w = float(_rise_w(snapshot)[held].sum()) if held.any() else 0.0

    def _follow(self, at: Ints, snapshot: SiteSnapshot) -> None:
        allocations, now = snapshot.allocations, snapshot.now
        readings = snapshot.envelope.server_table.readings.of(at)
        at_work = _at_work(readings["draw_w"], snapshot, at, self._before_w[at])
        shown = readings["heard"] > self._saving_at[at] + snapshot.ratings.meter_lag_s
        # One that is leaving does not come back, and a paused one only by a raise.
        stays = (snapshot.staying | self._returning) & ~self._holding
        stays &= (allocations.token == self._token) & snapshot.top_run
        out = stays[at] & ~(at_work & shown) & (now < self._saving_at[at] + PATIENCE_S)
        self._token[at[~out]] = self._returning[at[~out]] = 0
        held = out & ~(at_work & (now > self._asked_at[at] + PROMPT_S))
        until = self._held_until[at]
        until = np.where(held, NEVER, np.minimum(until, now + LINGER_S))
        self._held_until[at] = np.where(stays[at], until, LONG_AGO)

    def are_brief(self, now: LeaseTime) -> bool:
        """Whether the saves that hold room may be expected to give it back soon."""
        return bool((self._asked_at[self._held_until > now] > now - PATIENCE_S).all())

    def admit(self, heads: Ints, snapshot: SiteSnapshot, budget_w: float, alone: Mask) -> Ints:
        """Those of these jobs that may begin a save. One that is too large goes only if `alone`."""
        units = snapshot.units
        rises_w = units.sum(_rise_w(snapshot))[units.row[heads]]
        small = rises_w <= SHARE * budget_w
        heads, rises_w = heads[small | alone], rises_w[small | alone]
        count = max(fitting(rises_w, SHARE * budget_w - self.held_w), not self.held_w)
        admitted = np.isin(units.head, heads[:count])
        # One that is not yet back from its last save does not show what it will come back to.
        seen = admitted & snapshot.verified & (self._token != snapshot.allocations.token)
        seen &= ~_at_work(snapshot.envelope.mean_w, snapshot, slice(None), NEVER)
        self._open(admitted, snapshot)
        self._before_w[seen] = snapshot.envelope.mean_w[seen]
        self.held_w += float(rises_w[:count].sum())
        return heads[:count]

    def admit_returns(self, held: Mask, snapshot: SiteSnapshot, budget_w: float) -> Mask:
        """Those of these servers, which are whole jobs, for whose return room is now kept."""
        units = snapshot.units
        heads = units.heads[(held & ~self._returning)[units.heads]]
        if len(heads):
            first = self.admit(heads, snapshot, budget_w, np.ones(len(heads), bool))
            admitted = np.isin(units.head, first)
            self._returning |= admitted
            self._before_w[admitted] = NEVER
        self._holding = held & ~self._returning
        return held & self._returning

    def _open(self, servers: Mask, snapshot: SiteSnapshot) -> None:
        self._token[servers] = snapshot.allocations.token[servers]
        self._asked_at[servers] = self._saving_at[servers] = snapshot.now
        self._before_w[servers] = NEVER


def _rise_w(snapshot: SiteSnapshot) -> Floats:
    return np.minimum(snapshot.draws.high_w, snapshot.top_cap_w) - snapshot.inventory.idle_w


def _at_work(
    draw_w: Floats, snapshot: SiteSnapshot, at: Ints | slice, before_w: Floats | float
) -> Mask:
    usual_w = np.minimum(np.minimum(snapshot.likely.low_w[at], snapshot.cap_w[at]), before_w)
    idle_w = snapshot.inventory.idle_w[at]
    return np.greater_equal(draw_w - idle_w, AT_WORK * (usual_w - idle_w))
