"""From killing or freezing the leader to the next acceptance.

python bench/failover.py [--faults 5] [--runs 1]

There are five controllers, 12,000 servers and 500 status reads a second. Two requests come at once:
6 MW now, which the agents must confirm, and 6 MW tomorrow.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import live
import shared
from msgspec.structs import replace

from wattlease.model.api import EventRequest

KINDS = {"kill": "killed", "pause": "frozen"}
DOWN_S = 1.0
CALM_S = 3.0


def accept_s(table, box, request, began):
    event = box.client.submit_event(request)
    taken_s = time.perf_counter() - began
    table.require(event.result == "accepted", f"{event.id} was refused: {event.reason}")
    return taken_s


def time_faults(table, box, faults):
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
    table.add("leases lost", box.client.status().lapses - lapses)
    return {"shed and confirmed": shed_s, "booked": booked_s}


def add_times(table, request, times_s):
    for kind, word in KINDS.items():
        table.add(f"{request}, leader {word}, median", statistics.median(times_s[kind]), "ms")
        table.add(f"{request}, leader {word}, slowest", max(times_s[kind]), "ms")


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--faults", type=shared.positive, default=5, help="of each kind in a run")
    given = parser.parse_args()
    table = shared.Table(given)
    for seed in shared.seeds(given):
        with live.open_site("failover", seed, given.out) as box:
            by_kind_s = time_faults(table, box, given.faults)
        for request, times_s in by_kind_s.items():
            add_times(table, request, times_s)
    table.finish()


if __name__ == "__main__":
    main()
