"""What an event becomes under an amendment, before anyone asks whether that can be kept."""

from datetime import datetime, timedelta

from msgspec.structs import replace

from wattlease.ledger.records import EventRecord, Step
from wattlease.model.api import AmendEvent, EventRequest, ProblemError

LEAST_HOLD_S = 1e-3


def is_repeat(amendment: AmendEvent, event: EventRecord, now: datetime) -> bool:
    """Whether this is the amendment that made the event what it is."""
    if amendment.revision != event.revision:
        return False
    again = _terms(event.request, amendment)
    # A hold that had already passed was cut off at the time of asking.
    ended = again.hold_s < event.request.hold_s and event.end <= now + timedelta(
        seconds=LEAST_HOLD_S
    )
    return (replace(again, hold_s=event.request.hold_s) if ended else again) == event.request


def amended(old: EventRecord, amendment: AmendEvent, now: datetime) -> EventRecord:
    name = old.request.id
    if old.target_w is None or old.cancelled_at is not None or old.closed or now >= old.end:
        state = "refused" if old.target_w is None else "cancelled" if old.cancelled_at else "over"
        raise ProblemError("conflict", f"event {name!r} is {state}, so it cannot be amended")
    if amendment.revision != old.revision + 1:
        raise ProblemError(
            "conflict", f"event {name!r} is at revision {old.revision}: read it, and amend that"
        )
    request = _terms(old.request, amendment)
    target_w = (request.limit_mw or 0) * 1e6 or old.baseline_w - (request.drop_mw or 0) * 1e6
    new = replace(old, request=request, revision=amendment.revision, target_w=target_w)
    new.start = amendment.start or old.start
    if now < old.due:
        if new.start != old.start and new.start > now and not request.baseline_mw:
            new.fallen_w = None
        return new
    if new.due != old.due or new.start != old.start:
        raise ProblemError("conflict", f"the window of {name!r} is open, so it cannot be moved")
    open_s = max((now - old.due).total_seconds(), LEAST_HOLD_S)
    new.request = replace(request, hold_s=max(request.hold_s, open_s))
    new.steps = _steps(old, new, now, amendment.within_s)
    if asks_more(old, new) and new.steps[-1].until >= new.end:
        raise ProblemError("invalid", "the window ends before the deeper target would apply")
    return new


def _terms(request: EventRequest, amendment: AmendEvent) -> EventRequest:
    if amendment.drop_mw or amendment.limit_mw:
        request = replace(request, drop_mw=amendment.drop_mw, limit_mw=amendment.limit_mw)
    return replace(
        request,
        hold_s=amendment.hold_s or request.hold_s,
        start=amendment.start or request.start,
        deadline_s=amendment.deadline_s or request.deadline_s,
    )


def asks_more(old: EventRecord, new: EventRecord) -> bool:
    """Whether the newest target is owed sooner, or is deeper, than any that was promised."""
    since = new.steps[-1].until if new.steps else new.due
    then_w = next((step.owed_w for step in old.steps if step.until > since), old.owed_w)
    return new.due != old.due or new.owed_w < then_w


def _steps(old: EventRecord, new: EventRecord, now: datetime, within_s: float | None) -> list[Step]:
    """What was owed until now stands. From now on no part is deeper than the new target."""
    if new.owed_w == old.owed_w and within_s is None:
        return old.steps
    applies_at = now + timedelta(seconds=within_s or new.request.deadline_s)
    if within_s is None and new.owed_w > old.owed_w:
        applies_at = old.end
    steps = []
    for since, until, owed_w in old.spans():
        if since <= now:
            steps.append(Step(min(until, now), owed_w))
        if until > now and since < applies_at and owed_w > new.owed_w:
            steps.append(Step(applies_at if until == old.end else min(until, applies_at), owed_w))
    return steps
