"""Each baseline, against the true power in the seconds that its event's report says it came from.

The drill's check has to guess when earlier events let go, and holds a few dozen meters to 1%. So
it gives only misses here. This one is wrong only if the baseline is.
"""

from collections.abc import Iterator, Mapping
from math import inf, sqrt

import numpy as np

from wattlease.ledger.records import EventRecord
from wattlease_lab.backends.simulated.commitments import Commitment
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.checks.baseline import BASELINE_S, tolerance
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.firings import firings
from wattlease_lab.record import (
    DrillRecord,
    EventAnswer,
    EventSent,
    FaultLine,
    LimitSent,
    MeterTrace,
    Part,
)

FEW_METERS_ERROR = 0.025
"""Over the root of their number. Two meters keep most of their bias, and some of their noise."""
LAG_S = 1.0
"""The seconds that a baseline names end this long before its last reading came in."""
SLOWED_LOSS = 0.2
"""A throttled job loses at least this share of its speed."""
STEP_SHARE = 0.1
"""Of the load's swings, which one reading a second follows only roughly."""
UNSEEN_S = 3.0
"""Readings lag, and a failover leaves a gap, so this much of a baseline may be from other times."""
EDGE_S = 0.5
NEAR_LIMIT = 1.1
"""Times a small site's power. Under this, its cover for silent servers and failed caps can bind."""
RELEASE_S = 6.0
"""A scope counts as held until its last caps, which no longer slow any job, have been lifted."""

Span = tuple[float, float]


def check(
    plan: SimPlan,
    record: DrillRecord,
    logged: Mapping[str, EventRecord],
    commitments: list[Commitment],
) -> Iterator[Finding]:
    metered_wrongly = plan.site_meter is not None and plan.site_meter.fault is not None
    for sent in record.lines(EventSent):
        event = logged.get(sent.id)
        if event is None:
            continue
        if not event.baseline_periods:
            yield from _check_unnamed(record, sent, event)
            continue
        spans = _spans(sent, event)
        earlier = [
            x for x in commitments if x.sent.id != sent.id and x.sent.t_s < sent.t_s + UNSEEN_S
        ]
        problems = [_held_meanwhile(plan, sent, spans, earlier)]
        if sent.t_s < _first_other_s(plan, record):
            problems.append(_stale(sent, spans, record, earlier, event))
        problems.append(_too_wide(plan, record, sent, spans, event))
        if not (metered_wrongly and sent.scope is None):
            problems.append(_off(plan, record, sent, spans, event))
        yield from (Finding("target", f"{sent.id}: its baseline {x}") for x in problems if x)


def _check_unnamed(record: DrillRecord, sent: EventSent, event: EventRecord) -> Iterator[Finding]:
    """Only a baseline that the grid gave, or from which nothing was sold, may name no seconds."""
    sold = any(x.id == sent.id and x.result == "accepted" for x in record.lines(EventAnswer))
    if sold and sent.drop_mw and event.request.baseline_mw is None:
        stated = f"{event.baseline_w / 1e6:.6g} MW"
        yield Finding("target", f"{sent.id}: its baseline of {stated} rests on no measured second")


def _first_other_s(plan: SimPlan, record: DrillRecord) -> float:
    """When a firing, a sale or a schedule may first have held the site down."""
    times_s = [each.at_s for each in firings(record)] + [x.at_s for x in plan.contracts.sales]
    times_s += (each.revisions[0].at_s for each in plan.contracts.schedules)
    return min(times_s, default=inf)


def _spans(sent: EventSent, event: EventRecord) -> list[Span]:
    start = event.terms[0].start if event.terms else event.start
    return [
        (
            sent.start_s + (period.since - start).total_seconds(),
            sent.start_s + (period.until - start).total_seconds(),
        )
        for period in event.baseline_periods
    ]


def _halls(plan: SimPlan, sent: EventSent) -> set[int]:
    if sent.feed is not None:
        return set(plan.scenario.feeds[sent.feed].halls)
    return set(range(plan.scenario.site.halls)) if sent.hall is None else {sent.hall}


def _held_meanwhile(
    plan: SimPlan, sent: EventSent, spans: list[Span], earlier: list[Commitment]
) -> str | None:
    for other in earlier:
        if _halls(plan, sent).isdisjoint(_halls(plan, other.sent)):
            continue
        for from_s, to_s, target_mw in other.spans():
            overlap_s = sum(max(min(to_s, b) - max(from_s, a), 0.0) for a, b in spans)
            if overlap_s > EDGE_S and target_mw < other.answer.baseline_mw:
                return f"takes {overlap_s:.1f} s from the window of {other.sent.id}"
    return None


def _stale(
    sent: EventSent,
    spans: list[Span],
    record: DrillRecord,
    earlier: list[Commitment],
    event: EventRecord,
) -> str | None:
    """A request that is shed for and then refused holds its scope too, so only the first counts.

    If the newest seconds were not recorded, its range must hold the truth about them.
    """
    least_w, most_w = event.baseline_range_w or (inf, inf)
    newest_w = record.meter.between(sent.t_s - BASELINE_S, sent.t_s).power_w(sent.scope)
    if len(newest_w) and least_w <= newest_w.mean() <= most_w:
        return None
    first = not earlier and all(x.t_s >= sent.t_s for x in record.lines(EventSent))
    fresh_s = sent.t_s - BASELINE_S - UNSEEN_S - LAG_S
    if first and spans[0][0] < fresh_s and not was_limited(record, fresh_s, sent.t_s):
        return f"goes back to {spans[0][0]:.1f} s, though nothing was held down"
    return None


def was_limited(record: DrillRecord, from_s: float, to_s: float) -> bool:
    """Whether a standing limit can have held the site down between these times.

    It must have come near the site's power. It must also still have been there, or jobs must still
    have been slowed, shortly before `from_s` or later.
    """
    limits = [limit for limit in record.lines(LimitSent) if limit.t_s < to_s]
    near_w = NEAR_LIMIT * record.meter.between(-inf, to_s).power_w().max(initial=0)
    ends_s = [*(limit.t_s for limit in limits), to_s][1:]
    lifted_s = [s for x, s in zip(limits, ends_s, strict=True) if x.sent_mw * 1e6 < near_w]
    if not lifted_s:
        return False
    slowed = (record.meter.between(from_s - RELEASE_S, to_s).work_share < 1 - 1e-6).any()
    return lifted_s[-1] > from_s - RELEASE_S or bool(slowed)


def _off(
    plan: SimPlan, record: DrillRecord, sent: EventSent, spans: list[Span], event: EventRecord
) -> str | None:
    servers = plan.scenario.servers * len(_halls(plan, sent)) // plan.scenario.site.halls
    range_w = event.baseline_range_w or (event.baseline_w, event.baseline_w)
    return off_the_truth(record.meter, sent.scope, servers, spans, range_w)


def off_the_truth(
    meter: MeterTrace,
    part: Part,
    servers: int,
    spans: list[Span],
    range_w: tuple[float, float],
) -> str | None:
    inside, around = (
        np.concatenate([meter.between(a - by_s, b).power_w(part) for a, b in spans])
        for by_s in (0.0, UNSEEN_S)
    )
    if not len(inside):
        return None
    true_w = float(inside.mean())
    error = max(tolerance(servers), min(FEW_METERS_ERROR / sqrt(max(servers, 1)), 0.02))
    step_w = float(np.ptp(around)) * STEP_SHARE
    least_w, most_w = range_w
    if not least_w - step_w - error * true_w <= true_w <= most_w + step_w + error * true_w:
        stated = f"{least_w / 1e6:.6g} to {most_w / 1e6:.6g} MW"
        return f"is {stated}, and the true one {true_w / 1e6:.6g} MW"
    return None


def _too_wide(
    plan: SimPlan, record: DrillRecord, sent: EventSent, spans: list[Span], event: EventRecord
) -> str | None:
    """Any range would hold the truth if it were wide enough, so each watt of it needs a cause.

    Only faults of single servers say how many were unread. One more may be between two reports.
    Load that truly moved, and jobs that were truly slowed, explain the rest.
    """
    faults = [fault for fault in record.lines(FaultLine) if fault.t_s < sent.t_s + UNSEEN_S]
    others = any(fault.target != "agent" for fault in faults)
    others |= any(fault.at_s < sent.t_s + UNSEEN_S for fault in plan.sim_faults)
    if others or event.baseline_range_w is None:
        return None
    unread = len({name for fault in faults for name in fault.names}) + 1
    least_w, most_w = event.baseline_range_w
    around = record.meter.between(spans[0][0] - UNSEEN_S, spans[-1][1] + UNSEEN_S)
    moved_w = 2 * STEP_SHARE * float(np.ptp(around.power_w(sent.scope))) if len(around) else 0.0
    named = [record.meter.between(a, b + LAG_S).work_share for a, b in spans]
    slowed = (
        plan.scenario.servers
        * float(np.sum(1 - np.concatenate(named)))
        / max(sum(map(len, named)), 1)
    )
    peak_w = max(kind.peak_w for kind in plan.scenario.server_types)
    if most_w - least_w > moved_w + (unread + slowed / SLOWED_LOSS) * peak_w:
        return f"has a range of {(most_w - least_w) / 1e6:.6g} MW, with {unread - 1} servers hit"
    return None
