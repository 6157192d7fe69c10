"""Which column has the readings' dates, where others have the day of a revision or a bill."""

from wattlease.config.contract_file import MeterTerms
from wattlease.config.meterfile.cells import stamp_of
from wattlease.config.meterfile.edges import END_WORDS, START_WORDS
from wattlease.config.meterfile.readings import MeterFileError
from wattlease.config.meterfile.sheet import MeterSheet, words_of

_PLAIN_WORDS = {"date", "day", "datum", "time", "zeit", "uhrzeit"}


def date_place(sheet: MeterSheet, terms: MeterTerms, time_place: int | None = None) -> int:
    """Of dates that differ, only one that is named after the time is taken without asking."""
    if time_place is not None and _day(sheet.first_cell(time_place)):
        return time_place
    if terms.date_column:
        return sheet.place_of(terms.date_column)
    dated = (at for at in range(len(sheet.headings)) if _day(sheet.first_cell(at)))
    days = {at: tuple(_day(cells[at]) for _, cells in sheet.rows) for at in dated}
    if len(named := [at for at in days if _goes_with(sheet, at, time_place)]) == 1:
        return named[0]
    first, *others = [at for at in days if not _is_of_ends(sheet, at, time_place)] or [
        sheet.date_place
    ]
    places = [first, *(at for at in others if len(set(days[at])) > 1)]
    if len({days.get(at) for at in places}) > 1:
        cause = f"any of {sheet.listed(places)} could be the readings' date"
        raise MeterFileError(cause, sheet.header_line, 'date_column = "HEADING"')
    return places[0]


def _day(cell: str) -> str:
    return stamp.day if (stamp := stamp_of(cell)) else ""


def _is_of_ends(sheet: MeterSheet, place: int, time_place: int | None) -> bool:
    """Whether it dates the intervals' ends, where their starts are what is read."""
    if time_place is not None and words_of(sheet.headings[time_place]) & END_WORDS:
        return False
    is_between = time_place is not None and time_place < place  # As in Date,From,Date,To.
    return bool(words_of(" ".join(sheet.headings[place : place + 1 + is_between])) & END_WORDS)


def _goes_with(sheet: MeterSheet, place: int, time_place: int | None) -> bool:
    """`Start Date` goes with `Start Time`, and with a day's numbered intervals."""
    words = words_of(sheet.headings[place]) - _PLAIN_WORDS
    if time_place is None:
        return bool(words) and words <= START_WORDS
    return bool(words) and words == words_of(sheet.headings[time_place]) - _PLAIN_WORDS
