"""Gentle events in different halls share the pace that `ramp_mw_per_min` allows."""

import pytest

from tests.control.live import LiveSite
from tests.control.power.test_minute_ramp import FULL_MW, LIMIT_MW, gentle_site, largest_change_mw
from wattlease.model import api

pytestmark = [pytest.mark.full, pytest.mark.virtual]


def assert_all_kept(live, *answers):
    for answer in answers:
        live.assert_kept(answer)
    assert largest_change_mw(live) <= LIMIT_MW


@pytest.mark.parametrize("failover", [False, True])
def test_of_two_events_that_each_need_the_whole_pace_the_second_is_refused(failover):
    live = gentle_site(halls=2)
    first = live.event("e0", 60, hold_s=10, hall="0", drop_mw=0.013)
    if failover:
        live.cluster.leader().kill()
        live.wait(3)
    second = live.event("e1", 60, hold_s=10, hall="1", drop_mw=0.013)
    assert second.result == "refused" and "ramp_mw_per_min" in second.reason
    assert_all_kept(live, first)


def test_the_refusal_offers_the_rest_of_the_pace():
    live = gentle_site(halls=2)
    first = live.event("e0", 60, hold_s=10, hall="0", drop_mw=0.006)
    offered_mw = live.event("e1", 60, hold_s=10, hall="1", drop_mw=0.013).feasible_mw
    assert 0.006 < offered_mw < 0.008
    live.wait(1)
    assert_all_kept(live, first, live.event("e2", 59, hold_s=10, hall="1", drop_mw=offered_mw))


def test_a_later_event_waits_for_one_that_needs_the_whole_pace():
    live = gentle_site(halls=2)
    later = live.event("e1", 170, hold_s=10, hall="1", drop_mw=0.02)
    assert_all_kept(live, live.event("e0", 76, hold_s=110, hall="0", drop_mw=0.017), later)


def test_what_has_just_fallen_still_takes_its_share_and_a_steep_event_needs_none():
    live = gentle_site(halls=2)
    live.event("e0", 60, hold_s=10, hall="0", drop_mw=0.013)
    live.wait(48)
    assert live.event("gentle", 10, hall="1", drop_mw=0.002).result == "refused"
    live.assert_kept(live.event("steep", 10, hold_s=5, hall="1", drop_mw=0.008))


def test_an_amendment_needs_room_too_and_the_site_has_the_use_of_its_halls_falls():
    live = gentle_site(halls=2)
    answers = [live.event(f"e{hall}", 60, hold_s=10, hall=hall, drop_mw=0.006) for hall in "01"]
    assert not live.ask(api.AmendEvent("e1", revision=1, drop_mw=0.012)).accepted
    assert_all_kept(live, *answers, live.event("site", 60, hold_s=10, drop_mw=0.013))


def test_an_offer_ends_where_a_gentle_drop_would_find_no_turn():
    live = gentle_site(halls=2)
    live.event("e0", 60, hold_s=10, hall="0", drop_mw=0.008)
    live.wait(3)
    [offer] = (x for x in live.ask(api.GetOffer("1")).firm if x.deadline_s == 60)
    refusal = live.event("all", 60, hall="1", drop_mw=1)
    assert 0.004 < offer.firm_mw < 0.007 and 0.004 < refusal.feasible_mw < 0.007
    assert "a steep drop of 14 kW to" in refusal.reason
    assert live.event("third", 60, hall="1", drop_mw=offer.firm_mw / 3).result == "accepted"


def test_a_mandatory_order_is_firm_with_no_turn():
    live = gentle_site(halls=2)
    first = live.event("e0", 60, hold_s=10, hall="0", drop_mw=0.013)
    order = live.event("order", 60, hold_s=10, hall="1", drop_mw=0.008, mandatory=True)
    assert order.target_mw == pytest.approx(order.baseline_mw - 0.008)
    live.assert_kept(first)
    live.assert_kept(order)
    assert largest_change_mw(live) <= LIMIT_MW + 0.008


def test_an_amendment_is_steep_only_by_what_it_adds():
    live = gentle_site(halls=2)
    for hall in "01":
        live.event(f"e{hall}", 30, hold_s=150, hall=hall, drop_mw=0.003)
    live.wait(70)
    deeper = [api.AmendEvent(f"e{hall}", revision=1, drop_mw=0.015, within_s=60) for hall in "01"]
    first, second = map(live.ask, deeper)
    assert first.accepted and not second.accepted
    assert 0.003 < second.feasible_mw < 0.005
    live.wait(75)
    assert live.power_mw() <= FULL_MW - 0.018
    assert largest_change_mw(live) <= LIMIT_MW


def test_ten_racks_begin_soon_enough_to_take_turns():
    live = LiveSite(changeable=True, layout={"ramp_mw_per_min": LIMIT_MW, "rack_size": 2})
    racks = dict.fromkeys((x.hall, x.rack) for x in live.cluster.site.servers)
    assert len(racks) == 10
    for hall, rack in racks:
        answer = live.event(rack, 240, hold_s=10, hall=hall, rack=rack, drop_mw=0.0026)
        assert answer.result == "accepted", answer.reason
    live.wait(245)
    assert live.power_mw() <= FULL_MW - 0.026
    assert largest_change_mw(live) <= LIMIT_MW
