"""Instances: one at a time, with growing tokens, and no write taken from a stale one."""

from collections import defaultdict
from collections.abc import Iterator

from wattlease.drill.checks.findings import Finding, Terms
from wattlease.drill.record import CheckpointAck, Fault, InstanceStart, InstanceStop, Record


def check(record: Record, terms: Terms) -> Iterator[Finding]:
    running: defaultdict[str | int, set[int]] = defaultdict(set)
    newest: dict[str | int, int] = {}
    done: set[str | int] = set()
    began_at: dict[str | int, float] = {}
    unborn: dict[str | int, tuple[int, float]] = {}
    for line in record.history:
        if isinstance(line, InstanceStart):
            # A gang's ranks are launched one by one. If those so far crash before it has done any
            # work, a later rank is still the same start.
            goes_on = unborn.pop(line.job, None) == (line.instance, line.progress_s)
            began_at[line.job] = line.progress_s
            if running[line.job]:
                yield _finding(line, f"started while instance {min(running[line.job])} ran")
            elif line.job in newest and line.instance <= newest[line.job] and not goes_on:
                yield _finding(line, f"started after instance {newest[line.job]}")
            elif line.job in done:
                yield _finding(line, "started after the job was done")
            running[line.job].add(line.instance)
            newest[line.job] = max(line.instance, newest.get(line.job, line.instance))
        elif isinstance(line, InstanceStop):
            running[line.job].discard(line.instance)
            if line.why == "done":
                done.add(line.job)
            elif line.why == "crashed" and line.progress_s == began_at.get(line.job):
                unborn[line.job] = newest[line.job], line.progress_s
        elif isinstance(line, Fault) and line.kind == "crash":
            # A server can take the news that its job is done with it, and the job then runs again.
            done.clear()
        elif isinstance(line, CheckpointAck) and line.instance < newest.get(line.job, 0):
            yield _finding(line, f"had a write acknowledged after {newest[line.job]} started")


def _finding(line: InstanceStart | CheckpointAck, what: str) -> Finding:
    return Finding(
        "instances", f"job {line.job} at {line.t_s:.2f} s: instance {line.instance} {what}"
    )
