"""Stated baselines, against the scope's true mean over the last ten free seconds."""

from collections.abc import Iterator
from math import inf

import numpy as np

from wattlease.api.report_arithmetic import RECOVERED_SHARE
from wattlease.drill.checks.findings import Finding, Terms
from wattlease.drill.checks.windows import Exchange, exchanges
from wattlease.drill.record import Meter, Record

BASELINE_S = 10.0
_PLATEAU_S = 3
_PLATEAU_RISE = 0.0005


def tolerance(servers: int) -> float:
    return 0.01 if servers < 1000 else 0.005


def true_baselines_mw(record: Record) -> dict[str, float]:
    """By event id. An event with no free sample before it is left out."""
    events = exchanges(record.history)
    held = [(event, _held_span(record.meter, event)) for event in events if event.accepted]
    baselines = {}
    for event in events:
        spans = [
            span
            for earlier, span in held
            if earlier.sent.t_s < event.sent.t_s and earlier.shares_scope(event.sent.hall)
        ]
        mean_w = _free_mean_w(record.meter.between(-inf, event.sent.t_s), event.sent.hall, spans)
        if mean_w is not None:
            baselines[event.sent.id] = mean_w / 1e6
    return baselines


def _free_mean_w(meter: Meter, hall: int | None, held: list[tuple[float, float]]) -> float | None:
    lasts_s = np.diff(meter.t_s, append=meter.t_s[-1:])
    for from_s, to_s in held:
        lasts_s[(meter.t_s >= from_s) & (meter.t_s < to_s)] = 0
    lasts_s[np.cumsum(lasts_s[::-1])[::-1] > BASELINE_S + 1e-6] = 0
    return float(np.average(meter.power_w(hall), weights=lasts_s)) if lasts_s.any() else None


def _held_span(meter: Meter, event: Exchange) -> tuple[float, float]:
    """From when an event took the scope down until the scope had ramped back."""
    from_s = _shedding_began_s(meter, event)
    return (from_s, _ramp_ended_s(meter, from_s, event.end_s)) if from_s < event.end_s else (0, 0)


def _shedding_began_s(meter: Meter, event: Exchange) -> float:
    """Its start, or earlier if work was already held back then, as for a booked event."""
    start_s = event.sent.start_s
    notice = meter.between(event.sent.t_s, min(start_s, event.end_s))
    if len(notice) < 2:
        return start_s
    free = np.flatnonzero(notice.work_share >= notice.work_share[0] * RECOVERED_SHARE)
    return start_s if free[-1] == len(notice) - 1 else float(notice.t_s[free[-1]])


def _ramp_ended_s(meter: Meter, from_s: float, end_s: float) -> float:
    """When work is back and has stopped rising.

    The last 1% of work is the cheapest power, so recovery alone would call the ramp over too
    soon. A fault can keep work under 99% for good, so half of the way back is enough.
    """
    held = meter.between(from_s, end_s).work_share
    back = min(RECOVERED_SHARE, (float(held[-1]) + 1) / 2) if len(held) else RECOVERED_SHARE
    for at_s in np.arange(end_s, meter.t_s[-1], 1.0):
        level, *later = (_share(meter, at_s + ahead_s) for ahead_s in range(_PLATEAU_S + 1))
        if level >= back and max(later) <= level + _PLATEAU_RISE:
            return float(at_s)
    return inf


def _share(meter: Meter, at_s: float) -> float:
    # The best sample of a second, since routine checkpoints dent the others.
    return float(meter.between(at_s - 1, at_s).work_share.max(initial=0.0))


def check(record: Record, terms: Terms) -> Iterator[Finding]:
    true_mw = true_baselines_mw(record)
    for event in exchanges(record.history):
        name, stated_mw = event.sent.id, event.answer.baseline_mw
        if name not in true_mw:
            yield Finding("incomplete", f"{name}: the meter has no free second before the request")
        elif abs(stated_mw - true_mw[name]) > tolerance(terms.servers) * true_mw[name]:
            yield Finding(
                "baseline",
                f"{name}: the stated baseline is {stated_mw:.6g} MW and the true one "
                f"{true_mw[name]:.6g} MW, more than {tolerance(terms.servers):.1%} apart",
            )
