"""A time limit counts only the time in which its job is known to have run freely."""

from itertools import cycle

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.jobs import time_limits
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

NO_JOBS = (JobGroup("work", 0),)


def fail_over(live, down_s=1, count=1):
    leader = live.cluster.leader()
    victims = [leader, *(x for x in live.cluster.controllers if x is not leader)][:count]
    for controller in victims:
        controller.kill()
    live.wait(down_s)
    for controller in victims:
        controller.revive()
    live.wait(5)


UPSETS = {
    "nothing": lambda live: None,
    "a failover": fail_over,
    "a lost quorum": lambda live: fail_over(live, down_s=25, count=2),
    "every controller restarting": lambda live: fail_over(live, down_s=25, count=3),
    "a site change": lambda live: live.apply(storage_gb_per_s=150.0),
}


@pytest.mark.parametrize(("upset", "pause"), [*zip(UPSETS, cycle(("slice", "freeze", "never")))])
def test_a_job_that_an_event_holds_back_just_before_its_limit_still_finishes(upset, pause):
    live = LiveSite(4, jobs=NO_JOBS, changeable=True)
    for n in range(4):
        live.submit(f"j{n}", work_s=30, pause=pause, time_limit_s=31)
    live.wait(27)
    live.take_offer("e", 10, hold_s=70)
    live.wait(15)
    UPSETS[upset](live)
    live.wait(90)
    assert live.status().jobs == {"done": 4}


@pytest.mark.parametrize("upset", ["nothing", "a failover", "a site change"])
def test_an_endless_job_is_stopped_soon_after_its_limit_whoever_leads(upset):
    live = LiveSite(4, jobs=NO_JOBS, changeable=True)
    live.submit("probed", work_s=25)  # The time that probes take from a job is given back.
    live.wait(45)
    live.submit("job", time_limit_s=100)
    began = live.world.now
    live.wait(70)
    UPSETS[upset](live)
    while live.state("job") == "running":
        live.wait(0.5)
    assert 100 < live.world.now - began < 115
    assert live.ask(api.GetJob("job")).why.startswith("it ran past its time limit")


def test_time_in_which_a_gang_had_a_silent_server_is_given_back_and_the_agenda_knows():
    live = LiveSite(4, jobs=NO_JOBS)
    live.submit("gang", servers=4, time_limit_s=60)
    live.wait(20)
    live.cluster.network.cut[live.cluster.servers[0].name] += 1
    live.wait(200)
    snapshot = live.snapshot()
    assert live.state("gang") == "running"
    assert snapshot.ends_at.max() > snapshot.now


def test_the_log_never_charges_a_job_more_than_the_leader_does(monkeypatch):
    """Even while more jobs change at once than one entry may hold."""
    monkeypatch.setattr(time_limits, "MOST_IN_AN_ENTRY", 3)
    live = LiveSite(20, jobs=NO_JOBS)
    for n in range(20):
        live.submit(f"j{n}", pause="freeze", time_limit_s=500)
    gaps_s = []
    for step in range(600):
        if step == 200:
            live.take_offer("e", 2, hold_s=10)
        live.wait(0.1)
        leader = live.leader
        for job in leader.ledger.job_on.values():
            counted_s = leader.ledger.state.counted_s
            run_s = 0 if job.left_at_s is None else max(counted_s - job.left_at_s, 0)
            exact_s = leader.jobs.time_limits._left_s[leader.allocations.servers_of[job.number][0]]
            gaps_s.append(job.left_s - run_s - exact_s)
    assert -0.01 < min(gaps_s) <= max(gaps_s) < 3 * time_limits.LOG_EVERY_S


def test_a_job_that_a_limit_caps_at_an_understated_peak_is_given_that_time():
    understated = replace(WORK, busy_w=5500, true_busy_w=6100)
    live = LiveSite(4, jobs=NO_JOBS, workloads=(understated,))
    live.event("cap", 5, hold_s=100, limit_mw=0.02)
    live.wait(6)
    live.submit("job", work_s=60, time_limit_s=60)
    live.wait(75)
    assert live.state("job") == "done"


def test_a_job_that_outgrows_its_known_peak_under_a_limit_is_given_that_time():
    live = LiveSite(1, jobs=NO_JOBS)
    live.submit("job", time_limit_s=60)
    live.wait(25)
    assert live.event("cap", 10, hold_s=60, limit_mw=0.007).result == "accepted"
    live.wait(12)
    physics = live.cluster.plant.physics
    physics.load(0, replace(WORK, busy_w=GPU.peak_w), 0.0)
    live.wait(50)
    assert physics.cap_w[0] < 0.95 * GPU.peak_w and live.state("job") == "running"
    live.wait(70)
    assert live.state("job") == "failed", "the limit runs again once the cap is gone"


@pytest.mark.parametrize(("hold_s", "state"), [(380, "queued"), (30, "running")])
def test_a_limit_above_the_load_lends_time_too(hold_s, state):
    live = LiveSite(jobs=(JobGroup("work", 8),))
    live.take_floor("deep", 10, notice_s=400)
    assert live.event("cap", 5, hold_s=hold_s, limit_mw=0.065).result == "accepted"
    live.submit("job", time_limit_s=50)
    live.wait(5)
    assert live.state("job") == state


@pytest.mark.full
@pytest.mark.parametrize("pause", ["never", "slice"])
def test_gangs_that_one_cut_off_server_would_keep_past_their_limit_break_no_booking(pause):
    live = LiveSite(40, jobs=(JobGroup("work", 10),))
    booked = live.take_floor("e", 10, notice_s=300)
    target_mw = booked.target_mw + 0.012
    assert live.ask(api.AmendEvent("e", 1, limit_mw=target_mw)).accepted
    live.submit("gang", servers=12, pause=pause, time_limit_s=60)
    live.submit("behind", time_limit_s=20)
    live.wait(30)
    for name in live.ask(api.GetJob("gang")).servers[:1]:
        live.cluster.network.cut[name] += 1
    live.wait(290)
    assert live.power_mw() < target_mw
    assert live.state("behind") == "failed", "it has had its turn"


def test_the_limit_stands_still_while_the_job_is_held_for_a_move():
    live = LiveSite(2, jobs=NO_JOBS, layout={"storage_gb_per_s": 1})
    live.submit("job", work_s=20, time_limit_s=30, checkpoint="api", checkpoint_gb=30)
    live.wait(15)
    first = live.ask(api.MoveJob("job"))
    live.wait(25)
    assert live.state("job") == "leaving"
    live.wait(400)
    assert live.state("job") == "done" and live.ask(api.GetJob("job")).token > first.token
