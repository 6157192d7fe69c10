import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.known.marks import known
from tests.lab.backends.simulated.sites import WORK
from wattlease.control.fleet.changes import FROZEN_S


@known("a silent server is taken to go on with its job")
def test_a_baseline_is_right_though_a_job_has_ended_on_one_silent_server_of_twenty():
    live = LiveSite(20)
    silent = live.cluster.servers[3]
    live.cluster.network.cut.update([silent.name])
    live.wait(1)
    silent.agent.hardware.stop("done")
    live.wait(15)
    true_w = np.mean([x.site_w for x in live.cluster.samples if x.t_s > live.world.t_s - 10])
    assert live.event("e", 10, drop_mw=0.001).baseline_mw * 1e6 == pytest.approx(true_w, rel=0.01)


@known("it cannot be told from a coarse meter under a job that waits")
def test_a_baseline_is_right_though_one_meter_has_frozen_at_a_low_reading():
    live = LiveSite(4)
    live.cluster.servers[0].agent.hardware.read_w = lambda: 1300.0
    live.wait(FROZEN_S / 2)
    stated_mw = live.event("e", 10, drop_mw=0.001).baseline_mw
    assert stated_mw == pytest.approx(4 * WORK.busy_w / 1e6, rel=0.02)
