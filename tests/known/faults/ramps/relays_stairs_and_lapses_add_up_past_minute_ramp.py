"""With every controller dead before a hall's gentle event, the site falls faster than
`ramp_mw_per_min`.

The relays pause that hall's jobs at the whole pace, while the other halls' leases end at the whole
pace. With `control`, the same drop is asked of the whole site, and the controllers die all the
same.
"""

import time

import rig

LIMIT_KW = 120


def main():
    with rig.site(rig.scenario(150, [{"count": 150}], halls=3, ramp=1)) as s:
        s.settle(4)
        s.change_site(ramp_mw_per_min=LIMIT_KW / 1e3)
        s.settle()
        began, hall = time.time(), None if rig.CONTROL else s.halls[0]
        event = s.submit("gentle", drop_mw=0.18, deadline_s=150, hold_s=10, hall=hall)
        rig.need(event.result == "accepted", event.reason)
        time.sleep(4)
        s.sandbox.begin_fault("kill", *s.controllers)
        s.sleep_until(end := event.end.timestamp())
        s.chart(began - 8, end, 6)
        s.missed(event, hall)
        return s.breaks_minute_ramp(began - 11, end, LIMIT_KW)


rig.run(main)
