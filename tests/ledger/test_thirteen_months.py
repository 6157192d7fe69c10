"""A statement loses nothing for 13 months, and the ledger then stops growing."""

from datetime import UTC, datetime, timedelta
from itertools import count

import pytest

from wattlease.fleet.entries import FleetRecord
from wattlease.fleet.ledger import FleetLedger
from wattlease.fleet.state import FleetState
from wattlease.ledger import entries, event_book, retention
from wattlease.ledger.chronicle import HOUR_S, Hour
from wattlease.ledger.limit_rows import LimitRow
from wattlease.ledger.records import FORMAT, EventRecord, Point, State
from wattlease.ledger.reserves import FiringRecord, ReserveRecord
from wattlease.ledger.schedules import ScheduleAnswer
from wattlease.ledger.standing import StandingAnswered, StandingRecord, StandingWatched, Watch
from wattlease.ledger.state import Ledger, decode, encode
from wattlease.ledger.statements import statement
from wattlease.model.api import EventRequest, GetStatement, ProblemError
from wattlease.model.chronicle import KEPT_DAYS
from wattlease.model.reserves import ReserveRequest
from wattlease.model.schedule_views import IntervalAnswer
from wattlease.model.schedules import ScheduleInterval
from wattlease.model.standing import StandingLimitRequest

pytestmark = pytest.mark.slow

FIRST, HOUR, DAY = datetime(2030, 1, 1, tzinfo=UTC), timedelta(hours=1), timedelta(days=1)


def event(name, start, length, **more):
    request = EventRequest(name, 10, length.total_seconds(), limit_mw=1.0, start=start)
    return EventRecord(request, start, 2e6, "grid", 1e6, **more)


def closing(name):
    return entries.EventWatched(name, [Point(20.0, 1e6, 0.0, 1.0)], {}, 1.0, False, True)


class Trader:
    """A site's ledger, and the entries of what it sells."""

    def __init__(self):
        self.ledger, self.at, self._numbers = Ledger(State()), FIRST, count(1)

    def log(self, *changes):
        for change in changes:
            self.ledger.apply(encode(entries.Record(FORMAT, self.at, "", change)))

    def reserve(self, name, start, length, by="grid", accepted=True):
        request = ReserveRequest(name, 1.0, start, start + length, 2.5, 30)
        periods = request.periods() * accepted
        self.log(entries.ReserveAnswered(ReserveRecord(request, by, next(self._numbers), periods)))

    def fire(self, name):
        firing = FiringRecord(1, f"{name}.1", True, [(self.at, 1.0)])
        fired = event(firing.event, self.at, HOUR / 60, reserve=name)
        self.log(entries.ReserveFired(name, firing, fired), closing(firing.event))
        self.log(entries.FiringReleased(name, firing))

    def schedule(self, name, asked, ran, each=HOUR / 2):
        starts = [self.at + n * each for n in range(asked)]
        lines = [IntervalAnswer(ScheduleInterval(x, x + each, 1.0), "feasible") for x in starts]
        answer = ScheduleAnswer(name, 0, None, None, "grid", lines, None if ran else "too deep")
        booked = [event(f"{name}.0.{n}", starts[n], each, schedule=name) for n in range(ran)]
        self.log(entries.ScheduleAnswered(answer, booked), *(closing(x.request.id) for x in booked))

    def standing_limit(self, name):
        request = StandingLimitRequest(name, 1.0, 4, end=self.at + HOUR)
        row = LimitRow(since_s := int(self.at.timestamp()), since_s + HOUR_S)
        self.log(StandingAnswered(name, StandingRecord(request, "grid", self.at)))
        self.log(StandingWatched(name, row.until_s, 2e6, [row], Watch(row.until_s), None, True))

    def pass_hours(self, hours):
        for _ in range(hours):
            self.log(entries.HourNoted(Hour(int(self.at.timestamp()) // HOUR_S, HOUR_S)))
            self.at += HOUR

    def trade(self, days, intervals=60):
        """Each day has a schedule, a reserve for each quarter of an hour, and one firing."""
        for _ in range(days):
            self.schedule(day := f"{self.at:%F}", intervals, intervals, DAY / intervals)
            for n in range(96):
                self.reserve(f"{day}/{n}", self.at + n * HOUR / 4, HOUR / 4)
            self.fire(f"{day}/0")
            self.pass_hours(24)

    def statement(self, month="2030-01"):
        return statement(GetStatement(month), "site", self.ledger.state, self.at)

    def stored(self):
        state = self.ledger.state
        intervals = sum(bool(each.schedule) for each in state.events.values())
        return intervals, len(state.reserves), len(self.ledger.reserve_numbered)


def test_the_first_months_statement_is_whole_after_13_and_the_ledger_then_stops_growing():
    site = Trader()
    site.trade(days=31)
    january = site.statement()
    assert (len(january.reserves), len(january.events)) == (31 * 96, 31 * 61)
    site.trade(days=KEPT_DAYS - 31)
    assert site.statement() == january
    site.trade(days=3)
    february, stored, schedules = site.statement("2030-02"), site.stored(), 399
    site.ledger = Ledger(decode(encode(site.ledger.state)))
    site.trade(days=10)
    assert (site.statement("2030-02"), site.stored()) == (february, stored)
    assert len(site.ledger.state.schedules) <= schedules
    with pytest.raises(ProblemError, match="kept for 13 months"):
        site.statement()


def test_later_standing_limits_push_none_out_of_a_statement():
    site = Trader()
    for number in range(2010):
        site.standing_limit(str(number))
        site.at += HOUR / 4
    assert len(site.statement().standing_limits) == 2010


def test_a_full_record_of_schedules_keeps_what_ran_and_still_keeps_a_refusal():
    site = Trader()
    for number in range(70):
        site.schedule(f"week-ahead-{number}", asked=400, ran=1)
        site.pass_hours(1)
    site.schedule("refused", asked=400, ran=0)
    schedules = site.ledger.state.schedules
    assert len(site.statement().events) == 70 and "refused" in schedules
    assert sum(len(x.answers[-1].intervals) for x in schedules.values()) <= 25_400


def test_a_flood_of_refused_reserves_is_bounded_and_pushes_out_no_other_answer(monkeypatch):
    monkeypatch.setattr(retention, "KEPT_BOOKINGS", 2)
    site = Trader()
    site.reserve("theirs", FIRST, HOUR, by="operator", accepted=False)
    site.reserve("stood", FIRST, HOUR)
    site.pass_hours(2)
    for name in "abc":
        site.reserve(name, site.at, HOUR, accepted=False)
    site.reserve("cancelled", site.at + DAY, HOUR)
    site.log(entries.ReserveCancelled("cancelled"))
    assert list(site.ledger.state.reserves) == ["theirs", "stood", "c", "cancelled"]


@pytest.fixture
def few_are_kept(monkeypatch):
    monkeypatch.setattr(retention, "KEPT_BOOKINGS", 1)
    monkeypatch.setattr(event_book, "KEPT_ACCEPTED", 1)


def test_a_calendar_that_jumps_years_ahead_makes_nothing_old(few_are_kept):
    site = Trader()
    site.at -= KEPT_DAYS * DAY
    site.pass_hours(24 * KEPT_DAYS)
    site.trade(days=2)
    stored = site.stored()
    site.at += 3650 * DAY
    site.pass_hours(48)
    assert site.stored() == stored


def test_an_old_firing_goes_only_with_the_reserve_that_shows_it(few_are_kept):
    site = Trader()
    for name, length in (("long", 365 * DAY), ("short", HOUR), ("newest", HOUR)):
        site.reserve(name, FIRST, length)
        site.fire(name)
    site.pass_hours(24 * (KEPT_DAYS + 2))
    assert list(site.ledger.state.events) == ["long.1", "newest.1"]


def test_a_reserve_that_was_cancelled_lately_stays_for_its_statement(few_are_kept):
    site = Trader()
    site.at -= KEPT_DAYS * DAY
    site.pass_hours(24 * KEPT_DAYS + 2)
    for name in ("cancelled", "newest"):
        site.reserve(name, site.at, DAY)
    site.pass_hours(1)
    site.log(entries.ReserveCancelled("cancelled"))
    site.pass_hours(48)
    assert list(site.ledger.state.reserves) == ["cancelled", "newest"]
    assert len(site.statement().reserves) == 2


def test_a_fleet_forgets_its_events_by_age_too(few_are_kept):
    ledger = FleetLedger(FleetState())
    for day in range(600):
        held = event(str(day), FIRST + day * DAY, HOUR)
        for change in (entries.EventAnswered(held), closing(str(day))):
            ledger.apply(FleetRecord(FORMAT, held.end, "", change))
    assert KEPT_DAYS < len(ledger.state.events) <= KEPT_DAYS + event_book.KEPT_TRACES
