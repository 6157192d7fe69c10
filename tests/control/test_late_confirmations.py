"""With every relay stalled for a whole deadline, no order can arrive, and nothing is promised."""

from tests.control.live import LiveSite
from wattlease.model import api


def test_a_one_second_offer_is_refused_while_every_relay_is_short_of_cpu_and_taken_afterwards():
    live = LiveSite(8)
    offer_mw = live.event("?", 1, drop_mw=99).feasible_mw
    assert offer_mw > 0
    for relay in live.cluster.relays:
        relay.compute(1.0)
    refused = live.event("e", 1, drop_mw=offer_mw)
    assert (refused.result, refused.feasible_mw) == ("refused", 0)
    assert refused.reason == "too few servers confirmed their orders in time"
    live.wait(30)
    assert live.ask(api.GetEvent("e")).verdict == "none"
    assert live.status().work_share > 0.99
    live.assert_kept(live.take_offer("again", 1))
