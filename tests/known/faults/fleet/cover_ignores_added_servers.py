"""An event is booked, with cover for a site that falls only to its safe caps. That site then adds
servers with `site apply`, and jobs start on them. The fleet keeps the cover of the smaller site,
and shows no risk. The site then loses its controllers and relays, falls to its safe caps, and the
event is missed.

control: the servers are added before the booking. The faults are the same.
"""

import time

from rig import CONTROL, eventually, fleet, need, run, say, scenario, sleep_until

from wattlease.model.jobs import JobSpec


def main():
    with fleet(east=scenario(32, [{"count": 20}]), west=scenario(50), settle_s=0) as (
        whole,
        east,
        _west,
    ):
        busy = {job.servers[0] for job in east.client.jobs().items}
        new = [name for name in east.servers if name not in busy]

        def grow():
            if east.apply()[0] == 3:
                return say("the new servers are refused")
            east.box.end_fault("crash", *new)
            for name in new:
                east.client.submit_job(f"on-{name}", JobSpec("training", pause="freeze"))

            def running():
                return east.client.status().jobs.get("running") == 32 and east.kw() > 200

            say("east has grown:", bool(eventually(running, 45)), f"{east.kw():.0f} kW")
            return None

        # The simulated plant has all 32 throughout, so the new ones are first taken out and switched off.
        need(
            east.apply(servers=tuple(x for x in east.layout.servers if x.name in busy))[0] == 0,
            "no shrinking",
        )
        east.box.begin_fault("crash", *new)
        if CONTROL:
            grow()
        time.sleep(15)
        event = whole.accepted(
            "peak", limit_mw=0.36, deadline_s=10, hold_s=15, start=time.time() + 70
        )

        def cover():
            return {x.site: round(x.cover_mw * 1e3, 1) for x in whole.client.split("peak")}

        say("limits", whole.shares("peak"), "cover", cover())
        if not CONTROL:
            grow()
        sleep_until(event.due.timestamp() - 20)
        say(
            "limits",
            whole.shares("peak"),
            "cover",
            cover(),
            "at_risk",
            whole.client.status().at_risk,
        )
        east.box.begin_fault("kill", *east.controllers, *(x.name for x in east.layout.relays))
        sleep_until(event.end)
        power = whole.mean_kw(event.due, event.end)
        say(
            f"east drew {whole.mean_kw(event.due, event.end, east):.1f} kW, and the fleet {power:.1f} kW: {power / 360:.1%} of the target"
        )
        return power > 1.03 * 360


run(main)
