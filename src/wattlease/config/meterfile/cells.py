"""Dates and numbers. One cell can be ambiguous, so a whole column decides how each is read."""

import re
from collections.abc import Callable, Mapping
from contextlib import suppress
from datetime import date, timedelta
from functools import lru_cache
from typing import NamedTuple
from unicodedata import normalize

from wattlease.config.meterfile.readings import MeterFileError
from wattlease.config.sheet_times import MAX_LENGTH, read_day, since_midnight

_DAY = (
    r"\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?(?:/\d\d?/|-\d\d?-|\.\d\d?\.)(?:\d{4}|\d\d)"
    r"|\d\d?[- ][a-z]{3,9}[- ](?:\d{4}|\d\d)|[a-z]{3,9} \d\d?, \d{4}"
)
_STAMP = re.compile(
    r"(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?"
    rf"(?P<day>{_DAY})?(?:(?(day)(?:T|,? ))"
    r"(?P<hour>\d\d?):(?P<minute>[0-5]\d)(?::(?P<second>[0-5]\d(?:\.\d+)?))?"
    r" ?(?P<half>[AP]M)? ?(?P<zone>(?:UTC|GMT)?[+-]\d\d(?::?\d\d)?|[A-Z]{1,5})?)?",
    re.IGNORECASE | re.ASCII,
)
_RANGE = re.compile(
    r" (?:-|to) | ?\u2013 ?|(?:(?<=^\d:\d\d)|(?<=^\d\d:\d\d))-(?=\d\d?:\d\d$)"
    r"|(?<=[Mm])-(?=\d\d?:\d\d ?[AaPp][Mm]$)"
)
_NUMBERS = {
    name: re.compile(
        rf"[-+]?(?:\d{{1,15}}|[1-9]\d{{0,2}}(?:[{thousands} '\u2019]\d{{3}}){{1,4}}|(?=[{mark}]\d))"
        rf"(?:[{mark}]\d+)?(?:[eE][-+]?\d\d?)?"
    )
    for name, mark, thousands in (("point", ".", ","), ("comma", ",", "."))
}


class CellStamp(NamedTuple):
    """A date, a time of day, or both."""

    day: str
    """As it is written, or empty."""
    since_midnight: timedelta | None
    zone: str
    until: "CellStamp | None" = None
    """Set if the cell holds a range, such as `00:00 - 00:15`."""


@lru_cache(maxsize=4096)
def stamp_of(cell: str) -> CellStamp | None:
    if not 0 < len(cell) <= MAX_LENGTH:
        return None
    first, *rest = map(_one_stamp, _RANGE.split(" ".join(cell.split()), maxsplit=1))
    return first._replace(until=next(iter(rest), None)) if first and all(rest) else None


def _one_stamp(text: str) -> CellStamp | None:
    if text and (found := _STAMP.fullmatch(text)):
        with suppress(ValueError):
            clock = since_midnight(found) if found["hour"] else None
            return CellStamp(found["day"] or "", clock, (found["zone"] or "").upper())
    return None


def read_days(lines: Mapping[str, int], order: str | None) -> dict[str, date]:
    """`lines` has a line on which each text stands."""
    fields = {x: found.groups() for x in lines if (found := re.match(r"(\d\d?)([-/.])(\d+)", x))}
    telling = {}
    for text, (first, mark, second) in fields.items():
        if int(second) > 12:
            telling["month-first"] = text
        elif int(first) > 12 or (mark == "." and not order):
            telling["day-first"] = text
    if len(telling) > 1:
        one, other = telling.values()
        raise MeterFileError(
            f"{one!r} and {other!r} have the day in different places", lines[other]
        )
    if fields and not (order := order or next(iter(telling), None)):
        text = next(iter(fields))
        cause = f"{text!r} could have the day or the month first"
        raise MeterFileError(cause, lines[text], 'dates = "day-first" or "month-first"')
    return {text: _day(text, order if text in fields else None, lines[text]) for text in lines}


def _day(text: str, order: str | None, line: int) -> date:
    with suppress(ValueError):
        if order:
            first, second, year = map(int, re.split(r"[-/.]", text))
            month, number = (second, first) if order == "day-first" else (first, second)
            day = date(year + 2000 * (year < 100), month, number)
        else:
            day = read_day(text)
        if 2000 <= day.year < 2100:
            return day
    raise MeterFileError(f"{text!r} is not a {order or 'valid'} date in this century", line)


def number_reader(
    lines: Mapping[str, int], mark: str | None, delimiter: str
) -> Callable[[str], float | None]:
    """What it gives returns None for a cell that is no number, such as `n/a`."""
    mark = mark or _decimal_mark(lines, delimiter)
    return lambda text: read_number(text, mark)


def read_number(text: str, mark: str) -> float | None:
    text = " ".join(normalize("NFKC", text).replace("\u2212", "-").split())
    if not _NUMBERS[mark].fullmatch(text):
        return None
    digits = re.sub(r"[ '\u2019,]" if mark == "point" else r"[ '\u2019.]", "", text)
    return float(digits.replace(",", "."))


def is_number(text: str) -> bool:
    return any(read_number(text, mark) is not None for mark in _NUMBERS)


def _decimal_mark(lines: Mapping[str, int], delimiter: str) -> str:
    telling, doubtful = dict[str, str](), []
    for text in lines:
        point, comma = read_number(text, "point"), read_number(text, "comma")
        if (point is None) != (comma is None):
            telling.setdefault("point" if comma is None else "comma", text)
        elif point != comma:
            doubtful.append(text)
    if len(telling) > 1:
        one, other = telling.values()
        raise MeterFileError(f"{one!r} and {other!r} mark their decimals differently", lines[other])
    # Those who mark thousands with a point do not separate cells with commas.
    doubtful = [text for text in doubtful if delimiter != "," or "," in text]
    if doubtful and not telling:
        cause = f"the mark in {doubtful[0]!r} could be for decimals or for thousands"
        raise MeterFileError(cause, lines[doubtful[0]], 'decimal = "point" or "comma"')
    return next(iter(telling), "point")
