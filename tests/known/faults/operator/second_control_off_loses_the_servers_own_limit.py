"""After `control on`, `off`, `on` and `off`, a server's own power limit is not put back.

Each BMC has its owner's limit of 6 kW, as for a rack whose feed cannot take more. The first
`control off` restores it. The second exits 0, logs that the limits are as they were found, and
leaves the server at 8 kW. `control` switches on and off once.
"""

import re
import time

from rig import (
    CONTROL,
    Plant,
    eventually,
    note,
    verdict,
)

OWN_W = 6000
s = Plant(3, top="shadow = true")
s.limits.update(dict.fromkeys(s.N, OWN_W))
with s:
    for n in range(3):
        s.submit(f"job{n}", pause="never")
    for turn in range(1 if CONTROL else 2):
        s.must("control", "on")
        eventually(lambda: OWN_W not in s.limits.values(), 10, must=False)
        time.sleep(3)
        s.must("control", "off")
        eventually(lambda: set(s.limits.values()) == {OWN_W}, 15, must=False)
        note(
            f"after `control off` number {turn + 1}:",
            s.limits,
            re.findall(r'"limits":"(.*?)"}', s.log("node1"))[-1:],
        )
    verdict(
        set(s.limits.values()) != {OWN_W},
        f"the limits are {s.limits}, and were {OWN_W} W before wattlease; the site draws {s.kw()} kW",
    )
