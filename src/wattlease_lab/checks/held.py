"""When an event held its scope down, as closely as the meter can tell.

Nothing in a record marks the moment at which shedding begins or a ramp back ends, and jobs and
faults move power too. So each of the two is given as the earliest and the latest that it can be.
"""

from collections import Counter
from collections.abc import Callable
from math import inf
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wattlease_lab.checks.windows import BASELINE_S, Exchange, exchanges
from wattlease_lab.record import (
    RECOVERED_SHARE,
    DrillRecord,
    FaultLine,
    Floats,
    InstanceStop,
    MeterTrace,
)

_DESCENT_S = 3.0
_HALF_DESCENT_S = 0.5
_CRASH_LOGGED_S = 0.5
"""How far a crash's line may be from the sample that first shows it."""
_SAVE_S = 10.0
"""No line shows when a save begins. It is taken to be at most this long before its job stops."""
_PLATEAU_S = 3
_SETTLE_S = 3.0
_WORK_RISE = 0.0005
_POWER_RISE = 0.02
"""As a share of the event's depth."""


class Held(NamedTuple):
    from_s: tuple[float, float]
    to_s: tuple[float, float]


def held_by(record: DrillRecord, event: Exchange, boot_s: float = 0.0) -> Held:
    """`boot_s` is the longest that a server takes to boot."""
    meter = record.meter
    last_s, hall = float(meter.t_s[-1]), event.sent.part
    lived = meter.between(event.sent.t_s, event.end_s)
    baseline_w = event.answer.baseline_mw * 1e6
    depth_w = baseline_w - float(lived.power_w(hall).min(initial=baseline_w))
    half_w = baseline_w - depth_w / 2
    power_back_s = _plateau_s(
        meter, event.end_s, lambda part: part.power_w(hall), half_w, _POWER_RISE * depth_w
    )
    # The last 1% of work is the cheapest power, so recovery alone does not end the ramp.
    work_back_s = _plateau_s(
        meter, event.end_s, lambda part: part.work_share, RECOVERED_SHARE, _WORK_RISE
    )
    earliest_s = min(power_back_s, work_back_s, last_s)
    back_s = max(power_back_s if power_back_s < inf else 0, work_back_s)
    back_s = max(_no_longer_short_s(record, event, back_s), _all_up_s(record, event, boot_s))
    latest_s = min(back_s + _SETTLE_S, last_s)
    return Held(_shedding_began_s(record, event, half_w, depth_w), (earliest_s, latest_s))


def _no_longer_short_s(record: DrillRecord, event: Exchange, from_s: float) -> float:
    """A return may stand still. It goes on while power and work are both short with no fault."""
    meter, sent = record.meter, event.sent
    if from_s == inf or not len(before := meter.between(sent.t_s - BASELINE_S, sent.t_s)):
        return from_s
    faults = [x for x in record.lines(FaultLine) if x.t_s <= from_s]
    if sum(1 if x.phase == "begin" else -1 for x in faults) > 0:
        return from_s
    until_s = min((x.t_s for x in record.lines(FaultLine) if x.t_s > from_s), default=inf)
    power_w, work = before.power_w(sent.part).mean(), before.work_share.mean() - _WORK_RISE
    for at_s in np.arange(from_s, min(until_s, meter.t_s[-1]), 1.0).tolist():
        second = meter.between(at_s - 1, at_s)
        is_short = second.power_w(sent.part).max(initial=0.0) < power_w
        if not (is_short and second.work_share.max(initial=0.0) < work):
            return float(at_s)
    return min(until_s, float(meter.t_s[-1]))


def _all_up_s(record: DrillRecord, event: Exchange, boot_s: float) -> float:
    """When the servers that it switched off have booted. Empty ones cost no work meanwhile.

    The meter counts a server as on from the moment that its boot begins.
    """
    t_s, off = _switched_off(record, event)
    on_s = float(t_s[(t_s >= event.end_s) & ~off].min(initial=inf))
    return max(on_s, float(t_s[off & (t_s < on_s)].max(initial=-inf)) + boot_s)


def _switched_off(record: DrillRecord, event: Exchange) -> tuple[Floats, NDArray[np.bool_]]:
    """Each time from its request on, and whether more servers are then off, crashes apart."""
    since = record.meter.between(event.sent.t_s, inf)
    crashed: Counter[str] = Counter()
    unpowered = np.zeros(len(since))
    for fault in record.lines(FaultLine):
        if fault.crashes_servers:
            (crashed.update if fault.phase == "begin" else crashed.subtract)(fault.names)
            unpowered[since.t_s >= fault.t_s] = len(+crashed)
    switched_off = since.column("off_servers") - unpowered
    return since.t_s, switched_off > switched_off[:1].clip(0)


def _shedding_began_s(
    record: DrillRecord, event: Exchange, half_w: float, depth_w: float
) -> tuple[float, float]:
    """Shortly before power last passed half way down or a server went off, or from its start."""
    sent_s = event.sent.t_s
    before_due = record.meter.between(sent_s, min(event.end_s, event.due_s))
    high = np.flatnonzero(before_due.power_w(event.sent.part) >= half_w)
    half_way_s = float(before_due.t_s[high[-1]]) if len(high) else sent_s
    earliest_s = min(event.sent.start_s, _first_off_s(record, event, half_way_s) - _DESCENT_S)
    earliest_s = min(earliest_s, _first_save_to_leave_s(record, event, _POWER_RISE * depth_w))
    return max(sent_s, earliest_s), max(sent_s, half_way_s - _HALF_DESCENT_S)


def _first_save_to_leave_s(record: DrillRecord, event: Exchange, least_fall_w: float) -> float:
    """When a job may have begun to save, whose leaving lowered the scope from then to the start."""
    meter, sent = record.meter, event.sent
    for stop in record.lines(InstanceStop):
        if stop.why in ("moved", "parked") and sent.t_s < stop.t_s < sent.start_s:
            began_s = max(sent.t_s, stop.t_s - _SAVE_S)
            before_w = np.interp(began_s, meter.t_s, meter.power_w(sent.part))
            # That one sample may lie in other jobs' troughs, which would hide a small job's fall.
            if len(saving := meter.between(began_s, stop.t_s)):
                before_w = max(before_w, saving.power_w(sent.part).mean())
            since = meter.between(stop.t_s + 1, max(sent.start_s, stop.t_s + 1.5))
            if len(since) and since.power_w(sent.part).mean() < before_w - least_fall_w:
                return began_s
    return inf


def _first_off_s(record: DrillRecord, event: Exchange, half_way_s: float) -> float:
    """When the first server that can be its own went off, or else `half_way_s`.

    The meter does not say why one is off. While another event runs, or as a crash begins, those
    that are on again by `half_way_s` do not count. Nor, while another hall has an event, do
    those that leave this hall's power no lower.
    """
    t_s, off = _switched_off(record, event)
    since, hall = record.meter.between(event.sent.t_s, inf), event.sent.part
    signs = off & (np.diff(since.column("off_servers"), prepend=inf) > 0)
    lasting = t_s > t_s[~off & (t_s <= half_way_s)].max(initial=-inf)
    lowers = np.diff(since.power_w(hall), prepend=-inf) < 0
    for other in exchanges(record.history):
        if other.accepted and other.sent.id != event.sent.id:
            own = lasting if other.shares_scope(*event.halls) else lasting & lowers
            signs &= own | (t_s < other.sent.t_s) | (t_s > other.end_s)
    for fault in record.lines(FaultLine):
        if fault.crashes_servers and fault.phase == "begin":
            signs &= lasting | (abs(t_s - fault.t_s) > _CRASH_LOGGED_S)
    return float(t_s[signs].min(initial=half_way_s))


def _plateau_s(
    meter: MeterTrace,
    from_s: float,
    column: Callable[[MeterTrace], Floats],
    above: float,
    rise: float,
) -> float:
    """The first second at which a column is high enough, and rises no further for a while."""

    def level(at_s: float) -> float:
        # The best sample of a second, since routine checkpoints dent the others.
        return float(column(meter.between(at_s - 1, at_s)).max(initial=0.0))

    for at_s in np.arange(from_s, meter.t_s[-1], 1.0).tolist():
        now, *later = (level(at_s + ahead_s) for ahead_s in range(_PLATEAU_S + 1))
        if now >= above and max(later) <= now + rise:
            return float(at_s)
    return inf
