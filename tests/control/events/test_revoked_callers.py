"""Relays take no call from a token that was revoked behind the back of its controller."""

import pytest

from tests.control.events.test_reserves import highest_mw, take_offer
from tests.control.live import LiveSite
from wattlease.model import api

HASHES = {"keeper": "1" * 64, "revoked": "2" * 64, "good": "3" * 64}


@pytest.mark.parametrize("token", ["revoked", "good"])
def test_a_controller_that_is_cut_off_from_the_others_fires_only_for_a_good_token(token):
    live = LiveSite()
    for name, sha256 in HASHES.items():
        made = live.ask(api.CreateToken(name=name, role="operator", sha256=sha256))
        assert not isinstance(made, api.Problem)
    mw, before_mw = take_offer(live, "r", 0.5), live.power_mw()
    live.wait(1)
    lone, *others = sorted(live.cluster.controllers, key=lambda x: x is live.cluster.leader())
    for other in others:
        live.cluster.network.blocked.update([(lone.name, other.name), (other.name, lone.name)])
    leader, outcomes = live.cluster.leader(), []
    leader.call(leader.life, leader.request, api.RevokeToken("revoked"), outcomes.append)
    live.wait(0.3)
    assert b"revoked" not in outcomes.pop()

    call, caller = api.CallReserve("r", "c"), api.Caller(token, "operator", HASHES[token])
    lone.call(lone.life, lone.core.take, call, caller, outcomes.append, lone.clock.read())
    live.wait(2)
    answer = b'{"id":"r","firing":1}' if token == "good" else "unavailable"
    assert [getattr(outcome, "code", outcome) for outcome in outcomes] == [answer]
    assert (highest_mw(live, 3) < before_mw - 0.95 * mw) == (token == "good")
