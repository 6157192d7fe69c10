"""A fall in load is what the jobs that ended were drawing, whatever they declared."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.load.readings import after_readings
from wattlease.control.metering.history import History, Second
from wattlease.control.scopes import WHOLE_SITE
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup

JOB_W = WORK.busy_w - GPU.idle_w


def held_site(**odd):
    """Four odd jobs and four honest ones, under an event that leaves no second free."""
    workloads = WORK, replace(WORK, name="odd", **odd)
    live = LiveSite(8, workloads=workloads, jobs=(JobGroup("odd", 4), JobGroup("work", 4)))
    live.wait(25)
    assert live.event("first", 5, hold_s=100, drop_mw=0.001).result == "accepted"
    live.wait(3)
    return live


def end(live, workload, count):
    for job in [x for x in live.cluster.genesis.running if x.spec.workload == workload][:count]:
        live.ask(api.CancelJob(job.id))
    live.wait(5)


def ended_w(live):
    return live.leader.history.baseline_w(WHOLE_SITE) - live.load_w()


def test_light_jobs_take_only_their_own_draw_away():
    live = held_site(true_busy_w=1800)
    end(live, "odd", 4)
    assert ended_w(live) == pytest.approx(4 * (1800 - GPU.idle_w), rel=0.1)


def test_an_understated_workload_does_not_swell_the_others():
    live = held_site(busy_w=3000, true_busy_w=WORK.busy_w)
    end(live, "work", 2)
    assert ended_w(live) == pytest.approx(2 * JOB_W, rel=0.05)


@pytest.mark.parametrize("workload", ["work", "odd"])
def test_a_new_job_makes_up_for_as_much_as_it_draws_and_a_new_leader_knows(workload):
    live = held_site(busy_w=3000, true_busy_w=WORK.busy_w)
    # It waits already, or the event might switch the freed servers off before it comes.
    live.ask(api.SubmitJob("new", JobSpec(workload)))
    end(live, "odd", 2)
    live.wait(10)
    assert live.state("new") == "running"
    live.cluster.leader().kill()
    live.wait(4)
    end(live, "odd", 3)
    assert ended_w(live) == pytest.approx(2 * JOB_W, rel=0.05)


def test_a_job_that_is_parked_in_one_hall_does_not_hold_anothers_baseline():
    live = LiveSite(8, layout={"halls": 2}, jobs=(JobGroup("work", 8, checkpoint_gb=1),))
    live.wait(10)
    live.take_offer("long", 50, hold_s=1800, hall="1")
    live.wait(50)
    assert live.leader.ledger.job_counts["parked"]
    assert live.event("slight", 5, hold_s=2, hall="0", drop_mw=0.001).result == "accepted"
    live.wait(20)
    assert live.leader.history.held.tolist() == [False, True]


def test_load_of_no_known_job_is_a_fall_for_as_long_as_it_is_gone():
    live = LiveSite(8, jobs=(JobGroup("work", 6), JobGroup("work", 2, registered=False)))
    live.wait(15)
    assert live.event("first", 5, hold_s=100, drop_mw=0.001).result == "accepted"
    live.wait(3)
    physics, stray = live.cluster.plant.physics, min(live.cluster.plant.unregistered())
    for busy_w, gone_w in [(GPU.idle_w, JOB_W), (WORK.busy_w, 0)] * 2:
        physics.load(stray, replace(WORK, busy_w=busy_w), 0.0)
        live.wait(5)
        assert ended_w(live) == pytest.approx(gone_w, abs=0.05 * JOB_W)


def replace_odd_jobs(live, times):
    """Each time, those that run are cancelled, and as many like them start."""
    for turn in range(times):
        jobs = live.leader.ledger.state.jobs.values()
        old = [x.id for x in jobs if x.spec.workload == "odd" and live.state(x.id) == "running"]
        for name in old:
            live.ask(api.CancelJob(name))
        new = [f"like{turn}-{n}" for n in range(len(old))]
        for name in new:
            live.ask(api.SubmitJob(name, JobSpec("odd")))
        live.wait(25)
        assert new and all(live.state(name) == "running" for name in new)


def test_light_jobs_that_are_replaced_by_their_like_hide_no_fall():
    live = held_site(true_busy_w=4500)
    replace_odd_jobs(live, 1)
    end(live, "work", 2)
    assert ended_w(live) == pytest.approx(2 * JOB_W, rel=0.05)


@pytest.mark.parametrize("declared_w", [5000, 7300])
def test_turnover_beside_another_halls_event_adds_up_to_nothing(declared_w):
    workloads = WORK, replace(WORK, name="odd", busy_w=declared_w, true_busy_w=WORK.busy_w)
    jobs = JobGroup("odd", 4), JobGroup("work", 4)
    # With a quick boot, the event may rightly switch a server off between two of its jobs.
    kinds = (replace(GPU, count=8, boot_s=200),)
    live = LiveSite(8, layout={"halls": 2}, server_types=kinds, workloads=workloads, jobs=jobs)
    live.wait(25)
    assert live.event("first", 5, hold_s=200, hall="0", drop_mw=0.001).result == "accepted"
    live.wait(3)
    replace_odd_jobs(live, 3)
    end(live, "work", 2)
    assert ended_w(live) == pytest.approx(2 * JOB_W, rel=0.05)


def test_what_the_meter_read_beyond_the_table_goes_with_the_jobs_that_end():
    live = held_site()
    end(live, "work", 4)
    mean = live.leader.history.free[WHOLE_SITE].mean()
    mean = mean._replace(power_w=mean.load_w + 4000)
    fall_w = live.leader.baselines._fall_w(live.snapshot(), WHOLE_SITE, mean)
    assert fall_w == pytest.approx(4 * JOB_W + 2000, rel=0.02)


@pytest.mark.parametrize("same_leader", [True, False])
def test_a_job_that_ends_between_two_readings_is_as_much_in_the_load_as_in_the_power(same_leader):
    history = History(1)
    for at_s, watts in [(100.0, 9000.0), (102.0, 3000.0)]:
        history.load_w = np.full(2, watts)
        history.add(Second(at_s, [watts] * 2, [0.0] * 2, 1.0, [0.0] * 2, [watts] * 2))
        if not same_leader:
            history.adopt_seconds([])
    mean = history.free[WHOLE_SITE].mean()
    assert mean.load_w == pytest.approx(mean.power_w)


def test_a_low_first_guess_gives_way_to_what_the_agent_saw_though_the_job_is_never_free_again():
    live = LiveSite(8)
    live.take_offer("e", 10)
    live.wait(5)
    view, held = live.snapshot(), live.leader.history.held
    table = live.leader.baselines.loads._following(view, held)
    guessed = dataclasses.replace(table, load_w=table.load_w / 2, read=np.zeros(8, bool))
    assert after_readings(guessed, view, held, 1.0).load_w == pytest.approx(JOB_W, rel=0.1)
