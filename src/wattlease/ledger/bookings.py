"""What reserves and standing limits have in common: each is admitted once, for a period."""

from datetime import datetime
from typing import Protocol, TypeVar

from wattlease.replication.audit import Stamp

BY_AGE_FROM_FORMAT = 6
KEPT_IN_FORMAT_5 = 2000


class Booking(Protocol):
    """An answered request."""

    @property
    def request(self) -> object: ...

    @property
    def submitted_by(self) -> str: ...

    @property
    def accepted(self) -> bool: ...

    @property
    def never_stood(self) -> bool:
        """It was refused, or cancelled before it began, so no statement lists it."""

    @property
    def end(self) -> datetime | None:
        """Of one that stood: its cancel, or else its own end, if it has one."""

    def is_live(self, at: datetime) -> bool: ...


Booked = TypeVar("Booked", bound=Booking)


def too_old(bookings: dict[str, Booked], stamp: Stamp) -> list[Booked]:
    """Those that a new booking pushed out up to format 5. `retention` has the rule since."""
    if len(bookings) <= KEPT_IN_FORMAT_5 or stamp.format >= BY_AGE_FROM_FORMAT:
        return []
    over = (booking for booking in bookings.values() if not booking.is_live(stamp.at))
    return sorted(over, key=lambda booking: booking.accepted)[:-KEPT_IN_FORMAT_5]
