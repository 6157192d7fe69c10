import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.known.marks import known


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
