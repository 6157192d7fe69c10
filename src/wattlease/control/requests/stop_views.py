"""What has been measured of stops, and what offers hold back until more is."""

import numpy as np

from wattlease.control.arrays import Floats
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.stop_curves import NO_FALL
from wattlease.model.views import StopView


def stop_views(snapshot: SiteSnapshot, scope: int) -> list[StopView]:
    """One for each workload's sliced jobs in the scope, and one for its frozen ones."""
    parts, inventory, allocations = snapshot.units.parts, snapshot.inventory, snapshot.allocations
    stoppable = (allocations.pausable & inventory.within(scope))[parts.heads]
    kinds = 2 * allocations.workload[parts.heads] + (allocations.duty[parts.heads] > 0)
    unknown, (lag_s, left, overrun_s) = allocations.stops.unknown, allocations.stops.by_job
    held_w: Floats = np.zeros(parts.count)
    if (stoppable & unknown).any():
        rated = snapshot.draws.as_rated
        now_w, rated_w = (each.stopped_w(inventory.min_cap_w) for each in (snapshot.draws, rated))
        held_w = parts.sum(now_w - rated_w) * unknown
    falls = (overrun_s < NO_FALL.overrun_s) & (left < 1)
    views = []
    for kind in np.unique(kinds[stoppable]).tolist():
        workload, its = inventory.site.workloads[kind // 2], stoppable & (kinds == kind)
        measured = its & ~unknown
        telling = measured & falls if (measured & falls).any() else measured
        views.append(
            StopView(
                workload=workload.name,
                server_type=workload.server_type,
                pause="slice" if kind % 2 else "freeze",
                jobs=int(its.sum()),
                jobs_measured=int(measured.sum()),
                samples=int(measured.sum()),
                giving_nothing=int((measured & ~falls).sum()),
                lag_s=float(lag_s[telling].max()) if telling.any() else None,
                left=float(left[telling].mean()) if telling.any() else None,
                held_back_mw=float(held_w[its].sum()) / 1e6,
            )
        )
    return views
