"""A site's minute ramp under a fleet. No hold may be steep unless the grid's target needed it."""

from collections.abc import Container, Iterator
from datetime import datetime

from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.checks.findings import AskedFall, Finding
from wattlease_lab.checks.minute_ramp import largest_change
from wattlease_lab.record import DrillRecord


def check(cluster: SimCluster, record: DrillRecord, own_moves: Container[str]) -> Iterator[Finding]:
    """`own_moves` are the holds that the fleet asked for while its event was safe without them."""
    leader, mw_per_min, world = cluster.leader(), cluster.site.ramp_mw_per_min, cluster.world
    if leader is None or mw_per_min is None:
        return

    def time_s(at: datetime) -> float:
        return world.t_s + (at - world.calendar(leader.calendar_ahead_s)).total_seconds()

    falls = [
        AskedFall(time_s(x.asked_at or x.start), time_s(x.due), (x.baseline_w - x.owed_w) / 1e6)
        for name, x in leader.core.ledger.state.events.items()
        if x.target_w is not None and name not in own_moves
    ]
    change = largest_change(DrillRecord(record.meter, []), mw_per_min, unrecorded=falls)
    if change.counted_mw > mw_per_min:
        yield change.finding(mw_per_min)
