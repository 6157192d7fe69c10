"""The first orders for an event that is due before caps can settle.

Only pauses can meet it, and to choose those takes no prices. So they go out in the request's own
step, and the next round's plan moves on from them to the cheapest way of holding the limit.
"""

from wattlease.control.arrays import Mask
from wattlease.control.limits import Limit, quick_s
from wattlease.control.plan.evening import fill_gaps, hold_back
from wattlease.control.plan.launches import half_launched
from wattlease.control.plan.levels import levels
from wattlease.control.plan.lowering import Falls, falls_of
from wattlease.control.plan.planner import Planner
from wattlease.control.plan.shedding import Shed
from wattlease.control.servers.snapshot import SiteSnapshot


def first_shot(view: SiteSnapshot, limit: Limit, spared: Mask) -> Falls | None:
    """None if there is time for caps. The jobs on `spared` servers are the last to be paused."""
    if limit.due - view.now >= quick_s(view.inventory.site.timing, view.ratings):
        return None
    shed, wanted = Shed(view), levels(limit, view)
    planner = Planner(view, wanted.at, [limit.scope], spared=spared | half_launched(view))
    shed.bridge(planner, wanted)
    if (view.run & ~shed.run & view.draws.sliced).any():
        fill_gaps(view, shed, None, planner)
        hold_back(view, shed, [wanted])
    return falls_of(view, shed)
