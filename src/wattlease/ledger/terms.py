"""Every set of terms that an event has had, and the part of its window that each ruled."""

from datetime import datetime, timedelta
from itertools import accumulate

from msgspec.structs import replace

from wattlease.ledger.records import EventRecord, Terms
from wattlease.model import views


def all_terms(event: EventRecord) -> list[Terms]:
    """Oldest first. Of an event amended in format 2, only the first and the last are known."""
    if event.terms:
        return event.terms
    request = event.first_request or event.request
    start = (request.start or event.origin) if event.revision else event.start
    due = start + timedelta(seconds=request.deadline_s)
    target_w = request.target_w(event.baseline_w)
    first = Terms(0, request, start, target_w, event.submitted_by, event.asked_at, due)
    return [first, newest_terms(event, "", None)] if event.revision else [first]


def newest_terms(
    event: EventRecord, by: str, at: datetime | None, within_s: float | None = None
) -> Terms:
    since = max([event.due, at or event.due, *(step.until for step in event.steps)])
    target_w = event.target_w or 0.0
    return Terms(event.revision, event.request, event.start, target_w, by, at, since, within_s)


def terms_views(event: EventRecord) -> list[views.TermsView]:
    """A set rules until a later one does, and never if it was replaced before its window opened."""
    if event.target_w is None:
        return []
    shown, until = [], event.end
    for terms in reversed(_with_deadlines(event)):
        shown.append(_view(terms, event, until))
        until = min(until, terms.since)
        if terms.changed_at is not None and terms.changed_at < event.due:
            until = event.due
    return shown[::-1]


def _with_deadlines(event: EventRecord) -> list[Terms]:
    """An amendment that leaves the target as it was also leaves the time by which it applies."""

    def inherit(earlier: Terms, terms: Terms) -> Terms:
        same = terms.within_s is None and terms.target_w == earlier.target_w
        inherits = same and _amended_open(earlier, event)
        return replace(terms, within_s=earlier.within_s) if inherits else terms

    return list(accumulate(all_terms(event), inherit))


def _amended_open(terms: Terms, event: EventRecord) -> bool:
    return terms.changed_at is not None and terms.changed_at >= event.due


def _view(terms: Terms, event: EventRecord, until: datetime) -> views.TermsView:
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
        within_s=terms.within_s if _amended_open(terms, event) else None,
        attempt=terms.attempt,
    )
