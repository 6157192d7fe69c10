"""Which column holds the readings, and in what unit."""

import re
from collections.abc import Iterable
from typing import get_args

from wattlease.config.contract_file import MeterTerms, MeterUnit
from wattlease.config.meterfile.cells import is_number
from wattlease.config.meterfile.factors import NUMERALS, has_factor
from wattlease.config.meterfile.readings import MeterFileError
from wattlease.config.meterfile.sheet import SAMPLED_ROWS, MeterSheet, words_of

_SPELLED = {unit.lower(): unit for unit in get_args(MeterUnit)}
_UNIT = re.compile(
    # A word begins, perhaps as in `ImportKWh`.
    rf"(?:(?<![^\W\d_{NUMERALS}])|(?-i:(?<=[a-z])(?=[KM])))"
    r"(?:([km])[ _]?)?(w)(?:h ?/ ?h|[-\u00b7. _]?(h)(?:rs?|ours?)?)?(?!(?!x\d)[^\W\d_])",
    re.IGNORECASE,
)
_NOT_ACTIVE = re.compile(r"[km]var?h?(?![^\W\d_])", re.IGNORECASE)
_PER_UNIT = re.compile(r"(?:/|(?<![^\W_])(?:per|pro|par))[ _]?[km]?wh?(?![^\W\d_])", re.IGNORECASE)
"""A price or a rate, such as `EUR/MWh`."""
_UNIT_WORDS = {"unit", "units", "uom", "einheit", "unité", "enhet", "eenheid", "unidad"}
_MULTIPLIER_WORDS = {"multiplier", "constant", "wandlerfaktor"}
_FACTOR = re.compile(r"(?:scale|scaling|meter|multiplication)[ _]?factor", re.IGNORECASE)
_READING_WORDS = {"usage", "consumption", "value", "quantity", "energy", "demand", "load", "power"}
_OTHER_WORDS = {
    *(
        "export",
        "exported",
        "generation",
        "generated",
        "received",
        "production",
        "solar",
        "reactive",
    ),
    *("einspeisung", "max", "maximum", "peak", "min", "minimum", "contracted", "baseline"),
    *("forecast", "planned", "scheduled", "expected", "price", "cost", "tariff"),
}
"""A column that is headed so has the right unit, but is not the site's mean load."""


def units_in(text: str) -> set[str]:
    """`kWh/h` is `kW`."""
    return {_SPELLED["".join(parts).lower()] for parts in _UNIT.findall(text)}


def mean_mw(amount: float, unit: str, step_s: int) -> float:
    mega = amount / {"W": 1e6, "k": 1e3, "M": 1}[unit[0]]
    return mega * 3600 / step_s if unit.endswith("h") else mega


def reading_place(sheet: MeterSheet, taken: Iterable[int], terms: MeterTerms) -> int:
    """`taken` are the columns that tell the time."""
    if terms.column:
        return sheet.place_of(terms.column)
    headings = sheet.headings
    numeric = [
        place
        for place in sorted(set(range(len(headings))).difference(taken))
        if any(is_number(cells[place]) for _, cells in sheet.rows[:SAMPLED_ROWS])
    ]
    active = [place for place in numeric if _could_be_load(headings[place])]
    with_unit = [place for place in active if units_in(headings[place])]
    # Beside an interval's energy, a power is often its peak and not its mean.
    energies = [x for x in with_unit if any(it.endswith("h") for it in units_in(headings[x]))]
    named = [place for place in active if words_of(headings[place]) & _READING_WORDS]
    places = energies or with_unit or named or active
    if not places:
        raise MeterFileError("no column holds kW or kWh", sheet.header_line)
    heading, has_rivals = headings[places[0]], len({*with_unit, *named}) > 1
    is_doubtful = not _is_plain(heading) if has_rivals else words_of(heading) & _OTHER_WORDS
    if len(places) > 1 or is_doubtful:
        cause = f"it is not clear which of {sheet.listed(active)} is the load that is settled"
        raise MeterFileError(cause, sheet.header_line, 'column = "HEADING"')
    return places[0]


def _could_be_load(heading: str) -> bool:
    """`Energy/kWh` only names its unit."""
    names_load = _is_plain(heading) and words_of(heading) & _READING_WORDS
    return not _NOT_ACTIVE.search(heading) and bool(names_load or not _PER_UNIT.search(heading))


def _is_plain(heading: str) -> bool:
    """Whether it has only a unit and words for a load. Any other word could change its meaning."""
    return words_of(_UNIT.sub(" ", heading)) <= {*_READING_WORDS, "import", "active", "delivered"}


def units_by_line(sheet: MeterSheet, heading: str, terms: MeterTerms) -> dict[int, str]:
    """`heading` is that of the readings. Rows of reactive or apparent power are left out."""
    if _NOT_ACTIVE.search(heading):
        raise MeterFileError(f"{heading[:40]!r} is not in kW or kWh", sheet.header_line)
    place = None if units_in(heading) else _unit_place(sheet)
    notes = _notes_on_units(sheet)
    stated = units_in(heading) or {unit for text in notes.values() for unit in units_in(text)}
    in_column = [] if place is None else [(line, cells[place]) for line, cells in sheet.rows]
    for line, text in ((sheet.header_line, heading), *notes.items(), *in_column):
        _check_unscaled(text, line, terms)
    if place is None:
        unit = _one_unit(stated, terms, sheet.header_line)
        return {line: unit for line, _ in sheet.rows}
    return {
        line: _one_unit(units_in(cells[place] or sheet.first_cell(place)), terms, line)
        for line, cells in sheet.rows
        if not _NOT_ACTIVE.search(cells[place])
    }


def _unit_place(sheet: MeterSheet) -> int | None:
    cells = enumerate(map(sheet.first_cell, range(len(sheet.headings))))
    places = [
        place
        for place, cell in cells
        if _NOT_ACTIVE.fullmatch(cell)
        or (units_in(cell) and words_of(sheet.headings[place]) & _UNIT_WORDS)
        or (len(cell) > 1 and cell.lower() in _SPELLED)  # A lone W is a quality flag.
    ]
    if len(places) > 1:
        cause = f"{sheet.listed(places)} all give a unit: remove the other quantities' columns"
        raise MeterFileError(cause, sheet.header_line)
    return next(iter(places), None)


def _notes_on_units(sheet: MeterSheet) -> dict[int, str]:
    """By line. `Agreed capacity: 40 MW` says nothing of the readings."""
    texts = {line: " ".join(cells) for line, cells in sheet.notes}
    telling = {*_UNIT_WORDS, "values", "readings", "werte"}
    return {line: text for line, text in texts.items() if words_of(text) & telling}


def _check_unscaled(text: str, line: int, terms: MeterTerms) -> None:
    """`kWh x 1000` may be a reading's worth or what was done to it, so the contract must say."""
    if not terms.multiplier and has_factor(text) and not _NOT_ACTIVE.search(text):
        setting = "multiplier = 1000 if a reading of 1 is 1000 of that unit, or to the true factor"
        raise MeterFileError(f"{text[:60]!r} may put a factor on its unit", line, setting)


def _one_unit(stated: set[str], terms: MeterTerms, line: int) -> str:
    if terms.unit and stated and terms.unit not in stated:
        cause = f"the file says {min(stated)}, but the contract's [meter] says {terms.unit}"
        raise MeterFileError(cause, line)
    if not terms.unit and len(stated) != 1:
        raise MeterFileError("the readings' unit is not clear", line, 'unit = "kWh" or "kW"')
    return terms.unit or min(stated)


def multiplier(sheet: MeterSheet, terms: MeterTerms) -> float:
    """A file that names a multiplier seldom says whether its readings include it."""
    if terms.multiplier:
        return terms.multiplier
    columns = [
        (sheet.header_line, [x, sheet.first_cell(at)]) for at, x in enumerate(sheet.headings)
    ]
    for line, cells in (*sheet.notes, *columns):
        text = " ".join(cells).strip()
        named = words_of(text) & _MULTIPLIER_WORDS or _FACTOR.search(text)
        if named and not re.search(r"[ :=]1([.,]0{1,2})?$", text):
            setting = "multiplier = 1 if the readings include it, and otherwise to its value"
            raise MeterFileError(f"it says {text[:60]!r}", line, setting)
    return 1.0
