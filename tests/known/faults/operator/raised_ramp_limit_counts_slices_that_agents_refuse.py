"""After `site apply` raises the ramp limit, offers count on slicing gangs whose agents were told
never to.

The gangs' stops are measured. The limit is then lowered for a while, and they start again under it
(here after a crash). They are too large for it, so `Start.sliceable` is false. When the limit is
put back, the leader finds them sliceable, and has their old measurements. An event is accepted and
missed. `control` has them start again under the high limit.
"""

import os
import signal
import time

from rig import (
    CONTROL,
    Plant,
    Site,
    eventually,
    note,
    verdict,
)

COUNT, HOLD_S = 6, 15
s = Site(COUNT, guards=False)
s.ramp = "1MW/s"
with s:

    def ramp(limit):
        s.ramp = limit
        code, said = s.apply()
        assert code == 0, said
        note(said)

    def running():
        s.pid_on = {p.name: int(p.read_text() or 0) for p in (s.dir / "pids").iterdir()}
        return all(map(s.at_work, s.N))

    command = [
        "sh",
        "-c",
        f"echo $$ > {s.dir}/pids/$(echo $WATTLEASE_FOLDER | grep -o 'node[0-9]' | tail -1); exec sleep 900",
    ]
    for n in range(COUNT // 2):
        s.post("/jobs", id=f"gang{n}", spec={"workload": "w", "servers": 2, "command": command})
    eventually(running, 60)
    s.steady()
    eventually(
        lambda: time.sleep(4) or "cannot be paused" not in s.offer(10, HOLD_S)["reason"], 120
    )
    ramp("900kW/s" if CONTROL else "6kW/s")
    for pid in s.pid_on.values():
        os.kill(pid, signal.SIGKILL)
    time.sleep(1)
    eventually(running, 90)
    ramp("1MW/s")
    s.steady(16)
    offer = s.offer(20, HOLD_S)
    note(offer["reason"])
    event = s.post(
        "/events", id="e", drop_mw=0.95 * offer["feasible_mw"], deadline_s=20, hold_s=HOLD_S
    )
    due = time.monotonic() + 20
    assert event["result"] == "accepted", event
    time.sleep(20 + HOLD_S)
    mean_kw, target_kw = Plant.mean_kw(s, due, due + 13.2), 1e3 * event["target_mw"]
    eventually(lambda: s.get("/events/e")["verdict"] != "pending", 15, must=False)
    time.sleep(15)
    note("afterwards:", s.get("/jobs/gang0")["why"], s.kw(), "kW")
    verdict(
        mean_kw > 1.03 * target_kw,
        f"the window's mean was {mean_kw} kW for a target of {target_kw:.1f} kW, and the verdict is {s.get('/events/e')['verdict']}",
    )
