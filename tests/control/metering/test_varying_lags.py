"""A job's lag can vary from one stop to the next, and an offer must hold for the worst."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease_lab.scenario.schema import JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]

LAG_S = 0.8


@pytest.mark.parametrize("pause", ["default", "freeze"])
def test_no_offer_rests_on_a_stop_that_was_prompt_once(pause):
    workloads, jobs = (replace(WORK, true_queue_s=LAG_S),), (JobGroup("work", 8, pause=pause),)
    live = LiveSite(8, workloads=workloads, jobs=jobs, layout={"ramp_mw_per_s": 0.1})
    queues_s = live.cluster.plant._pauses._queue_s
    queues_s[:] = 0
    live.assert_kept(live.take_offer("prompt", 10, hold_s=20))
    queues_s[:] = LAG_S
    live.settle(at_least_s=30)
    live.assert_kept(live.take_offer("late", 10, hold_s=20))
