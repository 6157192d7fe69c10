"""Schedules as clients see them, from the ledger alone."""

from datetime import datetime

from wattlease.ledger.event_views import event_state, verdict_of
from wattlease.ledger.records import EventRecord, State
from wattlease.ledger.schedules import ScheduleAnswer, ScheduleRecord
from wattlease.model.api import ListSchedules, ProblemError
from wattlease.model.schedule_views import BookedInterval, ScheduleState, ScheduleView
from wattlease.model.views import Page, Verdict

SHOWN_INTERVALS = 1000
INTERVALS_A_PAGE = 10_000
"""A schedule's verdict is read from all its intervals, so a page ends early after so many."""
WORST_FIRST: tuple[Verdict, ...] = ("missed", "pending", "unknown", "kept")


def find_schedule(state: State, name: str) -> ScheduleRecord:
    if (schedule := state.schedules.get(name)) is None:
        raise ProblemError("not_found", f"there is no schedule {name!r}")
    return schedule


def live_intervals(state: State, name: str, at: datetime) -> list[EventRecord]:
    """Those of a schedule that have yet to end."""
    schedule = state.schedules.get(name)
    events = (state.events[each] for each in (schedule.events if schedule else ()))
    return [x for x in events if not x.closed and x.cancelled_at is None and at < x.end]


def schedule_view(
    state: State,
    answer: ScheduleAnswer,
    at: datetime,
    listed: bool = False,
    before: datetime | None = None,
) -> ScheduleView:
    """One answer, with the schedule as it stands now."""
    schedule = state.schedules.get(answer.id) or ScheduleRecord([answer])
    events = [x for name in schedule.events if (x := state.events[name]).due < x.end]
    events.sort(key=lambda event: event.due)
    verdicts = set(map(verdict_of, events))
    asked = [] if listed else [x for x in events if before is None or x.due < before]
    return ScheduleView(
        id=answer.id,
        revision=answer.revision,
        result="refused" if answer.reason else "accepted",
        reason=answer.reason,
        hall=answer.hall,
        rack=answer.rack or None,
        scope=answer.scope or None,
        programme=answer.programme,
        submitted_by=answer.submitted_by,
        state=_state(schedule, events, at)
        if answer.id in state.schedules or answer.reason
        else "booked",
        revision_in_force=schedule.revision_in_force,
        cancelled_by=schedule.cancelled_by,
        verdict=next((each for each in WORST_FIRST if each in verdicts), "none"),
        since=events[0].due if events else None,
        until=events[-1].end if events else None,
        intervals=[] if listed else answer.intervals,
        booked=[_booked(event, at) for event in asked[-SHOWN_INTERVALS:]],
        earlier=max(len(asked) - SHOWN_INTERVALS, 0),
    )


def schedule_page(state: State, request: ListSchedules, at: datetime) -> Page[ScheduleView]:
    newest_first = reversed(state.schedules)
    names = sorted(newest_first, key=lambda x: not live_intervals(state, x, at))
    page, left = Page[ScheduleView]([], len(names)), INTERVALS_A_PAGE
    for schedule in map(state.schedules.__getitem__, names[request.offset :][: request.limit]):
        page.items.append(schedule_view(state, schedule.answers[-1], at, listed=True))
        left -= len(schedule.events)
        if left <= 0 and len(page.items) > 1:  # A client reads pages that overlap by one at least.
            break
    return page


def _state(schedule: ScheduleRecord, events: list[EventRecord], at: datetime) -> ScheduleState:
    if schedule.revision_in_force is None:
        return "refused"
    if schedule.cancelled_at:
        return "cancelled"
    if not events or at >= events[-1].end:
        return "ended"
    return "booked" if at < events[0].due else "running"


def _booked(event: EventRecord, at: datetime) -> BookedInterval:
    figures = event.figures
    return BookedInterval(
        event=event.request.id,
        since=event.due,
        until=event.end,
        baseline_mw=event.baseline_w / 1e6,
        target_mw=event.owed_w / 1e6,
        state=event_state(event, at, acting=False),
        verdict=verdict_of(event),
        mean_mw=figures.mean_mw if figures else None,
        delivered_mwh=figures.delivered_mwh if figures else None,
    )
