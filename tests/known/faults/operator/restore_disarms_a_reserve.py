"""After a restore, servers ignore the next firing of a reserve that had fired since the backup.

A reserve is booked and backed up. It fires once, and is released. The controllers' disks are lost,
and the backup is restored as docs/controllers.md says. The reserve shows as armed and whole. Its
next call comes while there is no leader, which a reserve does not need. The call is answered, and
the servers that the lost firing had lowered do nothing. `control` takes the backup after the first
firing instead. `plain` leaves the leader alive, which steps in after 0.4 s.
"""

import sys
import time

from rig import (
    CONTROL,
    Site,
    eventually,
    iso,
    note,
    verdict,
)

DROP_KW, DEADLINE_S = 1000, 0.5
with Site(8, guards=False) as s:
    s.fill(pause="freeze")
    s.steady()

    def terms():
        return {
            "id": "r",
            "mw": DROP_KW / 1e3,
            "start": iso(),
            "end": iso(3600),
            "deadline_s": DEADLINE_S,
            "hold_s": 15,
        }

    DROP_KW = int(
        0.9
        * eventually(
            lambda: (kw := 1e3 * s.post("/reserve-previews", **terms())["feasible_mw"]) > 14 and kw,
            60,
        )
    )
    assert s.post("/reserves", **terms())["result"] == "accepted"

    def whole():
        return (r := s.get("/reserves/r"))["state"] == "armed" and (
            r["left_mw"] or 0
        ) >= DROP_KW / 1e3

    def fire(name, leaderless=False):
        eventually(whole, 40)
        base = s.kw()
        if leaderless:
            s.kill(*s.C[:2])
        code, answer = s.http("POST", "/reserves/r/call", {"call": name}, at=s.C[2])
        answered = time.monotonic()
        assert code == 200, answer
        time.sleep(15)
        reached = next((t for t, kw in s.trace(answered) if kw <= base - 0.95 * DROP_KW), None)
        note(
            f"call {name!r}: {answer}. From {base} kW, {DROP_KW} kW are due in {DEADLINE_S} s. Seconds and kW:",
            s.steps(answered),
        )
        return reached is not None and reached <= DEADLINE_S

    if not CONTROL:
        s.backup()
    assert fire("monday")
    eventually(lambda: s.get("/reserves/r")["state"] == "armed")
    time.sleep(13)  # Relays remember a firing for 10 s.
    if CONTROL:
        s.backup()
    s.restore()
    s.settle()
    s.steady(14)
    note("restored:", {k: v for k, v in s.get("/reserves/r").items() if k in ("state", "left_mw")})
    verdict(
        not fire("tuesday", "plain" not in sys.argv),
        "an answered call of an armed reserve was not met by its deadline",
    )
