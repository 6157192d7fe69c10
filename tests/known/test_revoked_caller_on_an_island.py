import pytest

from tests.control.events.test_reserves import take_offer
from tests.control.events.test_revoked_callers import HASHES
from tests.control.live import LiveSite
from tests.known.marks import known, setting_up
from wattlease.model import api

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("neither the controller nor the relay has heard of the revocation")
def test_a_revoked_token_fires_nothing_through_a_controller_and_a_relay_that_are_both_cut_off():
    live = LiveSite(6)
    with setting_up():
        for name, sha256 in HASHES.items():
            live.ask(api.CreateToken(name=name, role="operator", sha256=sha256))
        take_offer(live, "r", 0.5)
        live.wait(1)
        lone, *others = sorted(live.cluster.controllers, key=lambda x: x is live.cluster.leader())
        for here in (lone.name, live.cluster.relays[0].name):
            for there in (other.name for other in others):
                live.cluster.network.blocked.update([(here, there), (there, here)])
        leader, outcomes = live.cluster.leader(), []
        leader.call(leader.life, leader.request, api.RevokeToken("revoked"), outcomes.append)
        live.wait(1)
        assert b"revoked" not in outcomes.pop()
    call, caller = api.CallReserve("r", "c"), api.Caller("revoked", "operator", HASHES["revoked"])
    lone.call(lone.life, lone.core.take, call, caller, outcomes.append, lone.clock.read())
    live.wait(3)
    assert not live.leader.ledger.state.reserves["r"].fired
