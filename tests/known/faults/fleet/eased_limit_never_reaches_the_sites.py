"""A fleet is held to a limit, and jobs queue behind it. The grid raises the limit far enough for
all of them. The amendment is accepted, but the sites keep their old holds to the end of the window,
and no job starts.

control: the same amendment also makes the window a second longer, for which the fleet makes new
holds.
"""

import time

from rig import CONTROL, eventually, fleet, need, run, say, scenario

from wattlease.model.jobs import JobSpec


def main():
    empty = scenario(12, [{"count": 0}])
    with fleet(east=empty, west=empty) as (whole, east, west):
        whole.accepted("night", limit_mw=0.032, deadline_s=3, hold_s=7200)
        time.sleep(5)
        for site in (east, west):
            for n in range(3):
                site.client.submit_job(f"job{n}", JobSpec("training", servers=4))
        time.sleep(5)
        need(whole.client.status().jobs == {"queued": 6}, "the limit holds no job back")
        need(
            whole.amend("night", 1, limit_mw=0.175, hold_s=7201 if CONTROL else None).accepted,
            "the easing was refused",
        )
        started = eventually(lambda: whole.client.status().jobs.get("running"), 75)
        status = whole.client.status()
        say(
            f"the target is {status.target_mw * 1e3:.0f} kW, the shares are {whole.shares('night')}, power is {status.power_mw * 1e3:.0f} kW, and the jobs are {status.jobs}"
        )
        say("a job says:", east.client.job("job0").why)
        return not started


run(main)
