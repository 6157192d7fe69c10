"""A new leader cannot tell whether the last one resumed a server that has since been cut off."""

import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU

RESUME_W = GPU.min_cap_w - GPU.idle_w


@pytest.mark.parametrize("resumed", [False, True])
def test_its_room_is_kept_either_way_and_no_more_than_that(resumed):
    live = LiveSite()
    answer = live.event("e", 10, hold_s=45, limit_mw=0.06)
    live.wait(14)
    cluster, view = live.cluster, live.snapshot()
    paused = (~view.run).nonzero()[0][:1]
    if resumed:
        live.leader.server_table.order_raise(paused, view.cap_w[paused], view.now)
        live.leader.grants.flush(view.now)
        while not cluster.plant.physics.running[paused].all():
            live.wait(0.0001)
    cluster.network.cut[cluster.servers[paused[0]].name] += 1
    cluster.leader().kill()
    live.wait(25)
    unused_w = (answer.target_mw - live.power_mw()) * 1e6 - RESUME_W * (not resumed)
    assert 0 < unused_w < RESUME_W
