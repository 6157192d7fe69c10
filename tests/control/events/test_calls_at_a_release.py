"""A call that a follower takes just before a release is held for its whole time."""

import pytest

from tests.control.events.test_reserves import highest_mw, take_offer
from tests.control.live import LiveSite
from wattlease.model import api

CALLER = api.Caller("grid", "grid")


@pytest.mark.parametrize("after_s", [13.1, 13.2, 13.25, 13.3])
def test_it_is_not_forgotten_with_the_firing(after_s):
    live = LiveSite(8)
    mw, before_mw = take_offer(live, "r", 0.3, hold_s=12), live.power_mw()
    live.wait(1)
    called_s = live.world.t_s
    live.ask(api.CallReserve("r", "first"))
    live.wait(called_s + after_s - live.world.t_s)
    to, answers = next(x for x in live.cluster.controllers if x is not live.cluster.leader()), []
    to.call(to.life, to.request, api.CallReserve("r", "again"), answers.append, CALLER)
    live.wait(1)
    assert isinstance(answers[0], bytes)
    assert highest_mw(live, 11.5) < before_mw - 0.95 * mw
    assert live.leader.ledger.state.reserves["r"].call_numbered("again")
    live.wait(16)
    assert live.ask(api.GetReserve("r")).state == "armed"
