"""No job runs slower than its `least_speed`."""

from collections.abc import Iterator
from math import inf

from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.plant.least_speeds import SPAN_S
from wattlease_lab.record import TOO_SLOW, DrillRecord, InstanceStart, InstanceStop


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    run = record.meter.between(0, inf)
    if TOO_SLOW in run.extras and (jobs := run.column(TOO_SLOW)).any():
        first_s, last_s = run.t_s[jobs > 0][[0, -1]]
        yield Finding(
            "least speed",
            f"up to {jobs.max():.0f} jobs ran under their least_speed, "
            f"from {first_s:.2f} to {last_s:.2f} s",
        )
    yield from _check_waits(record)


def _check_waits(record: DrillRecord) -> Iterator[Finding]:
    """The plant counts only jobs that have servers. One that is kept off them has no speed."""
    bound = {start.job for start in record.lines(InstanceStart) if start.least_speed}
    next_start_s: dict[str | int, float] = {}
    for line in reversed(record.history):
        if isinstance(line, InstanceStart):
            next_start_s[line.job] = line.t_s
        elif isinstance(line, InstanceStop) and line.job in bound:
            waited_s = next_start_s.get(line.job, record.meter.t_s[-1]) - line.t_s
            if line.why in ("moved", "parked") and waited_s > SPAN_S:
                when = f"{line.why} at {line.t_s:.2f} s, and stood still for {waited_s:.1f} s"
                yield Finding("least speed", f"job {line.job} has a least_speed, but was {when}")
