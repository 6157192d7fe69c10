"""Files that count a day's intervals: by a column for each, or a number such as "hour ending"."""

import re
from collections import Counter, defaultdict
from collections.abc import Collection
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from itertools import pairwise
from typing import NamedTuple

from wattlease.config.contract_file import MeterTerms
from wattlease.config.meterfile.cells import read_days, stamp_of
from wattlease.config.meterfile.clock import ShownCell, ShownSeries
from wattlease.config.meterfile.dates import date_place
from wattlease.config.meterfile.edges import noted_edges
from wattlease.config.meterfile.readings import MeterFileError
from wattlease.config.meterfile.sheet import MeterSheet, words_of
from wattlease.config.meterfile.stamped import DAY, HOUR

INTERVALS_A_DAY = (24, 48, 72, 96, 144, 288, 1440)
_COUNTER_WORDS = {"hour", "hr", "he", "period", "interval", "sp", "hh", "hora", "stunde"}
_COUNTED = re.compile(r"\D{0,24}(\d{1,4})\*?")
_UNIT_ADDED = re.compile(r"[ _]*[(\[]?[km]wh?[)\]]?[ _]*", re.IGNORECASE)


class CountedCell(NamedTuple):
    number: int
    """The day's first interval is 1."""
    line: int
    text: str


class CountedDays(NamedTuple):
    cells: dict[date, list[CountedCell]]
    a_day: int
    """How many intervals an ordinary day has."""
    time_heading: str


def interval_columns(sheet: MeterSheet, terms: MeterTerms) -> dict[int, int]:
    """If there is a row for each day: the number of the interval that each column holds."""
    bare = [_UNIT_ADDED.sub("", heading) for heading in sheet.headings]
    stamps = {at: x for at, x in enumerate(map(stamp_of, bare)) if x and not x.day}
    clocks = {at: stamp.since_midnight or timedelta() for at, stamp in stamps.items()}
    if len(set(clocks.values())) >= INTERVALS_A_DAY[0]:
        return _numbered_clocks(clocks, {terms.stamp, *noted_edges(sheet)}, sheet.header_line)
    counts = {at: int(x[1]) for at, x in enumerate(map(_COUNTED.fullmatch, bare)) if x}
    if len(set(counts.values())) < INTERVALS_A_DAY[0]:
        return {}
    from_zero = _are_starts(counts.values(), sheet.joined(list(counts)), sheet, terms)
    return {place: count + from_zero for place, count in counts.items()}


def _are_starts(
    counts: Collection[int], heading: str, sheet: MeterSheet, terms: MeterTerms
) -> bool:
    """Numbers from 0 are starts, unless anything says that they are ends."""
    ends = "end" in {terms.stamp, *noted_edges(sheet)} or words_of(heading) & {
        "he",
        "end",
        "ending",
    }
    if 0 in counts and ends:
        cause = "an hour that ends at 0 could open or close its day: number them from 1 to 24"
        raise MeterFileError(cause, sheet.header_line)
    return 0 in counts


def _numbered_clocks(
    clocks: dict[int, timedelta], said: set[str | None], line: int
) -> dict[int, int]:
    """Headings that begin at 00:00 are starts, and those that begin one step later are ends."""
    first = next(iter(clocks.values()))
    step = min(later - earlier for earlier, later in pairwise(sorted(set(clocks.values()))))
    if first not in (timedelta(), step) or (not first and DAY in clocks.values()):
        raise MeterFileError("the columns must run from one midnight to the next", line)
    if (edge := "start" if first else "end") in said:
        cause = f"the columns are no day's {edge}s, as the contract or a note says"
        raise MeterFileError(cause, line)
    return {at: (x or DAY) // step if first else x // step + 1 for at, x in clocks.items()}


def counter_place(sheet: MeterSheet) -> int | None:
    """The column that numbers each day's intervals, if there is one."""
    for place, heading in enumerate(sheet.headings):
        if words_of(heading) & _COUNTER_WORDS and not _UNIT_ADDED.search(heading):
            counts = {cells[place] for _, cells in sheet.rows}
            if len(counts) >= INTERVALS_A_DAY[0] and all(map(_COUNTED.fullmatch, counts)):
                return place
    return None


def days_by_column(sheet: MeterSheet, numbers: dict[int, int], terms: MeterTerms) -> CountedDays:
    days, a_day = _days(sheet, terms), _a_day(max(numbers.values()), sheet.header_line)
    by_day = defaultdict[date, list[CountedCell]](list)
    for line, cells in sheet.rows:
        counted = [CountedCell(number, line, cells[place]) for place, number in numbers.items()]
        # A long day's extra readings may run on past the last heading.
        if beyond := [text for text in cells[len(sheet.headings) :] if text]:
            if max(numbers) < len(sheet.headings) - 1:
                raise MeterFileError("this row has more cells than the header", line)
            counted += (CountedCell(n, line, x) for n, x in enumerate(beyond, len(numbers) + 1))
        by_day[days[line]] += counted
    return CountedDays(by_day, a_day, sheet.joined([date_place(sheet, terms), *numbers]))


def days_by_counter(
    sheet: MeterSheet, place: int, reading_place: int, terms: MeterTerms
) -> CountedDays:
    days, counted = _days(sheet, terms), defaultdict[date, list[CountedCell]](list)
    counts = {line: int(re.findall(r"\d+", cells[place])[-1]) for line, cells in sheet.rows}
    from_zero = _are_starts(counts.values(), sheet.headings[place], sheet, terms)
    for line, cells in sheet.rows:
        number = counts[line] + from_zero
        counted[days[line]].append(CountedCell(number, line, cells[reading_place]))
    usual = Counter(max(cells).number for cells in counted.values()).most_common(1)[0][0]
    heading = sheet.joined([date_place(sheet, terms), place])
    return CountedDays(counted, _a_day(usual, sheet.header_line), heading)


def _days(sheet: MeterSheet, terms: MeterTerms) -> dict[int, date]:
    """By line."""
    place, texts = date_place(sheet, terms), {}
    for line, cells in sheet.rows:
        if not ((stamp := stamp_of(cells[place])) and stamp.day):
            raise MeterFileError(f"{cells[place][:40]!r} is not a date", line)
        texts[line] = stamp.day
    days = read_days({text: line for line, text in texts.items()}, terms.dates)
    return {line: days[text] for line, text in texts.items()}


def _a_day(highest: int, line: int) -> int:
    """There may be room for the 25th hour of the year's longest day."""
    for count in INTERVALS_A_DAY:
        if highest in (count, count + count // 24):
            return count
    raise MeterFileError(f"its days have {highest} intervals, and not 24, 48, 96 or the like", line)


def counted_series(days: CountedDays, zone: tzinfo, terms: MeterTerms) -> ShownSeries:
    """Settlement periods are counted straight through a long day, wherever they are used."""
    are_periods = words_of(days.time_heading) & {"period", "sp"}
    extra_hour = terms.extra_hour or ("in-order" if are_periods else None)
    step = DAY / days.a_day
    shown = [x for it in days.cells.items() for x in _shown_day(*it, step, zone, extra_hour)]
    return ShownSeries(shown, step, True, days.time_heading)


def _shown_day(
    day: date, cells: list[CountedCell], step: timedelta, zone: tzinfo, extra_hour: str | None
) -> list[ShownCell]:
    """Each with the time of its end. A number is a time on the clock, unless the day's are 1 to 23
    or 1 to 25 hours' worth: then they count the time that has passed."""
    midnight = datetime.combine(day, time())
    start, end = ((midnight + x * DAY).replace(tzinfo=zone).astimezone(UTC) for x in (0, 1))
    shown = [ShownCell(x.line, midnight + x.number * step, "", x.text) for x in cells if x.text]
    filled = sorted((cell for cell in shown if not cell.is_filler), key=lambda cell: cell.wall)
    ends = [midnight + number * step for number in range(1, (end - start) // step + 1)]
    if end - start != DAY and [cell.wall for cell in filled] == ends:
        if end - start < DAY or extra_hour == "in-order":
            to_utc = start.replace(tzinfo=None) - midnight
            return [cell._replace(wall=cell.wall + to_utc, zone="UTC") for cell in filled]
        if extra_hour == "last":
            return _with_extra_hour_last(filled, start, step, zone)
        cause = f"{day} has 25 hours, and the repeated one could be in its place or at the end"
        raise MeterFileError(cause, filled[-1].line, 'extra_hour = "in-order" or "last"')
    if filled and filled[-1].wall > midnight + DAY:
        cause = f"{day} has {(end - start) / HOUR:g} hours in {zone}, and these readings do not fit"
        raise MeterFileError(cause, filled[-1].line)
    return [cell for cell in shown if cell.wall <= midnight + DAY]


def _with_extra_hour_last(
    cells: list[ShownCell], start: datetime, step: timedelta, zone: tzinfo
) -> list[ShownCell]:
    starts = [start + number * step for number in range(len(cells))]
    starts.sort(key=lambda instant: instant.astimezone(zone).fold)
    ends = ((instant + step).replace(tzinfo=None) for instant in starts)
    return [cell._replace(wall=end, zone="UTC") for cell, end in zip(cells, ends, strict=True)]
