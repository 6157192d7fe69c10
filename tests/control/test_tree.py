"""Promises on feeds and rows, held to those scopes' true power."""

import pytest
from msgspec.structs import replace

from tests.control.live import DAY_S, LiveSite
from wattlease.control.limits import most_unrecorded
from wattlease.model import api
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest
from wattlease.model.standing import StandingLimitRequest
from wattlease.model.tree import Scope, Where

SERVER_MW = 0.0061
WIRING = (
    Scope("a", "feed"),
    Scope("b", "feed"),
    Scope("0", "hall", ("a",)),
    Scope("row", "row", ("1", "b")),
    Scope("1-gpu-0", "rack", ("a", "row"), hall="1"),
    Scope("1-gpu-1", "rack", ("row",), hall="1"),
    Scope("1-gpu-2", "rack", ("b",), hall="1"),
)
SERVERS = {"a": 16, "b": 12, "row": 8}
"""Of 24. Hall 0 is on feed a, hall 1 is on feed b, and one rack of the row is on both."""


def make(scopes=WIRING, **given):
    live = LiveSite(
        24, changeable=True, scopes=scopes, layout={"halls": 2, "rack_size": 4}, **given
    )
    for name in SERVERS:
        live.cluster.scope_meter.watch(Where(scope=name))
    return live


def true_mw(live, scope, since, until):
    live.wait(max(live.seconds(until) - live.world.t_s, 0))
    where = Where(scope=scope)
    return live.cluster.scope_meter.between(where, *map(live.seconds, (since, until)))[1] / 1e6


def assert_kept(live, answer):
    assert answer.result == "accepted", answer.reason
    power_mw = true_mw(live, answer.request.scope, answer.due, answer.end)
    assert power_mw.max() <= 1.03 * answer.target_mw and power_mw.mean() <= answer.target_mw
    live.wait(10)
    assert live.ask(api.GetEvent(answer.id)).verdict == "kept"
    return power_mw


@pytest.mark.slow
@pytest.mark.parametrize("scope", SERVERS)
def test_an_offer_is_kept_through_a_failover_with_its_own_baseline_and_trace(scope):
    live = make()
    offer = live.ask(api.GetOffer(scope=scope))
    assert offer.scope == scope
    assert offer.baseline_mw == pytest.approx(SERVERS[scope] * SERVER_MW, rel=0.01)
    answer = live.event("e", 10, 20, drop_mw=offer.firm[2].firm_mw, scope=scope)
    live.wait(15)
    [shown] = [x for x in live.status().scopes if x.name == scope]
    assert shown.power_mw <= shown.target_mw == answer.target_mw < 0.5 * offer.baseline_mw
    live.cluster.leader().kill()
    power_mw = assert_kept(live, answer)
    others_mw = live.window_mw(answer.due, answer.end) - power_mw
    assert others_mw == pytest.approx((24 - SERVERS[scope]) * SERVER_MW)
    trace = live.ask(api.GetTrace("e"))
    assert trace.figures.delivery == pytest.approx(
        (answer.baseline_mw - power_mw.mean()) / answer.request.drop_mw, abs=0.03
    )
    assert SERVERS[scope] - 3 <= len(trace.costs) <= SERVERS[scope]
    stated = live.ask(api.GetStatement(f"{answer.due:%Y-%m}")).events
    assert [x.scope for x in stated] == ([] if scope == "row" else [scope])


@pytest.mark.slow
def test_two_feeds_limits_take_first_from_the_rack_that_is_on_both():
    live = make()
    live.cluster.scope_meter.watch(shared := Where("1", "1-gpu-0"))
    answers = [live.event(x, 10, 20, drop_mw=0.006, scope=x) for x in ("a", "b")]
    for answer in answers:
        assert_kept(live, answer)
    window_s = map(live.seconds, (answers[1].due, answers[0].end))
    given_mw = 4 * SERVER_MW - live.cluster.scope_meter.between(shared, *window_s)[1].mean() / 1e6
    assert given_mw > 0.004


@pytest.mark.slow
def test_a_feeds_baseline_outlasts_a_hold_and_a_failover():
    live = make()
    live.event("first", 5, 60, drop_mw=0.03, hall="0")
    live.wait(25)
    live.cluster.leader().kill()
    live.wait(8)
    assert live.ask(api.GetOffer(scope="a")).baseline_mw == pytest.approx(16 * SERVER_MW, rel=0.01)


def test_only_programmes_on_the_same_servers_are_stacked():
    live = make()

    def stacked_mw(name, drop_mw, **where):
        return live.event(name, 10, 60, DAY_S, drop_mw=drop_mw, **where).stacked_mw

    assert stacked_mw("hall", 0.01, hall="0", programme="p") == 0
    assert stacked_mw("feed", 0.004, scope="a", programme="p") == 0
    assert stacked_mw("apart", 0.001, hall="1", programme="p") == 0
    # The hall's drop is part of its feed's, and so serves it.
    assert stacked_mw("site", 0.002, programme="q") == pytest.approx(0.011)
    assert stacked_mw("other feed", 0.002, scope="b", programme="q") == pytest.approx(0.005)
    assert stacked_mw("row", 0.002, scope="row") == 0


@pytest.mark.slow
@pytest.mark.parametrize("scope", ["b", "row"])
def test_a_standing_limit_and_a_schedule_name_any_scope(scope):
    live, load_mw = make(), SERVERS[scope] * SERVER_MW
    calendar = live.world.calendar
    standing = StandingLimitRequest("s", 0.6 * load_mw, 5, end=calendar(35), scope=scope)
    assert live.ask(api.BookStandingLimit(standing)).result == "accepted"
    interval = ScheduleInterval(calendar(60), calendar(75), limit_mw=0.5 * load_mw)
    view = live.ask(api.SubmitSchedule(ScheduleRequest("day", (interval,), scope=scope)))
    assert (view.result, view.scope) == ("accepted", scope)
    live.ask(api.SetLimit("s", 1, 0.7 * load_mw))
    power_mw = true_mw(live, scope, calendar(5), standing.end)
    assert 0.7 * load_mw - SERVER_MW < power_mw.mean() and power_mw.max() <= 0.7 * load_mw
    assert live.ask(api.GetPower(5, scope=scope))[0].power_mw == pytest.approx(power_mw[-1], 0.02)
    assert true_mw(live, scope, interval.start, interval.end).max() <= interval.limit_mw
    live.wait(10)
    assert live.ask(api.GetStandingLimit("s")).verdict == "kept"
    assert live.ask(api.GetSchedule("day")).verdict == "kept"


@pytest.mark.slow
def test_servers_shed_a_feed_and_only_that_when_every_controller_is_lost():
    live = make()
    answer = live.event("e", 10, 20, notice_s=60, limit_mw=0.5 * 16 * SERVER_MW, scope="a")
    live.wait(5)
    for controller in live.cluster.controllers:
        controller.kill()
    power_mw = true_mw(live, "a", answer.due, answer.end)
    assert power_mw.max() <= answer.target_mw
    assert live.window_mw(answer.due, answer.end) - power_mw == pytest.approx(8 * 0.00465)


def test_a_hall_or_a_rack_that_is_named_as_a_scope_is_that_hall_or_rack():
    live = make()
    for name, where in (("1", Where("1")), ("1-gpu-2", Where("1", "1-gpu-2"))):
        first, again = (live.event(name, 10, drop_mw=0.001, scope=name) for _ in range(2))
        assert Where.of(first.request) == Where.of(live.ask(api.GetOffer(scope=name))) == where
        assert again.code == "conflict"
    assert "no scope 'c'" in live.event("e", 10, drop_mw=0.01, scope="c").message
    assert "has no rack 'a'" in live.event("e", 10, drop_mw=0.01, scope="a", hall="0").message
    for scope in ("row", "1-gpu-2"):
        assert (
            "no programme" in live.event("e", 10, drop_mw=0.01, scope=scope, programme="p").message
        )


@pytest.mark.slow
def test_a_promised_feed_keeps_its_servers_and_its_event_while_the_tree_changes():
    live = make()
    booked = live.event("e", 10, 10, notice_s=40, drop_mw=0.02, scope="b")
    moved = (*WIRING[:-1], replace(WIRING[-1], fed_by=("a",)))
    assert "change to or from scope 'b'" in live.apply(scopes=moved).refusals[0]
    assert not live.apply(
        scopes=(Scope("grid", "feed"), *WIRING[1:], Scope("a", "feed", ("grid",)))
    ).refusals
    assert_kept(live, booked)
    assert live.ask(api.GetOffer(scope="a")).baseline_mw == pytest.approx(16 * SERVER_MW, rel=0.01)


@pytest.mark.slow
def test_promises_are_limited_by_their_rows_and_racks_and_not_by_their_number():
    most = most_unrecorded(100)
    live = LiveSite(100, layout={"rack_size": 1})

    def book(name, rack):
        return live.event(name, 10, notice_s=DAY_S, limit_mw=1, scope=f"0-gpu-{rack}")

    assert {book(f"e{n}", n).result for n in range(most)} == {"accepted"}
    assert book("one more", most).code == "over_limit"
    assert book("same rack", 0).result == "accepted"
