"""What has been measured of stops, and what offers hold back until more is."""

from dataclasses import replace

import numpy as np

from wattlease.control.arrays import sum_by
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.fleet.stops import StopCurve
from wattlease.model.stop_curves import NO_FALL
from wattlease.model.views import StopView


def stop_views(snapshot: FleetSnapshot, scope: int) -> list[StopView]:
    """One for each kind of job that may be paused and runs in the scope."""
    gangs, inventory, stops = snapshot.gangs, snapshot.inventory, snapshot.allocations.stops
    count = len(stops.names) + 1
    stoppable = snapshot.allocations.pausable[gangs.heads] & snapshot.jobs_within(scope)
    jobs, measured = (sum_by(stops.kinds, x, count) for x in (stoppable, stoppable & stops.own))
    held_w = np.zeros(count)
    if (unknown := stoppable & stops.unknown).any():
        rated = replace(snapshot.draws, stop=StopCurve(*np.zeros_like(snapshot.draws.stop)))
        now_w, rated_w = (each.stopped_w(inventory.min_cap_w) for each in (snapshot.draws, rated))
        held_w += sum_by(stops.kinds, gangs.sum(now_w - rated_w) * unknown, count)
    views = []
    for kind in np.flatnonzero(jobs).tolist():
        (index, sliced), samples = divmod(kind, 2), stops.samples[kind]
        workload, usual = inventory.site.workloads[index], stops.usual(kind)
        views.append(
            StopView(
                workload=workload.name,
                server_type=workload.server_type,
                pause="slice" if sliced else "freeze",
                jobs=int(jobs[kind]),
                jobs_measured=int(measured[kind]),
                samples=len(samples),
                giving_nothing=sum(x.measure == NO_FALL or x.measure.left == 1 for x in samples),
                lag_s=usual.lag_s if samples else None,
                left=usual.left if samples else None,
                held_back_mw=float(held_w[kind]) / 1e6,
            )
        )
    return views
