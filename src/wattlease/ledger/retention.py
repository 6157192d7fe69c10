"""Which events, reserves and standing limits a site forgets.

What a statement lists goes only when it is older than the whole hourly history, which is 13 months,
and is not among the newest of its kind. The history counts its rows, so a calendar that jumps ahead
makes nothing old. What no statement lists goes by count alone.
"""

from collections import Counter
from datetime import UTC, datetime

from wattlease.ledger.bookings import Booked
from wattlease.ledger.chronicle import HOUR_S, KEPT_HOURS
from wattlease.ledger.event_book import EventBook
from wattlease.ledger.records import State

KEPT_BOOKINGS = 2000
"""Of each kind: those that stood, whatever their age, and for each submitter those that did not."""
MOST_BOOKINGS = 120_000
"""Of each kind, past which none is taken: three products by the quarter-hour for 13 months."""


def forget_unstood(bookings: dict[str, Booked]) -> list[Booked]:
    """Returns those that went. One client's flood changes the answer to no other's retry."""
    counts, gone = Counter[str](), []
    for name in [name for name, booking in reversed(bookings.items()) if booking.never_stood]:
        counts[submitter := bookings[name].submitted_by] += 1
        if counts[submitter] > KEPT_BOOKINGS:
            gone.append(bookings.pop(name))
    return gone


def forget_expired(state: State, events: EventBook) -> None:
    if len(state.hours) < KEPT_HOURS:
        return
    before = datetime.fromtimestamp(state.hours[0].number * HOUR_S, UTC)
    ends = _forget_ended(state.reserves, before) + _forget_ended(state.standing_limits, before)
    shown = {firing.event for reserve in state.reserves.values() for firing in reserve.firings}
    gone = events.forget_ended(before, but=shown)
    for name in {event.schedule for event in gone if event.schedule} & state.schedules.keys():
        schedule = state.schedules[name]
        schedule.events = [each for each in schedule.events if each in state.events]
        if not schedule.events:
            del state.schedules[name]
    state.forgotten_until = latest(state.forgotten_until, [*ends, *(x.end for x in gone)])


def latest(so_far: datetime | None, ends: list[datetime]) -> datetime | None:
    return max([so_far, *ends] if so_far else ends, default=None)


def _forget_ended(bookings: dict[str, Booked], before: datetime) -> list[datetime]:
    """Returns when those that went had ended."""
    older = [name for name, booking in bookings.items() if not booking.never_stood][:-KEPT_BOOKINGS]
    ends = {name: bookings[name].end for name in older if not bookings[name].is_live(before)}
    gone = {name: end for name, end in ends.items() if end and end <= before}
    for name in gone:
        del bookings[name]
    return list(gone.values())
