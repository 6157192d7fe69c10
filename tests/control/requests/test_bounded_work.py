"""No request within the stated limits holds up an urgent one, or goes without an answer."""

from datetime import timedelta
from itertools import pairwise

import pytest

from tests.control.simulated import Simulated
from wattlease.ledger.amending import MOST_TARGETS_TO_COME, amended
from wattlease.model import api, reserves
from wattlease.model.calls import Call
from wattlease.model.reserves import MAX_DEADLINES, Repeat, ReserveRequest
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest
from wattlease.model.standing import StandingLimitRequest

pytestmark = pytest.mark.slow

DAY_S = 86_400


@pytest.fixture
def site():
    return Simulated(warm_up_s=25)


def reserve(site, n, deadline_s=5, **more):
    period = (site.world.calendar(DAY_S + 900 * edge) for edge in (n, n + 1))
    return api.BookReserve(ReserveRequest(f"r{n}", 0.001, *period, deadline_s, 30, **more))


def standing_limit(site, n, deadline_s=5):
    period = (site.world.calendar(DAY_S + 900 * edge) for edge in (n, n + 1))
    return api.BookStandingLimit(StandingLimitRequest(f"s{n}", 0.05, deadline_s, *period))


def far_amendment(site, n):
    start = site.world.calendar(DAY_S + 900 * n)
    site.ask(api.SubmitEvent(api.EventRequest(f"e{n}", 10, 60, limit_mw=0.05, start=start)))
    return api.AmendEvent(f"e{n}", 1, hold_s=90)


def schedule(site, name, count, day=1):
    edges = [site.world.calendar(day * DAY_S + 60 * n) for n in range(count + 1)]
    intervals = (ScheduleInterval(*span, limit_mw=0.05) for span in pairwise(edges))
    return ScheduleRequest(name, tuple(intervals))


@pytest.mark.parametrize("booking", [reserve, standing_limit, far_amendment])
def test_an_urgent_event_does_not_wait_for_its_tokens_bookings(site, booking):
    site.ask(reserve(site, 99))
    bookings = [booking(site, n) for n in range(30)]
    answers = [*map(site.send, bookings)]
    event = site.send(api.SubmitEvent(api.EventRequest("now", 5, 5, limit_mw=0.05)))
    for outcomes in (event, *answers):
        site.wait(outcomes)
    state = site.leader.core.ledger.state
    before_it = [line for line in state.audit[-30:] if line.at < state.events["now"].asked_at]
    assert len(before_it) < 5


def test_a_long_schedule_is_answered_to_a_single_copy_of_its_request(site):
    for to in (site.leader, site.follower):
        assert site.ask(api.PreviewSchedule(schedule(site, "day", 150)), to)["result"] == "accepted"


def test_a_schedule_that_reads_as_not_found_after_its_expiry_is_never_booked(site):
    leader, expires_s = site.leader, site.world.calendar(0.5).timestamp()
    for day, name in enumerate(("first", "second"), 1):
        request, call = api.SubmitSchedule(schedule(site, name, 150, day)), Call(name, expires_s)
        asked = request, api.Caller("grid", "grid", call=call), lambda _: None, leader.clock.read()
        leader.call(leader.life, leader.core.take, *asked)
    site.world.run_for(1)
    assert {site.ask(api.GetSchedule(name)).code for name in ("first", "second")} == {"unavailable"}
    site.world.run_for(5)
    assert site.ask(api.GetSchedule("first"))["state"] == "booked"
    assert site.ask(api.GetSchedule("second")).code == "not_found"


def open_event(site):
    site.ask(api.SubmitEvent(api.EventRequest("feed", 5, 7200, limit_mw=0.05)))
    return site.leader.core.ledger.state.events["feed"]


def test_targets_that_are_over_add_nothing_to_the_work_of_an_amendment(site):
    event = open_event(site)
    for revision in range(1, 200):
        amendment = api.AmendEvent("feed", revision, limit_mw=0.05 + revision * 1e-6)
        event = amended(event, amendment, "grid", event.due + timedelta(seconds=revision))
    assert len(site.leader.core.leader.commitments.parts(event)) == 2


def test_targets_to_come_are_bounded(site):
    event = open_event(site)
    with pytest.raises(api.ProblemError, match="yet to apply"):
        for revision in range(1, 200):
            deeper = api.AmendEvent("feed", revision, limit_mw=0.05 - revision * 1e-6, within_s=900)
            event = amended(event, deeper, "grid", event.due + timedelta(seconds=revision))
    assert event.revision == MOST_TARGETS_TO_COME


@pytest.mark.parametrize("booking", [reserve, standing_limit])
def test_deadlines_are_bounded_since_each_costs_every_round_a_floor(site, booking):
    for n in range(MAX_DEADLINES):
        assert site.ask(booking(site, n, 5 + n))["result"] == "accepted"
    assert site.ask(booking(site, 50, 99)).code == "over_limit"
    assert site.ask(booking(site, 51, 5))["result"] == "accepted"


def test_the_periods_of_all_reserves_are_bounded(site, monkeypatch):
    monkeypatch.setattr(reserves, "MAX_LIVE_PERIODS", 15)
    repeat = Repeat(site.world.calendar(10.5 * DAY_S))
    assert site.ask(reserve(site, 0, repeat=repeat))["result"] == "accepted"
    assert site.ask(reserve(site, 1, repeat=repeat)).code == "over_limit"
