"""A schedule's intervals, from CSV as a spreadsheet saves it."""

import json
import re
from datetime import UTC, datetime, time, timedelta, tzinfo
from decimal import Decimal
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from wattlease.config import quantities
from wattlease.config.sheet_times import has_day, has_zone, read_day, read_moment
from wattlease.config.sitefile.document import SiteFileError
from wattlease.config.sitefile.sheets import likeliest_header, sheet_rows
from wattlease.model.schedules import MAX_INTERVALS, ScheduleInterval

MAX_FILE_BYTES = 256 << 10
FREE = ("none", "-")
"""In place of an amount: the row asks for nothing."""
LONGEST_NIGHT = timedelta(hours=16)

_AMOUNTS = ("limit", "drop", "baseline")
_COLUMN_HEADED = {
    **dict.fromkeys(("start", "starttime", "intervalstart", "periodstart", "from"), "start"),
    **dict.fromkeys(
        ("end", "endtime", "intervalend", "periodend", "until", "to", "till", "finish", "stop"),
        "end",
    ),
    **dict.fromkeys(("date", "day"), "date"),
    **dict.fromkeys(("limit", "powerlimit"), "limit"),
    **dict.fromkeys(("drop", "reduction"), "drop"),
    "baseline": "baseline",
}
_TELLING_WORDS = (
    *(*_COLUMN_HEADED, "ends", "ending", "duration", "length", "minutes", "hours", "time"),
    *("zone", "tz", "offset", "unit", "units", "shed"),
    *("hall", "halls", "rack", "racks", "program", "programme"),
)
"""A column with one of these in its heading may change what a row means, so it is not ignored."""
_TELLING = re.compile(f"(?:{'|'.join(_TELLING_WORDS)}){{1,3}}", re.IGNORECASE)
"""They may be run together, as in `ENDDATE`."""
_THOUSANDS = re.compile(r"\d{3}(\.\d+)? ?([kMG]?W)?")
_SUFFIXES = {"": "", "w": "W", "kw": "kW", "mw": "MW", "gw": "GW", "utc": "UTC"}
_NUMBER = re.compile(r"(?P<number>\d[\d.,]*([eE][-+]?\d\d?)?)\s*(?P<unit>[a-zA-Z]*)")


class _Heading(NamedTuple):
    column: str
    unit: str
    """Of an amount, or `UTC` for a time. It may be empty."""


_HEADINGS = {
    word + suffix: _Heading(column, unit)
    for word, column in _COLUMN_HEADED.items()
    for suffix, unit in _SUFFIXES.items()
    if not unit or (unit != "UTC") == (column in _AMOUNTS)
}


class _SheetRow(NamedTuple):
    line: int
    start: datetime
    """In UTC, like `end`."""
    end: datetime | None
    shown: datetime
    """The start by the sheet's own clock."""
    amounts_mw: dict[str, float]

    @property
    def asks(self) -> bool:
        return bool(self.amounts_mw.keys() - {"baseline"})


def read_schedule(path: Path, zone: tzinfo | None = None) -> tuple[ScheduleInterval, ...]:
    """`zone` is for times that have none. Raises `ValueError`, which names the line and cause."""
    try:
        with path.open("rb") as file:
            return parse_schedule(file.read(MAX_FILE_BYTES + 1), path, zone)
    except OSError as error:
        raise SiteFileError(path, None, f"cannot be read: {error.strerror}") from error


def parse_schedule(data: bytes, path: Path, zone: tzinfo | None) -> tuple[ScheduleInterval, ...]:
    if len(data) > MAX_FILE_BYTES:
        raise SiteFileError(path, None, f"is larger than {MAX_FILE_BYTES >> 10} KiB")
    if data.startswith((b"PK\x03\x04", b"\xd0\xcf\x11\xe0")):
        raise SiteFileError(path, None, "is a workbook: save its sheet as CSV")
    text = data.decode(json.detect_encoding(data), errors="replace")
    rows = _read_rows(path, text, zone)
    _check_midnights(path, rows)
    rows.sort(key=lambda row: row.start)
    intervals = []
    for row, end in zip(rows, _ends(path, rows), strict=True):
        amounts_mw = (row.amounts_mw.get(name) for name in ("drop", "limit", "baseline"))
        try:
            if row.asks:
                intervals.append(ScheduleInterval(row.start, end, *amounts_mw))
        except ValueError as error:
            raise SiteFileError(path, row.line, str(error)) from error
    if not 0 < len(intervals) <= MAX_INTERVALS:
        cause = f"has {len(intervals)} intervals, and a schedule takes 1 to {MAX_INTERVALS}"
        raise SiteFileError(path, None, cause)
    return tuple(intervals)


def _read_rows(path: Path, text: str, zone: tzinfo | None) -> list[_SheetRow]:
    delimiter, (line, header) = likeliest_header(
        path, text, lambda cells: sum(map(bool, _headings(cells)))
    )
    header_line, headings, rows = line, _headings(header), []
    headed = max((place + 1 for place, cell in enumerate(header) if cell), default=0)
    # Where a comma can mark decimals, a point can mark thousands.
    marks = "[.,]" if delimiter != "," or re.search(r'"\d[\d.]*,\d+ *\w{0,2}"', text) else ","
    has_ends = any(heading and heading.column == "end" for heading in headings)
    try:
        _check_header(header)
        for line, cells in sheet_rows(path, text, delimiter, strict=True):
            given = {x: cell for x, cell in zip(headings, cells, strict=False) if x and cell}
            # A sheet that was sorted with its header has rows above it, where a title could be.
            is_title = line < header_line and not any(
                x.column in _AMOUNTS and _NUMBER.fullmatch(cell) for x, cell in given.items()
            )
            if any(cells) and cells != header and not is_title:
                if any(cells[headed:]):
                    raise ValueError("a cell has no heading: quote a number that holds a comma")
                if delimiter == "," and _is_split(cells, header):
                    raise ValueError("quote a number that holds a comma, or write 6 as 6.0")
                rows.append(_SheetRow(line, *_times(given, zone), _amounts_mw(given, marks)))
                if has_ends and rows[-1].asks and rows[-1].end is None:
                    raise ValueError("nothing says when this row ends: its end is empty")
    except SiteFileError:
        raise
    except ValueError as error:
        raise SiteFileError(path, line, str(error)) from error
    return rows


def _is_split(cells: list[str], header: list[str]) -> bool:
    """Whether an amount such as `6,000` has made the row long, or spilt into an ignored column."""
    for (heading, beside), (cell, next_cell) in zip(
        pairwise([*_headings(header), None]), pairwise(cells), strict=False
    ):
        if heading and heading.column in _AMOUNTS and cell.isdigit():
            is_long = len(cells) > len(header) and next_cell.isdigit()
            if is_long or (beside is None and len(cell) <= 3 and _THOUSANDS.fullmatch(next_cell)):
                return True
    return False


def _check_midnights(path: Path, rows: list[_SheetRow]) -> None:
    """In a sheet with no ends, `00:00` just below its own day's last row may be meant as 24:00."""
    if all(later.start > earlier.start for later, earlier in pairwise(rows)):
        return
    last_of_day = {row.shown.date(): row for row in sorted(rows, key=lambda row: row.start)}
    for above, row in pairwise(rows):
        if (
            row.end is None
            and row.shown.time() == time()
            and above is last_of_day[row.shown.date()]
        ):
            cause = "00:00 could begin this day or end it: write 24:00, or put the rows in order"
            raise SiteFileError(path, row.line, cause)


def _headings(cells: list[str]) -> list[_Heading | None]:
    return [_HEADINGS.get(re.sub(r"[\W_]", "", cell).lower()) for cell in cells]


def _check_header(header: list[str]) -> None:
    headings = _headings(header)
    columns = [heading.column for heading in headings if heading]
    if "start" not in columns or not {"limit", "drop"}.intersection(columns):
        raise ValueError("the header must name the columns start, end, and limit_mw or drop_mw")
    if twice := [column for column in columns if columns.count(column) > 1]:
        raise ValueError(f"more than one column gives the {twice[0]}: keep one")
    for cell, heading in zip(header, headings, strict=True):
        words = re.findall(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])", cell)
        if heading is None and any(map(_TELLING.fullmatch, words)):
            raise ValueError(
                f"the column {cell[:40]!r} is not understood: put what it says into start, end, "
                "limit_mw or drop_mw, or give it for the whole schedule, and remove it"
            )


def _times(
    given: dict[_Heading, str], zone: tzinfo | None
) -> tuple[datetime, datetime | None, datetime]:
    cells = {heading.column: cell for heading, cell in given.items()}
    if "start" not in cells:
        raise ValueError("the start is empty")
    zone = UTC if any(heading.unit == "UTC" for heading in given) else zone
    day = read_day(cells["date"]) if "date" in cells and not has_day(cells["start"]) else None
    start = read_moment(cells["start"], zone, day)
    if "end" not in cells:
        return start.astimezone(UTC), None, start
    if has_zone(cells["start"]) and not has_zone(cells["end"]):
        raise ValueError("the start has a time zone or an offset, so give the end one too")
    if _has_half(cells["start"]) and re.fullmatch(r"([1-9]|1[0-2]):[\d:]+", cells["end"]):
        raise ValueError("the start has AM or PM, so give the end one too")
    if cells["end"].upper().endswith("PM") and re.search(r"(^| )[1-9]:[\d:]+$", cells["start"]):
        raise ValueError("the end has AM or PM, so give the start one too")
    return start.astimezone(UTC), _end(cells["end"], zone, start).astimezone(UTC), start


def _has_half(text: str) -> bool:
    return re.search(r"(?i)\d ?[AP]M", text) is not None


def _end(text: str, zone: tzinfo | None, start: datetime) -> datetime:
    """A time of day that is not after the start is the next day's, unless it looks like a slip."""
    end = read_moment(text, zone, start.date())
    if has_day(text) or end.timestamp() > start.timestamp():
        return end
    end = read_moment(text, zone, start.date() + timedelta(days=1))
    past_noon = start.hour <= 12 and not _has_half(text)  # As in 12:30 to 1:00.
    if end.time() != time() and (past_noon or end - start > LONGEST_NIGHT):
        raise ValueError(f"the end, {text}, is not after the start: give its date if it is meant")
    return end


def _amounts_mw(given: dict[_Heading, str], marks: str) -> dict[str, float]:
    cells = {heading: cell for heading, cell in given.items() if heading.column in _AMOUNTS}
    if all(heading.column == "baseline" for heading in cells):
        raise ValueError("the row has no limit or drop: write `none` if it asks for nothing")
    amounts_mw = {
        heading.column: _megawatts(cell, heading.unit, marks)
        for heading, cell in cells.items()
        if cell.lower() not in FREE
    }
    if 0 in (amounts_mw.get("limit"), amounts_mw.get("baseline")):
        raise ValueError("a limit or a baseline cannot be 0: write `none` if there is none")
    return {column: mw for column, mw in amounts_mw.items() if mw}


def _megawatts(cell: str, unit: str, marks: str) -> float:
    """`marks` matches those that could mark thousands."""
    if (found := _NUMBER.fullmatch(cell)) is None or len(cell) > quantities.MAX_LENGTH:
        raise ValueError(f"{cell[:40]!r} is not a power: write it like 32.5 or 32.5 MW")
    number = found["number"]
    if re.fullmatch(rf"[1-9]\d?\d?{marks}\d\d\d|.*[.,].*[.,].*", number):
        raise ValueError(
            f"{cell!r} could have a mark for thousands: leave it out, or end the decimals with 0"
        )
    if not (unit := found["unit"] or unit):
        raise ValueError(f"{cell!r} has no unit: head its column like limit_mw or limit_kw")
    return quantities.watts(f"{Decimal(number.replace(',', '.')):f}{unit}") / 1e6


def _ends(path: Path, rows: list[_SheetRow]) -> list[datetime]:
    """In a sheet with no ends, a row lasts until the next. So its last row must ask for nothing."""
    ends = []
    for row, following in pairwise(rows):
        if following.start == row.start or following.start < (row.end or row.start):
            raise SiteFileError(path, following.line, f"it overlaps the row on line {row.line}")
        ends.append(row.end or following.start)
    for last in rows[-1:]:
        if last.asks and last.end is None:
            cause = "nothing says when this row ends: add a column `end`, or a last row of `none`"
            raise SiteFileError(path, last.line, cause)
        ends.append(last.end or last.start)
    return ends
