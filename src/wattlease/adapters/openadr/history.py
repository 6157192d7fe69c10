"""What the log tells of an event's past: what stood before a change, and what others have done."""

from collections.abc import Collection, Container, Iterable, Mapping
from datetime import datetime, timedelta

from msgspec.structs import replace

from wattlease.adapters.openadr import parts
from wattlease.adapters.openadr.signals import SignalStep
from wattlease.adapters.openadr.windows import RampPeriod, Window
from wattlease.model.views import EventView, Target

Parts = Mapping[str, EventView]
"""One event's parts, by their ids."""


def whole(logged: Iterable[EventView]) -> set[int]:
    """The modifications whose last part went in."""
    labels = [parts.label(part) for part in logged if part.result == "accepted"]
    return {label.modification for label in labels if label.last}


def before(modification: int, log: Parts, now: datetime) -> list[EventView]:
    """The live parts as they were until this modification was first taken up.

    Parts go in in order, so those of the one before count only if its last is there.
    An older one's may have been taken over since.
    """
    left_out = {modification} | ({modification - 1} - whole(log.values()))
    live = parts.live(log.values(), now)
    return [
        _undone(it, modification) for it in live if parts.label(it).modification not in left_out
    ]


def _undone(part: EventView, modification: int) -> EventView:
    earlier = [terms for terms in part.terms if parts.made_for(terms) != modification]
    if not earlier or (terms := earlier[-1]).revision == part.revision:
        return part
    due = since = terms.start + timedelta(seconds=terms.request.deadline_s)
    end = due + timedelta(seconds=terms.request.hold_s)
    if terms.changed_at and terms.within_s:
        since = terms.changed_at + timedelta(seconds=terms.within_s)
    times = {"start": terms.start, "due": due, "end": end}
    return replace(
        part, request=terms.request, targets=[Target(since, end, terms.owed_mw)], **times
    )


def window_of(part: EventView, end: datetime) -> Window:
    """The window that the part stands for, up to `end`."""
    request, end = part.request, min(end, part.end)
    step = SignalStep(0, part.due, end, request.drop_mw, request.limit_mw, request.baseline_mw)
    due = max([part.due, *(target.since for target in part.targets if target.since < end)])
    return Window(step, request.hall, RampPeriod(part.start, due), part.due - part.start, owed=True)


def reach(part: EventView) -> datetime:
    """The latest end that it has ever had, and so could have again in a restored log."""
    ends = (
        terms.start + timedelta(seconds=terms.request.deadline_s + terms.request.hold_s)
        for terms in part.terms
    )
    return max([part.end, *ends])


def has_drifted(seen: Parts, log: Parts, now: datetime) -> bool:
    """Whether the log has gone back, as in a restore, or a late call of ours has reached it."""
    if any(part.id not in seen for part in parts.live(log.values(), now)):
        return True
    return any(_differs(was, log.get(id)) for id, was in seen.items() if reach(was) > now)


def _differs(was: EventView, part: EventView | None) -> bool:
    if part is None or (was.state == "cancelled" and part.state != "cancelled"):
        return True
    if part.revision > was.revision:
        return any(
            parts.made_for(it) is not None for it in part.terms if it.revision > was.revision
        )
    return (part.revision, part.request) != (was.revision, was.request)


def cancelled_by_staff(log: Parts, ours: Container[str], untouched: Container[str]) -> str | None:
    """A part that was cancelled under a name that is not the adapter's, or while we did nothing."""
    names = _own_names(log.values())
    for part in log.values():
        if part.state != "cancelled" or part.id in ours:
            continue
        theirs = part.cancelled_by not in names or part.id in untouched
        if theirs and not _was_replaced(part, log.values()):
            return part.id
    return None


def _own_names(logged: Collection[EventView]) -> set[str]:
    """Our name changes with our token."""
    amended = (terms for part in logged for terms in part.terms)
    signed = {terms.changed_by for terms in amended if parts.made_for(terms) is not None}
    return signed | {part.submitted_by for part in logged}


def _was_replaced(part: EventView, logged: Iterable[EventView]) -> bool:
    """Whether a later modification has promised the rest of its time anew."""
    modification = parts.label(part).modification
    end = part.due + timedelta(seconds=part.request.hold_s)
    return any(
        parts.label(other).modification > modification and other.due < end and part.due < other.end
        for other in logged
        if other.state not in ("refused", "cancelled")
    )


def eased_since(standing: Iterable[EventView], log: Parts) -> str | None:
    for was in standing:
        part = log.get(was.id, was)
        shallower = (part.target_mw or 0) > (was.target_mw or 0)
        if part.revision > was.revision and (shallower or part.end < was.end or part.due > was.due):
            return part.id
    return None
