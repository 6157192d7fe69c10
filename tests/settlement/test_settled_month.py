"""A month's money. Every expected figure was worked out from the rules, not taken from a run."""

import csv
import io
from datetime import date
from decimal import Decimal

import pytest
from msgspec.structs import replace
from pytest import approx

from tests.settlement.october import (
    CONTRACT,
    OSLO,
    at,
    event,
    instants,
    load_mw,
    meter_file,
    october,
    settled,
    state_with,
)
from wattlease.config.contract_file import read_contract
from wattlease.ledger.limit_losses import add_losses
from wattlease.ledger.statements import statement
from wattlease.ledger.traces import add_team_losses, drop_trace
from wattlease.model.api import GetStatement, ProblemError
from wattlease.model.chronicle import month_span
from wattlease.reports.settlement.month import MoneyLine
from wattlease.reports.settlement.parts import SETTLEMENT_PARTS
from wattlease.reports.statement import page

NOON = "2026-10-15T12:00+02:00"  # A Thursday.
NO_TOLERANCE = replace(CONTRACT, penalties=replace(CONTRACT.penalties, tolerance_share=0))


@pytest.fixture(scope="module")
def meter(tmp_path_factory):
    return meter_file(tmp_path_factory.mktemp("october"))


def rows(month, part):
    return list(csv.DictReader(io.StringIO(SETTLEMENT_PARTS[part](month).removeprefix("\ufeff"))))


def with_baseline(**terms):
    return replace(CONTRACT, baseline=replace(CONTRACT.baseline, **terms))


def days_of(run):
    return [day.day for day in run.like.days]


def test_the_worked_example_across_a_change_of_clocks(meter):
    month = settled(october(), meter)
    assert [days_of(run) for run in month.runs] == [
        [17, 18, 19, 24],
        [9, 12, 13, 14, 15, 16, 20, 22, 23, 26],
    ]
    columns = "baseline_mw", "metered_mw", "owed_mwh", "delivered_mwh", "paid_mwh", "shortfall_mwh"
    intervals = {x["start"]: [float(x[it]) for it in columns] for x in rows(month, "intervals.csv")}
    assert intervals == {
        "2026-10-25T02:30:00+02:00": approx([32.433333, 28, 2, 2.216667, 2, 0]),
        "2026-10-25T02:00:00+01:00": approx([32.433333, 29.5, 2, 1.466667, 1.466667, 0.3333333]),
        "2026-10-27T17:00:00+01:00": approx([34.763091, 31, 2, 1.881546, 1.881546, 0]),
        "2026-10-27T17:30:00+01:00": approx([34.763091, 28.7, 3, 3.031546, 3, 0]),
    }
    assert {row["item"]: row["amount"] for row in rows(month, "money.csv")} == {
        "Energy": "4174.11",
        "Capacity": "24000.00",
        "Reserve fast, available": "14800.00",
        "Shortfall": "-500.00",
        "Capacity not delivered": "-888.89",
        "Reserve fast, unavailable": "-250.00",
        "vision": "-1800.00",
        "physics": "-1200.00",
    }
    assert (month.due, month.net) == (Decimal("41335.22"), Decimal("38335.22"))
    assert month.notes == ["Events of other contracts, which this one does not pay for: local."]


def test_high_5_of_10_skips_the_day_before_and_ranks_by_the_events_hours(tmp_path):
    def load(instant):
        local = instant.astimezone(OSLO)
        return {(2, 12): 40, (5, 3): 90}.get((local.day, local.hour), 30 + local.day / 100)

    saturday = event("s", "2026-10-24T12:00+02:00", 30, drop_mw=1)
    state = state_with(event("e", NOON, 30, drop_mw=1), saturday)
    contract = with_baseline(method="high-5-of-10")
    weekday, weekend = settled(state, meter_file(tmp_path, load), contract).runs
    assert (days_of(weekday), days_of(weekend)) == ([30, 2, 9, 12, 13], [10, 17])
    hours = weekday.like.adjusted_over_s
    assert [at(NOON).timestamp() - x for x in (hours.start, hours.stop)] == [4 * 3600, 2 * 3600]
    assert weekday.intervals[0].baseline_mw == approx(32.128 * 30.15 / 30.132)


def test_with_events_on_most_days_the_highest_of_those_make_up_five(meter):
    days = [date.fromordinal(date(2026, 10, 15).toordinal() - back) for back in range(15)]
    events = (event(str(x), f"{x}T12:00+02:00", 30, drop_mw=1) for x in days if x.day not in (1, 2))
    last = settled(state_with(*events), meter, with_baseline(look_back_days=14)).runs[-1]
    assert days_of(last) == [1, 2, 12, 13, 14] and last.like.event_days == last.like.days[2:]


def test_last_months_events_are_no_baseline_days(meter):
    first = event("e", "2026-10-01T00:30+02:00", 30, drop_mw=1)  # It is still September in UTC.
    state = state_with(event("old", "2026-09-29T09:00+02:00", 5, drop_mw=1), first)
    [run] = settled(state, meter).runs
    assert days_of(run) == [16, 17, 18, 21, 22, 23, 24, 25, 28, 30]


@pytest.mark.parametrize(
    ("adjustment", "morning_mw", "baseline_mw"),
    [
        ("ratio", 22, 33),
        ("ratio", 40, 36),
        ("ratio", 5, 24),
        ("difference", 22, 32),
        ("none", 5, 30),
    ],
)
def test_the_adjustment_and_its_cap(tmp_path, adjustment, morning_mw, baseline_mw):
    def load(instant):
        local = instant.astimezone(OSLO)
        return (morning_mw if local.day == 15 else 20) if 8 <= local.hour < 11 else 30

    state, contract = (
        state_with(event("e", NOON, 30, drop_mw=1)),
        with_baseline(adjustment=adjustment),
    )
    [run] = settled(state, meter_file(tmp_path, load), contract).runs
    assert run.intervals[0].baseline_mw == approx(baseline_mw)


def test_an_earlier_event_does_not_pull_the_adjustment_down(meter):
    state = october()
    state.events["late"] = event("late", "2026-10-21T20:00+02:00", 30, drop_mw=1)
    assert settled(state, meter).runs[0].intervals[0].baseline_mw == approx(32.1)


def test_a_baseline_day_with_no_such_hour_is_left_out_of_that_hours_mean(tmp_path):
    meter = meter_file(tmp_path, since="2026-03-15T00:00Z", until="2026-04-06T00:00Z")
    state = state_with(event("e", "2026-04-04T02:30+02:00", 60, drop_mw=1))
    [run] = settled(state, meter, month="2026-04").runs
    assert days_of(run) == [21, 22, 28, 29]
    assert [x.unadjusted_mw for x in run.intervals] == approx([30 + 7.1 / 3, 32.5])


def test_an_event_over_the_months_end_is_paid_once_in_all(meter):
    state = state_with(event("e", "2026-10-31T23:15+01:00", 120, drop_mw=4))
    months = (settled(state, meter, month=month) for month in ("2026-10", "2026-11"))
    assert [sum(x.owed_mwh for x in it.runs[0].intervals) for it in months] == approx([3, 5])


@pytest.mark.parametrize(
    ("first", "second", "owed_mw", "paid_mw"),
    [
        ({"drop_mw": 4}, {"drop_mw": 5}, 5, 5),
        ({"drop_mw": 4, "hall": "a"}, {"drop_mw": 5, "hall": "b"}, 9, 6),
        ({"drop_mw": 4, "hall": "a"}, {"drop_mw": 5}, 5, 5),
        ({"drop_mw": 4}, {"drop_mw": 1, "reserve": "fast"}, 5, 5),
        ({"drop_mw": 4}, {"limit_mw": 23}, 7, 6),
        ({"drop_mw": 4}, {"drop_mw": 8, "programme": "other"}, 4, 2),
        ({"limit_mw": 24}, {"drop_mw": 3, "programme": "other"}, 6, 4),
        ({"drop_mw": 4, "baseline_mw": 27}, {"drop_mw": 1}, 4, 3),
        ({"limit_mw": 31, "hall": "a"}, {"drop_mw": 1}, 2, 2),
    ],
)
def test_overlapping_events_are_paid_for_each_watt_once(tmp_path, first, second, owed_mw, paid_mw):
    lowered, span = instants(NOON, "2026-10-15T11:00Z", 15), ("2026-10-01T00Z", "2026-10-16T00Z")
    meter = meter_file(tmp_path, lambda x: 24 if x in lowered else 30, *span)
    state = state_with(event("1", NOON, 30, **first), event("2", NOON, 30, **second))
    [interval] = settled(state, meter).runs[0].intervals
    assert (2 * interval.owed_mwh, 2 * interval.paid_mwh) == approx((owed_mw, paid_mw))


def test_an_interval_that_delivers_just_what_it_owes_is_not_short_by_minus_zero(tmp_path):
    lowered, span = instants(NOON, "2026-10-15T11:00Z", 15), ("2026-10-01T00Z", "2026-10-16T00Z")
    meter = meter_file(tmp_path, lambda x: 29.9 if x in lowered else 30, *span)
    month = settled(state_with(event("a", NOON, 30, drop_mw=0.1)), meter, NO_TOLERANCE)
    assert [row["shortfall_mwh"] for row in rows(month, "intervals.csv")] == ["0"]


@pytest.mark.parametrize(("metered_mw", "short_mw"), [(24, [0, 0]), (27, [3, 1.5]), (30, [6, 3])])
def test_a_limit_and_another_buyers_drop_are_each_owed_in_full(tmp_path, metered_mw, short_mw):
    lowered, span = instants(NOON, "2026-10-15T11:00Z", 15), ("2026-10-01T00Z", "2026-10-16T00Z")
    meter = meter_file(tmp_path, lambda x: metered_mw if x in lowered else 30, *span)
    limit = event("a", NOON, 30, limit_mw=24, programme="a")
    state = state_with(limit, event("b", NOON, 30, drop_mw=3, programme="b"))
    months = (settled(state, meter, replace(NO_TOLERANCE, programme=name)) for name in "ab")
    assert [2 * month.runs[0].intervals[0].shortfall_mwh for month in months] == approx(short_mw)


def test_three_buyers_together_pay_for_one_fall(tmp_path):
    lowered, span = instants(NOON, "2026-10-15T11:00Z", 15), ("2026-10-01T00Z", "2026-10-16T00Z")
    meter = meter_file(tmp_path, lambda x: 24 if x in lowered else 30, *span)
    drops = (event(name, NOON, 30, drop_mw=3, programme=name) for name in "bc")
    state = state_with(event("a", NOON, 30, limit_mw=27, programme="a"), *drops)
    months = (settled(state, meter, replace(CONTRACT, programme=name)) for name in "abc")
    assert [2 * month.runs[0].intervals[0].paid_mwh for month in months] == approx([2, 2, 2])


@pytest.mark.parametrize("reading", [None, 0])
@pytest.mark.parametrize("when", ["27 17:15+01:00", "27 13:00+01:00", "09 17:45+02:00"])
def test_a_missing_reading_that_counts_is_named(tmp_path, when, reading):
    meter = meter_file(tmp_path, lambda x: reading if x == at(f"2026-10-{when}") else load_mw(x))
    with pytest.raises(ValueError, match=rf"no reading .* 2026-10-{when[:8]}.*meter.csv:\d+"):
        settled(october(), meter)


def test_a_gap_on_an_excluded_day_does_not_matter(tmp_path):
    meter = meter_file(tmp_path, lambda x: None if x.day == 9 else load_mw(x))
    month = settled(october(), meter, with_baseline(excluded_days={date(2026, 10, 9)}))
    assert days_of(month.runs[1])[:2] == [8, 12]


def test_only_a_month_that_is_not_over_may_have_a_meter_that_ends_early(tmp_path):
    meter = meter_file(tmp_path, until="2026-10-27T00:00Z")
    month = settled(october(), meter, now="2026-10-28T00:00Z")
    assert len(month.runs) == 1 and month.notes[1].endswith("are left out: 2.")
    with pytest.raises(ValueError, match="no reading"):
        settled(october(), meter)


def test_a_meter_that_is_far_from_the_clusters_own_history_is_pointed_out(tmp_path):
    notes = settled(october(), meter_file(tmp_path, lambda x: 4 * load_mw(x))).notes
    assert "the cluster measured 30 MW" in notes[0]


def test_an_hour_that_lies_in_two_months_is_available_once():
    state = october()
    state.hours = [x for x in state.hours if x.number * 3600 == at("2026-10-31T18:00Z").timestamp()]
    india = replace(CONTRACT, time_zone="Asia/Kolkata").zone
    for month in ("2026-10", "2026-11"):
        request = GetStatement(month, *month_span(month, india))
        assert statement(request, "", state, at("2027-01-01T00:00Z")).reserves[0].available_h == 0.5
    with pytest.raises(ProblemError, match="within a day"):
        statement(GetStatement("2026-10", *month_span("2026-11")), "", state, at(NOON))


def test_an_old_event_keeps_its_whole_cost_and_a_late_count_is_not_begun():
    old = event("e", NOON, 30, {f"team-{number}": number for number in range(100)}, drop_mw=1)
    drop_trace(old)
    assert (len(old.lost_by_team), sum(old.lost_by_team.values())) == (21, 3600 * 4950)
    assert "team-99" in old.lost_by_team
    upgraded = replace(old, lost_by_team=None, lost_s={1: 5.0})
    add_team_losses(upgraded, {"vision": 1.0})
    assert upgraded.lost_by_team is None


def test_half_a_cent_goes_up_whatever_the_float_is():
    amounts = [str(MoneyLine("", x, "", price).amount) for x, price in ((1.005, 1), (0.0, -5))]
    assert amounts == ["1.01", "0.00"]


def test_names_are_no_formulas_in_a_spreadsheet(meter):
    month = settled(october("=1+1", "@team"), meter, replace(CONTRACT, currency="+EUR"))
    tables = (rows(month, part) for part in SETTLEMENT_PARTS if part.endswith(".csv"))
    cells = {cell for table in tables for row in table for cell in row.values()}
    assert {"'=1+1", "'@team", "'+EUR"} < cells
    assert not [cell for cell in cells if cell.startswith(("=", "@", "+"))]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("[prices]\nenergy_per_mw = 5", ":3: .*energy_per_mwh"),
        ("[prices]\nenergy_per_mwh = -5", "negative"),
        ("[prices]\ncapacity_mw = 5", "give both"),
        ("[penalties]\ntolerance_share = 10", ':3: .*like "20%"'),
        ("[baseline]\nmethod = '10-in-10'\nadjustment_starts_h = 2", "reach into the event"),
        ("[meter]\ntime_zone = 'Oslo'", ":3: .*not a time zone"),
    ],
)
def test_a_slip_in_a_contract_is_named(tmp_path, text, cause):
    (tmp_path / "contract.toml").write_text(f"time_zone = 'UTC'\n{text}")
    with pytest.raises(ValueError, match=cause):
        read_contract(tmp_path / "contract.toml")


def test_what_standing_limits_cost_counts_under_the_contract_with_no_programme(tmp_path):
    state, meter = october(), meter_file(tmp_path)
    before = settled(state, meter)
    add_losses(state.limit_losses, {"vision": 7200.0}, at("2026-09-30T22:30Z"))
    after = settled(state, meter)
    assert after.costs[-1][:2] == ("vision, under standing limits", 2)
    assert (after.due, after.net) == (before.due, before.net - 3)
    assert "2.00" in page(after.statement).partition('id="limit-losses"')[2]
    assert not settled(state, meter, replace(CONTRACT, programme="other")).costs
