"""The levels of power that keep a limit: what to aim at, and when to cut or stop raising."""

from dataclasses import dataclass

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats
from wattlease.control.bounds.allowances import meter_margin_w, swings_within_w
from wattlease.control.budgets import PlainLimit
from wattlease.control.plan.cap_cover import launch_cover_w, return_cover_w
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.site import TARGET_SLACK
from wattlease.model.timing import LeaseTime

FULL_SLACK_HOLD_S = 30.0
EARN_SLACK_S = 3.0
"""The slack over the target is of use only in a window that has had time to be under it."""
AIM_UNDER = 0.008
"""The aim lies this share of the drop under the target, so that delivery is not short of 100%."""
REPAY_S = 3.0
"""Energy that a window has drawn over its aim is made up for in about this time."""


@dataclass
class Levels:
    limit: PlainLimit
    at: LeaseTime
    """From when they apply."""
    aim_w: float
    owed_w: float
    """The part of the aim, 0 or less, that makes up for earlier excess."""
    band_w: float
    """A miss of the aim that is not worth an order."""
    rise_w: float
    """No raise may take the worst case above this."""
    ceiling_w: float
    """A worst case above this is cut by the quickest means."""
    top_w: float
    """A level above this could break the promise."""
    credit_j: float
    """The energy by which the window so far has been under the aim."""

    def under(self, view: SiteSnapshot, swings_w: Floats) -> "Levels":
        """The same limit's levels if units had these swings."""
        return levels(self.limit, view, swings_w, self.credit_j)


def levels(
    limit: PlainLimit,
    snapshot: SiteSnapshot,
    job_swing_w: Floats | None = None,
    credit_j: float = 0.0,
) -> Levels:
    """With the jobs' swings as they are now, or else as given."""
    swings_w = snapshot.job_swing_w if job_swing_w is None else job_swing_w
    # The mean is judged over the whole window, so an amendment starts nothing afresh.
    scope, opened_at = limit.scope, limit.due - limit.before_s
    hold_s = max(limit.end + limit.after_s - opened_at, 1e-3)
    meter_w = meter_margin_w(snapshot, snapshot.draws.level_w(snapshot.cap_w, snapshot.run), scope)
    swing_w = swings_within_w(snapshot, swings_w, scope)
    # A window may be cancelled at any time, so its mean is kept under the target from the start.
    open_s = max(snapshot.now - opened_at, 0.0)
    lasting_w = swings_within_w(snapshot, swings_w * (open_s < snapshot.job_period_s / 2), scope)
    under_w = max(AIM_UNDER * (limit.baseline_w - limit.target_w), 0.0005 * limit.target_w)
    band_w = max(under_w / 3, meter_w / 2)
    most_w = (
        limit.target_w + limit.slack_w if limit.slack_w else limit.target_w * (1 + TARGET_SLACK)
    )
    top_w = most_w - swing_w - meter_w - snapshot.boot_w(scope)
    mean_w = limit.target_w - under_w - meter_w - lasting_w
    aim_w = min(mean_w, top_w - 2 * band_w)
    earned = min(open_s / EARN_SLACK_S, 1) * min(hold_s / FULL_SLACK_HOLD_S, 1)
    earned = 1.0 if limit.slack_w else earned
    promised_w = min(limit.target_w - meter_w - swing_w, top_w)
    ceiling_w = max(aim_w + max((top_w - aim_w) * earned, 2 * band_w), promised_w)
    rise_w = aim_w + min(max(credit_j / REPAY_S, band_w), ceiling_w - aim_w - band_w)
    owed_w = min(max(credit_j / REPAY_S + band_w, aim_w - top_w), 0.0)
    at = max(limit.due, snapshot.now)
    # An event's first caps are soon proved. Under a minute's limit, a launch waits for that, since
    # more shedding to cover them would be a fall beyond the drop, and slow to give back.
    proving = not limit.moving and snapshot.now < limit.due + 2 * snapshot.ratings.cap_check_s
    alone = proving and ramp_limit.has_minute_limit(snapshot.inventory.site)
    # In a rack, each new cap needs so much cover that to shed for it would never let a job start.
    alone |= limit.rating
    if cover_w := launch_cover_w(snapshot, limit, at, alone):
        aim_w = min(aim_w, ceiling_w - 3 * band_w - cover_w)
    # A rating never ends, so the others must make way or a job would stay down for ever.
    if limit.rating and (return_w := return_cover_w(snapshot, scope, launching=cover_w > 0)):
        knees_w = snapshot.draws.level_w(snapshot.draws.knee_w, snapshot.has_job)
        unthrottled_w = snapshot.inventory.total(knees_w, scope) + snapshot.offset_w(scope)
        aim_w = min(aim_w, max(top_w - 3 * band_w - return_w, unthrottled_w + band_w))
    to_come_w = snapshot.overhead_to_come_w(scope, aim_w)
    aim_w, bounds_w = aim_w - to_come_w, (rise_w - to_come_w, ceiling_w, top_w)
    return Levels(limit, at, aim_w + owed_w, owed_w, band_w, *bounds_w, credit_j)


def aims_w(wanted: list[Levels]) -> dict[int, float]:
    """The lowest aim of each scope that has any."""
    lowest_w: dict[int, float] = {}
    for each in wanted:
        lowest_w[each.limit.scope] = min(lowest_w.get(each.limit.scope, each.aim_w), each.aim_w)
    return lowest_w
