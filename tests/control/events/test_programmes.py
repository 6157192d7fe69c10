"""Drops of different programmes add up, by the plant's own meter."""

from datetime import UTC, datetime, timedelta

import msgspec
import pytest

from tests.control.live import LiveSite
from tests.fleet.live import LiveFleet
from wattlease.ledger.amending import amended
from wattlease.ledger.programmes import OtherProgrammes
from wattlease.ledger.records import EventRecord
from wattlease.model import api

NOON = datetime(2030, 1, 1, 12, tzinfo=UTC)


def at(seconds):
    return NOON + timedelta(seconds=seconds)


def sold(programme, mw, since_s=0, until_s=100, beside=(), kind="drop_mw", id="e", **terms):
    request = api.EventRequest(
        id, 10, until_s - since_s, programme=programme, **{kind: mw}, **terms
    )
    event = EventRecord(request, at(since_s - 10), 38e6, "grid")
    OtherProgrammes(request, beside).stack(event)
    return event


@pytest.mark.parametrize(
    ("earlier", "stacked_mw"),
    [
        ([sold("own", 6)], 0),
        ([sold(None, 6)], 6),
        ([sold("a", 6), sold("a", 4), sold("b", 1)], 7),
        ([sold("a", 6, 0, 50), sold("b", 4, 50, 100)], 6),
        ([sold("a", 6, -50, 0), sold("b", 4, 100, 200)], 0),
        ([sold("a", 2, hall="0"), sold("a", 3, hall="1"), sold("a", 4)], 5),
        ([sold("a", 20, kind="limit_mw")], 0),
        ([sold(None, 35, kind="limit_mw", id="fleet:a")], 3),
    ],
)
def test_a_drop_is_stacked_on_the_most_that_others_are_owed_at_once(earlier, stacked_mw):
    assert sold("own", 5, beside=earlier).target_w == (38 - 5 - stacked_mw) * 1e6
    assert sold("own", 30, beside=earlier, kind="limit_mw").target_w == 30e6


def test_a_drop_that_is_amended_to_a_limit_is_stacked_on_until_the_limit_applies():
    amendment = api.AmendEvent("e", 1, limit_mw=30, within_s=30)
    first = amended(sold("a", 6), amendment, "grid", at(10))
    assert sold("own", 5, 20, 35, beside=[first]).stacked_w == 6e6
    assert sold("own", 5, 45, 60, beside=[first]).stacked_w == 0


def test_a_hall_adds_only_to_drops_that_its_servers_could_serve():
    earlier = [sold("a", 1), sold("b", 2, hall="0"), sold("c", 4, hall="1")]
    assert sold("own", 5, beside=earlier, hall="0").stacked_w == 3e6


def test_two_spellings_of_a_name_are_one_programme():
    assert not sold("r\u00e9serve", 5, beside=[sold("re\u0301serve", 6)]).stacked_w


@pytest.mark.parametrize(
    ("change", "target_mw"),
    [({"drop_mw": 5}, 33), ({"hold_s": 50}, 32), ({"drop_mw": 7}, 27), ({"hold_s": 150}, 28)],
)
def test_an_amendment_is_stacked_again_only_if_it_asks_for_more(change, target_mw):
    first = sold("a", 6)
    later = sold("b", 4, 0, 200, beside=[first])
    new = amended(first, api.AmendEvent("e", 1, **change), "grid", at(-60), [first, later])
    assert new.target_w == target_mw * 1e6


def test_an_extension_into_another_programmes_window_is_deeper_from_its_first_second():
    first, later = sold("a", 6), sold("b", 4, 100, 200)
    new = amended(first, api.AmendEvent("e", 1, hold_s=150), "grid", at(97), [later])
    assert new.spans() == [(at(0), at(100), 32e6), (at(100), at(150), 28e6)]


def test_a_request_without_the_later_terms_is_written_as_it_always_was():
    request = api.EventRequest("e", 10, 30, 6, programme=None, mandatory=False)
    assert request == api.EventRequest("e", 10, 30, 6)
    assert not {"programme", "mandatory"} & msgspec.to_builtins(request).keys()


@pytest.mark.slow
def test_two_drops_of_a_fifth_deliver_two_fifths_and_each_buyer_is_credited_its_own():
    live = LiveSite()
    fifth_mw = live.status().baseline_mw / 5
    first, twin = (live.event(name, 10, drop_mw=fifth_mw, programme="a") for name in "xy")
    offers = [live.ask(api.GetOffer(programme=name)).firm[2].firm_mw for name in "ab"]
    assert offers[0] - offers[1] == pytest.approx(fifth_mw, rel=0.02)
    second = live.event("z", 10, drop_mw=fifth_mw, programme="b")
    assert second.stacked_mw == pytest.approx(fifth_mw)
    live.cluster.leader().kill()
    for answer in (first, twin, second):
        live.assert_kept(answer)
    assert live.window_mw(second.due, second.end).mean() <= 3 * fifth_mw
    for name in "xz":
        figures = live.ask(api.GetTrace(name)).figures
        assert figures.delivered_mwh == pytest.approx(fifth_mw * 30 / 3600, rel=0.05)


@pytest.mark.slow
def test_what_is_left_is_offered_and_its_target_outlasts_the_other_programmes_cancel():
    live = LiveSite()
    third_mw = live.status().baseline_mw / 3
    live.event("first", 10, drop_mw=third_mw, programme="a")
    assert live.event("all", 10, drop_mw=2 * third_mw, programme="b").result == "refused"
    rest = live.take_offer("rest", 10, programme="b")
    live.ask(api.CancelEvent("first"))
    live.assert_kept(rest)


@pytest.mark.slow
def test_a_fleet_says_that_it_takes_neither_programmes_nor_mandatory_orders():
    live = LiveFleet(weights=(1,))
    assert "one programme" in live.event(drop_mw=0.001, programme="a").message
    assert "one programme" in live.ask(api.GetOffer(programme="a")).message
    assert "each site" in live.event(drop_mw=0.001, mandatory=True).message
