"""A mandatory order gets all that the site can give, and only its firm part is a promise."""

import pytest

from tests.control.live import DAY_S, LiveSite
from wattlease.control.metering.ordinary import STALE_S
from wattlease.model import api
from wattlease.model.reserves import ReserveRequest
from wattlease.model.standing import StandingLimitRequest
from wattlease.reports.event_report import EventReport
from wattlease_lab.scenario.schema import JobGroup

pytestmark = pytest.mark.slow


def played_out(live, order):
    live.wait(live.seconds(order.end) - live.world.t_s + 6)
    return live.ask(api.GetEvent(order.id)), live.window_mw(order.due, order.end)


def test_one_that_is_all_firm_is_an_event_like_any_other():
    live = LiveSite()
    order = live.event("order", 10, drop_mw=0.02, mandatory=True)
    assert order.ordered_mw is None
    assert live.ask(api.AmendEvent("order", 1, hold_s=60)).code == "conflict"
    live.assert_kept(order)


@pytest.mark.parametrize("terms", [{"limit_mw": 0.001}, {"drop_mw": 99}])
def test_one_that_is_too_deep_gets_more_than_its_promise_through_a_failover(terms):
    live = LiveSite()
    offer = live.event("refused", 10, **terms)
    order = live.event("order", 10, mandatory=True, **terms)
    assert order.result == "accepted" and order.ordered_mw <= 0.001
    assert order.target_mw == pytest.approx(offer.baseline_mw - offer.feasible_mw, rel=0.01)
    live.cluster.leader().kill()
    live.wait(20)
    assert not live.status().at_risk
    view, power_mw = played_out(live, order)
    assert power_mw.max() < 0.9 * order.target_mw
    assert view.verdict == "short"
    assert "less than was ordered" in EventReport(live.ask(api.GetTrace("order"))).page()


def test_one_that_is_met_though_it_was_not_firm_is_kept():
    live = LiveSite()
    offer = live.event("refused", 10, drop_mw=99)
    level_mw = 0.93 * (offer.baseline_mw - offer.feasible_mw)
    order = live.event("order", 10, limit_mw=level_mw, mandatory=True)
    assert order.target_mw > order.ordered_mw == pytest.approx(level_mw)
    view, power_mw = played_out(live, order)
    assert power_mw.max() <= level_mw and view.verdict == "kept"


def test_one_that_comes_after_its_deadline_is_obeyed_and_nothing_is_promised():
    live = LiveSite()
    live.wait(20)
    before_mw = live.power_mw()
    order = live.event("order", 1, 40, notice_s=-15, limit_mw=before_mw / 2, mandatory=True)
    assert order.feasible_mw == 0 and order.target_mw > before_mw
    live.wait(5)
    assert live.power_mw() <= before_mw / 2
    assert played_out(live, order)[0].verdict == "short"


def test_it_leaves_the_load_that_a_reserve_has_been_promised():
    live = LiveSite()
    calendar = live.world.calendar
    terms = ReserveRequest(
        id="r", mw=0.03, deadline_s=2, hold_s=10, start=calendar(1), end=calendar(300)
    )
    assert live.ask(api.BookReserve(terms)).result == "accepted"
    order = live.event("order", 10, limit_mw=0.001, mandatory=True)
    assert "no lower than" in order.reason and "reserve 'r'" in order.reason
    live.wait(25)
    assert live.power_mw() <= order.target_mw and not live.status().at_risk
    live.ask(api.CallReserve("r", "call"))
    live.wait(25)
    assert live.ask(api.GetReserve("r")).firings[0].verdict == "kept"


def test_a_preview_gives_the_promise_and_the_cost_of_all_that_would_be_given():
    live = LiveSite()
    request = api.EventRequest("order", 1, 40, None, 0.001, live.world.calendar(-3), mandatory=True)
    preview = live.ask(api.PreviewEvent(request))
    assert (preview.accepted, preview.feasible_mw, preview.ordered_mw) == (True, 0, 0.001)
    assert preview.work_lost > 0.7


@pytest.mark.parametrize(("deadline_s", "notice_s"), [(1, 0), (3, 0), (10, -9.5)])
def test_a_hasty_one_beside_a_reserve_is_met_as_soon_as_caps_allow(deadline_s, notice_s):
    live = LiveSite()
    level_mw, calendar = 0.8 * live.power_mw(), live.world.calendar
    live.ask(api.BookReserve(ReserveRequest("r", 0.004, calendar(1), calendar(300), 20, 10)))
    live.wait(12)
    live.event("order", deadline_s, 60, notice_s, limit_mw=level_mw, mandatory=True)
    live.wait(6)
    assert 0.9 * level_mw < live.power_mw() <= level_mw
    assert not live.status().at_risk


def order_under_a_floor(live, share, then):
    """Book a standing limit, make another promise, and order all power off."""
    terms = StandingLimitRequest("feed", share * live.power_mw(), 12)
    assert live.ask(api.BookStandingLimit(terms)).result == "accepted"
    other = then()
    assert other.result == "accepted"
    live.ask(api.SetLimit("feed", 1, 0.0, mandatory=True))
    return other


@pytest.mark.parametrize("pause", ["default", "freeze"])
def test_a_limit_under_a_standing_floor_lets_jobs_be_parked_for_an_earlier_promise(pause):
    live = LiveSite(12, jobs=(JobGroup("work", 12, pause=pause, checkpoint_gb=1),))
    live.assert_kept(
        order_under_a_floor(live, 0.92, lambda: live.event("e", 75, 15, limit_mw=0.008))
    )


def test_such_a_limit_spares_a_reserve_only_until_that_is_withdrawn():
    live = LiveSite()
    floor_mw, calendar = 0.8 * live.power_mw(), live.world.calendar
    terms = ReserveRequest("r", 0.02, calendar(1), calendar(300), 2, 10)
    order_under_a_floor(live, 0.8, lambda: live.ask(api.BookReserve(terms)))
    live.wait(25)
    beside_mw = live.power_mw()
    assert beside_mw < 0.9 * floor_mw and not live.status().at_risk
    live.ask(api.CancelReserve("r"))
    live.wait(4)
    assert live.power_mw() < beside_mw - terms.mw


def reserve_from(live, start_s):
    start, end = live.world.calendar(start_s), live.world.calendar(start_s + 300)
    return live.ask(api.BookReserve(ReserveRequest("r", 0.02, start, end, 2, 10)))


def parking_from(live, start_s):
    return live.event("e", 75, 15, start_s, limit_mw=0.008)


def wait_with_nothing_at_risk(live, seconds):
    for _ in range(seconds):
        live.wait(1)
        assert not live.status().at_risk


def deep_until_it_nears(promise, start_s, wait_s):
    """The order is obeyed in full at first, and the other promise is at no time at risk."""
    live = LiveSite(12, jobs=(JobGroup("work", 12, pause="default", checkpoint_gb=1),))
    other = order_under_a_floor(live, 0.92, lambda: promise(live, start_s))
    live.wait(15)
    assert live.power_mw() < live.ask(api.GetStandingLimit("feed")).reach_mw
    wait_with_nothing_at_risk(live, wait_s - 15)
    return live, other


@pytest.mark.parametrize("promise", [reserve_from, parking_from])
def test_a_promise_a_month_away_does_not_hold_such_a_limit_back(promise):
    deep_until_it_nears(promise, 30 * DAY_S, 20)


def test_a_far_reserve_is_not_at_risk_once_the_baseline_has_sunk_to_such_a_limit():
    live, _ = deep_until_it_nears(reserve_from, STALE_S + 500, 20)
    live.world.skip(STALE_S)
    wait_with_nothing_at_risk(live, 40)
    assert live.load_w() / 1e6 < 1.1 * (deep_mw := live.power_mw())
    wait_with_nothing_at_risk(live, 100)
    assert live.power_mw() > deep_mw + 0.02


def test_the_site_comes_back_up_in_time_for_a_reserve_to_have_its_baseline():
    live, _ = deep_until_it_nears(reserve_from, 500, 501)
    before_mw = live.power_mw()
    live.ask(api.CallReserve("r", "at its start"))
    live.wait(2)
    assert live.power_mw() < before_mw - 0.95 * 0.02
    live.wait(20)
    assert [x.verdict for x in live.ask(api.GetReserve("r")).firings] == ["kept"]


def test_the_site_comes_back_up_in_time_for_jobs_to_be_parked():
    live, event = deep_until_it_nears(parking_from, 500, 500)
    live.assert_kept(event)
