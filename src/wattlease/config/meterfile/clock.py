"""From the times that a file shows to real instants, across changes of the clocks."""

import re
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta, tzinfo
from typing import NamedTuple

from wattlease.config.contract_file import MeterTerms, zone_or_offset
from wattlease.config.meterfile.readings import MeterFileError
from wattlease.config.meterfile.sheet import MeterSheet, words_of

ZONE_WORDS = {"zone", "timezone", "tz", "offset", "zeitzone"}
ZONE_SETTING = 'time_zone, like "Europe/Oslo", or "UTC+01:00" if its clock never changes'
_ZONE_NOTE = re.compile(
    r"(?<![A-Za-z])(?:(?i:UTC|GMT)(?: ?[+-]\d[\d:]*)?|(?:[ECMPA]|AK|A[ECW]|NZ)[SD]T|[CEW]ES?T"
    r"|BST|MES?Z|(?i:standard time|winter time|normalzeit|normaltid)"
    r"|(?:Africa|America|Asia|Australia|Europe|Pacific|US)/[\w/]+)(?![A-Za-z])"
)
_SPACED_OFFSET = re.compile(r"(?i)(UTC|GMT)[\s(]*([-+\u2212\u2013])\s*(?=\d)")


class ShownCell(NamedTuple):
    """A reading as the file shows it."""

    line: int
    wall: datetime
    """The time on the clock, with no zone."""
    zone: str
    """The offset or abbreviation that came with the time, if any."""
    text: str

    @property
    def is_filler(self) -> bool:
        """Whether it is what utilities put in an hour that never was."""
        return not re.search("[1-9]", self.text)


class ShownSeries(NamedTuple):
    cells: list[ShownCell]
    step: timedelta
    at_ends: bool
    """Each time is that of its interval's end."""
    time_heading: str
    long_lines: frozenset[int] = frozenset()
    """Rows that end an hour late on the clock, which only a change of clocks can excuse."""


class PlacedCell(NamedTuple):
    cell: ShownCell
    start_s: int
    in_doubt: bool = False
    """It is in the hour that comes twice, and nothing says in which pass."""


def stated_zone(sheet: MeterSheet, heading: str, terms: MeterTerms) -> tzinfo | None:
    """`EST`, `CET` or `GMT` may mean the local clock, or winter time all year, so it must ask."""
    if terms.time_zone:
        return zone_or_offset(terms.time_zone)
    spaced = re.sub(r"(?i)_?(utc|gmt)", lambda found: f" {found[1].upper()}", heading)
    texts = [(line, " ".join(cells)) for line, cells in sheet.notes]
    texts += (
        (sheet.rows[0][0], f"zone {sheet.first_cell(place)}")
        for place, each in enumerate(sheet.headings)
        if words_of(each) & ZONE_WORDS
    )
    for line, text in [(sheet.header_line, f"zone {spaced}"), *texts]:
        text = _SPACED_OFFSET.sub(lambda found: found[1] + ("+" if found[2] == "+" else "-"), text)
        # The time at which the file was made says nothing about its readings.
        names = _ZONE_NOTE.findall(re.sub(r"(?<![+\d-])\d\d?:[\d:]+ ?([AP]M )?[A-Z]+", "", text))
        if set(names) == {"UTC"} and words_of(text) & ZONE_WORDS:
            return UTC
        if len(names) == 1 and "/" in names[0]:
            with suppress(ValueError):
                return zone_or_offset(names[0])
        if names := names or re.findall(r"(?i)(?:time ?zone|zeitzone)\W+\w.{0,40}", text):
            cause = f"it says {names[0]}, which leaves in doubt what clock the readings follow"
            raise MeterFileError(cause, line, ZONE_SETTING)
    return None


def without_lone_abbreviation(series: ShownSeries) -> ShownSeries:
    """`CET` on every row, even in summer, says less than a zone that the contract names."""
    zone, *others = {cell.zone for cell in series.cells}
    if others or not zone.isalpha() or zone in ("Z", "UTC"):
        return series
    return series._replace(cells=[cell._replace(zone="") for cell in series.cells])


def placed(series: ShownSeries, zone: tzinfo) -> list[PlacedCell]:
    """An interval that ends just as the clocks change has two names, and files use both.

    In spring, 01:45 to 03:00 may be stamped 03:00 by the new time, or 02:00 by the old.
    """
    none, step = timedelta(), series.step
    if not series.at_ends:
        return _placed(series.cells, zone, step, none, none)
    ways, errors = [], []
    for on_the_clock, elapsed in ((none, step), (step, none)):
        try:
            ways.append(_placed(series.cells, zone, step, on_the_clock, elapsed))
        except MeterFileError as error:
            errors.append(error)
    if not ways:
        raise errors[0]
    return min(ways, key=lambda way: sum(each.in_doubt for each in way))


def _placed(
    cells: list[ShownCell],
    zone: tzinfo,
    step: timedelta,
    on_the_clock: timedelta,
    elapsed: timedelta,
) -> list[PlacedCell]:
    """From a stamp to its start: turn the clock back by `on_the_clock`, then go back `elapsed`."""
    found, back_s = [], int(elapsed.total_seconds())
    days: defaultdict[date, list[ShownCell]] = defaultdict(list)
    for cell in cells:
        if cell.zone:
            found.append(PlacedCell(cell, _zoned_s(cell, zone) - on_the_clock.seconds - back_s))
        else:
            moved = cell._replace(wall=cell.wall - on_the_clock)
            days[moved.wall.date()].append(moved)
    for day in days.values():
        found += (x._replace(start_s=x.start_s - back_s) for x in _placed_day(day, zone, step))
    return found


def _passes_s(wall: datetime, zone: tzinfo) -> tuple[int, int]:
    """They are equal at most times. The first is less in a doubled hour, and more in a missing."""
    first, second = (int(wall.replace(tzinfo=zone, fold=fold).timestamp()) for fold in (0, 1))
    return first, second


def _zoned_s(cell: ShownCell, zone: tzinfo) -> int:
    for fold in (0, 1):
        if (local := cell.wall.replace(tzinfo=zone, fold=fold)).tzname() == cell.zone:
            return int(local.timestamp())
    if re.fullmatch(r"Z|UTC|GMT|(UTC|GMT)?[+-][\d:]+", cell.zone):
        with suppress(ValueError):
            offset = zone_or_offset(cell.zone) if cell.zone[-1].isdigit() else UTC
            return int(cell.wall.replace(tzinfo=offset).timestamp())
    cause = f"the time in {zone} is not {cell.zone[:20]} on {cell.wall:%Y-%m-%d}"
    raise MeterFileError(cause, cell.line, ZONE_SETTING)


def _placed_day(cells: list[ShownCell], zone: tzinfo, step: timedelta) -> list[PlacedCell]:
    plain, doubled = [], []
    for cell in cells:
        first_s, second_s = _passes_s(cell.wall, zone)
        if first_s == second_s:
            plain.append(PlacedCell(cell, first_s))
        elif first_s < second_s:
            doubled.append(cell)
        elif not cell.is_filler:
            cause = f"it has a reading in the hour that {zone} skips on {cell.wall:%Y-%m-%d}"
            raise MeterFileError(cause, cell.line, ZONE_SETTING)
    starts_s = [each.start_s for each in plain]
    oldest_first, newest_first = (starts_s == sorted(starts_s, reverse=x) for x in (False, True))
    doubled = doubled[::-1] if newest_first else doubled
    if oldest_first != newest_first and _are_two_passes([x.wall for x in doubled], zone, step):
        passes = ((cell, 2 * at >= len(doubled)) for at, cell in enumerate(doubled))
        return plain + [PlacedCell(x, _passes_s(x.wall, zone)[second]) for x, second in passes]
    return plain + [PlacedCell(x, at_s, True) for x in doubled for at_s in _passes_s(x.wall, zone)]


def _are_two_passes(walls: Sequence[datetime], zone: tzinfo, step: timedelta) -> bool:
    """Whether the whole doubled hour is there twice, one pass after the other."""
    if not (once := sorted(set(walls))):
        return False
    first_s, second_s = _passes_s(once[0], zone)
    return walls == once * 2 and (len(once) * step).total_seconds() == second_s - first_s
