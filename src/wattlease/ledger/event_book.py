"""The events in a ledger: how entries change them, and the indexes that find them."""

from bisect import insort
from collections import defaultdict, deque
from collections.abc import Container, Iterable, Iterator
from datetime import datetime
from itertools import islice

import msgspec

from wattlease.ledger import entries
from wattlease.ledger.figures import figures_of
from wattlease.ledger.points import points_of
from wattlease.ledger.records import EventRecord, attempt_key
from wattlease.ledger.terms import all_terms, newest_terms
from wattlease.ledger.traces import add_points, drop_trace
from wattlease.replication.audit import Audit, Stamp

KEPT_REFUSALS = 20_000
"""For each submitter, so that one client's flood cannot change the answer to another's retry."""
KEPT_ACCEPTED = 20_000
"""Whatever their age: of schedules' intervals, and again of all other events."""
MOST_ACCEPTED = 150_000
"""Past this, no schedule is taken. Intervals of five minutes for 13 months are 114,336."""
KEPT_ATTEMPTS = 100
KEPT_TRACES = 100
KEPT_INTERVAL_TRACES = 100
"""Schedules' intervals count apart, or two days of them would push out every other trace."""

EventChange = (
    entries.EventAnswered
    | entries.EventAmended
    | entries.AmendmentRefused
    | entries.EventRebased
    | entries.EventCancelled
    | entries.EventWatched
)


def _by_end(event: EventRecord) -> tuple[datetime, str]:
    return event.end, event.request.id


def _first_closed(events: Iterator[EventRecord], count: int) -> list[EventRecord]:
    return list(islice((event for event in events if event.closed), count))


class EventBook:
    """It knows nothing of jobs or servers, so a fleet keeps its events in one too."""

    def __init__(self, events: dict[str, EventRecord], audit: Audit) -> None:
        self.every, self._audit = events, audit
        self.open = {name: event for name, event in events.items() if not event.closed}
        self._accepted: list[EventRecord] = []
        self._refused: defaultdict[str, deque[str]] = defaultdict(deque)
        for event in list(events.values()):
            self._index(event)
        traced = (event for event in self._accepted if event.closed and event.has_trace)
        self._traced = sorted(traced, key=_by_end)

    @property
    def accepted_count(self) -> int:
        return len(self._accepted)

    def start_and_deadline(self, name: str) -> tuple[datetime, float] | None:
        event = self.open.get(name)
        return (event.start, event.request.deadline_s) if event else None

    def traced(self) -> list[EventRecord]:
        """Those that still have their traces, open or not."""
        return [*self._traced, *self.open.values()]

    def newest_closed(self, count: int) -> list[EventRecord]:
        """Refused events and those that are over, the latest answer first."""
        return _first_closed(reversed(self.every.values()), count)

    def last_ended(self, count: int) -> list[EventRecord]:
        """Of the events that were held, the latest end first."""
        return self._traced[: -count - 1 : -1]

    def accepted_ids(self, closed: int) -> list[str]:
        """Of every open event, then of this many that are over, the latest answer first."""
        over = _first_closed(reversed(self._accepted), closed)
        return [x.request.id for x in (*self.open.values(), *over) if x.reserve is None]

    def apply(self, change: EventChange, record: Stamp) -> None:
        match change:
            case entries.EventAnswered():
                self._answer(change.event, record)
            case entries.EventAmended():
                self._amend(change, record)
            case entries.AmendmentRefused():
                self._refuse_amendment(change, record)
            case entries.EventRebased():
                if (event := self.open.get(change.id)) and event.fallen_w is None:
                    event.fallen_w = change.fallen_w
            case entries.EventCancelled():
                self._cancel_event(change.id, record)
            case entries.EventWatched():
                self._watch(change, record)

    def apply_unaudited(self, changes: Iterable[EventChange], record: Stamp) -> None:
        """The parts of one change to a schedule, which has a single line in the audit record."""
        audit, self._audit = self._audit, lambda *_: None
        for change in changes:
            self.apply(change, record)
        self._audit = audit

    def forget(self, names: set[str]) -> None:
        """Remove accepted events, as if they had never been asked for."""
        for name in names:
            del self.every[name]
            self.open.pop(name, None)
        if names:
            self._accepted = [event for event in self._accepted if event.request.id not in names]
            self._traced = [event for event in self._traced if event.request.id not in names]

    def forget_ended(self, before: datetime, but: Container[str] = ()) -> list[EventRecord]:
        """Remove and return those that were over by then, and are not among the newest."""
        intervals = [event for event in self._accepted if event.schedule]
        others = [event for event in self._accepted if not event.schedule]
        older = (*intervals[:-KEPT_ACCEPTED], *others[:-KEPT_ACCEPTED])
        over = (x for x in older if x.start < before and x.closed and x.booked_end < before)
        gone = [event for event in over if event.request.id not in but]
        self.forget({event.request.id for event in gone})
        return gone

    def _answer(self, event: EventRecord, record: Stamp) -> None:
        name = event.request.id
        if name in self.every:
            return
        self.every[name] = event
        event.closed = event.target_w is None
        if not event.closed:
            self.open[name] = event
        self._index(event)
        self._audit(record, "event refused" if event.closed else "event accepted", name)

    def _index(self, event: EventRecord) -> None:
        if event.target_w is not None:
            self._accepted.append(event)
            return
        refused = self._refused[event.submitted_by]
        refused.append(event.request.id)
        if len(refused) > KEPT_REFUSALS:
            del self.every[refused.popleft()]

    def _refuse_amendment(self, refused: entries.AmendmentRefused, record: Stamp) -> None:
        if refused.attempt and (event := self.open.get(refused.id)):
            event.refused_attempts = [*event.refused_attempts, refused.attempt][-KEPT_ATTEMPTS:]
            if refused.reason:
                answer, known = (refused.feasible_w, refused.reason), event.refusals
                if record.format >= 5:
                    known = known | {attempt_key(event.revision + 1, refused.attempt): answer}
                    event.refusals = dict(list(known.items())[-KEPT_ATTEMPTS:])
                else:
                    known = known | {refused.attempt: answer}
                    event.refusals = {it: known[it] for it in event.refused_attempts if it in known}
        self._audit(record, "amendment refused", refused.id)

    def _amend(self, amended: entries.EventAmended, record: Stamp) -> None:
        event = self.open.get(amended.id)
        if event is None or event.cancelled_at is not None:
            return
        if amended.revision == event.revision + 1:
            earlier = all_terms(event)
            event.first_request = event.first_request or event.request
            event.revision, event.request = amended.revision, amended.request
            if record.format < 5 and amended.start != event.start:
                event.fallen_w = None
            event.start, event.target_w = amended.start, amended.target_w
            event.steps, event.refused_attempts = amended.steps, []
            event.stacked_w = amended.stacked_w
            if record.format < 5:
                event.refusals = {}
            if amended.asked_at is not None:
                newest = newest_terms(event, record.actor, amended.asked_at, amended.within_s)
                event.terms = [*earlier, msgspec.structs.replace(newest, attempt=amended.attempt)]
            self._audit(record, "event amended", amended.id)

    def _cancel_event(self, name: str, record: Stamp) -> None:
        event = self.open.get(name)
        if event is not None and event.cancelled_at is None and record.at < event.end:
            event.cancelled_at, event.cancelled_by = record.at, record.actor
            self._audit(record, "event cancelled", name)

    def _watch(self, watched: entries.EventWatched, record: Stamp) -> None:
        event = self.open.get(watched.id)
        if event is None:
            return
        add_points(event, watched, record.format)
        if watched.closed:
            del self.open[watched.id]
            self._keep_trace(event)

    def _keep_trace(self, event: EventRecord) -> None:
        if event.has_trace:
            insort(self._traced, event, key=_by_end)
        if event.schedule:  # A schedule's view gives the figures of all its intervals at once.
            event.figures = figures_of(event, points_of(event), still_open=False)
        alike = [each for each in self._traced if bool(each.schedule) == bool(event.schedule)]
        for old in alike[: -(KEPT_INTERVAL_TRACES if event.schedule else KEPT_TRACES)]:
            drop_trace(old)
        self._traced = [each for each in self._traced if each.has_trace]
