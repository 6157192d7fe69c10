"""After `site apply` lowers `clock_error_s`, offers count on shorter slices than the running jobs
have.

A job's slices are fixed as it starts, and are longer by twice that rating. The leader works them
out afresh from the rating in force, and keeps the stop that it measured. Most of the offer is then
taken, and the event is missed with no fault. `control` keeps the old rating.
"""

import time

from rig import (
    CONTROL,
    Site,
    eventually,
    note,
    verdict,
)

COUNT, HOLD_S = 20, 25


def ratings(error_s):
    return f"[ratings]\nclock_error_s = {error_s}"


s = Site(COUNT, guards=False, extra=ratings(0.25))
s.ramp = "1MW/s"
with s:

    def measured():
        if eventually(
            lambda: (x := s.status()) and sum(y["jobs_measured"] for y in x["stops"]) == COUNT,
            35,
            must=False,
        ):
            return True
        s.stop(name := s.leader())
        s.start(
            name
        )  # On busy cores three probes can fail, and only a new leader tries again soon.
        return None

    s.fill()
    eventually(measured, 150)
    note("before:", s.offer(10, HOLD_S)["reason"])
    if not CONTROL:
        s.extra = ratings(0.005)
        code, said = s.apply()
        note(said)
        if code == 3:
            verdict(False, "the change is refused")
    s.steady(14, 180)
    offer = s.offer(10, HOLD_S)
    note("after:", offer["reason"])
    event = s.post(
        "/events", id="e", drop_mw=0.99 * offer["feasible_mw"], deadline_s=10, hold_s=HOLD_S
    )
    due = time.monotonic() + 10
    assert event["result"] == "accepted", event
    time.sleep(10 + HOLD_S)
    window = [kw for _, kw in s.trace(due, due + 22)]
    mean_kw, target_kw = sum(window) / len(window), 1e3 * event["target_mw"]
    eventually(lambda: s.get("/events/e")["verdict"] != "pending", 15, must=False)
    verdict(
        mean_kw > 1.01 * target_kw,
        f"the window's mean was {mean_kw:.1f} kW for a target of {target_kw:.1f} kW, and the verdict is {s.get('/events/e')['verdict']}",
    )
