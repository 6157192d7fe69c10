"""A spread job belongs to another scheduler: it may be capped or paused, and never stopped."""

from collections.abc import Iterator

from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.record import DrillRecord, InstanceStart, InstanceStop, SpreadRankLost


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    spread = {start.job for start in record.lines(InstanceStart) if start.spread}
    for stop in record.lines(InstanceStop):
        if stop.job in spread and stop.why != "timeout":  # A timeout has a rule of its own.
            yield Finding("spread", f"spread job {stop.job} was {stop.why} at {stop.t_s:.2f} s")
    for lost in record.lines(SpreadRankLost):
        where = f"on {lost.server} at {lost.t_s:.2f} s"
        yield Finding("spread", f"spread job {lost.job} lost its rank {where}")
