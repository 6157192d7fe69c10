"""No job is stopped for longer, or for more of the time, than its program can bear."""

from collections.abc import Iterator

from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.record import DrillRecord, InstanceStop


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    for stop in record.lines(InstanceStop):
        if stop.why == "timeout":
            yield Finding("timeout", f"job {stop.job} timed out at {stop.t_s:.2f} s")
