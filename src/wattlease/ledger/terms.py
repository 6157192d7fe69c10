"""Every set of terms that an event has had, and the part of its window that each ruled."""

from collections.abc import Iterable
from datetime import datetime, timedelta

from wattlease.ledger.records import EventRecord, Terms
from wattlease.model import views


def all_terms(event: EventRecord) -> list[Terms]:
    """Oldest first. Of an event amended in format 2, only the first and the last are known."""
    if event.terms:
        return event.terms
    request = event.first_request or event.request
    start = (request.start or event.origin) if event.revision else event.start
    due = start + timedelta(seconds=request.deadline_s)
    target_w = request.target_w(event.baseline_w) - event.stacked_w
    if event.ordered_w is not None:
        target_w = event.target_w or 0.0
    first = Terms(0, request, start, target_w, event.submitted_by, event.asked_at, due)
    return [first, newest_terms(event, "", None)] if event.revision else [first]


def newest_terms(
    event: EventRecord, by: str, at: datetime | None, within_s: float | None = None
) -> Terms:
    since = max([event.due, at or event.due, *(step.until for step in event.steps)])
    target_w = event.target_w or 0.0
    return Terms(event.revision, event.request, event.start, target_w, by, at, since, within_s)


class TermsHistory:
    """An event can have a thousand sets, so only those that are asked for are made into views."""

    def __init__(self, event: EventRecord) -> None:
        self._event = event
        self._every = [] if event.target_w is None else all_terms(event)
        self._until = _ends(self._every, event)
        self._within_s = _deadlines(self._every, event.due)

    def __len__(self) -> int:
        return len(self._every)

    def views(self, indexes: Iterable[int]) -> list[views.TermsView]:
        event, every = self._event, self._every
        return [_view(every[at], event, self._until[at], self._within_s[at]) for at in indexes]

    def eased_by(self) -> list[str]:
        """Only others' sets can ease, so it looks at those, the ones before them, and the last."""
        event, every = self._event, self._every
        others = [at for at, terms in enumerate(every) if terms.changed_by != event.submitted_by]
        telling = {*others, *(at - 1 for at in others if at), len(every) - 1} if others else ()
        return eased_by(event, self.views(sorted(telling)))


def eased_by(event: EventRecord | views.EventView, every: list[views.TermsView]) -> list[str]:
    """Those who made the event give less than its submitter had last asked for."""
    names, asked = [], next(iter(every), None)
    for terms in () if event.reserve else every[1:]:  # A firing's follow the frequency.
        if terms.changed_by == event.submitted_by:
            asked = terms
        elif asked and _gives_less(terms, asked) and (terms.since or terms is every[-1]):
            names.append(terms.changed_by or "someone unrecorded")
    if event.cancelled_by not in (None, "", event.submitted_by):
        names.append(str(event.cancelled_by))
    return list(dict.fromkeys(names))


def _gives_less(terms: views.TermsView, asked: views.TermsView) -> bool:
    (due, end), (asked_due, asked_end) = _window(terms), _window(asked)
    return terms.owed_mw > asked.owed_mw or due > asked_due or end < asked_end


def _window(terms: views.TermsView) -> tuple[datetime, datetime]:
    due = terms.start + timedelta(seconds=terms.request.deadline_s)
    return due, due + timedelta(seconds=terms.request.hold_s)


def _ends(every: list[Terms], event: EventRecord) -> list[datetime]:
    """A set rules until a later one does, and never if it was replaced before its window opened."""
    ends, due, until = [], event.due, event.end
    for terms in reversed(every):
        ends.append(until)
        replaces_all = terms.changed_at is not None and terms.changed_at < due
        until = due if replaces_all else min(until, terms.since)
    return ends[::-1]


def _deadlines(every: list[Terms], due: datetime) -> list[float | None]:
    """An amendment that leaves the target as it was also leaves the time by which it applies."""
    deadlines: list[float | None] = []
    within_s = target_w = None
    for terms in every:
        if terms.changed_at is None or terms.changed_at < due:
            within_s = None
        elif terms.within_s is not None or terms.target_w != target_w:
            within_s = terms.within_s
        target_w = terms.target_w
        deadlines.append(within_s)
    return deadlines


def _view(
    terms: Terms, event: EventRecord, until: datetime, within_s: float | None
) -> views.TermsView:
    ruled = max(terms.since, event.due) < until
    follows_load = terms.request.drop_mw and terms.start == event.start
    fallen_w = (event.fallen_w or 0.0) if follows_load else 0.0
    return views.TermsView(
        revision=terms.revision,
        request=terms.request,
        start=terms.start,
        target_mw=terms.target_w / 1e6,
        owed_mw=(terms.target_w - fallen_w) / 1e6,
        changed_by=terms.changed_by,
        changed_at=terms.changed_at,
        since=max(terms.since, event.due) if ruled else None,
        until=until if ruled else None,
        within_s=within_s,
        attempt=terms.attempt,
    )
