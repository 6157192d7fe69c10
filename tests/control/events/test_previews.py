"""A preview says of an id, and of an interval's start, what a booking would."""

import pytest

from tests.control.events.test_reserves import terms
from tests.control.events.test_schedules import CAPPING_MW, intervals, submit
from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.schedules import ScheduleRequest
from wattlease.model.standing import StandingLimitRequest


@pytest.fixture
def live():
    return LiveSite(10)


def test_a_cancelled_schedules_id_is_refused(live):
    request = ScheduleRequest("day", intervals(live, [CAPPING_MW]), 1)
    submit(live, request.intervals)
    assert live.ask(api.PreviewSchedule(request)).result == "accepted"
    live.ask(api.CancelSchedule("day"))
    assert live.ask(api.PreviewSchedule(request)) == live.ask(api.SubmitSchedule(request))


def test_a_reserves_id_is_used_once(live):
    assert live.ask(api.PreviewReserve(terms(live, "r", 0.001))).result == "accepted"
    live.ask(api.BookReserve(terms(live, "r", 0.001)))
    live.ask(api.CancelReserve("r"))
    for ask in (api.PreviewReserve, api.BookReserve):
        assert live.ask(ask(terms(live, "r", 0.002))).code == "conflict"


def test_a_standing_limits_id_is_used_once(live):
    first, second = (StandingLimitRequest("s", floor_mw, 10) for floor_mw in (0.06, 0.061))
    assert live.ask(api.PreviewStandingLimit(first)).result == "accepted"
    live.ask(api.BookStandingLimit(first))
    for ask in (api.PreviewStandingLimit, api.BookStandingLimit):
        assert live.ask(ask(second)).code == "conflict"


def test_an_interval_that_has_begun_is_answered_with_the_time_from_which_it_rules(live):
    view = submit(live, intervals(live, [CAPPING_MW] * 2, notice_s=10))
    assert [each.since for each in view.intervals] == [view.booked[0].since, None]
    assert view.booked[0].since > view.intervals[0].asked.start
