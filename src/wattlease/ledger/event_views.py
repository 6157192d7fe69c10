"""Events as clients see them, from the ledger alone."""

from collections.abc import Iterable, Iterator
from datetime import UTC, datetime, timedelta
from heapq import nsmallest
from itertools import islice

from wattlease.ledger.event_book import EventBook
from wattlease.ledger.records import EventRecord, Point
from wattlease.ledger.terms import TermsHistory
from wattlease.model import views
from wattlease.model.api import ListEvents
from wattlease.model.names import composed, folded

RECENT_IDS = 1000
RECENT_EVENTS = 10
LISTED_EVENTS = 200
LISTED_WHILE_OPEN, LISTED_ONCE_CLOSED = 50, 5
"""In a list or a status, an event has its first set of terms and target, and so many of its newest.
A page draws the recent targets of an open one."""
TERMS_A_PAGE = 30_000
"""Even sets that are left out must be read, which for this many takes the leader about 20 ms."""


def listed_events(book: EventBook) -> list[EventRecord]:
    """Those that a status shows."""
    live = nsmallest(LISTED_EVENTS, book.open.values(), key=lambda event: event.start)
    over = (*book.newest_closed(RECENT_EVENTS), *book.last_ended(RECENT_EVENTS))
    return [*live, *{event.request.id: event for event in over}.values()]


def find_events(
    events: dict[str, EventRecord], request: ListEvents
) -> tuple[Iterator[EventRecord], int]:
    """One page of those that match, and how many match in all."""
    if prefix := composed(request.prefix):
        events = {name: it for name, it in events.items() if composed(name).startswith(prefix)}
    if words := folded(request.search.strip()):
        events = {
            name: it
            for name, it in events.items()
            if words in folded(name) or str(it.due.astimezone(UTC).date()).startswith(words)
        }
    chosen = islice(reversed(events.values()), request.offset, request.offset + request.limit)
    return _one_page(chosen), len(events)


def _one_page(events: Iterable[EventRecord]) -> Iterator[EventRecord]:
    left = TERMS_A_PAGE
    for event in events:
        if (left := left - len(event.terms)) < 0:
            return
        yield event


def event_view_at(
    event: EventRecord, at: datetime, acting: bool, listed: bool = False
) -> views.EventView:
    accepted, history = event.target_w is not None, TermsHistory(event)
    spans = event.spans() if accepted else []
    newest = (LISTED_ONCE_CLOSED if event.closed else LISTED_WHILE_OPEN) if listed else None
    return views.EventView(
        id=event.request.id,
        request=event.request,
        result="accepted" if accepted else "refused",
        state=event_state(event, at, acting),
        baseline_mw=event.baseline_w / 1e6,
        target_mw=None if event.target_w is None else event.target_w / 1e6,
        feasible_mw=None if event.feasible_w is None else event.feasible_w / 1e6,
        reason=event.reason,
        start=event.start,
        due=event.due,
        end=event.end if event.end > event.due else event.booked_end,
        submitted_by=event.submitted_by,
        cancelled_by=event.cancelled_by,
        verdict=verdict_of(event),
        revision=event.revision,
        fallen_mw=((event.target_w or 0.0) - event.owed_w) / 1e6,
        targets=[
            views.Target(since, until, owed_w / 1e6)
            for since, until, owed_w in map(spans.__getitem__, _shown(len(spans), newest))
        ],
        unwatched=event.unwatched,
        fell_short=event.fell_short,
        cancelled_at=event.cancelled_at,
        evidence=event.findings,
        terms=history.views(_shown(len(history), newest)),
        abridged=newest is not None and max(len(spans), len(history)) > newest + 1,
        eased_by=history.eased_by(),
        rehearsal=event.rehearsal,
        reserve=event.reserve,
        baseline_range_mw=views.range_mw(event.baseline_range_w),
        held_down_by=event.held_down_by,
        stacked_mw=event.stacked_w / 1e6,
        ordered_mw=None if event.ordered_w is None else event.ordered_w / 1e6,
        schedule=event.schedule,
        timeline=None if listed else event.timeline,
    )


def _shown(count: int, newest: int | None) -> Iterable[int]:
    abridged = newest is not None and count > newest + 1
    return [0, *range(count - (newest or 0), count)] if abridged else range(count)


def event_state(event: EventRecord, at: datetime, acting: bool) -> views.EventState:
    if event.target_w is None:
        return "refused"
    if event.cancelled_at is not None:
        return "ended" if event.reserve else "cancelled"
    if event.closed or at >= event.end:
        return "ended"
    if event.due <= at:
        return "holding"
    return "shedding" if acting else "booked"


def verdict_of(event: EventRecord) -> views.Verdict:
    if event.target_w is None or event.end <= event.due:
        return "none"
    if event.missed or event.fell_short:
        return "short" if _gave_all_it_had(event) else "missed"
    if not (event.judged or event.closed):
        return "pending"
    if event.unwatched:
        return "unknown"
    return "short" if any(x.reason == "order_unmet" for x in event.findings) else "kept"


def _gave_all_it_had(event: EventRecord) -> bool:
    """Whether a firing's target was under its floor, and power was not shown to be over that."""
    floor_mw = next((x.low_mw for x in event.findings if x.reason == "too_little_load"), 0.0)
    most_mw = floor_mw + (event.slack_w or 0.0) / 1e6
    over_mw = (x.low_mw for x in event.findings if x.reason == "over_limit")
    return event.deepest_w / 1e6 < floor_mw and max(over_mw, default=0.0) <= most_mw


def sample_of(event: EventRecord, point: Point) -> views.Sample:
    return views.Sample(
        event.origin + timedelta(seconds=point.offset_s),
        point.power_w / 1e6,
        point.estimated_w / 1e6,
        point.work_share,
        point.shared_w / 1e6,
    )
