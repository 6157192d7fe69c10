"""A job's lag is unknown while its stop is measured, and stretches its slice over the next one."""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import WORK, site
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.parametrize("queue_s", [0.4, 0.8, 1.2])
def test_measuring_slices_that_lag_keeps_the_ramp_limit(queue_s):
    """Two tall slices and a short one fill the period. The tall ones together pass the limit."""
    tall = replace(WORK, busy_w=7300, true_queue_s=queue_s)
    workloads = (tall, replace(tall, name="other"), replace(WORK, name="short", busy_w=2000))
    gangs = tuple(JobGroup(each.name, 1, nodes=2, pause="default") for each in workloads)
    scenario = site(6, layout={"ramp_mw_per_s": 0.0235}, workloads=workloads, jobs=gangs)
    assert Run(SimPlan(scenario)).play().violations == []
