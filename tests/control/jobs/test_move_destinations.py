"""A job that is moved to a hall runs there, though that hall is out of reach for a moment."""

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def begin_move():
    """Gives the site, the hall that was asked for, and its servers."""
    live = LiveSite(8, jobs=(JobGroup("work", 1, nodes=2),), layout={"halls": 2})
    hall = "1" if job(live).hall == "0" else "0"
    assert live.ask(api.MoveJob("job-1", hall)).state == "leaving"
    return live, hall, [x.name for x in live.cluster.site.servers if x.hall == hall]


def job(live):
    return live.ask(api.GetJob("job-1"))


def await_stopping(live):
    while live.leader.ledger.job_named["job-1"].state == "leaving":
        live.wait(0.002)


def test_its_servers_are_slow_to_reach_a_new_leader():
    live, hall, there = begin_move()
    await_stopping(live)
    for controller in live.cluster.controllers:
        controller.kill()
    live.cluster.network.cut.update(there)
    live.wait(6)
    for controller in live.cluster.controllers:
        controller.revive()
    live.wait(6)
    live.cluster.network.cut.clear()
    live.wait(20)
    assert (job(live).state, job(live).token, job(live).hall) == ("running", 2, hall)


def test_it_runs_elsewhere_if_they_stay_away():
    live, hall, there = begin_move()
    await_stopping(live)
    for controller in live.cluster.controllers:
        controller.kill()
    live.cluster.network.cut.update(there)
    live.wait(6)
    for controller in live.cluster.controllers:
        controller.revive()
    live.wait(40)
    assert (job(live).state, job(live).token) == ("running", 2) and job(live).hall != hall
