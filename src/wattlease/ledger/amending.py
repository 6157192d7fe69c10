"""What an event becomes under an amendment, before anyone asks whether that can be kept."""

from collections.abc import Iterable
from datetime import datetime, timedelta

from msgspec.structs import replace

from wattlease.ledger.programmes import OtherProgrammes
from wattlease.ledger.records import EventRecord, Step, attempt_key
from wattlease.ledger.terms import all_terms, newest_terms
from wattlease.model.api import AmendEvent, EventRequest, ProblemError

LEAST_HOLD_S = 1e-3
MOST_TARGETS_TO_COME = 100
"""The leader judges and plans for each as it does for an event."""
REFUSED_BEFORE = "this attempt was refused before"


def is_repeat(amendment: AmendEvent, event: EventRecord) -> bool:
    """Whether this is the amendment that made the event what it is."""
    made = all_terms(event)[-1]
    if amendment.revision != event.revision or (
        event.terms and amendment.within_s != made.within_s
    ):
        return False
    again = _terms(event.request, amendment)
    # A hold that had already passed was cut off at the time of asking.
    if made.changed_at and amendment.may_end:
        again = replace(again, hold_s=max(again.hold_s, _open_s(event, made.changed_at)))
    return again == event.request


def was_overtaken(amendment: AmendEvent, event: EventRecord) -> bool:
    """Whether this very attempt was accepted, and others have been since."""
    earlier = ((terms.revision, terms.attempt) for terms in event.terms[:-1] if terms.attempt)
    return (amendment.revision, amendment.attempt) in earlier


def refusal_of(amendment: AmendEvent, event: EventRecord) -> tuple[float, str] | None:
    """The feasible watts and the reason, if this very attempt was refused."""
    if refusal := event.refusals.get(attempt_key(amendment.revision, amendment.attempt)):
        return refusal
    if amendment.attempt in event.refused_attempts:
        return event.refusals.get(amendment.attempt, (0.0, REFUSED_BEFORE))
    return None


def amended(
    old: EventRecord,
    amendment: AmendEvent,
    actor: str,
    now: datetime,
    live: Iterable[EventRecord] = (),
    sent: datetime | None = None,
) -> EventRecord:
    """`live` has the events on whose programmes its drop may have to be stacked.

    If it was held up, a deeper target's deadline runs from when it was `sent`.
    """
    _check_amendable(old, amendment, now)
    request = _terms(old.request, amendment)
    new = replace(old, request=request, revision=amendment.revision)
    new.start = amendment.start or old.start
    new.stacked_w = OtherProgrammes(request, live, old.position).after_amendment_w(old, new, now)
    new.target_w = request.target_w(old.baseline_w) - new.stacked_w
    if now >= old.due:
        _amend_open(old, new, amendment, now, sent or now)
    new.terms = [*all_terms(old), newest_terms(new, actor, now, amendment.within_s)]
    return new


def _check_amendable(old: EventRecord, amendment: AmendEvent, now: datetime) -> None:
    name = old.request.id
    if old.target_w is None or old.cancelled_at is not None or old.closed or now >= old.end:
        state = "refused" if old.target_w is None else "cancelled" if old.cancelled_at else "over"
        raise ProblemError("conflict", f"event {name!r} is {state}, so it cannot be amended")
    if old.reserve is not None:
        raise ProblemError("conflict", f"{name!r} is a reserve's firing: it can only be cancelled")
    if old.request.mandatory:
        raise ProblemError(
            "conflict", f"{name!r} is a mandatory order: send another, and then cancel this one"
        )
    if old.schedule is not None:
        raise ProblemError(
            "conflict", f"{name!r} is part of the schedule {old.schedule!r}: replace that"
        )
    if amendment.revision != old.revision + 1:
        raise ProblemError(
            "conflict", f"event {name!r} is at revision {old.revision}: read it, and amend that"
        )


def _amend_open(
    old: EventRecord, new: EventRecord, amendment: AmendEvent, now: datetime, sent: datetime
) -> None:
    name, open_s = old.request.id, _open_s(old, now)
    if new.due != old.due or new.start != old.start:
        raise ProblemError("conflict", f"the window of {name!r} is open, so it cannot be moved")
    if new.request.hold_s <= open_s and not amendment.may_end:
        raise ProblemError(
            "conflict",
            f"the window of {name!r} has been open for {open_s:.1f} s, and a hold counts from its "
            "opening, so this would end it now: give a longer hold, or cancel the event",
        )
    new.request = replace(new.request, hold_s=max(new.request.hold_s, open_s))
    new.steps = _steps(old, new, now, sent, amendment.within_s)
    if sum(step.until > now for step in new.steps) > MOST_TARGETS_TO_COME:
        raise ProblemError(
            "over_limit",
            f"{name!r} has {MOST_TARGETS_TO_COME} deeper targets that have yet to apply: wait for "
            "some, or give a shorter within_s",
        )
    if new.steps and new.steps[-1].until >= new.end and new.owed_w < new.spans()[-1][2]:
        raise ProblemError(
            "invalid",
            "the window would end before the deeper target applies: end it later, or give the "
            "amount that is in force too",
        )


def _open_s(event: EventRecord, now: datetime) -> float:
    return max((now - event.due).total_seconds(), LEAST_HOLD_S)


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
    """Whether the newest target is owed at another time, or may be deeper, than was promised."""
    since = new.steps[-1].until if new.steps else new.due
    then_w = next((step.owed_w for step in old.steps if step.until > since), old.owed_w)
    moved = (new.start, new.due) != (old.start, old.due)
    return moved or new.owed_w < then_w


def _steps(
    old: EventRecord, new: EventRecord, now: datetime, sent: datetime, within_s: float | None
) -> list[Step]:
    """What was owed until now stands. From now on no part is deeper than the new target."""
    if new.owed_w == old.owed_w and within_s is None:
        return old.steps
    applies_at = max(sent + timedelta(seconds=within_s or new.request.deadline_s), now)
    if within_s is None and new.owed_w > old.owed_w:
        applies_at = old.end
    if new.stacked_w > old.stacked_w:  # The time that is added has been sold to another programme.
        applies_at = min(applies_at, old.end)
    steps = []
    for since, until, owed_w in old.spans():
        if since <= now:
            steps.append(Step(min(until, now), owed_w))
        if until > now and since < applies_at and owed_w > new.owed_w:
            steps.append(Step(applies_at if until == old.end else min(until, applies_at), owed_w))
    return steps
