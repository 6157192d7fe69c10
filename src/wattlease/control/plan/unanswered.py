"""Keeping unanswered orders from piling up, on a site with `ramp_mw_per_min`.

A server that does not answer an order counts as silent, and others are lowered in its place. If the
whole site has just been lost, those will not answer either. Every order would then wait, and all
would land together when the servers came back.
"""

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, NEVER
from wattlease.control.plan.shedding import Shed
from wattlease.control.servers.snapshot import SiteSnapshot


def spare_the_unheard(view: SiteSnapshot, shed: Shed) -> None:
    """Past the fault budget, lower only jobs that have been heard since the last lost order.

    A healthy server reports at each renewal, so it waits for one of those at most.
    """
    inventory, envelope, units = view.inventory, view.envelope, view.units
    if not ramp_limit.has_minute_limit(inventory.site):
        return
    if np.count_nonzero(view.silent) <= inventory.silent_budget:
        return
    owed_since = envelope.server_table.owed_since
    lost_at = owed_since[view.silent & (owed_since < NEVER)].max(initial=LONG_AGO)
    heard = envelope.standing.heard >= lost_at
    unheard = ~heard & ~units.servers(units.tally(heard) > 0)
    shed.cap_w[unheard], shed.run[unheard] = view.cap_w[unheard], view.run[unheard]
