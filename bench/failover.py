"""From killing or freezing the leader to the next acceptance, beside tuned etcd's next write.

python bench/failover.py [--faults 5] [--runs 1] [--no-etcd]

Both have five members, 12,000 nodes renewing once a second, and 500 linearizable reads a second.
Ours gets two requests at once: 6 MW now, which the agents must confirm, and 6 MW tomorrow. etcd has
a 50 ms heartbeat, a 250 ms election timeout and pre-vote; its writer asks every survivor at 50 Hz.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from itertools import product

import etcd
import live
import shared
from msgspec.structs import replace

from wattlease.model.api import EventRequest

KINDS = {"kill": "killed", "pause": "frozen"}
NODES = 12_000
DOWN_S = 1.0
CALM_S = 3.0


def accept_s(table, box, request, began):
    event = box.client.submit_event(request)
    taken_s = time.perf_counter() - began
    table.require(event.result == "accepted", f"{event.id} was refused: {event.reason}")
    return taken_s


def time_ours(table, box, faults):
    """Times to accept an event that is shed first, and a booked one, which is only a write."""
    shed_s, booked_s = ({kind: [] for kind in KINDS} for _ in range(2))
    lapses = box.client.status().lapses
    with live.reading(box, table) as reads, ThreadPoolExecutor(1) as pool:
        for number, kind in enumerate([*KINDS] * faults, 1):
            time.sleep(CALM_S)
            status = live.until_whole(box)
            shed = EventRequest(live.event_id(number), 10, 60, drop_mw=6)
            booked = replace(shed, id=f"booked-{number}", start=status.at + timedelta(days=1))
            box.client.warm()
            began = time.perf_counter()
            box.begin_fault(kind, status.leader)
            booking = pool.submit(accept_s, table, box, booked, began)
            shed_s[kind].append(accept_s(table, box, shed, began))
            booked_s[kind].append(booking.result())
            if table.problems:
                table.finish()
            reads.accepted.value = number
            for request in shed, booked:
                box.client.cancel_event(request.id)
            time.sleep(DOWN_S)
            box.end_fault(kind, status.leader)
    table.add("ours, leases lost", box.client.status().lapses - lapses)
    return {"ours, shed and confirmed": shed_s, "ours, booked": booked_s}


def time_etcd(table, out, faults):
    times_s = {kind: [] for kind in KINDS}
    load = {"per_connection": 100, "spread": True, "reads_per_s": live.READS_PER_S}
    with etcd.running(out, NODES, **load, flags=etcd.TUNED) as (cluster, nodes):
        for kind in [*KINDS] * faults:
            cluster.leader()
            time.sleep(CALM_S)
            leader = cluster.leader()
            began = time.perf_counter()
            cluster.begin_fault(kind, leader)
            nodes.write_without(leader)
            times_s[kind].append(time.perf_counter() - began)
            time.sleep(DOWN_S)
            cluster.end_fault(kind, leader)
        table.add("etcd, leases lost", nodes.counts()["lost"])
    return times_s


def add_times(table, system, times_s):
    for kind, word in KINDS.items():
        table.add(f"{system}, leader {word}, median", statistics.median(times_s[kind]), "ms")
        table.add(f"{system}, leader {word}, slowest", max(times_s[kind]), "ms")


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--faults", type=shared.positive, default=5, help="of each kind in a run")
    parser.add_argument("--no-etcd", action="store_true")
    given = parser.parse_args()
    table, rival = shared.Table(given), None if given.no_etcd else f"etcd {etcd.version()}"
    for seed in shared.seeds(given):
        with live.open_site("failover", seed, given.out) as box:
            ours_s = time_ours(table, box, given.faults)
        for system, times_s in ours_s.items():
            add_times(table, system, times_s)
        if rival:
            theirs_s = time_etcd(table, given.out / f"failover-etcd-{seed}", given.faults)
            add_times(table, rival, theirs_s)
            for (system, times_s), (kind, word) in product(ours_s.items(), KINDS.items()):
                ratio = statistics.median(times_s[kind]) / statistics.median(theirs_s[kind])
                table.add(f"{system}, over etcd, leader {word}", ratio)
    table.finish()


if __name__ == "__main__":
    main()
