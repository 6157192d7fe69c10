"""Under `ramp_mw_per_min`, cancels, moves, drains and smoothing wait for room to fall."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.power.test_minute_ramp import (
    FULL_MW,
    LIMIT_MW,
    gentle_site,
    largest_change_mw,
)
from tests.control.smoothing.test_smoothing import SWINGS, large_site, steepest_w
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@pytest.mark.parametrize("failover", [False, True])
def test_cancels_take_turns(failover):
    live = gentle_site()
    live.end_jobs(7)
    live.wait(30)
    if failover:
        live.cluster.leader().kill()
    live.wait(125)
    assert live.status().jobs["running"] == 13 and live.power_mw() < FULL_MW - 0.03
    assert largest_change_mw(live) <= LIMIT_MW


@pytest.mark.parametrize("failover", [False, True])
def test_the_cancel_of_a_gang_that_is_too_large_to_stop_keeps_the_minutes_limit(failover):
    live = gentle_site(jobs=(JobGroup("work", 4, nodes=5),))
    live.end_jobs(1)
    live.wait(30)
    if failover:
        live.cluster.leader().kill()
    live.wait(120)
    assert live.status().jobs["running"] == 3 and live.power_mw() < FULL_MW - 0.024
    assert largest_change_mw(live) <= LIMIT_MW


def test_a_cancel_leaves_the_pace_to_a_glide_that_is_about_to_begin():
    live = gentle_site(halls=2)
    answer = live.event("e", 76, hold_s=10, hall="0", drop_mw=0.0135)
    jobs = (live.ask(api.GetJob(job.id)) for job in live.cluster.genesis.running)
    elsewhere = {x.name for x in live.cluster.site.servers if x.hall == "1"}
    name = next(job.id for job in jobs if job.servers[0] in elsewhere)
    live.wait(1)
    live.ask(api.CancelJob(name))
    live.wait(20)
    assert live.state(name) == "stopping"
    assert "ramp_mw_per_min" in live.ask(api.GetJob(name)).why
    live.assert_kept(answer)
    live.wait(30)
    assert live.state(name) == "cancelled"
    assert largest_change_mw(live) <= LIMIT_MW


def test_a_cancel_waits_no_longer_than_its_time_limit_on_which_a_booking_may_count():
    live = LiveSite(10, layout={"ramp_mw_per_min": LIMIT_MW}, jobs=(JobGroup("work", 6),))
    live.submit("timed", pause="never", time_limit_s=30)
    live.wait(20)
    live.end_jobs(6)
    live.ask(api.CancelJob("timed"))
    live.wait(5)
    assert live.state("timed") == "stopping"
    live.wait(45)
    assert live.state("timed") == "cancelled"


def test_a_job_that_cannot_be_stopped_does_not_hold_its_room_for_ever():
    live = gentle_site()
    first, second = (live.ask(api.GetJob(job.id)) for job in live.cluster.genesis.running[-2:])
    live.cluster.network.cut.update(first.servers)
    live.ask(api.CancelJob(first.id))
    live.wait(1)
    live.ask(api.CancelJob(second.id))
    live.wait(100)
    assert (live.state(first.id), live.state(second.id)) == ("stopping", "cancelled")


def half_empty_site(checkpoint_gb=400):
    layout = {"ramp_mw_per_min": LIMIT_MW, "halls": 2}
    return LiveSite(16, layout=layout, jobs=(JobGroup("work", 7, checkpoint_gb=checkpoint_gb),))


def test_a_drain_moves_its_jobs_in_turn():
    live = half_empty_site(checkpoint_gb=40)
    jobs = [live.ask(api.GetJob(job.id)) for job in live.cluster.genesis.running]
    drained = {name for job in jobs for name in job.servers}
    live.ask_together([api.DrainNode(name) for name in drained])
    live.wait(150)
    jobs = [live.ask(api.GetJob(job.id)) for job in jobs]
    assert all(job.state == "running" and drained.isdisjoint(job.servers) for job in jobs)
    assert largest_change_mw(live) <= LIMIT_MW


def test_a_move_is_refused_while_there_is_no_room_for_its_fall():
    live = half_empty_site()
    first, second = (api.MoveJob(job.id) for job in live.cluster.genesis.running[:2])
    assert live.ask(first).state == "leaving"
    assert "ramp_mw_per_min" in live.ask(second).message
    live.wait(60)
    assert live.ask(second).state == "leaving"


def test_smoothing_brings_a_job_down_at_the_pace():
    live = large_site(replace(SWINGS, swing_period_s=5), smooth=False, changeable=True)
    assert live.apply(ramp_mw_per_min=LIMIT_MW).applied
    live.settle(15)
    assert live.apply(smooth=True).applied
    live.wait(200)
    assert largest_change_mw(live) <= LIMIT_MW
    assert steepest_w(live, live.world.t_s - 15) < 20_000
