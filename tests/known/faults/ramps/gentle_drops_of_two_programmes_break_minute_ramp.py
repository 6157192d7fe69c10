"""Two programmes each buy a gentle drop for the same minute. Both are accepted, and the falls add
up.

Each is 65% of `ramp_mw_per_min` in 62 s, so neither is steep. With `control`, they are asked of two
halls instead, and the second is refused for want of a turn.
"""

import time

import rig

LIMIT_KW = 100


def main():
    with rig.site(rig.scenario(120, [{"count": 120}], halls=2, ramp=1)) as s:
        s.settle(4)
        s.change_site(ramp_mw_per_min=LIMIT_KW / 1e3)
        s.settle()
        began = time.time()
        for name, hall in zip(("capacity", "flex"), s.halls, strict=False):
            where = hall if rig.CONTROL else None
            event = s.submit(
                name, drop_mw=0.065, deadline_s=62, hold_s=8, programme=name, hall=where
            )
            s.say(name, event.result, event.target_mw, event.reason or "")
        s.sleep_until(end := began + 70)
        s.chart(began - 8, end, 4)
        return s.breaks_minute_ramp(began - 11, end, LIMIT_KW)


rig.run(main)
