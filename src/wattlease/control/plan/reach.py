"""Where a limit lies between the most and the least that the jobs under it could draw."""

from wattlease.control.arrays import select
from wattlease.control.budgets import PlainLimit
from wattlease.control.servers.snapshot import SiteSnapshot

USABLE = 0.7
"""Of the room over the deepest orders. The rest goes to swings and meters' errors."""


def is_out_of_reach(limit: PlainLimit, view: SiteSnapshot) -> bool:
    """Whether it would be kept even if every job grew to the peak of its servers.

    No job then needs a cap. An empty server counts at its own cap, under which any job starts.
    """
    most_w = select(view.has_job | view.draws.capless, view.inventory.peak_w, view.top_cap_w)
    beyond_w = max(view.offset_w(limit.scope), view.overhead_w)
    return view.inventory.total(most_w, limit.scope) + beyond_w <= limit.target_w


def affordable_w(lowest_w: float, scope: int, view: SiteSnapshot) -> float:
    """The most that one job can be given, if all others are lowered as far as they go.

    To favour a job that needs more would pause all the others, and then that job too.
    """
    run = ~(view.allocations.pausable & view.controlled)
    least_w = view.inventory.total(view.draws.level_w(view.floor_w, run), scope)
    return USABLE * max(lowest_w - least_w - view.offset_w(scope), 0.0)
