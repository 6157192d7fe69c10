"""Completing events' timelines from later entries, and summing them for the metrics."""

from bisect import bisect_left
from collections.abc import Iterator

from msgspec.structs import asdict, replace

from wattlease.ledger.entries import EventsTimed, EventWatched
from wattlease.ledger.figures import counted_from_w
from wattlease.ledger.records import EventRecord, State
from wattlease.model.site import TARGET_SLACK
from wattlease.model.timeline import BACK_SHARE, BUCKETS_S, EventTimes, Histogram, Phase, Timeline


def note_times(state: State, timed: EventsTimed) -> None:
    for name, later in timed.timelines.items():
        if (event := state.events.get(name)) and event.timeline:
            known = {field: value for field, value in asdict(later).items() if value is not None}
            _change(state.event_times, event, event.timeline, replace(event.timeline, **known))


def note_power(times: EventTimes, event: EventRecord, watched: EventWatched) -> None:
    """From the same samples as the verdict, so that a new leader need remember nothing."""
    if (timeline := event.timeline) is None or event.end <= event.due:
        return
    received_s, end_s = event.offset_s(timeline.received), event.offset_s(event.end)
    reached_s, back_s = timeline.reached_s, timeline.back_s
    if reached_s is None:
        since_s = max(event.offset_s(event.start), received_s)
        most_w = event.owed_at_w(event.due) * (1 + TARGET_SLACK)
        under = (x.offset_s for x in watched.points if x.power_w <= most_w)
        reached_s = next((round(x - received_s, 3) for x in under if since_s <= x <= end_s), None)
    if back_s is None:
        from_w = counted_from_w(event)
        least_w = from_w - (1 - BACK_SHARE) * (from_w - event.owed_w)
        backs_s = [
            x.offset_s for x in watched.points if x.offset_s > end_s and x.power_w >= least_w
        ]
        if watched.recovery_s is not None:  # Load that ended in the window never comes back.
            backs_s.append(end_s + watched.recovery_s)
        back_s = round(min(backs_s) - received_s, 3) if backs_s else None
    if (reached_s, back_s) != (timeline.reached_s, timeline.back_s):
        _change(times, event, timeline, replace(timeline, reached_s=reached_s, back_s=back_s))


def _change(times: EventTimes, event: EventRecord, old: Timeline, new: Timeline) -> None:
    """Each time is counted once: when the log first has it."""
    event.timeline, counted = new, dict(_phases(event, old))
    for phase, span_s in _phases(event, new):
        if span_s is not None and counted.get(phase) is None:
            histogram = times.phases.setdefault(phase, Histogram.empty())
            histogram.counts[bisect_left(BUCKETS_S, span_s)] += 1
            histogram.total_s += max(span_s, 0.0)
    if old.logged_s is None and new.logged_s is not None and new.longest:
        times.longest[new.longest] = times.longest.get(new.longest, 0) + 1
        for cause, span_s in (new.waits_s or {}).items():
            times.waits_s[cause] = times.waits_s.get(cause, 0.0) + span_s


def _phases(event: EventRecord, timeline: Timeline) -> Iterator[tuple[Phase, float | None]]:
    """A booked event's notice and an event's window are no delay, so neither is in any of these."""
    if timeline.logged_s is not None:
        yield "taken", timeline.taken_s
        yield "judged", timeline.judged_s
        yield "ordered", None if timeline.confirmed_s is None else timeline.ordered_s
        yield "confirmed", timeline.confirmed_s
        yield "stored", timeline.stored_s
        yield "refused" if event.target_w is None else "accepted", timeline.logged_s
    if (servers := timeline.servers) and (ordered_s := timeline.ordered_s) is not None:
        yield "half_confirmed", _after(servers.half_s, ordered_s)
        yield "most_confirmed", _after(servers.most_s, ordered_s)
        yield "all_confirmed", _after(servers.all_s, ordered_s)
    start_s, end_s = ((x - timeline.received).total_seconds() for x in (event.start, event.end))
    yield "reached", _after(timeline.reached_s, start_s)
    yield "back", _after(timeline.back_s, end_s)


def _after(at_s: float | None, since_s: float) -> float | None:
    return None if at_s is None else at_s - since_s
