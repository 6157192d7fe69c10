"""What a standing limit owes, how its seconds are judged, and that its record stays bounded."""

from datetime import UTC, datetime, timedelta
from math import inf
from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from wattlease.judging.standing import SampledSecond, StandingJudge
from wattlease.ledger.limit_rows import TIERS, LimitRow, add_row, oldest_first
from wattlease.ledger.limit_steps import MOST_PAST, MOST_TO_COME, owed_between
from wattlease.ledger.standing import (
    KEPT_WHOLE,
    LimitTaken,
    StandingAnswered,
    StandingBook,
    StandingCancelled,
    StandingRecord,
    StandingWatched,
    TakenLimit,
)
from wattlease.ledger.standing_views import standing_view
from wattlease.model.standing import StandingLimitRequest

START = datetime(2030, 7, 1, tzinfo=UTC)
ZERO_S = int(START.timestamp())


class FedLimit:
    """One standing limit with a floor of 10 W. Times count from its start."""

    def __init__(self, deadline_s=4, book=None, name="s"):
        self.book, self.name = book or StandingBook({}, lambda *_: None), name
        self.record = StandingRecord(StandingLimitRequest(name, 10e-6, deadline_s), "grid", START)
        self.samples = {}
        self.apply(StandingAnswered(name, self.record), 0)

    def apply(self, change, t_s):
        self.book.apply(change, SimpleNamespace(at=START + timedelta(seconds=t_s), actor="grid"))

    def take(self, t_s, limit_w, number=None, by_default=False):
        at_s, number = ZERO_S + t_s, self.record.taken if number is None else number
        due_s = at_s + self.record.request.deadline_s
        limit = TakenLimit(number, limit_w, at_s, due_s, due_s, by_default)
        self.apply(LimitTaken(self.name, limit, 100.0), t_s)

    def owed_w(self, t_s):
        return owed_between(self.record.steps, ZERO_S + t_s, ZERO_S + t_s + 1e-5)[0][0]

    def draw(self, since_s, until_s, power_w, doubt_w=0.0):
        """Sample these seconds, and log their verdicts."""
        for second in range(ZERO_S + since_s, ZERO_S + until_s):
            self.samples[second] = SampledSecond(power_w - doubt_w, power_w, power_w + doubt_w, 1)
        judge = StandingJudge(self.record, at_s := ZERO_S + until_s)
        self.samples = {at: x for at, x in self.samples.items() if at >= judge.watch.until_s}
        judge.weigh(self.samples)
        seen = judge.rows, judge.watch, judge.findings, judge.is_done
        self.apply(StandingWatched(self.name, at_s, 100.0, *seen), until_s)
        return standing_view(self.record, START + timedelta(seconds=until_s))


@pytest.mark.parametrize("seed", range(5))
def test_it_owes_the_highest_limit_that_has_been_the_latest_in_the_last_deadline(seed):
    rng, fed = Random(seed), FedLimit(deadline_s=7)
    times_s = sorted(rng.uniform(0, 150) for _ in range(100))
    sent = [(t_s, rng.choice((inf, *range(10, 20)))) for t_s in times_s]
    for each in sent:
        fed.take(*each)
    turns = list(zip([(-inf, inf), *sent], [*times_s, inf], strict=True))
    for t_s in (rng.uniform(0, 170) for _ in range(300)):
        recent_w = (limit_w for (at_s, limit_w), until_s in turns if at_s <= t_s < until_s + 7)
        assert fed.owed_w(t_s) == max(recent_w)


def test_a_flood_of_falling_limits_keeps_few_steps_and_makes_none_late():
    fed = FedLimit(deadline_s=10)
    for count in range(3000):
        fed.take(count / 100, 5000 - count)
    assert len(fed.record.steps) <= MOST_PAST + MOST_TO_COME
    for count in range(2000, 3000, 7):
        assert 5000 - count - 100 < fed.owed_w(count / 100 + 10.001) <= 5000 - count


def test_a_default_loses_a_race_with_a_sender_that_has_come_back():
    fed = FedLimit()
    fed.take(0, 50, number=1), fed.take(60, 40, number=2)
    fed.take(60.1, 90, number=1, by_default=True)
    assert fed.owed_w(70) == 40


@pytest.mark.parametrize(
    ("for_s", "power_w", "doubt_w", "verdict", "reasons"),
    [
        (40, 49.5, 1, "kept", set()),
        (2, 51.4, 0, "kept", set()),
        (2, 52, 0, "missed", {"over_limit"}),
        (2, 52, 1, "unknown", {"limit_in_doubt"}),
        (60, 51, 0, "missed", {"mean_over"}),
        (60, 50.2, 1, "unknown", {"mean_in_doubt"}),
        (4, 45, inf, "kept", set()),
        (5, 45, inf, "unknown", {"unread"}),
    ],
)
def test_the_verdict_rests_on_the_bounds_of_each_second(for_s, power_w, doubt_w, verdict, reasons):
    fed = FedLimit()
    fed.take(0, 50), fed.draw(0, 4, 100), fed.draw(4, 40, 45)
    for second in range(40, 40 + for_s):
        fed.draw(second, second + 1, power_w, doubt_w)
    view = fed.draw(40 + for_s, 140, 45)
    assert (view.verdict, {each.reason for each in view.evidence}) == (verdict, reasons)
    assert view.total.limited_s == 136


@pytest.mark.parametrize(("before_w", "verdict"), [(45, "unknown"), (29, "kept")])
def test_a_gap_in_which_a_lower_limit_falls_due_is_kept_only_if_that_was_met_before(
    before_w, verdict
):
    fed = FedLimit()
    fed.take(0, 50), fed.take(17, 30), fed.draw(0, 20, before_w)
    assert fed.draw(23, 30, 29).verdict == verdict


def test_a_day_with_no_leader_is_one_row_and_doubts_never_push_out_a_miss():
    fed = FedLimit()
    fed.take(0, 50), fed.draw(0, 6, 40), fed.draw(6, 10, 60)
    assert fed.draw(86_410, 86_420, 40).total.unknown_s == 86_400
    assert len(oldest_first(fed.record.rows)) == 21
    for second in range(86_420, 86_520):
        view = fed.draw(second, second + 1, 40, doubt_w=20 * (second % 2))
    assert (len(view.evidence), view.evidence[0].reason) == (20, "over_limit")


def test_it_is_not_closed_in_the_part_of_a_second_that_is_left_of_its_period():
    fed = FedLimit()
    end = START + timedelta(seconds=10.9)
    fed.record.request = msgspec.structs.replace(fed.record.request, end=end)
    fed.take(0, 50)
    assert fed.draw(0, 10, 45).owed_mw == 50e-6
    assert fed.draw(10, 13, 45).final


def test_limits_leave_nothing_behind_but_the_rows_of_the_report():
    rng, fed, sizes = Random(1), FedLimit(), []
    for t_s in range(0, 4000, 2):
        fed.take(t_s, rng.uniform(50, 90)), fed.draw(t_s, t_s + 2, 45)
        sizes.append(len(msgspec.msgpack.encode(msgspec.structs.replace(fed.record, rows=[]))))
    assert max(sizes) < 2000


def test_rows_get_coarser_with_age_and_lose_no_second():
    tiers, hours = [], 24 * 400
    for hour in range(hours):
        add_row(tiers, LimitRow(3600 * hour, 3600 * (hour + 1), limited_s=3600, missed_s=hour == 5))
    rows = oldest_first(tiers)
    assert all(len(each) <= kept for each, (_, kept) in zip(tiers, TIERS, strict=True))
    assert [row.since_s for row in rows[1:]] == [row.until_s for row in rows[:-1]]
    assert (sum(row.limited_s for row in rows), rows[0].missed_s) == (3600 * hours, 1)


def test_only_the_newest_that_are_over_keep_all_their_rows():
    book, records = StandingBook({}, lambda *_: None), []
    for number in range(KEPT_WHOLE + 3):
        fed = FedLimit(book=book, name=str(number))
        fed.take(0, 50), fed.apply(StandingCancelled(fed.name), 10 + number)
        assert fed.draw(0, 100, 45).final
        records.append(fed.record)
    assert [len(oldest_first(each.rows)) for each in records[:5]] == [1, 1, 1, 13, 14]
    assert oldest_first(records[0].rows) == [records[0].total] and not book.open
