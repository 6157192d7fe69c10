"""`control off` exits 0, and names no server, while one that it cannot hear still has its job
frozen and its cap down.

An event has frozen the jobs. One agent is down for a restart as the operator switches off. The
manual says that the daemons can then be stopped for good, and once they are, that job never runs
again. `control` leaves the agent up.
"""

import subprocess
import time

from rig import (
    CONTROL,
    Site,
    note,
    verdict,
)

with Site(6) as s:
    s.fill(pause="freeze")
    s.steady()
    event = s.post(
        "/events", id="e", drop_mw=0.95 * s.offer(10, 600)["feasible_mw"], deadline_s=10, hold_s=600
    )
    assert event["result"] == "accepted", event
    time.sleep(12)
    node = next(n for n in s.N if not s.at_work(n))
    if not CONTROL:
        s.p[node].kill()
        time.sleep(4)
    try:
        code, said = s.cli("control", "off", "--break", "e")
    except subprocess.TimeoutExpired:
        verdict(False, "it waits for the server")
    note(f"exit {code}:", said)
    if code or node in said:
        verdict(False, "it does not claim to have finished")
    time.sleep(3)
    s.stop(*s.daemons)
    time.sleep(10)
    verdict(
        not all(map(s.at_work, s.N)),
        f"after exit 0, jobs are frozen on {[n for n in s.N if not s.at_work(n)]}; caps: {[s.cap(n) for n in s.N]}",
    )
