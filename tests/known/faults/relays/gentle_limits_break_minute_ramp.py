"""Under `ramp_mw_per_min`, a standing limit's gentle fall takes no turn beside another hall's, so
the site falls too fast.

No fault. The limit is 60 kW a minute. Hall a gets a limit 38 kW under its load, and hall b an event
of 38 kW, both due in 130 s. In turn they would fit at 70% of the limit. Both glide in the same last
minute. `control` asks hall a by an event instead.
"""

import sys
import time

import numpy as np
from rig import (
    CONTROL,
    Site,
    isolate,
    note,
    now,
)

isolate()
with Site(servers=22, halls="ab", ramp_kw=60, cap_fail=0) as site:
    site.fill_up(pause="freeze")
    site.apply('ramp_mw_per_min = "60kW/min"')
    time.sleep(6)
    began, level = now(), site.watts("a") / 1e6 - 0.038
    if CONTROL:
        assert (
            site.call(
                "POST",
                "/events",
                {"id": "a", "hall": "a", "limit_mw": level, "deadline_s": 130, "hold_s": 60},
            )[1]["result"]
            == "accepted"
        )
    else:
        assert (
            site.call(
                "POST",
                "/standing-limits",
                {"id": "a", "hall": "a", "floor_mw": level, "deadline_s": 130},
            )[1]["result"]
            == "accepted"
        )
        assert (
            site.call("POST", "/standing-limits/a/limit", {"number": 1, "limit_mw": level})[1][
                "result"
            ]
            == "accepted"
        )
    note(
        "hall b's event is",
        site.call(
            "POST",
            "/events",
            {"id": "b", "hall": "b", "drop_mw": 0.038, "deadline_s": 130, "hold_s": 60},
        )[1]["result"],
    )
    time.sleep(135)
    assert site.status()["jobs"]["running"] == 22
    means = np.array([site.meter(t - 10, t)[1].mean() for t in np.arange(began, now())])
    fall = (means[:-60] - means[60:]).max()
    note(
        f"the site's 10 s mean fell by {fall / 1e3:.1f} kW in a minute: {fall / 60e3:.0%} of the limit"
    )
sys.exit(int(fall > 60e3))
