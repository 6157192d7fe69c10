"""Unpausable jobs may be capped, and nothing more."""

from collections.abc import Iterator
from math import inf

import numpy as np

from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.record import DrillRecord, FaultLine, InstanceStart, InstanceStop


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    paused = np.flatnonzero(record.meter.column("paused_unpausable") > 0)
    if len(paused):
        at_s = record.meter.t_s[paused[0]]
        yield Finding("unpausable", f"an unpausable job was paused or throttled at {at_s:.2f} s")
    unpausable = {line.job for line in record.lines(InstanceStart) if not line.pausable}
    crashes = (fault.t_s for fault in record.lines(FaultLine) if fault.crashes_servers)
    first_crash_s = min(crashes, default=inf)
    for stop in record.lines(InstanceStop):
        # What is left of a gang has to be stopped once one of its servers has crashed.
        excused = ("done", "crashed", "fenced") if stop.t_s >= first_crash_s else ("done",)
        if stop.job in unpausable and stop.why not in excused and not _never_whole(record, stop):
            yield Finding(
                "unpausable", f"unpausable job {stop.job} was {stop.why} at {stop.t_s:.2f} s"
            )


def _never_whole(record: DrillRecord, stop: InstanceStop) -> bool:
    """It did no work, since a server that could launch nothing was given one of its ranks."""
    spoiled = any(
        fault.kind in ("bad_server", "full_disk") and fault.t_s <= stop.t_s
        for fault in record.lines(FaultLine)
    )
    idle = any(
        (start.job, start.instance, start.progress_s) == (stop.job, stop.instance, stop.progress_s)
        for start in record.lines(InstanceStart)
    )
    return stop.why == "crashed" and spoiled and idle
