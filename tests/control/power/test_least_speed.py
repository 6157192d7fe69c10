"""A job with a least speed counts only down to its floor, and is never taken under it."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.jobs.test_other_scheduler import SLURM, added_w
from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup


def bound_site(speed, **terms):
    return LiveSite(
        20, jobs=(JobGroup("work", 8), JobGroup("work", 2, 6, least_speed=speed)), **terms
    )


def speeds(live, seconds):
    """Those of the servers that have a floor."""
    bound = live.snapshot().allocations.least_w > 0
    assert bound.sum() == 12
    live.wait(seconds)
    assert not any(sample.jobs_too_slow for sample in live.cluster.samples)
    share = (live.cluster.plant.draws()[bound] - GPU.idle_w) / (WORK.busy_w - GPU.idle_w)
    return share**WORK.slowdown


@pytest.mark.parametrize("speed", [0.1, 0.5, 0.95, 1.0])
@pytest.mark.parametrize("deadline_s", [2, 20])
def test_the_whole_offer_is_kept_and_so_is_the_speed(speed, deadline_s):
    live = bound_site(speed)
    live.assert_kept(live.take_offer("e", deadline_s, hold_s=10))
    speeds(live, 5)


def test_a_higher_floor_leaves_a_smaller_offer_and_the_refusal_names_the_job():
    low, high = (bound_site(speed).event("e", 20, drop_mw=99) for speed in (0.5, 0.95))
    assert low.feasible_mw > high.feasible_mw + 12 * 0.002 > 0.024
    assert [x.cause for x in (*low.held_down_by, *high.held_down_by)] == ["least_speed"] * 4


def test_a_mandatory_order_goes_down_to_the_floor_and_says_what_it_cannot_give():
    live = bound_site(0.95)
    answer = live.event("e", 10, limit_mw=0.03, mandatory=True)
    assert answer.result == "accepted" and answer.target_mw > 12 * 0.0055
    assert {x.cause for x in answer.held_down_by} == {"least_speed"}
    assert speeds(live, 20) == pytest.approx(0.95, abs=0.005)


def test_with_no_leader_its_servers_fall_only_to_the_floor():
    live = bound_site(0.95)
    bound = live.snapshot().allocations.least_w > 0
    for controller in live.cluster.controllers:
        controller.kill()
    live.wait(15)
    draws_w = live.cluster.plant.draws()
    assert draws_w[~bound].max() <= GPU.min_cap_w + 1 < 5550 < draws_w[bound].min()
    assert draws_w[bound].max() < 5580


def test_it_waits_behind_a_booking_that_the_same_job_with_no_floor_may_pass():
    live = LiveSite(20, jobs=(JobGroup("work", 12),))
    assert live.event("e", 10, notice_s=600, limit_mw=0.025).result == "accepted"
    live.submit("bound", servers=4, least_speed=0.95)
    live.submit("free", servers=4)
    live.wait(8)
    assert (live.state("bound"), live.state("free")) == ("queued", "running")


def test_it_is_not_moved():
    live = bound_site(0.5)
    job = next(x for x in live.leader.ledger.state.jobs.values() if x.spec.least_speed)
    assert "has a least speed" in live.ask(api.MoveJob(job.id)).message


def test_it_is_refused_if_one_servers_start_at_its_floor_would_pass_the_ramp_limit():
    live = LiveSite(4, jobs=(JobGroup("work", 1),), layout={"ramp_mw_per_s": 0.004})
    assert "over the site's ramp limit" in live.submit("fast", least_speed=0.95).message
    assert live.submit("slow", least_speed=0.87).id == "slow"


def test_a_site_change_may_not_move_the_floor_of_a_running_job():
    live = bound_site(0.95, changeable=True)
    (work,) = live.site_in_force().workloads
    assert "least speed" in str(live.apply(workloads=(replace(work, slowdown=0.2),)))
    assert live.site_in_force().workloads == (work,)


def test_another_schedulers_job_is_raised_to_its_floor_under_a_limit_that_binds():
    live = LiveSite(20, jobs=(JobGroup("work", 16),))
    event = live.event("e", 10, hold_s=20, limit_mw=0.09)
    live.wait(10)
    view = live.snapshot()
    free = np.flatnonzero(~view.has_job)[:2]
    spec = JobSpec("work", servers=2, weight=0.01, external="slurm:1", least_speed=0.95)
    live.ask(api.SubmitJob("theirs", spec, servers=tuple(view.inventory.names[n] for n in free)))
    live.wait(12)
    assert live.cluster.plant.draws()[free] == pytest.approx(5567, abs=5)
    assert event.result == "accepted" and live.power_mw() < 0.09


def test_another_schedulers_job_gets_its_floor_before_others_come_back_from_an_event():
    live = LiveSite(60, jobs=(JobGroup("work", 54),), layout={"ramp_mw_per_s": 0.008})
    assert live.event("e", 10, hold_s=20, limit_mw=0.2).result == "accepted"
    live.wait(31)
    view = live.snapshot()
    free = np.flatnonzero(~view.has_job)[:2]
    spec = JobSpec("work", servers=2, weight=0.01, external="slurm:1", least_speed=0.95)
    live.ask(api.SubmitJob("theirs", spec, servers=tuple(view.inventory.names[n] for n in free)))
    live.wait(5)
    assert live.cluster.plant.draws()[free].min() >= 5560 and live.power_mw() < 0.25


@pytest.mark.parametrize(("speed", "level_w"), [(0.25, 2241), (0.95, 5567)])
def test_a_granted_start_counts_at_its_floor_and_not_at_full_speed(speed, level_w):
    live = LiveSite(sections=SLURM, jobs=(JobGroup("work", 10, pause="default"),))
    start = api.ReserveStart("work", 2, pause="slice", least_speed=speed)
    assert added_w(live, start) == pytest.approx(2 * (level_w - GPU.idle_w), rel=0.1)
