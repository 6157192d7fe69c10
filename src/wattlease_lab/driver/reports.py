"""Two reports for each of a drill's events: by the plant's meter, and the cluster's own."""

from collections.abc import Mapping
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from wattlease.api.errors import ApiError
from wattlease.client.asynchronous import AsyncClient
from wattlease.ledger.overlaps import Claimant, shared
from wattlease.model.api import MAX_PAGE, EventRequest
from wattlease.model.views import EventState, EventView, Sample, Trace, Verdict
from wattlease.reports.event_report import PARTS, EventReport
from wattlease.security.profile import Profile
from wattlease_lab.checks import targets
from wattlease_lab.checks.baseline import BASELINE_S
from wattlease_lab.checks.windows import Exchange, exchanges
from wattlease_lab.record import DrillRecord, Feed, Floats, MeterTrace

FOLDER = "reports"
OWN_FOLDER = "cluster"
SOURCE = "the simulated plant's own meter"
FETCH_S = 2.0


async def fetch_traces(profile: Profile) -> dict[str, Trace]:
    """The cluster's own account of each event, for as many as it can still give."""
    traces = {}
    async with AsyncClient(profile, timeout_s=FETCH_S) as client:
        try:
            for event in (await client.events(limit=MAX_PAGE)).items:
                traces[event.id] = await client.trace(event.id)
        except ApiError as error:
            # A drill may end with its controllers dead.
            if error.code != "unavailable":
                raise
    return traces


def write_reports(
    record: DrillRecord, zero: datetime, traces: Mapping[str, Trace], out: Path
) -> None:
    """`zero` is the calendar time of the record's time 0."""
    for stale in (out / FOLDER).rglob("*"):
        if stale.name.endswith(tuple(PARTS)):
            stale.unlink()
    for trace in traces.values():
        EventReport(trace).write(out / FOLDER / OWN_FOLDER)
    events = exchanges(record.history)
    shared_mw = _shared_mw(record.meter, [event for event in events if event.accepted])
    for event in events:
        own = traces.get(event.sent.id)
        view = _view(record.meter, event, zero)
        samples = _samples(record.meter, event, zero, shared_mw.get(event.sent.id))
        told = own or Trace(view, [], [], complete=False, site_meter=True)
        trace = replace(told, event=view, samples=samples, site_meter=True, figures=None)
        EventReport(trace, SOURCE).write(out / FOLDER)


def _shared_mw(meter: MeterTrace, events: list[Exchange]) -> dict[str, Floats]:
    """By event, at each of the meter's samples: the part of its drop that others claim."""
    claimants = []
    for event in events:
        scope, from_mw = event.sent.scope, event.answer.baseline_mw - event.answer.fallen_mw
        inside = (event.due_s <= meter.t_s) & (meter.t_s <= event.end_s)
        drop_mw = from_mw - meter.power_w(scope) / 1e6
        owed_drop_mw = np.where(inside, from_mw - event.owed_mw, np.nan)
        feeds = (x.sent.scope for x in events if scope in x.feed_halls)
        name = None if scope is None else str(scope)
        claimants.append(Claimant(name, drop_mw, owed_drop_mw, tuple({*map(str, feeds)})))
    return {event.sent.id: mw for event, mw in zip(events, shared(claimants), strict=True)}


def _samples(
    meter: MeterTrace, event: Exchange, zero: datetime, shared_mw: Floats | None
) -> list[Sample]:
    end_s = event.end_s if event.accepted else event.sent.t_s
    back_s = meter.recovery_s(end_s)
    until_s = float("inf") if back_s is None else end_s + back_s + BASELINE_S
    span = meter.between(event.sent.t_s - BASELINE_S, until_s)
    columns = span.t_s.tolist(), span.power_w(event.sent.scope).tolist(), span.work_share.tolist()
    claimed_mw = 0 * span.t_s if shared_mw is None else np.interp(span.t_s, meter.t_s, shared_mw)
    return [
        Sample(zero + timedelta(seconds=t_s), power_w / 1e6, 0.0, share, claimed)
        for t_s, power_w, share, claimed in zip(*columns, claimed_mw.tolist(), strict=True)
    ]


def _view(meter: MeterTrace, event: Exchange, zero: datetime) -> EventView:
    sent, answer = event.sent, event.answer
    hall = None if sent.hall is None else str(sent.hall)
    feed = None if sent.feed is None else Feed(sent.feed).name
    start, due, end = (
        zero + timedelta(seconds=t_s) for t_s in (sent.start_s, event.due_s, event.end_s)
    )
    state = _state(event, float(meter.t_s[-1]))
    return EventView(
        id=sent.id,
        request=EventRequest(
            sent.id,
            sent.deadline_s,
            sent.hold_s,
            sent.drop_mw,
            sent.limit_mw,
            start,
            hall,
            scope=feed,
        ),
        result=answer.result,
        state=state,
        baseline_mw=answer.baseline_mw,
        target_mw=answer.target_mw,
        feasible_mw=answer.feasible_mw,
        reason=answer.reason,
        start=start,
        due=due,
        end=end if end > due else due + timedelta(seconds=sent.hold_s),
        submitted_by="the drill",
        cancelled_by="the drill" if state == "cancelled" else None,
        verdict=_verdict(meter, event, state),
        fallen_mw=answer.fallen_mw,
        fell_short=_fell_short(meter, event, state),
        cancelled_at=end if state == "cancelled" else None,
    )


def _state(event: Exchange, last_s: float) -> EventState:
    if not event.accepted:
        return "refused"
    if event.end_s <= last_s:
        return "cancelled" if event.end_s == event.cancelled_s else "ended"
    if event.due_s <= last_s:
        return "holding"
    return "shedding" if event.sent.start_s <= last_s else "booked"


def _fell_short(meter: MeterTrace, event: Exchange, state: EventState) -> bool:
    over = state in ("ended", "cancelled") and len(targets.window(meter, event)) > 0
    return over and targets.mean_mw(meter, event) > event.owed_mw


def _verdict(meter: MeterTrace, event: Exchange, state: EventState) -> Verdict:
    if not event.accepted or not len(targets.window(meter, event)):
        return "none"
    taken_s = targets.time_to_target_s(meter, event)
    if taken_s is None or taken_s > event.sent.deadline_s or _fell_short(meter, event, state):
        return "missed"
    return "pending" if state == "holding" else "kept"
