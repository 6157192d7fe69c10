"""One relay that is cut off from the controllers turns a small firing into a stop of the whole
site, and a second reserve is then short.

Two reserves stand, of 10 kW and 50 kW. One of the two relays loses the controllers. Every server
keeps its lease through the other. The small reserve is called. The cut-off relay hears of it from a
latched agent, takes its own grant's lapse for that of the leases, and pauses every job. The large
reserve is called 8 s later. `control` cuts nothing off. Needs `nft`.
"""

import sys
import time

from rig import (
    CONTROL,
    Site,
    eventually,
    iso,
    isolate,
    note,
    now,
)

isolate()
with Site(servers=20, halls="a", ramp_kw=10, cap_fail=0) as site:
    site.fill_up(pause="freeze")
    load = site.watts()
    for name, mw in (("small", 0.01), ("large", 0.05)):
        assert (
            site.call(
                "POST",
                "/reserves",
                {
                    "id": name,
                    "mw": mw,
                    "start": iso(now()),
                    "end": iso(now() + 600),
                    "deadline_s": 1,
                    "hold_s": 20,
                },
            )[1]["result"]
            == "accepted"
        )
    time.sleep(2)
    CONTROL or site.cut("relay2", site.C)
    time.sleep(8)
    status = site.status()
    assert status["servers"]["leased"] == 20, status["servers"]
    first = now()
    assert site.call("POST", "/reserves/small/call", {"call": "one"})[0] == 200
    time.sleep(8)
    note(
        f"for a firing of 10 kW, the site fell by {(load - site.meter(first, now())[1].min()) / 1e3:.0f} kW of its {load / 1e3:.0f}"
    )
    called = now()
    assert site.call("POST", "/reserves/large/call", {"call": "two"})[0] == 200
    time.sleep(22)
    eventually(lambda: site.event("large.1")["verdict"] != "pending", 15, False)
    given = site.meter(called - 10, called)[1].mean() - site.meter(called + 1.1, called + 21)[1]
    note(
        f"the large reserve gave {given.mean() / 1e3:.1f} kW on average, of 50. Its verdict is {site.event('large.1')['verdict']}"
    )
sys.exit(int(given.min() < 47500))
