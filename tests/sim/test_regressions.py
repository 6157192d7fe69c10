"""Bugs that the simulator found."""

import pytest
from msgspec.structs import replace

from wattlease.drill.scenario import (
    Event,
    JobGroup,
    Layout,
    Physics,
    Profile,
    Scenario,
    ServerGroup,
)
from wattlease.sim.draw import draw_month, draw_plan
from wattlease.sim.plan import Plan
from wattlease.sim.run import Run
from wattlease.sim.sites import busy_mw

GPU = ServerGroup("gpu", 20, idle_w=1150, min_cap_w=4650, peak_w=7400, boot_s=5)
EVENT = Event("e", at_s=10, deadline_s=4, hold_s=4, drop_mw=0.018, expect="accept")
BASE = Scenario(
    name="regression",
    seed=1,
    duration_s=30,
    server_types=(GPU,),
    site=Layout(halls=1, controllers=3, stores=3, ramp_mw_per_s=0.0111, byte_scale=1e-8),
    physics=Physics(cap_fail_rate=0, cap_stuck_share=0),
    workloads=(Profile("work", "gpu", busy_w=5900, slowdown=0.3),),
    jobs=(JobGroup("work", 20),),
)


def play(**changes):
    outcome = Run(Plan(replace(BASE, **changes))).play()
    assert outcome.violations == []
    return outcome.figures


def test_a_second_step_does_not_steepen_a_cap_that_is_still_rising():
    figures = play(
        site=replace(BASE.site, ramp_mw_per_s=0.006),
        workloads=(Profile("work", "gpu", busy_w=5100, slowdown=0.3),),
        events=(replace(EVENT, deadline_s=12, drop_mw=0.007),),
    )
    assert figures.ramp_mw_per_s > 0.003


@pytest.mark.parametrize("seed", [2011, 2294], ids=["the ramp", "a limit"])
def test_a_stuck_server_that_resumes_does_not_break(seed):
    assert Run(draw_plan(seed)).play().violations == []


def test_parking_some_jobs_does_not_lead_to_parking_them_all():
    site = draw_month(1).scenario
    long = Event("e", at_s=10, deadline_s=20, hold_s=90, drop_mw=busy_mw(site) / 2, cancel_s=35)
    jobs = tuple(replace(job, work_s=None) for job in site.jobs if job.arrive_s is None)
    scenario = replace(site, duration_s=35, jobs=jobs, events=(long,), faults=())
    figures = Run(Plan(scenario)).play().figures
    assert figures.stops["parked"] > 0
    assert figures.events[0].work_lost < 0.2


@pytest.mark.parametrize("seed", [953, 5002, 6051, 20231, 200162, 200295, 200587, 200739, 201507])
def test_a_seed_that_once_failed(seed):
    assert Run(draw_plan(seed)).play().violations == []
