"""The baseline that an answer states, even where no free second is on record."""

import numpy as np

from wattlease.control.arrays import NEVER
from wattlease.control.limits import BASELINE_S, Limit
from wattlease.control.metering.doubts import explained_w, scope_doubts_w
from wattlease.control.metering.history import History
from wattlease.control.servers.inventory import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase
from wattlease.model.spoken import watts

FRESH_S = BASELINE_S + 2.0
"""A baseline that reaches further back than this has an event in it."""
EXACT = 0.001
"""A doubt of under this share of a baseline is far less than the meters' own error."""


def baseline_now_w(
    history: History,
    limits: list[Limit],
    snapshot: SiteSnapshot,
    scope: int,
    before_s: float = NEVER,
) -> float:
    """With no free second on record, an open event's own, or else the jobs' full draw."""
    if (baseline_w := history.baseline_w(scope, before_s)) is not None:
        return baseline_w
    for limit in limits:
        if limit.scope == scope and limit.start <= snapshot.now:
            # Jobs may have ended since, and it may be the grid's figure and not the meter's.
            return min(limit.baseline_w, _unheld_w(snapshot, scope))
    inventory, now_w = snapshot.inventory, snapshot.estimate_w
    if history.held.any():
        now_w = snapshot.likely.occupied_w(inventory.peak_w, snapshot.has_job)
    return inventory.total(now_w, scope) + snapshot.overhead_w * (scope == WHOLE_SITE)


def baseline_range_w(
    history: History,
    snapshot: SiteSnapshot,
    scope: int,
    baseline_w: float,
    before_s: float = NEVER,
) -> tuple[float, float] | None:
    """The least and the most that it can truly be. None if every server was read."""
    under_w, over_w = (
        history.doubt_w(scope, before_s) or scope_doubts_w(snapshot)[:, scope].tolist()
    )
    if under_w + over_w <= EXACT * baseline_w:
        return None
    return max(baseline_w - under_w, 0.0), baseline_w + over_w


def too_unsure(
    snapshot: SiteSnapshot, scope: int, baseline_w: float, range_w: tuple[float, float] | None
) -> str | None:
    """Why no drop can count from it. One that is too low only makes the site give more."""
    if range_w is None or baseline_w - range_w[0] <= explained_w(snapshot, scope):
        return None
    return (
        f"too many servers are unread, so the baseline may be anything from {watts(range_w[0])} to "
        f"{watts(range_w[1])}: give baseline_mw or a limit, or ask again 10 s after they answer"
    )


def ended_since_w(history: History, snapshot: SiteSnapshot, scope: int, at_s: float) -> float:
    """The load that has ended since a baseline was read, if an earlier event lies in between."""
    periods, load = history.baseline_periods(scope, at_s), history.load(scope, at_s)
    if not (periods and load and load.ended_w) or periods[0].since.timestamp() > at_s - FRESH_S:
        return 0.0
    # Swings pass for lighter load, and would move an offer. That counts only if it is missing.
    missing_w = load.power_w + load.ended_w - _unheld_w(snapshot, scope)
    return max(min(load.ended_w, missing_w), load.ended_w - load.lighter_w, 0.0)


def _unheld_w(snapshot: SiteSnapshot, scope: int) -> float:
    """With every server on and nothing held back. A job that waits counts where it last was."""
    inventory = snapshot.inventory
    busy_w = snapshot.likely.running_w(inventory.peak_w)
    each_w = np.where(snapshot.has_job & (snapshot.phase < Phase.DONE), busy_w, inventory.idle_w)
    for job in snapshot.allocations.interrupted.values():
        if (home := inventory.site.index_of.get(job.servers[0])) is not None:
            each_w[home] += snapshot.demand_w(job.spec, home)
    return inventory.total(each_w, scope) + snapshot.overhead_w * (scope == WHOLE_SITE)
