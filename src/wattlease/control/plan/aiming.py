"""Choosing the plan for a round: one whose own swings fit under the limits."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Mask, select
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.plan.cap_cover import lasting_resume_cover_w
from wattlease.control.plan.launches import unlaunched
from wattlease.control.plan.levels import Levels, aims_w
from wattlease.control.plan.planner import Plan, Planner
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

REPLANS = 3
"""A plan's own swings lower its aim, which changes the plan. This many tries are enough."""
LONGEST_KEPT_S = 2.0
"""What makes another plan cheaper, such as a slowdown that has been learned, can wait this long."""
DRIFT_BANDS = 0.25
"""A plan is kept until its distance from an aim has changed by this share of the aim's band."""


class ChosenPlan(NamedTuple):
    """A plan, with enough of what it was made from to tell when it is out of date.

    Prices take most of a round's time, and hardly move while an event is held. No promise rests on
    them: every round checks the bound afresh, and lowers whatever that needs.
    """

    plan: Plan
    swings_w: Floats
    """By unit: the wider of its swing at that time and its swing under the plan."""
    at: LeaseTime
    basis: tuple[object, ...]
    misses_w: list[float]
    """By limit: how far over its aim the plan came."""

    def levels(self, view: SiteSnapshot, present: list[Levels]) -> list[Levels]:
        """The levels with the plan's swings. What must be cut now depends on the present ones."""
        return [replace(x.under(view, self.swings_w), ceiling_w=x.ceiling_w) for x in present]

    def still_fits(self, view: SiteSnapshot, present: list[Levels], spared: Mask) -> bool:
        if view.now > self.at + LONGEST_KEPT_S or self.basis != _basis(view, present, spared):
            return False
        return all(
            abs(_miss_w(view, self.plan, each) - was_w) < DRIFT_BANDS * each.band_w
            for each, was_w in zip(present, self.misses_w, strict=True)
        )


def choose(view: SiteSnapshot, planner: Planner, present: list[Levels], spared: Mask) -> ChosenPlan:
    plan, swings_w = _settled_plan(view, planner, present)
    plan = _without_blocked_resumes(view, planner, plan, [x.under(view, swings_w) for x in present])
    basis, misses_w = _basis(view, present, spared), [_miss_w(view, plan, x) for x in present]
    return ChosenPlan(plan, swings_w, view.now, basis, misses_w)


def _without_blocked_resumes(
    view: SiteSnapshot, planner: Planner, plan: Plan, wanted: list[Levels]
) -> Plan:
    """Give to caps the power of resumes that the limits would never let in.

    A resume needs room for its cap to fail, together with those of silent servers. On a small site
    that is more than a limit's slack, and the power that was set aside for it would go unused.
    """
    lower = []
    for each in wanted:
        cover_w = lasting_resume_cover_w(view, each.limit.scope, each.at)
        most_w = each.ceiling_w - each.band_w - cover_w if cover_w else each.aim_w
        lower.append(replace(each, aim_w=min(each.aim_w, most_w)))
    if aims_w(lower) == aims_w(wanted):
        return plan
    blocked = view.units.tally(~view.run & view.controlled & ~unlaunched(view)) > 0
    blocked &= ~plan.paused & ~planner.spared
    if not (blocked.any() and (blocked := blocked & planner.solve(aims_w(lower)).paused).any()):
        return plan
    capped = planner.solve_caps(aims_w(wanted), plan.paused | blocked)
    return replace(capped, priced=plan.priced, price=plan.price)


def _basis(view: SiteSnapshot, present: list[Levels], spared: Mask) -> tuple[object, ...]:
    """The limits, the units, and which servers obey. Any change to these needs a new plan."""
    masks = [view.allocations.unregistered, view.controlled, view.draws.capless, spared]
    masks += view.throttles, view.draws.still
    limits = [(each.limit.identity, each.limit.scope) for each in present]
    return limits, view.allocations.layout, *(np.packbits(mask).tobytes() for mask in masks)


def _miss_w(view: SiteSnapshot, plan: Plan, levels: Levels) -> float:
    planned_w, scope = view.draws.level_w(plan.cap_w, plan.run), levels.limit.scope
    level_w = select(view.controlled, planned_w, confirmed(view, levels.at).terms.level_w)
    return view.inventory.total(level_w, scope) + view.offset_w(scope) - levels.aim_w


def _settled_plan(
    view: SiteSnapshot, planner: Planner, present: list[Levels]
) -> tuple[Plan, Floats]:
    """A plan with room for its swings, and those swings."""
    swings_w, wanted = view.job_swing_w, present
    for _ in range(REPLANS):
        plan, was = planner.solve(aims_w(wanted)), wanted
        swings_w = np.maximum(swings_w, view.units.sum(view.draws.swing_w(plan.cap_w, plan.run)))
        wanted = [each.under(view, swings_w) for each in present]
        if all(old.aim_w - new.aim_w < new.band_w for old, new in zip(was, wanted, strict=True)):
            break
    return plan, swings_w
