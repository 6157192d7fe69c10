"""A gentle drop in one hall breaks `ramp_mw_per_min`, if a job there also runs in other halls.

With `control`, the same drop is asked of the whole site.
"""

import time

import rig

LIMIT_KW = 100


def main():
    job = {"count": 1, "nodes": 150, "spread": True, "pause": "never", "pausable": False}
    with rig.site(rig.scenario(150, [job], halls=3, ramp=1)) as s:
        s.settle(8)
        s.change_site(ramp_mw_per_min=LIMIT_KW / 1e3)
        s.settle()
        began, hall = time.time(), None if rig.CONTROL else s.halls[0]
        event = s.submit("gentle", drop_mw=0.055, deadline_s=65, hold_s=8, hall=hall)
        if event.result != "accepted":
            s.say("refused:", event.reason)
            return False
        s.sleep_until(end := event.end.timestamp())
        s.chart(began - 8, end, 4)
        minute, sudden = (abs(s.minute_change_kw(began - 11, end, within)) for within in (60, 15))
        s.say(f"largest change in 60 s: {minute:.0f} kW of {LIMIT_KW}")
        s.say(f"largest change in 15 s: {sudden:.0f} kW of {LIMIT_KW / 2:.0f}")
        return minute > LIMIT_KW or sudden > LIMIT_KW / 2


rig.run(main)
