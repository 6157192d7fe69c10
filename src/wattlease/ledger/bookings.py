"""What reserves and standing limits have in common: each is admitted once, for a period."""

from datetime import datetime
from typing import Protocol, TypeVar

KEPT_OVER = 2000
"""Of each kind: those that were refused, or are over. The oldest are forgotten."""


class Booking(Protocol):
    """An answered request."""

    @property
    def request(self) -> object: ...

    @property
    def submitted_by(self) -> str: ...

    @property
    def accepted(self) -> bool: ...

    def is_live(self, at: datetime) -> bool: ...


Booked = TypeVar("Booked", bound=Booking)


def too_old(bookings: dict[str, Booked], at: datetime) -> list[Booked]:
    """Refusals first, so that a flood of them cannot push out one that was accepted."""
    if len(bookings) <= KEPT_OVER:
        return []
    over = sorted((x for x in bookings.values() if not x.is_live(at)), key=lambda x: x.accepted)
    return over[:-KEPT_OVER]
