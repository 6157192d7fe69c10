"""No fault. A site has `ramp_mw_per_min`, and its jobs weigh less than the other site's. A booked
event is met by the other site, because of cover. Once its window is open, the fleet moves power to
the first site to save work, with a deadline of its own of 10 s. That site falls in one step, though
no deadline of the grid's demanded it.

control: its jobs weigh more than the other site's, so the fleet moves nothing to it.
"""

import time

from rig import CONTROL, fleet, need, run, say, scenario, sleep_until

LIMIT_KW = 40


def main():
    with fleet(
        east=scenario(30, weight=400 if CONTROL else 1), west=scenario(50, weight=20), settle_s=0
    ) as (whole, east, _west):
        code, text = east.apply(ramp_mw_per_min=LIMIT_KW / 1e3)
        need(code == 0, text)
        time.sleep(15)
        event = whole.accepted("peak", drop_mw=0.1, deadline_s=20, hold_s=3600)
        say("shares", whole.shares("peak"))
        due = event.due.timestamp()
        sleep_until(due + 55)
        means = [whole.mean_kw(due + n - 10, due + n, east) for n in range(56)]
        in_15_s, in_all = (
            max(a - b for a, b in zip(means, means[15:], strict=False)),
            means[0] - min(means),
        )
        say(
            f"as the window opened, the fleet drew {whole.mean_kw(due - 1, due):.1f} kW, and east {whole.mean_kw(due - 1, due, east):.1f} kW"
        )
        say(
            f"shares {whole.shares('peak')}; east's holds were due in",
            [round(x.request.deadline_s, 1) for x in east.holds()[::-1]],
            "s",
        )
        say(
            f"after that, east's 10 s mean fell by {in_all:.1f} kW within 55 s (limit {LIMIT_KW}), and by {in_15_s:.1f} kW within 15 s (limit {LIMIT_KW / 2:.0f})"
        )
        return in_all > 1.25 * LIMIT_KW or in_15_s > 1.25 * LIMIT_KW / 2


run(main)
