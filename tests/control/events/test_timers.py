"""A relay's timer for a booked event, when that relay alone loses the leader."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api


@pytest.mark.parametrize("before_due_s", [4.5, 4, 3, 2.6])
@pytest.mark.parametrize("relay", [0, 1])
def test_a_relay_that_is_cut_off_in_its_timers_window_lowers_nothing(relay, before_due_s):
    live = LiveSite(20)
    event = live.event("e", 2, 20, notice_s=23, drop_mw=0.002)
    name = live.cluster.relays[relay].name
    live.wait(live.seconds(event.due) - live.world.t_s - before_due_s)
    for controller in live.cluster.controllers:
        live.cluster.network.blocked.update([(name, controller.name), (controller.name, name)])
    live.ask(api.CancelEvent("e"))
    live.wait(1)
    caps_w = [server.oracle.cap_w for server in live.cluster.servers]
    paused = live.cluster.samples[-1].paused_servers
    for _ in range(100):
        live.wait(0.1)
        assert live.cluster.samples[-1].paused_servers <= paused
        assert all(x.oracle.cap_w >= w for x, w in zip(live.cluster.servers, caps_w, strict=True))
