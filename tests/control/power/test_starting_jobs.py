"""Events that come while jobs are being launched, or are still reading their input."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease.model.leases import Phase
from wattlease_lab.scenario.schema import JobGroup

LOADING = replace(WORK, true_busy_w=1800)


def begin_to_compute(live):
    for column in range(len(live.cluster.servers)):
        live.cluster.plant.physics.load(column, WORK, 0.0)


def test_an_offer_made_while_jobs_read_their_input_is_kept_once_they_compute():
    workloads = WORK, replace(LOADING, name="loading")
    jobs = JobGroup("work", 14), JobGroup("loading", 6, pausable=False)
    live = LiveSite(workloads=workloads, jobs=jobs)
    event = live.take_offer("e", 10)
    live.wait(12)
    begin_to_compute(live)
    live.wait(10)
    assert live.power_mw() <= event.target_mw


def test_a_job_that_was_reading_its_input_is_not_held_below_its_declared_draw():
    live = LiveSite(4, workloads=(LOADING,), jobs=(JobGroup("work", 0),))
    live.submit("urgent", servers=2, full_speed=True)
    live.submit("timed", servers=2, pause="never", time_limit_s=30)
    live.wait(15)
    assert live.event("e", 10, hold_s=60, limit_mw=0.0261).result == "accepted"
    begin_to_compute(live)
    live.wait(30)
    assert live.power_mw() > 2 * (WORK.busy_w + 4650) / 1e6
    assert live.state("timed") == "running"


@pytest.mark.parametrize(
    ("pause", "limit_mw", "ramp"), [("never", 0.075, 0.02), ("freeze", 0.045, 0.0211)]
)
def test_an_event_leaves_no_gang_half_launched(pause, limit_mw, ramp):
    """Each gang is too large for the ramp's budget. One over the whole limit is never frozen."""
    live = LiveSite(24, jobs=(JobGroup("work", 1, 4),), layout={"ramp_mw_per_s": ramp})
    live.end_jobs(1)
    live.wait(5)
    for number in range(4):
        live.submit(f"gang{number}", servers=6, pause=pause)

    def launched():
        snapshot = live.snapshot()
        return set(snapshot.units.tally(snapshot.phase == Phase.RUNNING).tolist())

    for _ in range(200):
        live.wait(0.05)
        if launched() - {0, 6}:
            break
    assert launched() - {0, 6}
    assert live.event("e", 10, hold_s=60, limit_mw=limit_mw).result == "accepted"
    live.wait(8)
    for _ in range(20):
        live.wait(1)
        assert launched() <= {0, 6}


def test_jobs_that_wait_for_a_slow_ramp_are_not_let_in_on_their_time_limits():
    live = LiveSite(40, jobs=(JobGroup("work", 0),), layout={"ramp_mw_per_s": 0.002})
    assert live.event("e", 10, notice_s=140, limit_mw=0.06).result == "accepted"
    for number in range(40):
        live.submit(f"job{number}", pause="never", time_limit_s=20)
    live.wait(151)
    assert live.status().jobs["failed"] > 0
    assert live.power_mw() <= 0.06
