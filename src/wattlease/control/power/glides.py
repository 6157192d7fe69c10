"""Spreading the fall to an event's target over time, on a site with `ramp_mw_per_min`.

A *glide* is a limit that nobody was promised. It sinks evenly, and arrives at its event's target
when shedding would otherwise begin, so the event keeps all of its lead for faults. It begins as
late as the usual pace allows. If that is already past, it begins now and is as steep as it must be.
Glides in different scopes take turns, as `shared_pace` explains.
"""

from collections.abc import Callable, Collection, Iterator
from dataclasses import replace
from itertools import islice, takewhile
from typing import NamedTuple

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, NEVER
from wattlease.control.limits import Limit, LimitId, with_pursuits
from wattlease.control.plan.aiming import choose
from wattlease.control.plan.levels import levels
from wattlease.control.plan.planner import Planner
from wattlease.control.plan.shedding import Shed
from wattlease.control.power.catch_ups import (
    CatchUps,
    aimed_at,
    are_many,
    is_out_of_reach,
    reachable_w,
    unhurried,
)
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.depths import Depths
from wattlease.control.power.floor_cache import most_w
from wattlease.control.power.footprints import GLIDE_REACH_S
from wattlease.control.power.shared_pace import (
    OwedFall,
    is_steep,
    lapsing_elsewhere_w,
    next_minute_w,
    take_turns,
    turn_takers,
)
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

STEP_S = 1.0
"""A glide sinks this often. Each step costs a new plan."""
PART = -(10**7)
"""No part of an event has this place, so no other limit has a glide's identity."""
REPLAN_S = 10.0
"""How often the plan for a glide's end is made afresh."""


class _Height(NamedTuple):
    """Levels here are aims, which lie a little under targets."""

    level_w: float
    """Where the glide has brought its scope."""
    present_w: float
    """Where the scope is, which lags since jobs are lowered whole."""
    end_w: float
    """Where the scope will be held."""


class Glides:
    def __init__(self, commitments: Commitments, depths: Callable[[SiteSnapshot], Depths]) -> None:
        self._commitments, self._depths = commitments, depths
        self._stepped_at, self._version = LONG_AGO, -1
        self._heights: dict[LimitId, _Height] = {}
        self._unders_w: dict[LimitId, tuple[LeaseTime, float]] = {}
        """By limit: when it was last planned for, and how far under its target that plan came."""
        self._catch_ups = CatchUps(commitments.memory, commitments.clock)
        self.limits: list[Limit] = []
        """The lowest glide of each scope, for the governor."""
        self.ahead: list[Limit] = []
        """The limits that are near enough for their falls to have to begin, the first due first."""
        self.coming_w = 0.0
        """What the gentle ones will take from the site's meter within a minute."""
        self.far_until = NEVER
        """When the next limit will be among those `ahead`."""

    def with_promises(self, now: LeaseTime) -> list[Limit]:
        """All that the governor works to, the first due first."""
        governed, stand_ins = self._commitments.governed(now), self._catch_ups.stand_ins
        governed = [*self._commitments.ratings.limits, *governed]
        if not (self.limits or stand_ins):
            return governed
        limits = [*({each.identity: each for each in governed} | stand_ins).values()]
        limits += (glide for glide in self.limits if glide.id not in self.behind)
        return sorted(limits, key=lambda each: each.due)

    @property
    def behind(self) -> frozenset[str]:
        """The events whose targets have had to give way to the minute's limit."""
        return frozenset(each.id for each in self._catch_ups.stand_ins.values())

    @property
    def given_way(self) -> Collection[LimitId]:
        """The limits of those events."""
        return self._catch_ups.stand_ins.keys()

    def is_catching_up(self, limit: Limit) -> bool:
        """Also true of one that is new, if it goes on with the catch-up of the terms it amends."""
        return self._catch_ups.line_of(limit) is not None

    def step(self, view: SiteSnapshot) -> None:
        now, version = view.now, self._commitments.version
        if not ramp_limit.has_minute_limit(site := view.inventory.site):
            self._commitments.memory.note_catch_ups([], 0.0)  # A site change may have removed it.
            return
        pace_w = ramp_limit.fall_pace_w_per_s(site)
        if sinks := now >= self._stepped_at + STEP_S or version != self._version:
            self.ahead = self._ahead(view, pace_w)
        self._catch_ups.step(view, self._commitments.governed(now), self.ahead)
        if not sinks:
            return
        step_s = min(now - self._stepped_at, 2 * STEP_S)
        self._stepped_at, self._version = now, version
        kept = self._unders_w.items()
        self._unders_w = {name: its for name, its in kept if now < its[0] + REPLAN_S}
        heights = {limit.identity: self._height(limit, view) for limit in self.ahead}
        self._heights, lowest = {}, dict[int, Limit]()
        for limit, room_w in self._rooms_w(view, heights, pace_w, step_s):
            if limit.identity in self._catch_ups.stand_ins:
                continue  # If it catches up in time, its line begins afresh where the scope is.
            its = heights[limit.identity]
            aim_w = max(its.end_w + room_w, _least_w(limit, view, its.level_w - pace_w * step_s))
            at_meter_w = self._depths(view).spill(limit.scope).at_meter_w
            above_w = at_meter_w(aim_w - its.end_w) - at_meter_w(its.present_w - its.end_w)
            if above_w > GLIDE_REACH_S * pace_w:
                continue
            level_w = min(aim_w, max(its.present_w, its.level_w))
            self._heights[limit.identity] = its._replace(level_w=level_w)
            glide = aimed_at(replace(unhurried(limit, view), part=PART), aim_w, view)
            if glide.target_w <= lowest.get(limit.scope, glide).target_w:
                lowest[limit.scope] = glide
        self.limits = list(lowest.values())

    def _ahead(self, view: SiteSnapshot, pace_w: float) -> list[Limit]:
        """One that follows a lower target in its scope is left out, since its line is higher."""
        commitments, now = self._commitments, view.now
        # Every scope that has a limit may need its turn in the same stretch of time.
        slowest_w = pace_w / (
            len(view.inventory.scopes.recorded) + len(commitments.in_unrecorded())
        )
        horizon = now + commitments.lead_s + most_w(view, WHOLE_SITE) / slowest_w
        coming = (x.due for x in commitments.limits if x.lowers and x.due > now)
        dues = *islice(coming, 1), *(x.due for x in commitments.moving.limits if x.due > now)
        self.far_until = min(dues, default=NEVER) - (horizon - now)
        near = [*takewhile(lambda x: x.due < horizon, commitments.limits)]
        near = [x for x in near if x.lowers and not commitments.is_withheld(x)]
        ahead, lowest_w = [], dict[int, float]()
        for limit in sorted(with_pursuits(near + commitments.moving.limits), key=lambda x: x.due):
            if limit.due <= now or limit.target_w >= lowest_w.get(limit.scope, float("inf")):
                continue
            lowest_w[limit.scope] = limit.target_w
            left_s = max(limit.due - commitments.lead_s - now, 0.0)
            spill = self._depths(view).spill(limit.scope)
            if spill.at_meter_w(most_w(view, limit.scope) - limit.target_w) > slowest_w * left_s:
                ahead.append(limit)
        return ahead

    def _end_w(self, limit: Limit, view: SiteSnapshot) -> float:
        """Where its scope will be held. The swings under that plan need their room."""
        its = levels(limit, view)
        if limit.identity not in self._unders_w:
            spared = view.allocations.leaving
            planner = Planner(view, its.at, [limit.scope], spared=spared)
            chosen = choose(view, planner, [its], spared)
            under_w = limit.target_w - its.under(view, chosen.swings_w).aim_w
            self._unders_w[limit.identity] = view.now, under_w
        return min(its.aim_w, limit.target_w - self._unders_w[limit.identity][1])

    def _height(self, limit: Limit, view: SiteSnapshot) -> _Height:
        """Where the last step left its glide."""
        its, last = levels(unhurried(limit, view), view), self._heights.get(limit.identity)
        present_w = Shed(view).settled_w(its)
        usual_w = ramp_limit.usual_move_w(view.inventory.site)
        # If faults have kept the scope up, the rest of its fall gets the rest of the time.
        if last is None or present_w > last.present_w + its.band_w + usual_w:
            return _Height(present_w, present_w, self._end_w(limit, view))
        # A steep fall may have taken it far under the line, and what is left must not be hurried.
        level_w = min(last.level_w, present_w + ramp_limit.largest_dip_w(view.inventory.site))
        return _Height(level_w, present_w, self._end_w(limit, view))

    def _rooms_w(
        self, view: SiteSnapshot, heights: dict[LimitId, _Height], pace_w: float, step_s: float
    ) -> Iterator[tuple[Limit, float]]:
        """Each limit ahead, and how far above its end its scope may be after this step."""
        gentle, groups, lapsing_w = list[OwedFall](), list[list[OwedFall]](), {}
        spill, in_turn = self._depths(view).spill, {x.identity for x in turn_takers(self.ahead)}
        for limit in self.ahead:
            its = heights[limit.identity]
            left_s = max(limit.due - self._commitments.lead_s - view.now, 0.0)
            lapsing_w[limit.identity] = beside_w = lapsing_elsewhere_w(limit, left_s, view)
            fall_w = spill(limit.scope).at_meter_w(max(its.level_w - its.end_w, 0.0))
            fall = OwedFall(limit, fall_w + beside_w, left_s)
            if is_steep(limit, view) or limit.identity not in in_turn:
                groups.append([fall])
            else:
                gentle.append(fall)
        self.coming_w = next_minute_w(gentle, pace_w, scopes := view.inventory.scopes)
        for falls in (*groups, gentle):
            rooms_w = take_turns(falls, pace_w, step_s, scopes)
            for (limit, *_), room_w in zip(falls, rooms_w, strict=True):
                yield limit, spill(limit.scope).inside_w(max(room_w - lapsing_w[limit.identity], 0))


def _least_w(limit: Limit, view: SiteSnapshot, paced_w: float) -> float:
    """How low a glide may go while many servers are silent. `paced_w` is a usual step lower.

    A line that ran on ahead of the scope would be a step when they answer again.
    """
    if not are_many(view.silent, view):
        return 0.0
    gives_way = is_out_of_reach(limit, view) and not is_steep(limit, view)
    return max(reachable_w(unhurried(limit, view), view), paced_w * gives_way)
