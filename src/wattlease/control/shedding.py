"""Choosing what to lower, so that each limit is met in time even if the fault budget is spent."""

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Mask, enough, largest_sum
from wattlease.control.limits import Levels, quick_s
from wattlease.control.picture import Picture, cap_course, failure_margin_w, pause_course
from wattlease.control.planner import WORTH_AN_ORDER, Market, Plan

LEAST_REACH_S = 0.05
LONGEST_GRACE_S = 0.2
"""An excess that is already due is cut within this, however slow pauses are."""
ROUNDS = 20


class Shed:
    """Lowerings under consideration. `cap_w` and `run` start as the orders already given."""

    def __init__(self, picture: Picture) -> None:
        self._picture = picture
        self.cap_w = picture.cap_w.copy()
        self.run = picture.run.copy()

    def level_w(self) -> Floats:
        return self._picture.draws.level_w(self.cap_w, self.run)

    def settled_w(self, levels: Levels) -> float:
        """Where the scope comes to rest, with silent servers at their worst."""
        picture, scope = self._picture, levels.limit.scope
        held_w, _ = picture.held(levels.at, scope)
        level_w = np.where(picture.silent, held_w, self.level_w())
        return picture.inventory.total(level_w, scope) + picture.offset_w(scope)

    def take(self, plan: Plan, jobs: Mask) -> None:
        gangs = self._picture.gangs
        chosen = gangs.servers(jobs)
        np.minimum(self.cap_w, gangs.spread(plan.cap_w), out=self.cap_w, where=chosen)
        self.run &= ~gangs.servers(jobs & plan.paused)

    def toward(self, plan: Plan, levels: Levels, needed_w: float, urgent: bool) -> None:
        """Move just enough jobs to the plan, those furthest above it first."""
        picture, gangs = self._picture, self._picture.gangs
        planned_w = picture.draws.level_w(gangs.spread(plan.cap_w), ~gangs.servers(plan.paused))
        saved_w = gangs.sum(np.maximum(self.level_w() - planned_w, 0) * picture.controlled)
        saved_w *= picture.jobs_within(levels.limit.scope)
        share = saved_w / (gangs.size * picture.job_want_w)
        if not urgent:
            restless = gangs.tally(picture.controlled & ~picture.rested) > 0
            share[restless & (share < WORTH_AN_ORDER)] = 0
        above = np.flatnonzero(share > 0)
        above = above[np.argsort(-share[above], kind="stable")]
        jobs = np.zeros(gangs.count, bool)
        jobs[above[: enough(saved_w[above], needed_w)]] = True
        self.take(plan, jobs)

    def caps_can_land(self, levels: Levels) -> bool:
        site = self._picture.inventory.site
        return levels.at - self._picture.now >= quick_s(site.timing, site.ratings)

    def excess_w(self, levels: Levels) -> float:
        return self._worst(levels)[0] - levels.ceiling_w

    def bridge(self, market: Market, levels: Levels) -> None:
        """Pause the jobs that are worth least a watt until the worst case is under the ceiling."""
        picture, gangs, scope = self._picture, self._picture.gangs, levels.limit.scope
        last_w, eagerness = NEVER, 1.0
        for _ in range(ROUNDS):
            worst_w, reached_w = self._worst(levels)
            if (excess_w := worst_w - levels.ceiling_w) <= 0:
                return
            # Until more servers are paused than may fall silent, pausing more gains nothing.
            eagerness = 2 * eagerness if excess_w > 0.7 * last_w else 1.1
            last_w = excess_w
            can_pause = picture.controlled & picture.roster.pausable & self.run
            can_pause &= picture.inventory.within(scope)
            saved_w = gangs.sum((reached_w - self._paused_w(levels, reached_w)) * can_pause)
            useful = np.flatnonzero(saved_w > 0)
            if not len(useful):
                break
            useful = useful[np.argsort((market.value[useful] / saved_w[useful]), kind="stable")]
            needed_w = (excess_w + levels.band_w) * eagerness
            jobs = np.zeros(gangs.count, bool)
            jobs[useful[: enough(saved_w[useful], needed_w)]] = True
            self._to_floor(gangs.servers(jobs))
        if self.excess_w(levels) > 0:
            self._to_floor(picture.inventory.within(scope))

    def _to_floor(self, servers: Mask) -> None:
        self.run &= ~(servers & self._picture.roster.pausable)
        np.copyto(self.cap_w, self._picture.inventory.min_cap_w, where=servers)

    def _times_s(self, levels: Levels) -> tuple[float, float]:
        """The time left, and the part of it allowed for an order to arrive."""
        site = self._picture.inventory.site
        pause_s = min(site.ratings.pause_settle_s, LONGEST_GRACE_S)
        left_s = max(levels.at - self._picture.now, LEAST_REACH_S + pause_s)
        return left_s, min(site.timing.reach_s, left_s - pause_s)

    def _paused_w(self, levels: Levels, from_w: Floats) -> Floats:
        """Where a pause that is ordered now has brought each server by then."""
        picture, (left_s, reach_s) = self._picture, self._times_s(levels)
        left = pause_course(picture.ratings, left_s - reach_s - picture.roster.pause_s)
        idle_w = picture.inventory.idle_w
        return np.minimum(from_w, idle_w + (picture.draws.high_w - idle_w) * left)

    def _worst(self, levels: Levels) -> tuple[float, Floats]:
        """The scope's worst case, and each server's level if its order arrives."""
        picture, scope = self._picture, levels.limit.scope
        inventory = picture.inventory
        left_s, reach_s = self._times_s(levels)
        held_w, margin_w = picture.held(picture.now + left_s, scope)
        ordered = picture.responsive & inventory.within(scope)
        drop_w = np.maximum(picture.top_w - picture.draws.level_w(self.cap_w, picture.top_run), 0)
        drop_w *= ordered
        left, failed = cap_course(picture.ratings, left_s - reach_s)
        paused = ordered & ~self.run & ~picture.draws.blind & picture.top_run
        capped_w = held_w - drop_w * np.float32(1 - left)
        reached_w = np.where(paused, self._paused_w(levels, capped_w), capped_w)
        drop_w *= reached_w == capped_w
        lost_w = (picture.if_cut_w(held_w, left_s) - reached_w) * ordered
        may_fall_silent = inventory.silent_budget - int(picture.silent.sum())
        margin_w = float(np.hypot(margin_w, failure_margin_w(drop_w * float(1 - left), failed)))
        total_w = inventory.total(reached_w, scope) + largest_sum(lost_w, may_fall_silent)
        return total_w + margin_w + picture.offset_w(scope), reached_w
