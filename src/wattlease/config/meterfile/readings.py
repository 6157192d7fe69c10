"""What a meter's files say, once their layout and their clock have been made out."""

from collections.abc import Iterable
from itertools import pairwise
from math import isclose
from pathlib import Path
from typing import NamedTuple

from wattlease.config.sitefile.document import SiteFileError

RISING_SHARE = 0.95
"""A load rises in about half of its intervals. Only a register's running total rises in so many."""
ENOUGH_TO_TELL = 24
"""With fewer readings than this, a load could rise throughout."""


class MeterFileError(ValueError):
    """The reader adds the file's name."""

    def __init__(self, cause: str, line: int | None = None, setting: str = "") -> None:
        """`setting` is what the contract can say in order to settle a doubt."""
        super().__init__(
            f"{cause}: under [meter] in the contract, set {setting}" if setting else cause
        )
        self.line = line


class IntervalReading(NamedTuple):
    start_s: int
    """In Unix time."""
    mean_mw: float | None
    """None if it cannot be used, which matters only if a statement needs it."""
    fault: str
    """Why it cannot."""
    path: Path
    line: int


class MeterSeries(NamedTuple):
    step_s: int
    by_start_s: dict[int, IntervalReading]
    sources: list[str]
    """For each file, how it was read, in words."""


def by_start(readings: Iterable[IntervalReading]) -> dict[int, IntervalReading]:
    """Exports may overlap, but they must agree where they do."""
    found: dict[int, IntervalReading] = {}
    for reading in readings:
        first = found.setdefault(reading.start_s, reading)
        if first.mean_mw is None:
            found[reading.start_s] = reading
        elif reading.mean_mw is not None and not isclose(first.mean_mw, reading.mean_mw):
            cause = (
                f"{first.path}:{first.line} has another reading for the same interval. Remove the "
                "one that was corrected. If the rows are of several meters or channels"
            )
            error = MeterFileError(cause, setting='only = { "HEADING" = "VALUE" }')
            raise SiteFileError(reading.path, reading.line, str(error))
    return found


def looks_cumulative(readings: dict[int, IntervalReading]) -> bool:
    values = [x.mean_mw for _, x in sorted(readings.items()) if x.mean_mw is not None]
    rises = sum(earlier < later for earlier, later in pairwise(values))
    return len(values) >= ENOUGH_TO_TELL and rises >= RISING_SHARE * (len(values) - 1)
