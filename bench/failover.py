"""From killing or freezing the leader to the next acceptance, beside tuned etcd's next write.

python bench/failover.py [--faults 5] [--runs 1] [--no-etcd]

Both have five members, 12,000 nodes renewing once a second, and 500 linearizable reads a second.
Ours must also shed 6 MW and have the agents confirm it. etcd has a 50 ms heartbeat, a 250 ms
election timeout and pre-vote, and its writer asks every survivor each 20 ms.
"""

import statistics
import time
from itertools import count

import etcd
import live
import shared

KINDS = {"kill": "killed", "pause": "frozen"}
NODES = 12_000
DOWN_S = 1.0
CALM_S = 3.0


def time_ours(table, box, faults):
    times_s, numbers = {kind: [] for kind in KINDS}, count(1)
    first = box.client.status()
    with live.reading(box, table) as reads:
        for kind in [*KINDS] * faults:
            time.sleep(CALM_S)
            leader, number = live.until_whole(box).leader, next(numbers)
            box.client.warm()
            began = time.perf_counter()
            box.begin_fault(kind, leader)
            event = live.ask(box, number, drop_mw=6, deadline_s=10)
            times_s[kind].append(time.perf_counter() - began)
            table.require(event.result == "accepted", f"{event.id} was refused: {event.reason}")
            if event.result == "accepted":
                reads.accepted.value = number
                box.client.cancel_event(event.id)
            time.sleep(DOWN_S)
            box.end_fault(kind, leader)
    table.add("ours, leases lost", box.client.status().lapses - first.lapses)
    return times_s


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
        add_times(table, "ours", ours_s)
        if rival:
            theirs_s = time_etcd(table, given.out / f"failover-etcd-{seed}", given.faults)
            add_times(table, rival, theirs_s)
            for kind, word in KINDS.items():
                ratio = statistics.median(ours_s[kind]) / statistics.median(theirs_s[kind])
                table.add(f"ours over etcd, leader {word}", ratio)
    table.finish()


if __name__ == "__main__":
    main()
