"""A damaged `log.sqlite-wal` is not seen as damage, so two damaged disks silently lose an accepted
event.

SQLite drops a journal's frames from the first bad one on, so the log loads as an older, sound one.
docs/controllers.md says that with several damaged disks and no majority left, "the cluster waits
for an override". Here it serves, and the event is gone. control3 was down when it was accepted.
`control` leaves the bytes alone.
"""

import time

from rig import (
    CONTROL,
    Site,
    eventually,
    iso,
    note,
    verdict,
)

with Site(4, guards=False) as s:
    time.sleep(3)
    s.kill("control3")
    s.leader()
    time.sleep(2)
    journals = {c: s.disk(c) / "log.sqlite-wal" for c in s.C[:2]}
    sizes = {c: path.stat().st_size for c, path in journals.items()}
    assert (
        s.post("/events", id="e", limit_mw=0.02, start=iso(3600), deadline_s=10, hold_s=60)[
            "result"
        ]
        == "accepted"
    )
    time.sleep(1)
    s.kill(*s.C[:2])
    for c, path in {} if CONTROL else journals.items():
        data = bytearray(path.read_bytes())
        data[sizes[c] - 100] ^= 1
        path.write_bytes(data)
    for c in s.C:
        s.start(c)
    if not eventually(s.status, 20, must=False):
        verdict(False, "the cluster waits")
    code, answer = s.call("GET", "/events/e")
    note("set aside:", [p.name for c in s.C for p in s.disk(c).glob("damaged-*")])
    verdict(code == 404, f"the cluster serves, and the accepted event gives {code}")
