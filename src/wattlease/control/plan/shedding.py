"""Choosing what to lower, so that each limit is met in time even if the fault budget is spent."""

from collections.abc import Callable

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, Mask, enough, excess, select
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.bounds.bound import FaultBudget, bound
from wattlease.control.bounds.descent import UNTIMED_CAP_S, Descent, Outset
from wattlease.control.bounds.proposed import Proposed
from wattlease.control.budgets import quick_s, reread_s
from wattlease.control.plan.levels import Levels
from wattlease.control.plan.planner import WORTH_AN_ORDER, Plan
from wattlease.control.plan.slow_caps import is_too_soon_for_slow_caps
from wattlease.control.remembered import remembered
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.traits import LARGE_UNIT
from wattlease.model.timing import LeaseTime

LEAST_REACH_S = 0.05
LONGEST_GRACE_S = 0.5
"""An excess that is already due is cut within this, however slow throttles are."""
ROUNDS = 20
LEAST_SAVING_W = 1e-3
"""Less than this is an error of rounding."""


def _is_taken_in_part(snapshot: SiteSnapshot, row: int, spare_w: float) -> bool:
    """Whether a unit is so large that the ramp would need seconds to hand its `spare_w` on."""
    if spare_w <= ramp_limit.large_swing_w(snapshot.inventory.site):
        return False
    units = snapshot.units
    return bool(units.size[row] >= LARGE_UNIT) or units.heads[row] in snapshot.smoothed.servers


class Shed:
    """Lowerings under consideration. `cap_w` and `run` start as the orders already given."""

    def __init__(self, snapshot: SiteSnapshot, load_is_sold: bool = False) -> None:
        """With `load_is_sold`, a reserve counts on the load that the limits do not need."""
        self._snapshot = snapshot
        self._sparing = load_is_sold or ramp_limit.has_minute_limit(snapshot.inventory.site)
        self.cap_w = snapshot.cap_w.copy()
        self.run = snapshot.run.copy()

    def level_w(self) -> Floats:
        return self._snapshot.draws.level_w(self.cap_w, self.run)

    def settled_w(self, levels: Levels) -> float:
        """Where the scope comes to rest, with silent servers at their worst."""
        return self._settled_w(levels.at, levels.limit.scope, self.cap_w, self.run)

    @remembered
    def _settled_w(self, at: LeaseTime, scope: int, cap_w: Floats, run: Mask) -> float:
        view = self._snapshot
        held_w = confirmed(view, at).terms.level_w
        level_w = select(view.silent, held_w, view.draws.level_w(cap_w, run))
        return view.inventory.total(level_w, scope) + view.offset_w(scope)

    def take(self, plan: Plan, jobs: Mask) -> None:
        units = self._snapshot.units
        chosen = units.servers(jobs)
        np.minimum(self.cap_w, plan.cap_w, out=self.cap_w, where=chosen)
        self.run &= plan.run | ~chosen

    def toward(self, plan: Plan, levels: Levels, needed_w: float, urgent: bool) -> None:
        """Move just enough jobs to the plan, those furthest above it first."""
        snapshot, units = self._snapshot, self._snapshot.units
        planned_w = snapshot.draws.level_w(plan.cap_w, plan.run)
        scope, draws = levels.limit.scope, snapshot.draws
        saved_w = units.sum_within(excess(self.level_w() - planned_w) * snapshot.controlled, scope)
        share = saved_w / np.maximum(units.sum_within((draws.low_w + draws.high_w) / 2, scope), 1)
        if not urgent:
            restless = units.tally(snapshot.controlled & ~snapshot.rested) > 0
            share[restless & (share < WORTH_AN_ORDER)] = 0
        above = np.flatnonzero(share > 0)
        above = above[np.argsort(-share[above], kind="stable")]
        jobs = np.zeros(units.count, bool)
        jobs[taken := above[: enough(saved_w[above], needed_w)]] = True
        spare_w = float(saved_w[taken].sum()) - needed_w
        last = int(taken[-1]) if len(taken) else -1
        if last >= 0 and plan.run[units.heads[last]] and _is_taken_in_part(snapshot, last, spare_w):
            jobs[last] = False
            self._take_part(plan.cap_w, last, 1 - spare_w / float(saved_w[last]))
        self.take(plan, jobs)

    def _take_part(self, goal_w: Floats, row: int, share: float) -> None:
        """Move one unit this share of its way to these orders."""
        at = np.flatnonzero(self._snapshot.units.row == row)
        draws, cap_w = self._snapshot.draws[at], self.cap_w[at]
        from_w, to_w = draws.running_w(cap_w), draws.running_w(goal_w[at])
        part_w = draws.order_for_w(from_w - share * excess(from_w - to_w))
        self.cap_w[at] = np.minimum(cap_w, np.maximum(np.floor(part_w), goal_w[at]))

    def caps_can_land(self, levels: Levels) -> bool:
        """Whether caps should go first, and throttles only make up what they leave."""
        view, left_s = self._snapshot, levels.at - self._snapshot.now
        if left_s < quick_s(view.inventory.site.timing, view.ratings):
            return False
        if is_too_soon_for_slow_caps(levels.limit, view):
            return False
        return left_s >= UNTIMED_CAP_S or not self._would_shed_twice(levels.limit.scope)

    def _would_shed_twice(self, scope: int) -> bool:
        """Untimed caps count for nothing, so jobs are throttled instead. Then they land too.

        That matters only under a minute's limit, since any other site gives it back in seconds.
        """
        view, inventory = self._snapshot, self._snapshot.inventory
        if not (ramp_limit.has_minute_limit(inventory.site) and inventory.untimed.any()):
            return False
        cappable_w = excess(
            view.top_w - view.draws.under_w(view.top_cap_w, view.least_cap_w, view.top_run)
        )
        untimed_w = inventory.total(cappable_w * (inventory.untimed & view.controlled), scope)
        return untimed_w > ramp_limit.usual_move_w(inventory.site)

    def excess_w(self, levels: Levels) -> float:
        return self._worst(levels)[0] - levels.ceiling_w

    def falls_short(self, levels: Levels) -> bool:
        """Whether more must be ordered. Orders on their way can only lower what is confirmed."""
        confirmed_w = confirmed(self._snapshot, levels.at)[levels.limit.scope].mean_w
        return confirmed_w > levels.ceiling_w and self.excess_w(levels) > 0

    def bridge(self, levels: Levels, spared: Mask) -> None:
        """Get the worst case under the ceiling by the quickest means, the least harmful first.

        The jobs on `spared` servers are the last to be floored.
        """
        if not self.falls_short(levels):
            return
        view, units = self._snapshot, self._snapshot.units
        inside = units.servers(units.within(levels.limit.scope))
        inside |= view.inventory.within(levels.limit.scope)
        able = view.throttles & inside
        spared = units.servers(units.tally(spared | view.allocations.leaving) > 0)
        lowest = Outset.of(view, view.top_w, view.floor_w)
        descent = Descent(view.inventory, lowest, *self._times_s(levels))
        in_time = able & descent.throttled
        for servers, lowest_w, lower in (
            (in_time & ~spared, descent.reached_w, self.floor),
            (inside, descent.capped_w, self.cap),
            (in_time & spared, descent.reached_w, self.floor),
        ):
            if self._lower_cheapest(levels, servers, lowest_w, lower):
                return
        if self._sparing:
            self._lower_on_trust(levels, inside, able)
        else:
            self.floor(inside)
            if levels.limit.promised:  # A throttle that was never tried may yet keep the promise.
                self.try_throttles(inside & view.inventory.untried & view.may_throttle)

    def _lower_on_trust(self, levels: Levels, inside: Mask, able: Mask) -> None:
        """Cover the excess with caps that may land too late, and again with such throttles.

        Each of these lands in the end, so to give them all would be a fall of the whole scope. A
        silent server gets none: it would obey when it came back, however long after the limit.
        """
        view, units, scope = self._snapshot, self._snapshot.units, levels.limit.scope
        if (excess_w := self.excess_w(levels)) <= 0:
            return
        draws = view.draws.as_rated
        obeyed_w = draws.level_w(view.top_cap_w, view.top_run)
        for servers, throttled, lowest_w, lower in (
            (inside, False, draws.under_w(self.cap_w, view.least_cap_w, self.run), self.cap),
            (able, True, draws.running_w(view.floor_w), self.floor),
        ):
            alike = (self.cap_w < view.inventory.knee_w) == throttled
            ordered_w = draws.level_w(self.cap_w, self.run)
            uncounted_w = excess(np.minimum(obeyed_w, self._worst(levels)[1]) - self.level_w())
            coming_w = view.inventory.total(uncounted_w * view.controlled * alike, scope)
            saved_w = excess(ordered_w - lowest_w) * (servers & view.controlled)
            needed_w = excess_w + levels.band_w - coming_w
            lower(self._cheapest(units.sum_within(saved_w, scope), needed_w))

    def _cheapest(self, saved_w: Floats, needed_w: float) -> Mask:
        """The servers of just enough units, those that are worth least a watt first."""
        view, useful = self._snapshot, np.flatnonzero(saved_w > LEAST_SAVING_W)
        value = view.units.value * np.exp(view.favours.by_unit(view.allocations))
        useful = useful[np.argsort(value[useful] / saved_w[useful], kind="stable")]
        jobs = np.zeros(view.units.count, bool)
        jobs[useful[: enough(saved_w[useful], needed_w)]] = True
        return view.units.servers(jobs)

    def _lower_cheapest(
        self,
        levels: Levels,
        servers: Mask,
        lowest_w: Floats,
        lower: Callable[[Mask], None],
    ) -> bool:
        """Lower the jobs that are worth least a watt. True if that was enough."""
        snapshot, units = self._snapshot, self._snapshot.units
        last_w, eagerness = NEVER, 1.0
        untried = servers & snapshot.controlled
        for _ in range(ROUNDS):
            worst_w, reached_w = self._worst(levels)
            if (excess_w := worst_w - levels.ceiling_w) <= 0:
                return True
            # Until more servers are lowered than may fall silent, lowering more gains nothing.
            eagerness = 2 * eagerness if excess_w > 0.7 * last_w else 1.1
            last_w = excess_w
            saved_w = units.sum_within(excess(reached_w - lowest_w) * untried, levels.limit.scope)
            if not (saved_w > LEAST_SAVING_W).any():
                break
            needed_w = (excess_w + levels.band_w) * eagerness
            chosen = self._cheapest(saved_w, needed_w)
            lower(chosen := self._less_a_large_last(chosen, saved_w, needed_w, lower))
            untried &= ~chosen
        return False

    def _less_a_large_last(
        self, chosen: Mask, saved_w: Floats, needed_w: float, lower: Callable[[Mask], None]
    ) -> Mask:
        """A unit that would give far too much is throttled only part of the way, here.

        Under a minute's limit even a small one can, since what it gives counts for that minute.
        """
        view, units = self._snapshot, self._snapshot.units
        taken_w = saved_w * chosen[units.heads]
        row, spare_w = int(taken_w.argmax()), float(taken_w.sum()) - needed_w
        if lower != self.floor or spare_w >= taken_w[row]:
            return chosen
        past_the_pace = spare_w > ramp_limit.usual_move_w(view.inventory.site)
        if units.pausable[row] or not (past_the_pace or _is_taken_in_part(view, row, spare_w)):
            return chosen
        at = np.flatnonzero(units.row == row)
        from_w, floor_w = np.minimum(self.cap_w[at], view.least_cap_w[at]), view.floor_w[at]
        self.cap_w[at] = np.ceil(floor_w + excess(from_w - floor_w) * (spare_w / taken_w[row]))
        self.cap_w[at] = np.minimum(self.cap_w[at], from_w)
        return chosen & (units.row != row)

    def smooth(self) -> None:
        """Bring smoothed jobs down to the highest caps that they may have."""
        at, cap_w = self._snapshot.smoothed.servers, self._snapshot.smoothed.cap_w
        self.cap_w[at] = np.minimum(self.cap_w[at], cap_w)

    def floor(self, servers: Mask) -> None:
        """Take them as low as their jobs allow, and freeze those that may be frozen."""
        view = self._snapshot
        np.minimum(self.cap_w, view.floor_w, out=self.cap_w, where=servers)
        self.run &= ~(servers & view.allocations.pausable & view.throttles)

    def try_throttles(self, servers: Mask) -> None:
        """Throttle them as far as their jobs allow, whether or not that is known to work."""
        np.minimum(self.cap_w, self._snapshot.draws.floor_w, out=self.cap_w, where=servers)

    def cap(self, servers: Mask) -> None:
        """Give them the lowest caps that their jobs allow."""
        np.minimum(self.cap_w, self._snapshot.least_cap_w, out=self.cap_w, where=servers)

    def _times_s(self, levels: Levels) -> tuple[float, float]:
        """How long the orders have to take effect, and how much of that they take to arrive."""
        snapshot, site = self._snapshot, self._snapshot.inventory.site
        pause_s = snapshot.inventory.throttle_s(within_s=LONGEST_GRACE_S)
        left_s = max(levels.at - snapshot.now, LEAST_REACH_S + pause_s)
        return left_s, min(site.timing.reach_s, left_s - pause_s)

    def _worst(self, levels: Levels) -> tuple[float, Floats]:
        """The scope's worst case, and each server's level if its order arrives."""
        view, scope = self._snapshot, levels.limit.scope
        among, (left_s, reach_s) = view.inventory.within(scope), self._times_s(levels)
        if 0 < levels.limit.due - view.now <= reread_s(view.inventory.site.timing, view.ratings):
            # No order lowers the last reading of a job that has left, so others make up for it.
            among = among & view.has_job
        orders = Proposed(self.cap_w, reach_s, among)
        # Under a limit on a minute's rise, cover that proves needless is slow to give back. So
        # while there is time for any cap to act, a lost order is made up for once it is known.
        patient = ramp_limit.has_minute_limit(view.inventory.site) and left_s > UNTIMED_CAP_S
        budget = FaultBudget.AS_SEEN if patient else FaultBudget.UNSPENT
        bounds = bound(view, orders, view.now + left_s, budget)
        return bounds[scope].mean_w, bounds.terms.level_w
