"""What a site and a fleet both check of an event, and the entry that logs their answer."""

from datetime import datetime, timedelta

from wattlease.ledger.entries import AmendmentRefused, EventAmended, EventAnswered
from wattlease.ledger.records import EventRecord
from wattlease.model.api import MAX_NOTICE_S, ProblemError
from wattlease.model.spoken import watts

LATE_S = 5.0
OUTAGE_S = 900.0
MOST_BASELINE = 2.0
"""Times the most that a scope's servers can draw. Cooling and losses do not double a site."""
OVER_MEANWHILE = "it was cancelled or ended meanwhile"


def check_times(event: EventRecord, calendar: datetime, led_s: float, late: bool = True) -> None:
    """`led_s` is how long the leader has led. With `late`, a deadline long past is an error."""
    if event.start - calendar > timedelta(seconds=MAX_NOTICE_S):
        raise ProblemError("invalid", "start is more than a year away")
    if event.end <= event.due:
        raise ProblemError("invalid", "hold_s must be a microsecond or more")
    late_s = (calendar - event.start).total_seconds() - event.request.deadline_s
    # A request that waited for the cluster is owed an answer. One sent late is a mistake.
    just_back = led_s < 2 * LATE_S
    obeyed_late = event.request.mandatory and calendar < event.end
    if late and not obeyed_late and late_s > (OUTAGE_S if just_back else LATE_S):
        raise ProblemError("invalid", f"the deadline passed {late_s:.0f} s ago: check start")


def check_baseline(baseline_w: float, peak_w: float, scope: str) -> None:
    """A drop from a baseline that is a mistake would be kept by shedding nothing."""
    if baseline_w > MOST_BASELINE * peak_w:
        raise ProblemError(
            "invalid",
            f"the baseline is {watts(baseline_w)}, and the {scope} can draw {watts(peak_w)} at "
            "most: check its unit",
        )


def answer_entry(
    event: EventRecord, attempt: str
) -> EventAnswered | EventAmended | AmendmentRefused:
    """For a new event, or with a revision an amendment. It is refused if it has no target."""
    name = event.request.id
    if not event.revision:
        return EventAnswered(event)
    if event.target_w is None:
        return AmendmentRefused(name, attempt, event.feasible_w or 0.0, event.reason or "")
    terms = event.terms[-1]
    return EventAmended(
        name,
        event.revision,
        event.request,
        event.start,
        event.target_w,
        event.steps,
        terms.changed_at,
        terms.within_s,
        attempt,
        event.stacked_w,
    )
