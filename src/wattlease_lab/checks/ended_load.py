"""No drop counts on jobs that have ended, whatever `fallen_mw` its answer states.

The figure here comes from the meter and the jobs' own lines. A record does not say how large a new
job is, or what a fault hid, so it judges only a site with neither.
"""

from collections.abc import Iterator
from math import inf

from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.checks.windows import Exchange, exchanges
from wattlease_lab.record import DrillRecord, FaultLine, InstanceStart, InstanceStop

NEWS_S = 6.0
"""The leader hears that a job has ended within this time."""
METER_SHARE = 0.025
"""Of the baseline. A few servers' meters keep most of their bias and some of their noise."""


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    starts = record.lines(InstanceStart)
    first_jobs = {line.job for line in starts if line.t_s <= 0}
    if not terms.least_job_w or any(line.job not in first_jobs for line in starts):
        return
    calm_until_s = min((fault.t_s for fault in record.lines(FaultLine)), default=inf)
    events = exchanges(record.history)
    drops = [x for x in events if x.accepted and x.sent.drop_mw and x.sent.part is None]
    for event in (each for each in drops if each.answer.t_s < calm_until_s):
        for held in (each for each in drops if each.due_s < event.sent.t_s < each.end_s):
            left_mw = _most_left_mw(record, held, event, terms.least_job_w)
            from_mw = event.answer.baseline_mw - event.answer.fallen_mw
            if from_mw > left_mw + METER_SHARE * event.answer.baseline_mw:
                left = f"at most {left_mw:.6g} MW of load are left"
                yield Finding(
                    "target", f"{event.sent.id}: it counts from {from_mw:.6g} MW, and {left}"
                )


def _most_left_mw(record: DrillRecord, held: Exchange, event: Exchange, job_w: float) -> float:
    """The highest power before the earlier event, less the jobs that have ended in it."""
    ended = sum(
        len(stop.servers)
        for stop in record.lines(InstanceStop)
        if stop.why in ("done", "cancelled") and held.due_s < stop.t_s < event.sent.t_s - NEWS_S
    )
    before_w = record.meter.between(-inf, held.due_s).power_w()
    return (float(before_w.max(initial=0.0)) - ended * job_w) / 1e6
