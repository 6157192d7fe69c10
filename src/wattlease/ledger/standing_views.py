"""Standing limits as clients see them, from the ledger alone."""

from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from math import inf, isfinite

from wattlease.ledger.limit_rows import LimitRow, oldest_first
from wattlease.ledger.limit_steps import split
from wattlease.ledger.standing import StandingRecord, TakenLimit
from wattlease.model.findings import Verdict
from wattlease.model.standing_views import (
    LimitSpan,
    LimitView,
    StandingLimitView,
    StandingState,
    StatedLimit,
)
from wattlease.model.tree import Where


def standing_view(
    record: StandingRecord, at: datetime, reach_w: float | None = None
) -> StandingLimitView:
    request, at_s, live = record.request, at.timestamp(), record.is_live(at)
    begun, _ = split(record.steps_at(at_s), at_s)
    verdict = _verdict(record.total) if record.total else "none"
    return StandingLimitView(
        id=request.id,
        request=request,
        result="accepted" if record.accepted else "refused",
        state=standing_state(record, at),
        feasible_floor_mw=_mw(record.feasible_w),
        reason=record.reason,
        submitted_by=record.submitted_by,
        start=record.start,
        end=record.end,
        cancelled_by=record.cancelled_by,
        latest=limit_view(record, record.latest) if record.latest else None,
        owed_mw=_mw(begun[-1].limit_w) if begun and live else None,
        default_at=_instant(record.default_s) if live and record.default_s < record.end_s else None,
        reach_mw=_mw(reach_w) if live else None,
        taken=record.taken,
        late=record.late,
        verdict="pending" if verdict == "none" and (live or record.steps) else verdict,
        final=record.closed or not record.accepted,
        total=_span(record.total) if record.total else None,
        evidence=record.findings,
        adapter=record.adapter,
        turn=record.next_turn[1] - 1 if live else None,
        plan_number=record.plan_number,
    )


def standing_state(record: StandingRecord, at: datetime) -> StandingState:
    if not record.accepted:
        return "refused"
    if record.cancelled_at is not None:
        return "cancelled"
    if record.closed or not record.is_live(at):
        return "ended"
    return "booked" if at < record.start else "standing"


def limit_view(record: StandingRecord, limit: TakenLimit) -> LimitView:
    return LimitView(
        number=limit.number if limit.number >= 0 else None,
        limit_mw=_mw(limit.limit_w),
        firm_mw=_mw(max(limit.limit_w, record.request.floor_mw * 1e6)),
        taken_at=_instant(limit.at_s),
        due=_instant(limit.due_s),
        set_by=record.set_by,
        by_default=limit.by_default,
        by_plan=limit.by_plan,
    )


def spans_of(record: StandingRecord, since: datetime | None) -> list[LimitSpan]:
    since_s = since.timestamp() if since else -inf
    return [_span(row) for row in oldest_first(record.rows) if row.until_s > since_s]


def stated_limits(
    records: Iterable[StandingRecord], since: datetime, until: datetime
) -> Iterator[StatedLimit]:
    """Those that stood in a month. Each row counts for the month in which it begins."""
    since_s, until_s = since.timestamp(), until.timestamp()
    for record in records:
        if rows := [x for x in oldest_first(record.rows) if since_s <= x.since_s < until_s]:
            request, month = record.request, _span(sum(rows[1:], rows[0]))
            hall, rack, scope = Where.of(request)
            yield StatedLimit(request.id, hall, request.floor_mw, month, rack, scope)


def _span(row: LimitRow) -> LimitSpan:
    return LimitSpan(
        since=_instant(row.since_s),
        until=_instant(row.until_s),
        verdict=_verdict(row),
        limited_s=row.limited_s,
        missed_s=row.missed_s,
        unknown_s=row.unknown_s,
        short_s=row.short_s,
        limit_mw=_mw(row.limit_j / row.limited_s) if row.limited_s else None,
        lowest_limit_mw=_mw(row.lowest_w),
        power_mw=_mw(row.energy_j / row.sampled_s) if row.sampled_s else None,
        worst_excess_mw=_mw(row.excess_w),
        work_share=row.work_s / row.sampled_s if row.sampled_s else None,
    )


def _verdict(row: LimitRow) -> Verdict:
    if row.missed_s:
        return "missed"
    if row.unknown_s:
        return "unknown"
    if row.short_s:
        return "short"
    return "kept" if row.limited_s else "none"


def _mw(power_w: float | None) -> float | None:
    """Rounded far below a watt, so that a limit reads back as it was sent."""
    return round(power_w / 1e6, 12) if power_w is not None and isfinite(power_w) else None


def _instant(unix_s: float) -> datetime:
    return datetime.fromtimestamp(unix_s, UTC)
