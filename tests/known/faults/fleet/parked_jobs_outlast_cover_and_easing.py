"""No fault. The fleet's offer for 60 s is taken, and the sites park their jobs for it. Its cover is
never given back. The grid then eases the event to a drop of 20 kW, which is accepted. Every job
stays parked to the window's end.

control: the easing also makes the window a second longer, for which the fleet makes new holds.
"""

import time

from rig import CONTROL, eventually, fleet, need, run, say, scenario, sleep_until


def main():
    site = scenario(16, [{"count": 16, "pause": "default", "checkpoint_gb": 1}])
    with fleet(a=site, b=site, c=site) as (whole, *_):
        offered = next(x.firm_mw for x in whole.client.offer().firm if x.deadline_s == 60)
        event = whole.accepted("peak", drop_mw=0.99 * offered, deadline_s=60, hold_s=3600)
        sleep_until(event.due.timestamp() + 15)
        say(
            "15 s into the window: shares", whole.shares("peak"), "jobs", whole.client.status().jobs
        )
        eased = whole.amend("peak", 1, drop_mw=0.02, hold_s=3601 if CONTROL else None)
        need(eased.accepted, "the easing was refused")
        target = eased.event.target_mw * 1e3
        back = eventually(lambda: whole.mean_kw(time.time() - 3, time.time()) > target / 2, 60)
        say(
            f"the target is {target:.0f} kW, and power is {whole.mean_kw(time.time() - 3, time.time()):.1f} kW: shares",
            whole.shares("peak"),
            "jobs",
            whole.client.status().jobs,
        )
        return not back


run(main)
