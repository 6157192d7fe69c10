"""A job's lag can vary from one stop to the next, and an offer must hold for the worst."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from wattlease.control.metering import tries
from wattlease_lab.scenario.schema import JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]

LAG_S = 0.8


def test_one_prompt_stop_does_not_hide_the_late_one_before_it(monkeypatch):
    workloads, jobs = (replace(WORK, true_queue_s=LAG_S),), (JobGroup("work", 8, pause="default"),)
    live = LiveSite(8, workloads=workloads, jobs=jobs, layout={"ramp_mw_per_s": 0.1})
    monkeypatch.setattr(tries, "AGAIN_S", 30.0)
    live.wait(tries.AGAIN_S)
    queues_s = live.cluster.plant._pauses._queue_s
    queues_s[:] = 0
    live.assert_kept(live.take_offer("prompt", 10, hold_s=20))
    queues_s[:] = LAG_S
    live.settle(at_least_s=30)
    live.assert_kept(live.take_offer("late", 10, hold_s=20))
