"""The first orders for an event that is due before caps can settle.

Only throttles can meet it, and to choose those takes no prices. So they go out in the request's own
step, and the next round's plan moves on from them to the cheapest way of holding the limit.
"""

from wattlease.control.arrays import Mask
from wattlease.control.budgets import PlainLimit, quick_s
from wattlease.control.plan.launches import half_launched
from wattlease.control.plan.levels import levels
from wattlease.control.plan.lowering import Falls, falls_of
from wattlease.control.plan.shedding import Shed
from wattlease.control.servers.snapshot import SiteSnapshot


def first_shot(view: SiteSnapshot, limit: PlainLimit, spared: Mask) -> Falls | None:
    """None if there is time for caps. The jobs on `spared` servers are the last to be floored."""
    if limit.due - view.now >= quick_s(view.inventory.site.timing, view.ratings):
        return None
    shed, wanted = Shed(view), levels(limit, view)
    shed.bridge(wanted, spared | half_launched(view))
    return falls_of(view, shed)
