"""After a restore, a limit is accepted and reads `kept` while servers that the leader knows of, and
does not count, draw over it.

Three servers are added by `site apply` after the backup, and get jobs. After the restore, status
names them as missing from the inventory. The leader accepts a site-wide limit all the same, and
judges it by the other servers alone. `control` takes the backup after the servers were added.
"""

import time

from rig import (
    CONTROL,
    Plant,
    eventually,
    note,
    verdict,
)

LIMIT_KW, HOLD_S = 33, 15
with Plant(6) as s:
    if not CONTROL:
        s.backup()
    s.servers = ['names = "node[1-9]", hall = "north"']
    eventually(lambda: s.apply()[0] == 0)
    s.must("keys", "issue", "site.toml", "node[7-9]")
    for n in (7, 8, 9):
        s.N.append(f"node{n}")
        s.start(f"node{n}")
    s.settle()
    if CONTROL:
        s.backup()
    for n in range(9):
        s.submit(f"job{n}", pause="never")
    s.steady(9, 2)
    s.refound()
    time.sleep(12)
    note("roll call:", s.status()["roll_call"])
    event = s.post("/events", id="e", limit_mw=LIMIT_KW / 1e3, deadline_s=10, hold_s=HOLD_S)
    due = time.monotonic() + 10
    if event["result"] != "accepted":
        verdict(False, event["reason"])
    time.sleep(15)
    status = s.status()
    note("status:", {x: status[x] for x in ("power_mw", "estimated_mw", "at_risk")})
    time.sleep(HOLD_S - 5)
    mean_kw = s.mean_kw(due, due + HOLD_S - 1)
    eventually(lambda: s.get("/events/e")["verdict"] != "pending", 15, must=False)
    verdict(
        mean_kw > 1.03 * LIMIT_KW,
        f"the site drew {mean_kw} kW under an accepted limit of {LIMIT_KW} kW, and the verdict is {s.get('/events/e')['verdict']}",
    )
