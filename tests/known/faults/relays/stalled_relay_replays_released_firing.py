"""A relay that was stalled through a short firing pauses the site for it again, after it has been
released.

One of the two relays is stopped for 9 s. Meanwhile a reserve of 10 kW is called, held and released.
The relay then reads the old trigger, still has the old arming, and fires every rung. The agents
that the firing never latched have not heard of its release, and obey. Nothing is owed then, and
nothing is logged. `control` stalls no relay.
"""

import sys
import time

from rig import (
    CONTROL,
    Site,
    iso,
    isolate,
    mono,
    note,
    now,
)

isolate()
with Site(servers=20, halls="a", ramp_kw=30, cap_fail=0) as site:
    site.fill_up(pause="freeze")
    load = site.watts()
    assert (
        site.call(
            "POST",
            "/reserves",
            {
                "id": "r",
                "mw": 0.01,
                "start": iso(now()),
                "end": iso(now() + 600),
                "deadline_s": 1,
                "hold_s": 5,
            },
        )[1]["result"]
        == "accepted"
    )
    for number in (1, 2, 3):
        time.sleep(3)
        CONTROL or site.freeze("relay2")
        stalled = now()
        assert site.call("POST", "/reserves/r/call", {"call": f"call{number}"})[0] == 200
        time.sleep(stalled + 9 - now())
        reserve = site.call("GET", "/reserves/r")[1]
        assert reserve["state"] == "armed" and reserve["firings"][-1]["released_at"], reserve
        before, woke = site.watts(), now()
        site.thaw("relay2")
        time.sleep(4)
        fall = before - site.meter(woke, now())[1].min()
        note(
            f"{woke - mono(reserve['firings'][-1]['released_at']):.1f} s after the release, the site fell by {fall / 1e3:.0f} kW of its {load / 1e3:.0f}; firings logged: {site.call('GET', '/reserves/r')[1]['fired']} for {number} calls"
        )
        if fall > 15000:
            break
        time.sleep(12)
sys.exit(int(fall > 15000))
