"""Files that could pass for another load. Each is read rightly, or is refused by name."""

from datetime import timedelta

import pytest

from tests.settlement.test_meter_files import slots_of
from wattlease.config.contract_file import Contract, MeterTerms
from wattlease.config.meterfile.reader import read_meter

SLOTS = slots_of("spring", 60)[:48] + slots_of("spring", 60)[71:]
"""Without the day on which the clocks change, which would give some of these away."""
RIGHT = {int(x.utc.timestamp()): pytest.approx(x.kw / 1000) for x in SLOTS}
DAY = timedelta(days=1)


@pytest.fixture
def read(tmp_path):
    def read(header, row, count=None, **terms):
        (path := tmp_path / "meter.csv").write_text("\n".join([header, *map(row, SLOTS[:count])]))
        series = read_meter([path], Contract("Europe/Oslo", meter=MeterTerms(**terms)))
        return {start_s: reading.mean_mw for start_s, reading in series.by_start_s.items()}

    return read


def plain(x):
    return f"{x.start:%F %H:%M},{x.kw}"


@pytest.mark.parametrize(
    ("header", "row"),
    [
        ("Used,Revised,Start Time,kW", lambda x: f"{x.start:%F},{x.start + DAY:%F,%H:%M},{x.kw}"),
        ("Revised,Used,HE,kW", lambda x: f"{x.start + DAY:%F},{x.start:%F},{x.number},{x.kw}"),
    ],
)
def test_two_dates_that_differ_need_the_contract_to_choose(read, header, row):
    with pytest.raises(ValueError, match="date_column"):
        read(header, row)
    assert read(header, row, date_column="Used") == RIGHT


@pytest.mark.parametrize(
    ("header", "row"),
    [
        (
            "Start Date,End Date,Start Time,End Time,kW",
            lambda x: f"{x.start:%F},{x.end:%F},{x.start:%H:%M},{x.end:%H:%M},{x.kw}",
        ),
        ("Date,From,Date,To,kW", lambda x: f"{x.start:%F,%H:%M},{x.end:%F,%H:%M},{x.kw}"),
        ("Start,kW,Meter Power Factor", lambda x: f"{plain(x)},0.98"),
        ("Date,Billed,Start,kW", lambda x: f"{x.start:%F,2026-04-09,%H:%M},{x.kw}"),
        ("Period,kW", lambda x: f"{x.start:%F %H:%M}-{x.end:%H:%M},{x.kw}"),
        ("Date,Period,kW", lambda x: f"{x.start:%F,%I:%M %p}-{x.end:%I:%M %p},{x.kw}"),
        ("Start,End (UTC),kW", lambda x: f"{x.utc:%F %H:%M},{x.utc + DAY / 24:%F %H:%M},{x.kw}"),
        ("Start,kW", lambda x: f"{x.utc - 5 * DAY / 24:%F %H:%M}-05:00,{x.kw}"),
    ],
)
def test_these_are_read_rightly(read, header, row):
    assert read(header, row) == RIGHT


def from_zero(x):
    return f"{x.end:%F},{x.end.hour},{x.kw}"


def with_a_long_row(x):
    return f"{x.start:%F %H:%M},{x.end + (x is SLOTS[5]) * DAY / 12:%F %H:%M},{x.kw}"


def with_two_rows_merged(x):
    end = x.end + (x is SLOTS[5]) * DAY / 24
    return "" if x is SLOTS[6] else f"{x.start:%F %H:%M},{end:%F %H:%M},{x.kw}"


@pytest.mark.parametrize(
    ("header", "row", "terms", "says"),
    [
        ("Start (UTC + 01:00),kW", plain, {}, "time_zone"),
        ("Time zone: UTC + 1\nStart,kW", plain, {}, "time_zone"),
        ("Time zone: UTC\N{MINUS SIGN}05:00\nStart,kW", plain, {}, "time_zone"),
        ("Date,Hour,kW", from_zero, {"stamp": "end"}, "from 1 to 24"),
        ("Readings are hour ending\nDate,Hour,kW", from_zero, {}, "from 1 to 24"),
        ("Date,Start (UTC),kW", lambda x: f"{x.start:%F},{x.utc:%H:%M},{x.kw}", {}, "one clock"),
        ("Scale factor: 40\nStart,kW", plain, {}, "multiplier"),
        ("Start,End,kW", with_a_long_row, {}, "csv:7: this interval does not last"),
        ("Start,End,kW", with_two_rows_merged, {}, "csv:7: this interval does not last"),
    ],
)
def test_these_are_refused_with_their_cause(read, header, row, terms, says):
    with pytest.raises(ValueError, match=says):
        read(header, row, **terms)


def test_nines_far_under_the_load_are_a_missing_reading(read):
    got = read("Start,kW", lambda x: f"{x.start:%F %H:%M},{9999 if x is SLOTS[5] else x.kw}")
    assert got == RIGHT | {int(SLOTS[5].utc.timestamp()): None}


def test_a_reading_that_only_begins_with_nines_is_true(read):
    got = read("Start,kW", lambda x: f"{x.start:%F %H:%M},{9999.4 if x is SLOTS[5] else x.kw}")
    assert got[int(SLOTS[5].utc.timestamp())] == pytest.approx(9.9994)


def test_a_file_of_one_day_keeps_its_own_date(read):
    header = "Start Date,Start Time,End Date,End Time,kW"
    got = read(header, lambda x: f"{x.start:%F,%H:%M},{x.end:%F,%H:%M},{x.kw}", count=24)
    assert got == dict(list(RIGHT.items())[:24])


SCALED_UNITS = [
    *("(1000 kWh)", "[1,000 kWh]", "(1 000 kWh)", "(1.000 kWh)", "1000kWh", "(in 1000 kWh)"),
    *("('000 kWh)", "kWh (000s)", "kWh ('000)", "kWh (1000)", "kWh (in 1000)", "kWh/1000"),
    *("kWh x1000", "kWhx1000", "kWh * 1000", "(1000 x kWh)", "kW \u00d7 40", "(0.1 kW)"),
    *("(10^3 kWh)", "(10\u00b3 kWh)", "(1e3 kWh)", "(10 kW)", "_1000_kWh", "(\u4e07kW)"),
    *("(thousand kWh)", "kWh in thousands", "(Tsd. kWh)", "(tenths of kWh)"),
]


@pytest.mark.parametrize("unit", SCALED_UNITS)
@pytest.mark.parametrize(
    ("header", "cell"),
    [
        ('Start,"Energy {}"', ""),
        ('Start,Energy\n,"{}"', ""),
        ('"Units: {}"\nStart,Energy', ""),
        ("Start,Energy,Unit", ',"{}"'),
    ],
)
def test_a_factor_on_the_unit_needs_the_contracts_multiplier(read, header, cell, unit):
    def row(x):
        return f"{x.start:%F %H:%M},{x.kw / 1000:.4f}{cell.format(unit)}"

    with pytest.raises(ValueError, match=r"csv:\d: .*may put a factor on its unit.*multiplier"):
        read(header.format(unit), row)
    assert read(header.format(unit), row, multiplier=1000) == RIGHT


@pytest.mark.parametrize(
    "heading",
    [
        *("Meter 10 kWh", "Channel 100 (kWh)", "1.8.0 kWh", "kW (10 minutes)", "kW (10-minute)"),
        *("707057501000 kWh", "Box 1 kWh", "Feeder 2 kW", "kWh/h", "kWh,Price per 1000 kWh"),
    ],
)
def test_another_number_in_a_heading_is_no_factor(read, heading):
    assert read(f"Start,{heading}", plain) == RIGHT
