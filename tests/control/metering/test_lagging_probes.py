"""A throttle's lag is unknown while it is timed, and so is the moment at which its job rises."""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import WORK, site
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings


@pytest.mark.parametrize("lag_s", [0.4, 0.8, 1.2])
def test_timing_throttles_that_lag_keeps_the_ramp_limit(lag_s):
    """The two tall gangs together pass the limit."""
    tall = replace(WORK, busy_w=7300, true_queue_s=lag_s)
    workloads = (tall, replace(tall, name="other"), replace(WORK, name="short", busy_w=2000))
    gangs = tuple(JobGroup(each.name, 1, nodes=2, pause="default") for each in workloads)
    scenario = site(6, layout={"ramp_mw_per_s": 0.0235}, workloads=workloads, jobs=gangs)
    scenario = replace(scenario, physics=PhysicsSettings(true_pause_settle_s=0.2 + lag_s))
    assert Run(SimPlan(scenario)).play().violations == []
