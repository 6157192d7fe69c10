"""An open event is amended to go deeper in an hour. The grid then eases it to a small drop, at
once. The sites go on shedding the first drop for that hour, and still hold the deeper limits that
nobody wants.

control: the same easing, with no deeper step before it.
"""

import time

from rig import CONTROL, fleet, need, run, say, scenario


def main():
    with fleet(east=scenario(20), west=scenario(20)) as (whole, _east, _west):
        event = whole.accepted("peak", drop_mw=0.1, deadline_s=3, hold_s=7200)
        time.sleep(6)
        if not CONTROL:
            need(
                whole.amend("peak", 1, drop_mw=0.12, within_s=3600).accepted,
                "the deeper step was refused",
            )
        eased = whole.amend("peak", 1 if CONTROL else 2, drop_mw=0.01)
        need(eased.accepted, "the easing was refused")
        time.sleep(45)
        shed = event.baseline_mw * 1e3 - whole.mean_kw(time.time() - 5, time.time())
        status = whole.client.status()
        say(
            f"45 s after the easing, the target is {status.target_mw * 1e3:.1f} kW and the sites' limits are",
            [round(x.limit_mw * 1e3, 1) for x in status.sites],
        )
        say(f"10 kW are owed, and {shed:.1f} kW are shed; the jobs run at {status.work_share:.0%}")
        return shed > 50


run(main)
