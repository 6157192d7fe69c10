"""Adds the records of a fleet's sites up into one."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from wattlease_lab.record import (
    LONGEST_GAP_S,
    METER_COLUMNS,
    TOO_SLOW,
    CheckpointAck,
    CheckpointRejected,
    CopiesAudit,
    DrillRecord,
    EventSent,
    FaultLine,
    Floats,
    InstanceStart,
    InstanceStop,
    LeaseAudit,
    Line,
    MeterTrace,
    ProcessExit,
    SpreadRankLost,
    StatusRead,
    merge,
)

_COUNTS = ("paused_servers", "paused_unpausable", "off_servers", TOO_SLOW)
_NAMING: dict[type, tuple[str, ...]] = {
    InstanceStart: ("job",),
    InstanceStop: ("job", "servers"),
    SpreadRankLost: ("job", "server"),
    CheckpointAck: ("job", "stores"),
    CheckpointRejected: ("job",),
    FaultLine: ("names",),
    LeaseAudit: ("examples",),
    ProcessExit: ("name",),
}
"""The fields that hold names which two sites could both use."""


def sum_records(sites: Sequence[DrillRecord], own: Iterable[Line]) -> DrillRecord:
    """`own` has the lines that belong to no site, such as the fleet's events and status reads.

    The sum ends with an audit of copies only if every site's record does.
    """
    theirs = (
        _named(line, number)
        for number, site in enumerate(sites)
        for line in site.history
        if not isinstance(line, StatusRead | CopiesAudit)
    )
    history = merge(own, theirs)
    if all(audits := [site.lines(CopiesAudit) for site in sites]):
        # A loss that an earlier audit found must count, though newer checkpoints now hide it.
        lost = sum(max(audit.lost for audit in each) for each in audits)
        end_s = max(line.t_s for line in (*history[-1:], *(each[-1] for each in audits)))
        history.append(CopiesAudit(end_s, lost, sum(each[-1].single for each in audits)))
    return DrillRecord(_sum_meters([site.meter for site in sites]), history)


def _named(line: Line, site: int) -> Line:
    """With its site's number before each name, as in `3/job-7`."""
    named: dict[str, Any] = {"site": site} if isinstance(line, FaultLine | EventSent) else {}
    for field in _NAMING.get(type(line), ()):
        old = getattr(line, field)
        named[field] = [f"{site}/{x}" for x in old] if isinstance(old, list) else f"{site}/{old}"
    return replace(line, **named)


def _sum_meters(meters: Sequence[MeterTrace]) -> MeterTrace:
    """At the first site's times. A gap in any site's meter is left as a gap in the sum."""
    if not all(map(len, meters)):
        return MeterTrace(np.empty((0, len(METER_COLUMNS) + len(meters))), "site")
    t_s = meters[0].t_s
    for meter in meters[1:]:
        t_s = _covered_s(t_s, meter)
    sums = [np.sum([_at(t_s, meter, name) for meter in meters], 0) for name in METER_COLUMNS[1:]]
    sites_w = [_at(t_s, meter, "site_w") for meter in meters]
    too_slow = [_at(t_s, meter, TOO_SLOW) for meter in meters if TOO_SLOW in meter.extras]
    extras = {TOO_SLOW: np.sum(too_slow, 0)} if too_slow else {}
    rows = np.column_stack([t_s, *sums, *sites_w, *extras.values()])
    return MeterTrace(rows, "site", tuple(extras))


def _covered_s(t_s: Floats, meter: MeterTrace) -> Floats:
    edges_s = np.concatenate([[-np.inf], meter.t_s, [np.inf]])
    gaps_s = edges_s[edges_s.searchsorted(t_s)] - edges_s[edges_s.searchsorted(t_s, "right") - 1]
    covered_s: Floats = t_s[gaps_s <= LONGEST_GAP_S]
    return covered_s


def _at(t_s: Floats, meter: MeterTrace, name: str) -> Floats:
    """On the line between two samples. Counts round up, so that a short pause is not hidden."""
    values: Floats = np.interp(t_s, meter.t_s, meter.column(name))
    return np.ceil(values) if name in _COUNTS else values
