from tests.control.live import LiveSite
from tests.known.marks import known, require


@known("an offer leaves time for a failover, and none for relays that wait for a core")
def test_a_one_second_offer_is_accepted_though_the_relays_are_short_of_cpu():
    live = LiveSite(8)
    offer_mw = live.event("?", 1, drop_mw=99).feasible_mw
    require(offer_mw > 0, "nothing is offered")
    for relay in live.cluster.relays:
        relay.compute(1.0)
    assert live.event("e", 1, drop_mw=offer_mw).result == "accepted"
