from datetime import UTC, datetime, timedelta

import pytest

from wattlease.model.reserves import Repeat, ReserveRequest


def at(text):
    return datetime.fromisoformat(text)


def test_weekday_evenings_follow_the_local_clock_through_a_change_of_season():
    weekdays = Repeat(at("2030-04-02T00:00Z"), ("mon", "tue", "wed", "thu", "fri"), "Europe/Oslo")
    start, end = at("2030-03-29T17:00+01:00"), at("2030-03-29T20:00+01:00")
    assert ReserveRequest("r", 1, start, end, 1, 30, repeat=weekdays).periods() == [
        (datetime(2030, 3, 29, 16, tzinfo=UTC), datetime(2030, 3, 29, 19, tzinfo=UTC)),
        (datetime(2030, 4, 1, 15, tzinfo=UTC), datetime(2030, 4, 1, 18, tzinfo=UTC)),
    ]


@pytest.mark.parametrize(
    ("end", "more", "message"),
    [
        ("2030-01-01T00:00Z", {}, "end must be after start"),
        ("2030-01-02T00:00Z", {"full_hz": 49.5}, "needs a trigger_hz"),
        ("2030-01-02T00:00Z", {"full_hz": 49.9, "trigger_hz": 49.9}, "needs a trigger_hz"),
        ("2030-01-03T00:00Z", {"repeat": Repeat(at("2030-02-01T00:00Z"))}, "a day at most"),
        ("2030-01-02T00:00Z", {"repeat": Repeat(at("2032-01-01T00:00Z"))}, "within a year"),
    ],
)
def test_terms_that_make_no_sense_say_why(end, more, message):
    with pytest.raises(ValueError, match=message):
        ReserveRequest("r", 1, at("2030-01-01T00:00Z"), at(end), 1, 30, **more)


def test_a_period_that_begins_in_the_skipped_hour_keeps_its_length():
    start, length = datetime.fromisoformat("2027-03-27T02:45+01:00"), timedelta(minutes=30)
    repeat = Repeat(start + timedelta(days=3), zone="Europe/Oslo")
    periods = ReserveRequest("r", 1, start, start + length, 2, 10, repeat=repeat).periods()
    assert {until - since for since, until in periods} == {length}


def test_the_first_period_is_in_the_one_of_two_alike_hours_that_was_asked_for():
    start, end = at("2027-10-31T02:15+01:00"), at("2027-10-31T02:45+01:00")
    repeat = Repeat(start + timedelta(days=3), zone="Europe/Oslo")
    assert ReserveRequest("r", 1, start, end, 2, 10, repeat=repeat).periods()[0] == (start, end)
