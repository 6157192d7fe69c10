"""Files in which each row has the time of its interval."""

import re
from collections import Counter
from datetime import date, datetime, time, timedelta
from itertools import groupby, pairwise
from statistics import mode
from typing import NamedTuple

from wattlease.config.contract_file import MeterTerms
from wattlease.config.meterfile.cells import CellStamp, read_days, stamp_of
from wattlease.config.meterfile.clock import ZONE_WORDS, ShownCell, ShownSeries
from wattlease.config.meterfile.dates import date_place
from wattlease.config.meterfile.edges import END_WORDS, START_WORDS, noted_edges
from wattlease.config.meterfile.readings import MeterFileError
from wattlease.config.meterfile.sheet import SAMPLED_ROWS, MeterSheet, words_of

MINUTE, HOUR, DAY = timedelta(minutes=1), timedelta(hours=1), timedelta(days=1)
LONGER_IN_A_ROW = 3
"""So many equal gaps on end are longer intervals, and not missing readings."""


class TimeColumns(NamedTuple):
    place: int
    edge: str | None
    """`start` or `end`, if the header says which of them that column has."""
    end_place: int | None = None
    """Set if another column has the ends, which are then only checked."""


def clock_places(sheet: MeterSheet) -> list[int]:
    """The columns with a time of day. One that is the same in every row tells nothing."""
    return [
        place
        for place in range(len(sheet.headings))
        for stamps in [filter(None, (stamp_of(x[place]) for _, x in _sample(sheet)))]
        if len({stamp.since_midnight for stamp in stamps}) > 1
    ]


def _sample(sheet: MeterSheet) -> list[tuple[int, list[str]]]:
    return [*sheet.rows[:SAMPLED_ROWS], sheet.rows[-1]]


def stamped_series(sheet: MeterSheet, reading_place: int, terms: MeterTerms) -> ShownSeries:
    columns = _time_columns(sheet, terms)
    dates_place = date_place(sheet, terms, columns.place)
    stamps = _with_ranges(_stamps(sheet, columns.place, dates_place))
    days = read_days({stamp.day: line for line, stamp in stamps.items()}, terms.dates)
    cells = [
        ShownCell(line, _wall(days[stamp.day], stamp), stamp.zone, row[reading_place])
        for (line, row), stamp in zip(sheet.rows, stamps.values(), strict=True)
    ]
    at_ends = _edge(sheet, columns, stamps, terms) == "end"
    cells = _with_days_closed(cells) if at_ends else cells
    step = _step(cells)
    if dates_place != columns.place:
        _check_dates_follow(cells, step)
    slips = _slips_of_ends(sheet, columns, stamps, step)
    long_lines = _checked_long_lines(slips, step)
    heading = sheet.joined(sorted({dates_place, columns.place}))
    if columns.end_place is not None and all(abs(slip) <= MINUTE for slip in slips.values()):
        heading += f" {sheet.headings[columns.end_place]}"  # It may name the clock of both.
    return ShownSeries(cells, step, at_ends, heading, long_lines)


def _time_columns(sheet: MeterSheet, terms: MeterTerms) -> TimeColumns:
    places = [sheet.place_of(terms.time_column)] if terms.time_column else clock_places(sheet)
    words = {place: words_of(sheet.headings[place]) for place in places}
    ranges = [x for x in places if (stamp := stamp_of(sheet.first_cell(x))) and stamp.until]
    starts = ranges or [place for place in places if words[place] & START_WORDS]
    ends = [place for place in places if words[place] & END_WORDS and place not in starts]
    chosen = starts or ends or places
    if starts or ends:  # UTC has no doubled hour, so it is the better of two.
        chosen = [place for place in chosen if "utc" in words[place]] or chosen
    if not chosen:
        cause = "no column has each interval's time: ask for interval data, and not daily totals"
        raise MeterFileError(cause, sheet.header_line)
    if len(chosen) > 1:
        cause = f"any of {sheet.listed(chosen)} could be the interval's time"
        raise MeterFileError(cause, sheet.header_line, 'time_column = "HEADING"')
    if starts:
        return TimeColumns(chosen[0], "start", ends[0] if len(ends) == len(starts) == 1 else None)
    return TimeColumns(chosen[0], "end" if ends else None)


def _stamps(sheet: MeterSheet, place: int, dates_place: int) -> dict[int, CellStamp]:
    """By line, each with the date and the zone that other columns give it."""
    zone_places = [
        at
        for at, heading in enumerate(sheet.headings)
        if words_of(heading) & ZONE_WORDS
        and re.fullmatch(r"[A-Z]{1,3}[TZ]|UTC|(UTC|GMT)?[+-][\d:]+", sheet.first_cell(at))
        and "utc" not in words_of(sheet.headings[place])
    ]
    stamps = {}
    for line, cells in sheet.rows:
        stamp, beside = stamp_of(cells[place]), stamp_of(cells[dates_place])
        if not stamp or not (day := stamp.day or (beside and beside.day)):
            raise MeterFileError(f"{cells[place][:40]!r} is not a time, such as 17:15", line)
        zone = stamp.zone or "".join(cells[at].upper() for at in zone_places[:1])
        stamps[line] = stamp._replace(day=day, zone=zone)
    return stamps


def _with_ranges(stamps: dict[int, CellStamp]) -> dict[int, CellStamp]:
    """`04:00-05:00` has an end or an offset. No zone has more than two offsets in one file."""
    zones = {stamp.zone for stamp in stamps.values()}
    ends = {zone: stamp_of(zone[1:]) for zone in zones if re.fullmatch(r"-\d\d:\d\d", zone)}
    if len(ends) <= 2:
        return stamps
    ranges = ((line, stamp) for line, stamp in stamps.items() if stamp.zone in ends)
    return stamps | {line: x._replace(zone="", until=ends[x.zone]) for line, x in ranges}


def _wall(day: date, stamp: CellStamp) -> datetime:
    """A spreadsheet leaves out the time at midnight, and can be a few milliseconds out."""
    seconds = round((stamp.since_midnight or timedelta()).total_seconds())
    return datetime.combine(day, time()) + timedelta(seconds=seconds)


def _edge(
    sheet: MeterSheet, columns: TimeColumns, stamps: dict[int, CellStamp], terms: MeterTerms
) -> str:
    edge = "start" if any(stamp.until for stamp in stamps.values()) else columns.edge
    said = {edge} if edge else noted_edges(sheet)
    if any(stamp.since_midnight == DAY for stamp in stamps.values()):
        said.add("end")
    if terms.stamp:
        said.add(terms.stamp)
    if len(said) > 1:
        cause = "its header, its notes, a time of 24:00 or the contract's `stamp` disagree about "
        raise MeterFileError(cause + "whether times are starts or ends", sheet.header_line)
    if not said:
        cause = f"{sheet.listed([columns.place])} could be each interval's start or its end"
        raise MeterFileError(cause, sheet.header_line, 'stamp = "start" or "end"')
    return said.pop()


def _with_days_closed(cells: list[ShownCell]) -> list[ShownCell]:
    """Some files write a day's last end as 00:00 under that same day's date, and mean 24:00."""
    midnights = {at for at, cell in enumerate(cells) if cell.wall.time() == time()}
    if not any(_closes_its_day(cells, at) for at in midnights):
        return cells
    return [x._replace(wall=x.wall + DAY) if at in midnights else x for at, x in enumerate(cells)]


def _closes_its_day(cells: list[ShownCell], at: int) -> bool:
    """Whether the only rows of its own date that are beside a midnight are of the last hour."""
    gaps = (each.wall - cells[at].wall for each in cells[max(at - 1, 0) : at + 2])
    same_day = [gap for gap in gaps if timedelta() < gap < DAY]
    return bool(same_day) and min(same_day) >= DAY - HOUR


def _step(cells: list[ShownCell]) -> timedelta:
    lines = {cell.wall: cell.line for cell in cells}
    gaps = [(later - earlier, lines[later]) for earlier, later in pairwise(sorted(lines))]
    if not gaps:
        raise MeterFileError("one reading does not show how long an interval is")
    step = Counter(gap for gap, _ in gaps).most_common(1)[0][0]
    if HOUR % step or step % MINUTE:
        raise MeterFileError(f"its readings are {step} apart, and not minutes that divide an hour")
    for wall, line in lines.items():
        if (wall - cells[0].wall) % step:
            raise MeterFileError(f"{wall} is out of step with readings {step} apart", line)
    for gap, run in groupby(gaps, key=lambda each: each[0]):
        if step < gap <= HOUR and len(alike := list(run)) >= LONGER_IN_A_ROW:
            cause = f"intervals of {gap} are mixed with those of {step}: ask for one length"
            raise MeterFileError(cause, alike[0][1])
    return step


def _check_dates_follow(cells: list[ShownCell], step: timedelta) -> None:
    """A local date beside a time in UTC jumps ahead at one midnight, and back at the other."""
    jumps = {abs(later.wall - earlier.wall): later.line for earlier, later in pairwise(cells)}
    if DAY + step in jumps and DAY - step in jumps:
        cause = "the date does not change at the times' midnight: ask for both by one clock"
        raise MeterFileError(cause, jumps[DAY + step])


def _slips_of_ends(
    sheet: MeterSheet, columns: TimeColumns, stamps: dict[int, CellStamp], step: timedelta
) -> dict[int, timedelta]:
    """By line: how much earlier on the clock an end is, than a step after its start."""
    slips = {}
    for line, cells in sheet.rows:
        start = stamps[line]
        if end := start.until if columns.end_place is None else stamp_of(cells[columns.end_place]):
            slip = step - (_wall(date.min, end) - _wall(date.min, start))
            slips[line] = (slip + DAY / 2) % DAY - DAY / 2
    return slips


def _checked_long_lines(slips: dict[int, timedelta], step: timedelta) -> frozenset[int]:
    """An end may be written 00:14 for 00:15, and is an hour out where the clocks change."""
    usual = mode(slips.values() or [timedelta()])
    for line, slip in slips.items():
        if slip % HOUR > MINUTE or abs(slip - usual) > HOUR + MINUTE:
            raise MeterFileError(f"this interval does not last {step}, as the others do", line)
    by_one_clock = abs(usual) <= MINUTE
    return frozenset(line for line, slip in slips.items() if by_one_clock and slip < -MINUTE)
