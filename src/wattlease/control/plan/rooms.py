"""What a round's plan asks of the ramp: the raises that it wants, and the room under each limit."""

from typing import NamedTuple

from wattlease.control.arrays import Mask, excess
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.bounds.failed_caps import RiskSums
from wattlease.control.plan.levels import Levels
from wattlease.control.plan.planner import Plan
from wattlease.control.plan.raises import Raises
from wattlease.control.plan.shedding import Shed
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime


class LimitRoom(NamedTuple):
    """What one limit leaves for rises in its scope."""

    scope: int
    raises_w: float
    """For raises, which last: up to the limit's aim."""
    spare_w: float
    """For rises that take no lease, such as boots and writes: up to where the leader would cut."""
    safe_w: float
    """Up to the level at which the promise could break."""
    owed_w: float
    """What was taken from jobs beyond the plan, as cover or for a probe, and must go back."""
    uncovered_w: float = 0.0
    """`spare_w` before the bound's cover for failed caps, which raises make larger."""
    cap_risk: RiskSums = RiskSums()
    """What that cover is for now."""


class WantedRises(NamedTuple):
    raises: Raises
    rooms: tuple[LimitRoom, ...]
    run: Mask
    """By server, as this round has ordered."""
    first: Mask
    """Its resume goes before any other rise: its job is being parked, or is half launched."""
    fired: bool = False
    """A reserve is firing, and its buyer counts each second in which it gives too much."""


def room_under(levels: Levels, view: SiteSnapshot, shed: Shed, plan: Plan) -> LimitRoom:
    scope = levels.limit.scope
    bounds = confirmed(view, levels.at)
    its = bounds[scope]
    bound_w = its.mean_w
    lasting_w = shed.settled_w(levels)
    room_w = min(levels.aim_w + levels.band_w - lasting_w, levels.rise_w - bound_w)
    # A cap that is found to have failed counts in full, and the cover for the rest stays.
    room_w = min(room_w, levels.ceiling_w - bound_w - its.retried_caps_w)
    bound_w += view.overhead_to_come_w(scope, levels.ceiling_w)
    spare_w, safe_w = levels.ceiling_w - levels.band_w - bound_w, levels.top_w - bound_w
    owed_w = _owed_w(scope, view, shed, plan)
    risk = RiskSums.of(bounds.terms.risks, scope)
    uncovered_w = spare_w + its.failed_caps_w
    return LimitRoom(scope, room_w, spare_w, safe_w, owed_w, uncovered_w, risk)


def may_be_over(levels: Levels, view: SiteSnapshot, shed: Shed) -> bool:
    """Whether the scope may be over its target now, or will be with all that has been shed."""
    limit, most_w = levels.limit, max(levels.top_w, levels.ceiling_w)
    late = view.now >= limit.due and confirmed(view, levels.at)[limit.scope].mean_w > most_w
    return late or shed.settled_w(levels) > limit.target_w


def credit_after_j(levels: Levels, view: SiteSnapshot, since: LeaseTime) -> float:
    """The limit's credit, with what its window has earned or lost since the last round."""
    limit, scope = levels.limit, levels.limit.scope
    if view.now < limit.due:
        return levels.credit_j
    its = confirmed(view, view.now)[scope]
    held_w = its.levels_w + its.offset_w
    under_w = levels.aim_w - levels.owed_w - held_w
    return levels.credit_j + under_w * (view.now - max(since, limit.due))


def _owed_w(scope: int, view: SiteSnapshot, shed: Shed, plan: Plan) -> float:
    """Only another scheduler's starts could take that room."""
    if not view.inventory.polls_s:
        return 0.0
    owed_w = excess(view.draws.level_w(plan.cap_w, plan.run) - shed.level_w()) * view.has_job
    return view.inventory.total(owed_w, scope)
