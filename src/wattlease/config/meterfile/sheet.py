"""Finds the table in a meter's file: under its preamble, and above its totals."""

import re
from collections import Counter
from collections.abc import Mapping
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from wattlease.config.meterfile.cells import is_number, stamp_of
from wattlease.config.meterfile.factors import has_factor, without_factor
from wattlease.config.meterfile.readings import MeterFileError
from wattlease.config.sitefile.sheets import DELIMITERS, Row, sheet_rows
from wattlease.model.names import folded

SAMPLED_ROWS = 300
"""More than any preamble has, so that most of them are readings."""
_SUMMARY = re.compile(r"#|(sub|grand |daily |day )?(totals?|sum|summe)\b", re.IGNORECASE)
_UNIT_ALONE = re.compile(r"\W?([km]?(wh?|varh?|vah?))?\W*", re.IGNORECASE)


class MeterSheet(NamedTuple):
    delimiter: str
    notes: list[Row]
    """The rows above and below the table."""
    header_line: int
    headings: list[str]
    rows: list[Row]
    """Each has a date, and at least as many cells as there are headings."""
    date_place: int

    def place_of(self, heading: str) -> int:
        places = [at for at, each in enumerate(self.headings) if folded(each) == folded(heading)]
        if len(places) != 1:
            cause = f"{len(places)} columns are headed {heading!r}, as the contract's [meter] asks"
            raise MeterFileError(cause, self.header_line)
        return places[0]

    def first_cell(self, place: int) -> str:
        return next((cells[place] for _, cells in self.rows if cells[place]), "")

    def joined(self, places: list[int]) -> str:
        return " ".join(self.headings[place] for place in places)

    def listed(self, places: list[int]) -> str:
        return ", ".join(repr(self.headings[place][:40]) for place in places[:8])


def words_of(text: str) -> set[str]:
    """In lower case. `IntervalStart_UTC` has three."""
    spaced = re.sub(r"(?<=[a-z]{2})(?=[A-Z])", " ", text)
    return set(re.findall(r"[^\W\d_]+", spaced.lower()))


def find_sheet(path: Path, text: str, only: Mapping[str, str]) -> MeterSheet:
    delimiter, date_place = _likeliest_layout(path, text)
    rows = [row for row in sheet_rows(path, text, delimiter, strict=True) if any(row[1])]
    dated = [at for at, (_, cells) in enumerate(rows) if _is_dated(cells, date_place)]
    first = _first_reading(rows, dated)
    header_line, headings = _header(rows[:first], rows[first][0])
    headings = headings[: max(at for at, heading in enumerate(headings) if heading) + 1]
    above = [cells for _, cells in rows[:first]]
    table = []
    for line, cells in rows[first : dated[-1] + 1]:
        if any(map(_SUMMARY.match, cells[: date_place + 2])) and not _has_clock(cells):
            continue
        if _is_dated(cells, date_place):
            table.append((line, cells + [""] * (len(headings) - len(cells))))
        elif cells not in above:
            shown = delimiter.join(cells)[:60]
            raise MeterFileError(f"{shown!r} has no date. A file may hold only one table", line)
    notes = [row for row in rows[:first] if row[0] < header_line] + rows[dated[-1] + 1 :]
    return _chosen(MeterSheet(delimiter, notes, header_line, headings, table, date_place), only)


def _is_dated(cells: list[str], place: int) -> bool:
    return place < len(cells) and bool((stamp := stamp_of(cells[place])) and stamp.day)


def _has_clock(cells: list[str]) -> bool:
    return any(x and x.since_midnight is not None for x in map(stamp_of, cells))


def _likeliest_layout(path: Path, text: str) -> tuple[str, int]:
    """The delimiter and the date's column with which most rows have both a date and a number."""
    counts = Counter[tuple[str, int]]()
    for delimiter in reversed(DELIMITERS):  # A comma loses a tie, since it may mark decimals.
        for _, cells in islice(sheet_rows(path, text, delimiter), SAMPLED_ROWS):
            places = [place for place in range(len(cells)) if _is_dated(cells, place)]
            if places and any(map(is_number, cells)):
                counts[delimiter, places[0]] += 1
    if not counts:
        raise MeterFileError("no row has both a date, such as 2027-01-31, and a reading")
    return counts.most_common(1)[0][0]


def _first_reading(rows: list[Row], dated: list[int]) -> int:
    """A preamble can have dates too, as in `From,2027-01-01`, but not in rows of the same shape."""

    def shape(at: int) -> tuple[object, ...]:
        stamps = enumerate(map(stamp_of, rows[at][1]))
        return len(rows[at][1]) > 2, *(place for place, stamp in stamps if stamp)

    read = [at for at in dated[:SAMPLED_ROWS] if any(map(is_number, rows[at][1]))]
    usual = Counter(map(shape, read)).most_common(1)[0][0]
    first = next(at for at in read if shape(at) == usual)
    while first - 1 in dated:
        first -= 1
    return first


def _header(above: list[Row], first_line: int) -> Row:
    """A row of units under the headings is joined to them."""
    wide = [row for row in above if sum(map(bool, row[1])) > 1 or _is_units(row[1])]
    if not wide:
        cause = "the readings have no header above them: add one such as `start,kWh`"
        raise MeterFileError(cause, first_line)
    if len(wide) == 1 or not _is_units(units := wide[-1][1]):
        return wide[-1]
    line, names = wide[-2]
    return line, [f"{x} {''.join(units[at : at + 1])}".strip() for at, x in enumerate(names)]


def _is_units(cells: list[str]) -> bool:
    return all(_UNIT_ALONE.fullmatch(without_factor(x) if has_factor(x) else x) for x in cells)


def _chosen(sheet: MeterSheet, only: Mapping[str, str]) -> MeterSheet:
    wanted = {sheet.place_of(heading): folded(text) for heading, text in only.items()}
    rows = [x for x in sheet.rows if all(folded(x[1][at]) == it for at, it in wanted.items())]
    if not rows:
        raise MeterFileError(f"no row has {dict(only)}" if only else "it has only totals")
    return sheet._replace(rows=rows)
