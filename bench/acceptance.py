"""From a request to its acceptance at 12,000 servers, under 500 status reads a second.

python bench/acceptance.py [--events 100] [--runs 1] [--whole-offer] [--scale 1] [--reads 500]

Each event asks for 6 MW from a site that is back at full power, in turn within 1 s and 10 s. So
each is shed, confirmed by the agents and committed before its answer. It is then cancelled.
With `--whole-offer` the site is that of `rated`, and each event takes all that is firm in 1 s.
"""

import time

import live
import numpy as np
import shared

DROP_MW = 6
DEADLINES_S = 1, 10
BACK_SHARE = 0.97


def measure(table, box, events, whole_offer, reads_per_s):
    deadlines_s = DEADLINES_S[:1] if whole_offer else DEADLINES_S
    times_s = {deadline_s: [] for deadline_s in deadlines_s}
    term = box.client.status().term
    with live.reading(box, table, reads_per_s) as reads:
        box.client.warm()
        for number in range(1, events + 1):
            live.until_whole(box, BACK_SHARE)
            drop_mw = box.client.offer().firm[0].firm_mw if whole_offer else DROP_MW
            deadline_s, began = deadlines_s[number % len(deadlines_s)], time.perf_counter()
            event = live.ask(box, number, drop_mw, deadline_s)
            times_s[deadline_s].append(time.perf_counter() - began)
            table.add("asked for", drop_mw, "MW", min)
            table.require(event.result == "accepted", f"{event.id} was refused: {event.reason}")
            if event.result == "accepted":
                reads.accepted.value = number
                box.client.cancel_event(event.id)
            # Until the meters show this event, the site would seem to be back already.
            time.sleep(box.cluster.site.ratings.meter_lag_s + box.cluster.site.timing.renew_s)
        table.require(not reads.failed.value, f"{reads.failed.value} status reads failed")
    table.add("elections", box.client.status().term - term)
    for deadline_s, some_s in times_s.items():
        table.add(f"acceptance within {deadline_s} s, median", np.median(some_s), "ms")
    all_s = np.concatenate(list(times_s.values()))
    table.add(f"acceptance, p99 of {events}", np.quantile(all_s, 0.99), "ms")
    table.add("acceptance, slowest", all_s.max(), "ms")


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--events", type=shared.positive, default=100)
    parser.add_argument("--whole-offer", action="store_true")
    parser.add_argument("--scale", type=float, default=1, help="the share of those servers")
    parser.add_argument("--reads", type=shared.positive, default=live.READS_PER_S, help="a second")
    given = parser.parse_args()
    table, like = shared.Table(given), "rated" if given.whole_offer else "calm"
    for seed in shared.seeds(given):
        with live.open_site("acceptance", seed, given.out, like, given.scale) as box:
            measure(table, box, max(given.events, len(DEADLINES_S)), given.whole_offer, given.reads)
    table.finish()


if __name__ == "__main__":
    main()
