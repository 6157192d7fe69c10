"""A firing keeps its length, whatever the calendars do meanwhile."""

import pytest

from tests.control.events.test_reserves import highest_mw, take_offer
from tests.control.live import LiveSite
from wattlease.model import api


@pytest.mark.parametrize(("ahead_s", "failover"), [(25, False), (3000, False), (25, True)])
def test_a_step_of_every_calendar_does_not_end_its_hold(ahead_s, failover):
    live = LiveSite(6)
    mw, before_mw = take_offer(live, "r", 0.5, hold_s=30), live.power_mw()
    live.ask(api.CallReserve("r", "c"))
    live.wait(6)
    for controller in live.cluster.controllers:
        controller.calendar_ahead_s = ahead_s
    if failover:
        live.world.after(4, live.cluster.leader().kill)
    assert highest_mw(live, 25) < before_mw - 0.95 * mw
    live.wait(10)
    assert live.ask(api.GetReserve("r")).firings[0].released_at
