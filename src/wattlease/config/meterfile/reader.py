"""Reads a revenue meter's files into one series."""

import re
from collections.abc import Sequence
from datetime import datetime, tzinfo
from pathlib import Path
from typing import NamedTuple

from wattlease.config.contract_file import Contract, MeterTerms
from wattlease.config.meterfile import amounts, numbered
from wattlease.config.meterfile.cells import number_reader
from wattlease.config.meterfile.clock import (
    ZONE_SETTING,
    PlacedCell,
    ShownSeries,
    placed,
    stated_zone,
    without_lone_abbreviation,
)
from wattlease.config.meterfile.readings import (
    IntervalReading,
    MeterFileError,
    MeterSeries,
    by_start,
    looks_cumulative,
)
from wattlease.config.meterfile.sheet import MeterSheet, find_sheet
from wattlease.config.meterfile.stamped import clock_places, stamped_series
from wattlease.config.sitefile.document import SiteFileError, read_text

FAR = 1.5
"""A true reading of all nines is very unlikely also to be this many times apart from all others."""


class _UnderstoodFile(NamedTuple):
    series: ShownSeries
    units: dict[int, str]
    """By line."""
    zone: tzinfo | None
    """Of the times that carry none, if the file or the contract's [meter] gives it."""


def read_meter(paths: Sequence[Path], contract: Contract) -> MeterSeries:
    """Raises `ValueError`, which names the file, the line and the cause."""
    files = [_read_file(path, contract) for path in paths]
    for path, file in zip(paths, files, strict=True):
        if file.step_s != files[0].step_s:
            raise SiteFileError(path, None, f"its intervals are not as long as those of {paths[0]}")
    readings = by_start(reading for file in files for reading in file.by_start_s.values())
    return MeterSeries(files[0].step_s, readings, [x for file in files for x in file.sources])


def _read_file(path: Path, contract: Contract) -> MeterSeries:
    text = read_text(path)
    if text.startswith("PK\x03\x04") or "\0" in text[:100] or text.lstrip().startswith("<"):
        raise SiteFileError(
            path, None, "is a workbook, XML or damaged text: save or export it as CSV"
        )
    try:
        return _series(path, find_sheet(path, text, contract.meter.only), contract)
    except MeterFileError as error:
        raise SiteFileError(path, error.line, str(error)) from error


def _series(path: Path, sheet: MeterSheet, contract: Contract) -> MeterSeries:
    terms, file = contract.meter, _understood(sheet, contract)
    cells, step_s = placed(file.series, file.zone or contract.zone), file.series.step.seconds
    _check_in_step(cells, step_s, contract.zone)
    _check_long_rows(cells, file.series)
    lines = {cell.text: cell.line for cell in file.series.cells}
    number = number_reader(lines, terms.decimal, sheet.delimiter)
    factor, readings = amounts.multiplier(sheet, terms), []
    markers = _markers({number(text) or 0.0 for text in lines})
    for each in cells:
        line, amount = each.cell.line, number(each.cell.text)
        fault = _fault(each, amount, terms, markers)
        mean_mw = amounts.mean_mw((amount or 0.0) * factor, file.units[line], step_s)
        readings.append(
            IntervalReading(each.start_s, None if fault else mean_mw, fault, path, line)
        )
    if looks_cumulative(found := by_start(readings)):
        raise MeterFileError(
            "its values only rise, as a register's do: ask for each interval's use"
        )
    if not file.zone and (doubt := next((x.cell for x in cells if x.in_doubt), None)):
        cause = f"the hour that {contract.zone} repeats on {doubt.wall:%Y-%m-%d} is not there twice"
        raise MeterFileError(f"{cause} in order", doubt.line, ZONE_SETTING)
    return MeterSeries(step_s, found, [_in_words(path, file, contract)])


def _check_in_step(cells: list[PlacedCell], step_s: int, zone: tzinfo) -> None:
    for each in cells:
        start = datetime.fromtimestamp(each.start_s, zone)
        if (60 * start.minute + start.second) % step_s:
            cause = f"an interval from {start:%H:%M:%S} is out of step with the hours in {zone}"
            raise MeterFileError(cause, each.cell.line)


def _check_long_rows(cells: list[PlacedCell], series: ShownSeries) -> None:
    """A row across a change of clocks is followed at once by the next. A merged row is not."""
    starts_s = {each.start_s for each in cells}
    for cell, start_s, _ in cells:
        if cell.line in series.long_lines and start_s + series.step.seconds not in starts_s:
            cause = f"this interval does not last {series.step}, as the others do"
            raise MeterFileError(cause, cell.line)


def _understood(sheet: MeterSheet, contract: Contract) -> _UnderstoodFile:
    terms = contract.meter
    if columns := numbered.interval_columns(sheet, terms):
        sheet, units = _active_rows(sheet, sheet.joined([sheet.date_place, *columns]), terms)
        return _counted(sheet, numbered.days_by_column(sheet, columns, terms), units, contract)
    for line, cells in sheet.rows:
        if any(cells[len(sheet.headings) :]):
            raise MeterFileError("a cell has no heading: quote a number that holds a comma", line)
    counter = None if clock_places(sheet) else numbered.counter_place(sheet)
    place = amounts.reading_place(sheet, [] if counter is None else [counter], terms)
    sheet, units = _active_rows(sheet, sheet.headings[place], terms)
    if counter is not None:
        days = numbered.days_by_counter(sheet, counter, place, terms)
        return _counted(sheet, days, units, contract)
    series = stamped_series(sheet, place, terms)
    if terms.time_zone:
        series = without_lone_abbreviation(series)
    elif all(cell.zone for cell in series.cells):
        return _UnderstoodFile(series, units, None)
    return _UnderstoodFile(series, units, stated_zone(sheet, series.time_heading, terms))


def _active_rows(
    sheet: MeterSheet, heading: str, terms: MeterTerms
) -> tuple[MeterSheet, dict[int, str]]:
    if not (units := amounts.units_by_line(sheet, heading, terms)):
        raise MeterFileError("no row is in kW or kWh")
    return sheet._replace(rows=[row for row in sheet.rows if row[0] in units]), units


def _counted(
    sheet: MeterSheet, days: numbered.CountedDays, units: dict[int, str], contract: Contract
) -> _UnderstoodFile:
    zone = stated_zone(sheet, days.time_heading, contract.meter)
    series = numbered.counted_series(days, zone or contract.zone, contract.meter)
    return _UnderstoodFile(series, units, zone)


def _markers(values: set[float]) -> set[float]:
    """Those that are written for a missing reading: all nines, and far from every other value."""
    nines = {x for x in values if re.fullmatch("9{3,}", str(int(abs(x))))}
    others = (values - nines) or values
    # A site may well be held down to 999.4, so under its load only 999, 999.9 and the like count.
    nines -= {x for x in nines if 0 < x < max(others) and not re.fullmatch(r"9+\.(0|9+)", str(x))}
    return {x for x in nines if not any(1 / FAR <= other / x <= FAR for other in others)}


def _fault(each: PlacedCell, amount: float | None, terms: MeterTerms, markers: set[float]) -> str:
    if each.in_doubt:
        return "the hour that comes twice is not there twice in order, so give its times offsets"
    if amount is None:
        return f"{each.cell.text[:40]!r} is not a number"
    if amount == 0 and not terms.accept_zeros:
        cause = "it is 0, which often stands for a missing reading. If the site did draw nothing"
        return str(MeterFileError(cause, setting="accept_zeros = true"))
    if amount in markers:
        return f"{each.cell.text[:40]!r} stands for a missing reading"
    if amount < 0 and not terms.accept_exports:
        cause = "it is negative, which often stands for a missing reading. If the site did export"
        return str(MeterFileError(cause, setting="accept_exports = true"))
    return ""


def _in_words(path: Path, file: _UnderstoodFile, contract: Contract) -> str:
    series, factor = file.series, contract.meter.multiplier
    units = " and ".join(sorted(set(file.units.values()))) + (
        f" times {factor:g}" if factor else ""
    )
    has_zones = all(cell.zone for cell in series.cells)
    clock = "their own offsets" if has_zones else f"times in {file.zone or contract.zone}"
    minutes = series.step.seconds // 60
    return (
        f"{path.name}: {len(series.cells):,} intervals of {minutes} min, in {units}, with {clock}"
    )
