"""A server may decline to freeze its rank. That costs the gang neither saves nor speed."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.plant.server import PlantServer
from wattlease_lab.scenario.schema import JobGroup

GANGS = (JobGroup("work", 10, 2, checkpoint_gb=1, checkpoint_every_s=10),)


@pytest.fixture
def decline(monkeypatch):
    """Call it to have every server say that its rank cannot be frozen."""
    scan = PlantServer.scan

    def declining_scan(server):
        if rank := scan(server):
            rank.pausable = False
        return rank

    def decline():
        monkeypatch.setattr(PlantServer, "scan", declining_scan)

    return decline


def jobs(live):
    return [live.ask(api.GetJob(job.id)) for job in live.cluster.genesis.running]


def assert_all_are_saved(live):
    before = jobs(live)
    live.wait(30)
    assert all(x.checkpoint != y.checkpoint for x, y in zip(before, jobs(live), strict=True))


def test_gangs_that_start_on_such_servers_are_saved_and_can_be_parked(decline):
    decline()
    live = LiveSite(20, jobs=GANGS)
    live.wait(30)
    assert_all_are_saved(live)
    live.assert_kept(live.take_offer("e", 200, hold_s=15))


def test_an_events_pause_that_was_never_obeyed_is_withdrawn(decline):
    live = LiveSite(20, jobs=GANGS)
    live.take_offer("e", 10, hold_s=50, notice_s=10)
    decline()
    live.wait(25)
    assert not live.snapshot().run.all()
    live.wait(100)
    assert {job.action for job in jobs(live)} <= {"none", "saving"}
    assert_all_are_saved(live)


def test_a_job_whose_checkpoint_is_overdue_says_why():
    live = LiveSite(4, jobs=(JobGroup("work", 4, checkpoint_gb=1, checkpoint_every_s=10),))
    live.take_offer("e", 10, hold_s=60)
    live.wait(60)
    paused = [job.why for job in jobs(live) if job.action == "paused"]
    assert paused and all("checkpoint is overdue: a rank is paused" in why for why in paused)
    live.wait(60)
    assert not any("overdue" in job.why for job in jobs(live))
