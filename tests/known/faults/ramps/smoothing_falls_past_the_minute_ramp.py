"""Smoothing lowers a job's caps in one step, whatever `ramp_mw_per_min` says.

A job of 100 servers swings by 30% every 5 s, which its 10 s mean does not show. The operator
applies `smooth = true`. With `control`, the site change is of `storage_gb_per_s` instead.
"""

import time

import rig

LIMIT_KW = 80  # 13% of the site, as 5 MW are of the reference site.


def main():
    job = {"workload": "swinging", "count": 1, "nodes": 100, "pause": "default", "spread": True}
    with rig.site(rig.scenario(100, [job], ramp=1, more=rig.SWINGING)) as s:
        s.settle(15)
        s.change_site(ramp_mw_per_min=LIMIT_KW / 1e3, ramp_mw_per_s=0.03)
        s.settle()
        began = time.time()
        s.change_site(**({"storage_gb_per_s": 210} if rig.CONTROL else {"smooth": True}))
        s.sleep_until(end := began + 35)
        s.chart(began - 10, end, 5)
        return s.breaks_minute_ramp(began - 11, end, LIMIT_KW)


rig.run(main)
