"""An event's trace, and the verdict that follows from it."""

from math import ceil, log2

from wattlease.ledger.entries import EventWatched
from wattlease.ledger.records import Event, Point
from wattlease.model.site import TARGET_SLACK

MAX_POINTS = 8000
WHOLE_S = 300.0
UNWATCHED_S = 5.0


def add_points(event: Event, watched: EventWatched) -> None:
    limit_w = (event.target_w or 0.0) * (1 + TARGET_SLACK)
    opens_s = event.request.deadline_s
    closes_s = (event.end - event.start).total_seconds()

    def leaves_gap(from_s: float, to_s: float) -> bool:
        return min(to_s, closes_s) - max(from_s, opens_s) > UNWATCHED_S

    last_s = event.points[-1].offset_s if event.points else float("-inf")
    for point in watched.points:
        if point.offset_s <= last_s:
            continue
        event.unwatched |= leaves_gap(last_s, point.offset_s)
        if opens_s + watched.blur_s <= point.offset_s <= closes_s and point.power_w > limit_w:
            # An excess that is only an estimate proves nothing either way.
            measured = point.power_w - point.estimated_w > limit_w
            event.missed |= measured
            event.unwatched |= not measured
        event.points.append(point)
        last_s = point.offset_s
    if len(event.points) > MAX_POINTS:
        event.points = _thinned(event.points, opens_s, closes_s)
    for job, lost_s in watched.lost_s.items():
        event.lost_s[job] = event.lost_s.get(job, 0.0) + lost_s
    event.site_meter |= watched.site_meter
    event.closed = watched.closed
    event.unwatched |= watched.closed and leaves_gap(last_s, closes_s)


def _thinned(points: list[Point], opens_s: float, closes_s: float) -> list[Point]:
    """Space the middle of a long trace evenly. The shed, the worst point and the newest stay."""
    # A power of two, so that each thinning's grid lies on the last one's.
    step_s = 2 ** ceil(log2((points[-1].offset_s - points[0].offset_s) / (MAX_POINTS / 2)))
    kept = {point.offset_s // step_s: point for point in points}
    shed = [point for point in points if abs(point.offset_s - opens_s) < WHOLE_S]
    window = [point for point in points if opens_s + UNWATCHED_S <= point.offset_s <= closes_s]
    worst = max(window, key=lambda point: point.power_w, default=points[0])
    return sorted({*kept.values(), *shed, worst}, key=lambda point: point.offset_s)
