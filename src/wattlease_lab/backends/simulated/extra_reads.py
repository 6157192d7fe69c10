"""Checks that reading changes nothing: a run is played twice, once with many more reads.

The reads are made straight on each leader, so that they take no time and use no link. They leave
out the hold on job starts that the API adds to a quoted offer.
"""

from contextlib import suppress
from datetime import timedelta
from random import Random

from wattlease.control.leader import Leader
from wattlease.control.requests.offers import Offers
from wattlease.control.requests.status import Reports
from wattlease.model import api, views
from wattlease.model.reserves import ReserveRequest
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.parts import PRODUCTION, Parts
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Outcome, Run
from wattlease_lab.checks.findings import Finding

GAP_S = (0.0, 0.5)
"""Between reads. A round comes every 0.2 s, so some rounds follow several reads and some none."""


def play_twice(plan: SimPlan, parts: Parts = PRODUCTION) -> Outcome:
    """The outcome with extra reads, and one more violation if they made any difference."""
    plain, run = Run(plan, parts).play(), Run(plan, parts)
    _keep_reading(run.cluster, run.world.rng("extra reads"))
    read = run.play()
    for what in ("orders", "fingerprint"):
        if getattr(read, what) != getattr(plain, what):
            read.violations.append(Finding("orders", f"extra reads changed the run's {what}"))
    return read


def _keep_reading(cluster: SimCluster, rng: Random) -> None:
    cluster.world.after(rng.uniform(*GAP_S), _keep_reading, cluster, rng)
    for controller in cluster.controllers:
        if controller.responsive and (leader := controller.core.leader) and leader.ready:
            with suppress(api.ProblemError):
                _read(leader, controller.clock.read(), rng)


def _read(leader: Leader, now: float, rng: Random) -> None:
    hall, start = rng.choice([None, *leader.inventory.site.halls]), leader.clock.calendar(now)
    drop_mw = rng.uniform(0.01, 0.6) * float(leader.inventory.peak_w.sum()) / 1e6
    match rng.choice(("status", "offer", "preview", "reserve", "jobs")):
        case "status":
            Reports(leader).status([views.ControllerView("", "", "leader")], now)
        case "offer":
            Offers(leader).standing(api.GetOffer(hall))
        case "preview":
            start += timedelta(seconds=rng.choice((0, 0, 100, 10_000)))
            deadline_s = rng.choice(views.OFFER_DEADLINES_S)
            Offers(leader).preview(
                api.EventRequest("?", deadline_s, 30, drop_mw, hall=hall, start=start)
            )
        case "reserve":
            leader.desk.reserves.standing_offer(leader.view())
            end = start + timedelta(hours=1)
            request = ReserveRequest(
                id="?", mw=drop_mw, deadline_s=2, hold_s=30, start=start, end=end
            )
            leader.desk.reserves.judge(request, "", leader.view(), quote=True)
        case _:
            leader.jobs.requests.page(api.ListJobs())
            Reports(leader).servers().racks(hall)
