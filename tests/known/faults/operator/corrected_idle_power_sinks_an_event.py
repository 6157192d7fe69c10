"""After `site apply` corrects `idle_w`, stops that were measured against the old figure are read
against the new one.

An empty server draws 1.2 kW, and one with a frozen job 1.8 kW, as a GPU with a loaded model does.
The site began with a cautious `idle_w` of 1.6 kW, so each stop was measured to leave little above
idle. The operator then applies the true figure. Nothing is measured again, offers count a frozen
job at 1.4 kW, and an event is accepted and missed with no fault. `control` has the true figure from
the start.
"""

import time

from rig import (
    CONTROL,
    IDLE_W,
    Plant,
    Site,
    eventually,
    note,
    verdict,
)

COUNT, FROZEN_W, HOLD_S = 8, 1800, 15


class Loaded(Plant):
    rated_w = IDLE_W if CONTROL else 1600

    def write_site(self, file="site.toml"):
        super().write_site(file)
        path = self.dir / file
        path.write_text(path.read_text().replace(f"idle_w = {IDLE_W}", f"idle_w = {self.rated_w}"))

    at_work = Site.at_work

    def watts(self, node):
        return max(super().watts(node), FROZEN_W * (node in self.pid_on))


with Loaded(COUNT) as s:
    s.fill(pause="freeze")

    def measured():
        if eventually(
            lambda: (x := s.status()) and sum(y["jobs_measured"] for y in x["stops"]) == COUNT,
            22,
            must=False,
        ):
            return True
        s.stop(name := s.leader())
        s.start(
            name
        )  # On busy cores three probes can fail, and only a new leader tries again soon.
        return None

    s.steady(COUNT, 2, 180)
    eventually(measured, 150)
    note("before:", s.offer(10, HOLD_S)["reason"])
    s.rated_w = IDLE_W
    code, said = s.apply()
    note(said)
    if code == 3:
        verdict(False, "the change is refused")
    eventually(measured, 150)
    s.steady(COUNT, 14, 180)
    offer = s.offer(10, HOLD_S)
    note("after:", offer["reason"])
    event = s.post(
        "/events", id="e", drop_mw=0.995 * offer["feasible_mw"], deadline_s=10, hold_s=HOLD_S
    )
    due = time.monotonic() + 10
    assert event["result"] == "accepted", event
    time.sleep(10 + HOLD_S)
    mean_kw, target_kw = s.mean_kw(due, due + HOLD_S - 1), 1e3 * event["target_mw"]
    eventually(lambda: s.get("/events/e")["verdict"] != "pending", 15, must=False)
    verdict(
        mean_kw > 1.03 * target_kw,
        f"the window's mean was {mean_kw} kW for a target of {target_kw:.1f} kW, and the verdict is {s.get('/events/e')['verdict']}",
    )
