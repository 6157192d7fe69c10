"""Many jobs that the ledger does not know, whose steps meet only now and then."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup, JobProfile

JOBS, STEP_W, PERIOD_S = 16, 500, 8
PHASED = JobProfile("phased", "gpu", 6250, 0.5, swing=0.04, swing_period_s=PERIOD_S)


@pytest.mark.parametrize("nodes", [1, 3])
def test_they_get_room_for_steps_that_have_yet_to_meet_and_keep_it_under_a_new_leader(nodes):
    jobs = (JobGroup("phased", JOBS, nodes, registered=False),)
    live = LiveSite(JOBS * nodes, workloads=(PHASED,), jobs=jobs)
    live.wait(10)
    deviation_w = STEP_W * nodes * np.sqrt(JOBS * 2 / PERIOD_S)
    assert 3.5 * deviation_w < live.leader.ramp.stray_step_w < JOBS * nodes * STEP_W
    live.take_offer("e", 10)
    live.wait(10)
    live.cluster.leader().kill()
    live.wait(5)
    assert live.leader.ramp.stray_step_w > 3.5 * deviation_w
