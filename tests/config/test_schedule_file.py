"""A schedule's file means the same however it was saved, or says what is wrong with it."""

from datetime import UTC, datetime, timedelta
from pathlib import Path
from zoneinfo import ZoneInfo

import pytest

from wattlease.config.schedule_file import parse_schedule
from wattlease.model.schedules import ScheduleInterval

TIMES = [datetime(2030, 7, 21, 21, tzinfo=UTC) + timedelta(minutes=30 * n) for n in range(3)]
MEANT = ScheduleInterval(*TIMES[:2], limit_mw=32.5), ScheduleInterval(*TIMES[1:], limit_mw=30)
HEAD, SPAN = "start,end,limit_mw\n", "2030-07-21T21:00Z,2030-07-21T21:30Z"
CLEAN = f"{HEAD}{SPAN},32.5\n2030-07-21T21:30Z,2030-07-21T22:00Z,30\n"
OSLO = ZoneInfo("Europe/Oslo")


def read(text, zone=OSLO):
    return parse_schedule(text if isinstance(text, bytes) else text.encode(), Path("day.csv"), zone)


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        CLEAN.replace("32.5", "3.25E+01"),
        CLEAN.replace(",", "\t").replace("\n", "\r\n").encode("utf-16"),
        f"\ufeffLimits for Sunday,,\n,,\n{CLEAN},,\n",
        "".join(sorted(CLEAN.splitlines(keepends=True))),
        "Date;From;To;Limit (MW);Note\n21.07.2030;23:00;23:30;32,5;x\n21.07.2030;23:30;0:00;30\n",
        "start,end,limit\n7/21/2030 11:00 PM,11:30 PM,32500 kW\n21 Jul 2030 23:30,24:00,30MW\n",
        "day,Start (UTC),limit_kw\n21.7.2030,21:00,32500\n21.7.2030,21:30,3e4\n21.7.2030,22:00,-",
        "Day," + CLEAN.replace("\n2030", "\nSunday,2030"),
        f"{CLEAN}2030-07-21T22:00Z,2030-07-21T23:00Z,none\n",
    ],
)
def test_each_of_these_is_the_same_schedule(text):
    assert read(text) == MEANT


@pytest.mark.parametrize(
    ("text", "says"),
    [
        ("", ":1: the header must name"),
        ("start,bis,limit_mw\n2030-07-21 8:00,9:00,3\n2030-07-21 9:00,19:00,3", "when this row"),
        ("start,Duration (min),limit_mw\n", "'Duration .min.' is not understood"),
        ("start,end,limit_mw,Unit\n", "'Unit' is not understood"),
        ("Hall,start,end,limit_mw\n", "'Hall' is not understood"),
        ("Date,Start Time,End Date,End Time,limit_mw\n", "'End Date' is not understood"),
        ("start\tend\tdrop_kw\n2030-07-21 8:00\t9:00\t6.000", "mark for thousands"),
        (f'{HEAD}2030-07-21 8:00,9:00,6.000\n{SPAN},"750,5"', "mark for thousands"),
        (f"{HEAD}2030-07-21T14:00Z,15:00,3", "give the end one too"),
        (f"{HEAD}2030-07-21 17:00,16:00,3", "is not after the start"),
        (HEAD, "has 0 intervals"),
        (b"PK\x03\x04", "is a workbook"),
        (b"x" * 300_000, "larger than 256 KiB"),
        (f"{HEAD}{SPAN},32,5", ":2: a cell has no heading"),
        (f'{HEAD}{SPAN},"32,500"', "mark for thousands"),
        (f"{HEAD}{SPAN},", "no limit or drop"),
        (f"{HEAD}{SPAN},0", "cannot be 0"),
        (f"{HEAD}{SPAN},-3", "is not a power"),
        (f"start,end,limit\n{SPAN},3", "has no unit"),
        (f"{CLEAN}{SPAN},3", ":4: it overlaps the row on line 2"),
        (f"{HEAD}01/07/2030 17:00,18:00,3", "the day or the month first"),
        (f"{HEAD}17:00,18:00,3", "has no date"),
        (f"{HEAD}2030-10-27 02:30,04:00,3", "comes twice in Europe/Oslo"),
        (f"{HEAD}2030-07-21 17:00,2030-07-21 16:00,3", "must be after the start"),
        (f"{HEAD}2030-07-21 17:00,,3", "when this row ends"),
        (f"{HEAD}9999-12-31 24:00,,3", "years 2000 to 2999"),
    ],
    ids=lambda value: str(value)[-30:],
)
def test_what_could_be_misread_is_named(text, says):
    with pytest.raises(ValueError, match=says):
        read(text)


def test_no_zone_is_guessed():
    with pytest.raises(ValueError, match="has no time zone"):
        read(CLEAN.replace("Z", ""), zone=None)


@pytest.mark.parametrize(
    "heading", ["Timezone", "TZ", "UTC offset", "UTCOffset", "ENDDATE", "rack", "Shed (kW)"]
)
def test_a_column_that_could_change_a_rows_meaning_is_not_ignored(heading):
    with pytest.raises(ValueError, match="is not understood"):
        read(f"start,end,limit_mw,{heading}\n{SPAN},32.5,x\n")
    assert read(f"start,end,limit_mw,Updated by\n{SPAN},32.5,x\n") == MEANT[:1]


@pytest.mark.parametrize(
    ("row", "says"),
    [
        (f"{SPAN},6,000,", "quote a number"),
        (f"{SPAN},6,000", "quote a number"),
        (f"{SPAN},6,000.5 kW", "quote a number"),
        ("2030-07-21 5:00 PM,5:30,6,", "AM or PM"),
        ("2030-07-21 2:00,4:00 PM,6,", "AM or PM"),
        ("2030-07-21 12:30,1:00,6,", "give its date"),
    ],
)
def test_a_row_that_would_book_far_more_than_was_meant_is_refused(row, says):
    with pytest.raises(ValueError, match=says):
        read(f"start,end,limit_kw,note\n{row}\n")


def test_a_midnight_below_its_own_days_last_row_is_refused():
    def days(midnight):
        rows = [f"2030-07-21 {at}" for at in ("17:00,30", f"{midnight},none")]
        return [*rows, "2030-07-22 17:00,30", "2030-07-22 18:00,none"]

    with pytest.raises(ValueError, match="csv:3: 00:00 could begin this day or end it"):
        read("\n".join(["start,limit_mw", *days("00:00")]))
    first, _ = read("\n".join(["start,limit_mw", *days("24:00")]))
    assert first.end - first.start == timedelta(hours=7)
    first, _ = read("\n".join(["start,limit_mw", *sorted(days("00:00"), reverse=True)]))
    assert first.end - first.start == timedelta(hours=24)


@pytest.mark.parametrize("cells", ["30,1", "30,4711", "30.0,120"])
def test_a_number_in_an_ignored_column_is_no_part_of_the_amount(cells):
    [interval] = read(f"start,end,limit_mw,reason\n{SPAN},{cells}\n")
    assert interval.limit_mw == 30
