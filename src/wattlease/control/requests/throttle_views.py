"""What each server type's throttle gives, for an offer and the status."""

import numpy as np

from wattlease.control.arrays import excess
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import NO_THROTTLE, PULSES
from wattlease.model.views import ThrottleView


def throttle_views(view: SiteSnapshot, scope: int) -> list[ThrottleView]:
    """For each type that has jobs in the scope."""
    inventory, rated = view.inventory, view.draws.as_rated
    busy = view.has_job & inventory.within(scope)
    gives_w = rated.running_w(view.least_cap_w) - rated.running_w(view.draws.floor_w)
    held_w = excess(gives_w) * (view.draws.left >= 1)
    views = []
    for kind in np.unique(inventory.type[busy]).tolist():
        at = np.flatnonzero(busy & (inventory.type == kind))
        first, flags = at[0], view.flags[at]
        found = ThrottleView(
            inventory.site.server_types[kind].name,
            servers=len(at),
            without=int(np.count_nonzero(flags & NO_THROTTLE)),
            pulsing=int(np.count_nonzero(flags & PULSES)),
            held_back_mw=float(held_w[at].sum(dtype=float)) / 1e6,
        )
        if not inventory.untried[first]:
            found.lag_s = round(float(inventory.throttle_lag_s[first]), 2)
            found.left = round(float(inventory.throttle_left[first]), 3)
        views.append(found)
    return views
