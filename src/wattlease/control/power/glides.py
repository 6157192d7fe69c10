"""Spreading the fall to an event's target over time, on a site with `ramp_mw_per_min`.

A *glide* is a limit that nobody was promised. It sinks evenly, and arrives at its event's target
when shedding would otherwise begin, so the event keeps all of its lead for faults. It begins as
late as the usual pace allows. If that is already past, it begins now and is as steep as it must be.
"""

from dataclasses import replace
from itertools import takewhile
from typing import NamedTuple

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO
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
    is_steep,
    reachable_w,
    unhurried,
)
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.floor_cache import most_w
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

STEP_S = 1.0
"""A glide sinks this often. Each step costs a new plan."""
PART = -(10**7)
"""No part of an event has this place, so no other limit has a glide's identity."""
REACH_S = 30.0
"""A line that is further above its scope than it sinks in this time can bind no rise."""
REPLAN_S = 10.0
"""How often the plan for a glide's end is made afresh."""


class _Height(NamedTuple):
    at: LeaseTime
    level_w: float
    """Where the glide had brought its scope by then."""
    present_w: float
    """Where the scope was, which lags since jobs are lowered whole."""


class Glides:
    def __init__(self, commitments: Commitments) -> None:
        self._commitments = commitments
        self._stepped_at, self._version = LONG_AGO, -1
        self._heights: dict[LimitId, _Height] = {}
        self._unders_w: dict[LimitId, tuple[LeaseTime, float]] = {}
        """By limit: when it was last planned for, and how far under its target that plan came."""
        self._catch_ups = CatchUps()
        self.limits: list[Limit] = []
        """The lowest glide of each scope, for the governor."""
        self.ahead: list[Limit] = []
        """The limits that are near enough for their falls to have to begin, the first due first."""

    def with_promises(self, now: LeaseTime) -> list[Limit]:
        """All that the governor works to, the first due first."""
        governed, stand_ins = self._commitments.governed(now), self._catch_ups.stand_ins
        if not (self.limits or stand_ins):
            return governed
        limits = [stand_ins.get(each.identity, each) for each in governed]
        limits += (glide for glide in self.limits if glide.id not in self.behind)
        return sorted(limits, key=lambda each: each.due)

    @property
    def behind(self) -> frozenset[str]:
        """The events whose targets have had to give way to the minute's limit."""
        return frozenset(each.id for each in self._catch_ups.stand_ins.values())

    def step(self, view: SiteSnapshot) -> None:
        now, version = view.now, self._commitments.version
        if not ramp_limit.has_minute_limit(site := view.inventory.site):
            return
        self._catch_ups.step(view, self._commitments.governed(now))
        if now < self._stepped_at + STEP_S and version == self._version:
            return
        self._stepped_at, self._version = now, version
        self.ahead = self._ahead(view, pace_w := ramp_limit.fall_pace_w_per_s(site))
        # The falls of different scopes add up at the site's meter, so they share the pace.
        pace_w /= max(len({x.scope for x in self.ahead}), 1)
        heights, lowest = self._heights, dict[int, Limit]()
        self._heights = {}
        kept = self._unders_w.items()
        self._unders_w = {name: its for name, its in kept if now < its[0] + REPLAN_S}
        for limit in self.ahead:
            glide = self._glide(limit, view, heights.get(limit.identity), pace_w)
            if glide and glide.target_w <= lowest.get(limit.scope, glide).target_w:
                lowest[limit.scope] = glide
        self.limits = list(lowest.values())

    def _ahead(self, view: SiteSnapshot, pace_w: float) -> list[Limit]:
        """One that follows a lower target in its scope is left out, since its line is higher."""
        commitments, now = self._commitments, view.now
        slowest_w = pace_w / (view.inventory.halls + 1)
        horizon = now + commitments.lead_s + most_w(view, WHOLE_SITE) / slowest_w
        near = [*takewhile(lambda x: x.due < horizon, commitments.limits)]
        ahead, lowest_w = [], dict[int, float]()
        for limit in sorted(with_pursuits(near + commitments.moving.limits), key=lambda x: x.due):
            if limit.due <= now or limit.target_w >= lowest_w.get(limit.scope, float("inf")):
                continue
            lowest_w[limit.scope] = limit.target_w
            left_s = limit.due - commitments.lead_s - now
            if limit.target_w + slowest_w * max(left_s, 0) < most_w(view, limit.scope):
                ahead.append(limit)
        return ahead

    def _end_w(self, limit: Limit, view: SiteSnapshot) -> float:
        """Where its scope will be held. Slices that are still to begin need room for a ripple."""
        its = levels(limit, view)
        if limit.identity not in self._unders_w:
            spared = view.allocations.leaving
            chosen = choose(
                view, Planner(view, its.at, [limit.scope], spared=spared), [its], spared
            )
            under_w = limit.target_w - chosen.levels(view, [its])[0].aim_w
            self._unders_w[limit.identity] = view.now, under_w
        return min(its.aim_w, limit.target_w - self._unders_w[limit.identity][1])

    def _glide(
        self, limit: Limit, view: SiteSnapshot, last: _Height | None, pace_w: float
    ) -> Limit | None:
        """Levels here are aims, which lie a little under targets. None if it binds nothing yet."""
        now, lead_s = view.now, self._commitments.lead_s
        glide = replace(unhurried(limit, view), part=PART)
        its, end_w = levels(glide, view), self._end_w(limit, view)
        present_w, left_s = Shed(view).settled_w(its), max(limit.due - lead_s - now, 0.0)
        usual_w = ramp_limit.usual_move_w(view.inventory.site)
        # If faults have kept the scope up, the rest of its fall gets the rest of the time.
        if last is None or present_w > last.present_w + its.band_w + usual_w:
            last = _Height(now, present_w, present_w)
        even_w = end_w + (last.level_w - end_w) * left_s / max(left_s + now - last.at, 1e-9)
        if are_many(view.silent, view):
            # A line that ran on ahead of the scope would be a step when they answer again.
            even_w = max(even_w, reachable_w(glide, view))
            if is_out_of_reach(limit, view) and not is_steep(limit, view):
                even_w = max(even_w, last.level_w - pace_w * (now - last.at))
        aim_w = max(end_w + pace_w * left_s, even_w)
        if aim_w > present_w + REACH_S * pace_w:
            return None
        self._heights[limit.identity] = _Height(now, min(aim_w, max(present_w, even_w)), present_w)
        return aimed_at(glide, aim_w, view)
