"""Drops whose fall in load is not what the meter lost."""

import pytest

from tests.control.live import DAY_S, LiveSite
from tests.control.power.test_booked_drops import fallen_mw, lighten
from tests.known.marks import known, require
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

JOB_MW = (WORK.busy_w - GPU.idle_w) / 1e6


def accepted(live, *args, **terms):
    event = live.event(*args, **terms)
    require(event.result == "accepted", event.reason)


def site_with_a_gang():
    live = LiveSite(12, jobs=(JobGroup("work", 7), JobGroup("work", 1, nodes=5)))
    live.wait(15)
    return live, next(job for job in live.ask(api.ListJobs()).items if len(job.servers) == 5)


@known("an interrupted job counts at its declared draw, in readings that lack it too")
def test_a_job_that_draws_nothing_is_no_fall_when_it_is_cancelled():
    live, gang = site_with_a_gang()
    lost = gang.servers[0]
    live.ask(api.DrainNode(lost))
    live.cluster.plant.crash(live.cluster.site.index_of[lost], live.world.now)
    live.cluster.follow_plant()
    live.wait(40)
    require(live.state(gang.id) == "queued", "the gang does not wait for room")
    accepted(live, "e", 10, notice_s=25, drop_mw=0.005)
    live.wait(23)
    live.ask(api.CancelJob(gang.id))
    live.wait(15)
    assert fallen_mw(live, "e") < 0.5 * JOB_MW


@known("the fall is bounded by the others' highest draws, and not by what they had in the baseline")
def test_a_drop_just_after_an_event_is_owed_without_an_ended_job_though_others_are_light():
    live, gang = site_with_a_gang()
    lighten(live, 5)
    live.wait(20)
    accepted(live, "first", 5, hold_s=18, drop_mw=0.002)
    live.wait(7)
    live.ask(api.CancelJob(gang.id))
    live.wait(8)
    accepted(live, "e", 10, drop_mw=0.002)
    assert fallen_mw(live, "e") == pytest.approx(5 * JOB_MW, rel=0.1)


@known("a booked limit is taken for a drop that needs the hall's load")
def test_a_job_may_leave_a_hall_that_has_a_limit_booked():
    live = LiveSite(8, layout={"halls": 2}, jobs=(JobGroup("work", 8, checkpoint_gb=1),))
    live.wait(10)
    hall_of = {server.name: server.hall for server in live.cluster.site.servers}
    jobs = live.ask(api.ListJobs()).items
    for job in (job for job in jobs if hall_of[job.servers[0]] == "1"):
        live.ask(api.CancelJob(job.id))
    live.wait(15)
    accepted(live, "e", 10, notice_s=3 * DAY_S, hall="0", limit_mw=0.009)
    staying = next(job for job in jobs if hall_of[job.servers[0]] == "0")
    assert not isinstance(live.ask(api.MoveJob(staying.id, "1")), api.Problem)
