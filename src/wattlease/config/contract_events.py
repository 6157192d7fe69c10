"""A contract's `[events]` table: what the grid may ask for, and in which hours of the week."""

import re
from typing import Annotated

from msgspec import Meta, Struct

DAYS = "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"
LEAST_DROP_W = 100.0
"""A bare number that is smaller was meant as megawatts."""
_TO = re.compile(r"\s*(?:-|\N{EN DASH}|\bto\b)\s*")
_HOUR = re.compile(r"([01]?[0-9]|2[0-4])(?::00)?")


class ContractEvents(Struct, frozen=True):
    deadline_s: Annotated[float, Meta(ge=0.5, le=86_400)] = 10.0
    hold_s: Annotated[float, Meta(ge=1, le=7 * 86_400)] = 1800.0
    per_month: float = 1.0
    drop_w: float | None = None
    """If left out: the contract's `capacity_mw`, or else all that is firm at the time."""
    days: str = "mon-sun"
    hours: str = "00:00-24:00"

    def hours_of_week(self) -> set[int]:
        """Monday's first is 0. Hours that run past midnight belong to the day before."""
        hours = hours_named(self.hours)
        return {(24 * day + hour) % (24 * 7) for day in days_named(self.days) for hour in hours}

    def fault(self) -> tuple[str, str] | None:
        """The first key whose value cannot be meant, and why."""
        if self.drop_w is not None and self.drop_w < LEAST_DROP_W:
            return "drop_w", 'a bare number is in watts: write it like "6MW"'
        for key, read in (("days", days_named), ("hours", hours_named)):
            try:
                read(getattr(self, key))
            except ValueError as error:
                return key, str(error)
        return None


def days_named(text: str) -> set[int]:
    """From text such as `mon-fri` or `Saturday, Sunday`. Monday is 0."""
    number_of = {day.lower()[:n]: at for at, day in enumerate(DAYS) for n in range(3, 10)}
    days: set[int] = set()
    for span in text.lower().split(","):
        ends = _TO.split(span.strip())
        if len(ends) > 2 or not all(end in number_of for end in ends):
            raise ValueError(f'{text[:80]!r} does not name days: write it like "mon-fri,sun"')
        first, last = number_of[ends[0]], number_of[ends[-1]]
        days.update((first + ahead) % 7 for ahead in range((last - first) % 7 + 1))
    return days


def hours_named(text: str) -> set[int]:
    """From text such as `07:00-09:00,22:00-02:00`. Those after midnight count on from 24."""
    hours: set[int] = set()
    for span in text.split(","):
        found = [_HOUR.fullmatch(end) for end in _TO.split(span.strip())]
        ends = [int(end[1]) for end in found if end]
        if not (len(found) == len(ends) == 2 and ends[0] not in (ends[1], 24)):
            raise ValueError(f'{text[:80]!r} is not whole hours: write it like "14:00-20:00"')
        hours.update(range(ends[0], ends[1] + 24 * (ends[1] < ends[0])))
    return hours
