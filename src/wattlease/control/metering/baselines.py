"""The baseline that an answer states, even where no free second is on record."""

from wattlease.control.arrays import NEVER
from wattlease.control.fleet.inventory import WHOLE_SITE
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.metering.history import History
from wattlease.control.power.limits import Limit


def baseline_now_w(
    history: History,
    limits: list[Limit],
    snapshot: FleetSnapshot,
    scope: int,
    before_s: float = NEVER,
) -> float:
    """With no free second on record, an open event's own, or else the jobs' full draw."""
    if (baseline_w := history.baseline_w(scope, before_s)) is not None:
        return baseline_w
    for limit in limits:
        if limit.scope == scope and limit.start <= snapshot.now:
            return limit.baseline_w
    inventory, now_w = snapshot.inventory, snapshot.estimate_w
    if history.held.any():
        now_w = snapshot.likely.occupied_w(inventory.peak_w, snapshot.has_job)
    return inventory.total(now_w, scope) + snapshot.overhead_w * (scope == WHOLE_SITE)
