"""A restore gives each running job back all the time since the backup, and a booking that is in the
backup is missed.

The jobs start after the backup, since their time limits end them well before the event. The log is
restored shortly before they would end, with an outage of a few seconds. They are adopted with their
whole limits, and run through the window. `control` makes the same outage with an `override`, and
the event is kept.
"""

import time

from rig import (
    CONTROL,
    Plant,
    eventually,
    iso,
    note,
    verdict,
)

START_S, HOLD_S, LIMIT_KW, TIME_LIMIT_S = 265, 8, 18, 145
with Plant(6, top="power_off_s = 5") as s:
    time.sleep(2)
    began = time.monotonic()
    event = s.post(
        "/events", id="e", limit_mw=LIMIT_KW / 1e3, start=iso(START_S), deadline_s=2, hold_s=HOLD_S
    )
    due = began + START_S + 2
    assert event["result"] == "accepted", event
    s.backup()
    jobs = [f"job{n}" for n in range(6)]
    for name in jobs:
        s.submit(name, pause="never", time_limit_s=TIME_LIMIT_S)
    for name in jobs:
        s.going(name, 1)
    time.sleep(began + TIME_LIMIT_S - 15 - time.monotonic())
    note("the controllers are lost")
    s.refound(None if CONTROL else "backup")
    s.roll_called()
    note("they are back")
    time.sleep(due + HOLD_S - time.monotonic())
    most_kw = max(kw for _, kw in s.trace(due, due + HOLD_S - 1))
    steps = s.notes("job0", "step")
    note(
        f"job0 has run for {steps[-1]['t'] - steps[0]['t']:.0f} s of its {TIME_LIMIT_S}:",
        s.show("job0"),
    )
    eventually(lambda: s.get("/events/e")["verdict"] != "pending", 8, must=False)
    verdict(
        most_kw > 1.03 * LIMIT_KW,
        f"the site drew up to {most_kw} kW under a limit of {LIMIT_KW} kW, and the verdict is {s.get('/events/e')['verdict']}",
    )
