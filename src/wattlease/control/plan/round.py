"""One round of planning, as a pure function: a view and limits go in, and orders come out.

Nothing here writes to anything but its own values, so a round can be planned later, or elsewhere.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, Mask, select
from wattlease.control.limits import Limit, LimitId, binding
from wattlease.control.plan.aiming import ChosenPlan, choose
from wattlease.control.plan.launches import half_launched, in_one_go, unlaunched
from wattlease.control.plan.levels import Levels, aims_w, levels
from wattlease.control.plan.lowering import Backstops, Falls, backstops_of, falls_of, lower_for
from wattlease.control.plan.planner import Plan, Planner
from wattlease.control.plan.raises import Raises, wanted_raises
from wattlease.control.plan.reach import is_out_of_reach
from wattlease.control.plan.rooms import WantedRises, credit_after_j, may_be_over, room_under
from wattlease.control.plan.shedding import Shed
from wattlease.control.plan.slow_caps import with_slow_caps_working
from wattlease.control.plan.steadying import (
    IDLE_S,
    is_ending,
    steadied_caps_w,
    steadied_servers,
)
from wattlease.control.plan.turn_room import (
    room_to_resume_w,
    with_room_to_resume,
    with_uncapped_at_peak,
)
from wattlease.control.plan.unanswered import spare_the_unheard
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime
from wattlease.replication.pieces import Pieces, at_once

SLIGHTLY_OVER = 1.005
"""A cap that is within this of a job's light phase holds its swing down well enough."""


class ParkingNeeds(NamedTuple):
    """What parking needs of the plan, by server."""

    spared: Mask
    """Its job may have to run in order to be parked."""
    next_up: Mask
    """Its job is being parked now, so its resume has the ramp before any other rise."""


class Carried(NamedTuple):
    """What one round of planning hands to the next. A new leader starts with only the debts."""

    at: LeaseTime
    credits_j: Mapping[LimitId, float]
    """By limit: the energy by which its window so far has been under the aim."""
    probed_since: Floats
    """By workload: when one of its jobs was first capped, to learn how much that slows it."""
    chosen: ChosenPlan | None
    steadied: Mask
    """By server: its swing is held down, so that others come back sooner."""
    steadied_until: LeaseTime = NEVER
    """They are let go then, unless the ramp has been full again."""

    @classmethod
    def first(cls, inventory: Inventory, now: LeaseTime) -> "Carried":
        never_probed = np.full(len(inventory.site.workloads) + 1, NEVER)
        return cls(now, {}, never_probed, None, np.zeros(inventory.count, bool))


@dataclass(frozen=True)
class PlanInput:
    view: SiteSnapshot
    limits: list[Limit]
    """Those for which shedding has begun, the first due first."""
    parking: ParkingNeeds
    measuring: Mask
    """Servers to throttle, to see what that gives."""
    timing: Mask
    """Servers to hold at their lowest caps, to see how soon those bite."""
    largest_rise_w: float
    """The largest step that the ramp has room for."""
    carried: Carried
    load_is_sold: bool = False
    """A reserve may fire soon, and is short of whatever a limit takes beyond its need."""
    rated_cap_w: Floats | None = None
    """By server: the highest cap that keeps the ratings which are not among the limits."""
    ramp_is_full: bool = False
    """A rise has lately been refused for want of room."""


@dataclass(frozen=True)
class RoundPlan:
    """Lowerings are safe to apply at any time. The ramp's book decides which of the rises go."""

    falls: Falls
    backstops: Backstops
    rises: WantedRises
    over: frozenset[str]
    """The events that may be over their targets, or will be with all that can be shed."""
    holding: Mask
    """The halls in which a limit is taking power from jobs."""
    carried: Carried


class _Course(NamedTuple):
    """Where a round is heading, before anything is lowered for it."""

    plan: Plan
    wanted: list[Levels]
    """The levels of each limit that binds."""
    planner: Callable[[], Planner]
    """Gives this round's planner, which most rounds never need to build."""
    carried: Carried


def plan(given: PlanInput) -> RoundPlan:
    return at_once(plan_in_pieces(given))


def plan_in_pieces(given: PlanInput) -> Pieces[RoundPlan]:
    view = with_slow_caps_working(with_uncapped_at_peak(given.view), given.limits)
    given, parking, shed = replace(given, view=view), given.parking, Shed(view, given.load_is_sold)
    shed.smooth()
    launching = half_launched(view)
    first = parking.next_up | (launching & unlaunched(view))
    spared = parking.spared | launching | view.turns.running
    if ending := is_ending(given.limits, view):
        given = replace(given, carried=_ahead_of_the_return(given))
    course = _within_ratings(given, _course(given, spared, ending), shed)
    if course.wanted:
        course = _with_probes(view, course, shed)
        yield
    course = _with_swings_held(given, course, shed, ending)
    for each in course.wanted:
        if not shed.caps_can_land(each) and shed.falls_short(each):
            shed.bridge(each, spared)
    fired = any(each.limit.slack_w is not None for each in course.wanted)
    raises = wanted_raises(
        view,
        course.plan,
        _far_under(view, course, shed),
        first,
        parking.next_up,
        given.largest_rise_w,
    )
    raises = raises[~(given.measuring | given.timing)[raises.servers]]
    yield
    _lower(given, course, raises, shed, spared)
    yield
    holding = _holding(view, course.plan, shed)
    shed.cap(given.timing)
    shed.try_throttles(given.measuring)
    falls = falls_of(view, shed)
    backstops = backstops_of(view, shed, course.plan)
    rises = WantedRises(
        _without(raises, view, falls, backstops),
        tuple(room_under(each, view, shed, course.plan) for each in course.wanted),
        shed.run,
        first,
        fired=fired,
    )
    promised = (each for each in course.wanted if each.limit.promised)
    over = frozenset(each.limit.id for each in promised if may_be_over(each, view, shed))
    credits_j = _credits_j(given, course.wanted)
    carried = course.carried._replace(at=view.now, credits_j=credits_j)
    return RoundPlan(falls, backstops, rises, over, holding, carried)


def _ahead_of_the_return(given: PlanInput) -> Carried:
    """Choose the swings to hold early, so that their caps have settled when the window ends."""
    view, carried = given.view, given.carried
    if carried.steadied.any():
        return carried
    limited = np.any([view.inventory.within(limit.scope) for limit in given.limits], axis=0)
    free = Plan.unlimited(view)
    steadied = steadied_servers(view, free, carried.steadied, limited)
    return carried._replace(steadied=steadied, chosen=None) if steadied.any() else carried


def _course(given: PlanInput, spared: Mask, ending: bool) -> _Course:
    view, carried, chosen = given.view, given.carried, given.carried.chosen
    present = [
        levels(limit, view, credit_j=carried.credits_j.get(limit.identity, 0.0))
        for limit in binding(given.limits, view.now)
        if not is_out_of_reach(limit, view)
    ]
    at = min((each.at for each in present), default=view.now)
    most_w = steadied_caps_w(view, view.most_cap_w, carried.steadied) if ending else None
    planner = cache(partial(Planner, view, at, aims_w(present), spared=spared, most_cap_w=most_w))
    if not present:
        return _Course(Plan.unlimited(view), [], planner, carried._replace(chosen=None))
    aimed = [with_room_to_resume(each, view) for each in present]
    if chosen is None or not chosen.still_fits(view, aimed, spared):
        chosen = choose(view, planner(), aimed, spared)
    wanted = chosen.levels(view, present)
    return _Course(chosen.plan, wanted, planner, carried._replace(chosen=chosen))


def _within_ratings(given: PlanInput, course: _Course, shed: Shed) -> _Course:
    """A cap that takes power goes out at once. Any other is left to the backstops."""
    if (most_w := given.rated_cap_w) is None:
        return course
    np.minimum(shed.cap_w, most_w, out=shed.cap_w, where=most_w < given.view.draws.high_w)
    cap_w = np.minimum(course.plan.cap_w, most_w)
    return course._replace(plan=replace(course.plan, cap_w=cap_w))


def _with_probes(view: SiteSnapshot, course: _Course, shed: Shed) -> _Course:
    """Give the lowest cap at once to one cheap unit of each workload whose slowdown is unknown."""
    units, goal, since = view.units, course.plan, course.carried.probed_since.copy()
    unfit = units.tally(~(view.controlled & view.measured) | view.draws.capless)
    able = (unfit == 0) & (goal.price > 0) & ~goal.paused
    able &= units.tally(view.least_cap_w > view.inventory.knee_w) == 0
    if (most_w := ramp_limit.usual_move_w(view.inventory.site)) < NEVER:
        able &= units.sum(view.draws.high_w - view.inventory.min_cap_w) <= most_w
    if (probes := view.profiles.probes(view.allocations, able, since, view.now)).any():
        cap_w = select(units.servers(probes), view.inventory.min_cap_w, goal.cap_w)
        goal = replace(goal, cap_w=cap_w)
        shed.take(goal, probes)
    return course._replace(plan=goal, carried=course.carried._replace(probed_since=since))


def _with_swings_held(given: PlanInput, course: _Course, shed: Shed, ending: bool) -> _Course:
    """An event has no climb until it ends, and one that is too deep would first get deeper."""
    view, goal, before = given.view, course.plan, course.carried.steadied
    nowhere, moving = np.zeros_like(before), all(each.limit.moving for each in course.wanted)
    until = course.carried.steadied_until
    if ending or given.ramp_is_full or not before.any():
        until = view.now + IDLE_S
    if ending:
        # Until then they fall only as fast as other jobs take up their watts.
        is_due = max(x.end for x in given.limits) < view.now + view.ratings.cap_check_s
        steadied, falls = before, before & is_due
    elif moving and view.now < until:
        may_fall = nowhere | (bool(course.wanted) and given.ramp_is_full)
        steadied = steadied_servers(view, goal, before, may_fall)
        falls = steadied & ~before
    else:
        steadied = falls = nowhere
    if steadied.any():
        goal = replace(goal, cap_w=steadied_caps_w(view, goal.cap_w, steadied))
        shed.take(goal, view.units.tally(falls & (view.cap_w > goal.cap_w * SLIGHTLY_OVER)) > 0)
    carried = course.carried._replace(steadied=steadied, steadied_until=until)
    return course._replace(plan=goal, carried=carried)


def _far_under(view: SiteSnapshot, course: _Course, shed: Shed) -> Mask:
    """The servers whose units are so far under an aim that even small raises are worth an order."""
    far = np.zeros(view.units.count, bool)
    for each in course.wanted:
        if shed.settled_w(each) < each.aim_w - 2 * each.band_w:
            far |= view.units.within(each.limit.scope)
    return view.units.servers(far)


def _lower(given: PlanInput, course: _Course, raises: Raises, shed: Shed, spared: Mask) -> None:
    view, (goal, wanted, planner, _) = given.view, course
    for each in wanted:
        next_w = _next_w(given, raises, each) + room_to_resume_w(view, each.limit.scope)
        lower_for(each, wanted, next_w, shed, goal, planner, spared)
    if wanted:
        spare_the_unheard(view, shed)


def _next_w(given: PlanInput, raises: Raises, levels: Levels) -> float:
    """Room is made for only a second's worth of raises, or a handover would overshoot."""
    raises = raises[given.view.inventory.within(levels.limit.scope)[raises.servers]]
    if not len(raises.servers):
        return 0.0
    sums_w = np.cumsum(raises.level_w)
    least_w = sums_w[in_one_go(given.view, raises.servers)[0]]
    return float(max(min(sums_w[-1], given.largest_rise_w), least_w))


def _holding(view: SiteSnapshot, goal: Plan, shed: Shed) -> Mask:
    taken = (view.run & ~shed.run) | (shed.cap_w < np.minimum(view.cap_w, view.free_high_w))
    return view.inventory.scopes.halls_with(goal.priced | taken)


def _without(raises: Raises, view: SiteSnapshot, falls: Falls, backstops: Backstops) -> Raises:
    """A server that gets one of these orders cannot be raised in the same round."""
    ordered = np.zeros(view.inventory.count, bool)
    ordered[falls.servers] = ordered[backstops.servers] = True
    return raises[~ordered[raises.servers]]


def _credits_j(given: PlanInput, wanted: list[Levels]) -> dict[LimitId, float]:
    """A limit that a deeper one stands for keeps its credit. One that has ended is forgotten."""
    before_j, since = given.carried.credits_j, given.carried.at
    kept_j = {x.identity: before_j[x.identity] for x in given.limits if x.identity in before_j}
    return kept_j | {x.limit.identity: credit_after_j(x, given.view, since) for x in wanted}
