"""The record of a standing limit's seconds. It gets coarser with age, so its size is bounded."""

from datetime import UTC, date, datetime
from itertools import groupby
from math import inf

from msgspec import Struct

TIERS = (1, 900), (60, 1440), (3600, 62 * 24), (86_400, 3660)
"""The seconds in a row, and how many such rows are kept: 15 minutes by the second, a day by the
minute, two months by the hour, and ten years by the day."""


class LimitRow(Struct, frozen=True, array_like=True, gc=False):
    """Sums over the seconds from `since_s` to `until_s`, in Unix time."""

    since_s: int
    until_s: int
    sampled_s: int = 0
    energy_j: float = 0.0
    work_s: float = 0.0
    limited_s: int = 0
    """The seconds in which a limit was owed."""
    limit_j: float = 0.0
    lowest_w: float = inf
    excess_w: float = -inf
    """The most by which one second's best estimate was over its limit."""
    missed_s: int = 0
    unknown_s: int = 0
    short_s: int = 0

    def __add__(self, other: "LimitRow") -> "LimitRow":
        return LimitRow(
            min(self.since_s, other.since_s),
            max(self.until_s, other.until_s),
            self.sampled_s + other.sampled_s,
            self.energy_j + other.energy_j,
            self.work_s + other.work_s,
            self.limited_s + other.limited_s,
            self.limit_j + other.limit_j,
            min(self.lowest_w, other.lowest_w),
            max(self.excess_w, other.excess_w),
            self.missed_s + other.missed_s,
            self.unknown_s + other.unknown_s,
            self.short_s + other.short_s,
        )


Tiers = list[list[LimitRow]]
"""One list for each of `TIERS` that is in use, the finest first. No second is in two rows."""


def add_row(tiers: Tiers, row: LimitRow) -> None:
    """A tier that is full hands its oldest row to the next."""
    for index, (width_s, kept) in enumerate(TIERS):
        if index == len(tiers):
            tiers.append([])
        rows = tiers[index]
        if rows and rows[-1].since_s // width_s == row.since_s // width_s:
            rows[-1] += row
        else:
            rows.append(row)
        if len(rows) <= kept:
            return
        row = rows.pop(0)


def oldest_first(tiers: Tiers) -> list[LimitRow]:
    return [row for rows in reversed(tiers) for row in rows]


def summarised(tiers: Tiers) -> Tiers:
    """The same seconds in one row for each month, which is what statements need."""
    months = (list(rows) for _, rows in groupby(oldest_first(tiers), _month))
    return [[sum(rows[1:], rows[0]) for rows in months]]


def _month(row: LimitRow) -> date:
    return datetime.fromtimestamp(row.since_s, UTC).date().replace(day=1)
