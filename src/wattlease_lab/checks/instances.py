"""Instances: one at a time, with growing tokens, and no write taken from a stale one."""

from collections import defaultdict
from collections.abc import Iterator

from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.record import (
    CheckpointAck,
    DrillRecord,
    FaultLine,
    InstanceStart,
    InstanceStop,
    Line,
)


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    running: defaultdict[str | int, set[int]] = defaultdict(set)
    newest: dict[str | int, int] = {}
    done, launches = _Done(), _Launches()
    for line in record.history:
        if isinstance(line, InstanceStart):
            goes_on = launches.goes_on(line)
            if running[line.job]:
                yield _finding(line, f"started while instance {min(running[line.job])} ran")
            elif line.job in newest and line.instance <= newest[line.job] and not goes_on:
                yield _finding(line, f"started after instance {newest[line.job]}")
            elif line.job in done.jobs:
                yield _finding(line, "started after the job was done")
            running[line.job].add(line.instance)
            newest[line.job] = max(line.instance, newest.get(line.job, line.instance))
        elif isinstance(line, InstanceStop):
            running[line.job].discard(line.instance)
        elif isinstance(line, CheckpointAck) and line.instance < newest.get(line.job, 0):
            yield _finding(line, f"had a write acknowledged after {newest[line.job]} started")
        done.see(line)
        launches.see(line)


class _Done:
    """Jobs that may not run again. A crash can take the news that one is done with its server."""

    def __init__(self) -> None:
        self.jobs: set[str | int] = set()
        self._last_on: dict[str, str | int] = {}
        self._crashing: set[str] = set()

    def see(self, line: Line) -> None:
        if isinstance(line, InstanceStop):
            self._last_on |= dict.fromkeys(line.servers, line.job)
            # A fault is written just before it strikes, so a job can finish in between.
            if line.why == "done" and self._crashing.isdisjoint(line.servers):
                self.jobs.add(line.job)
        elif isinstance(line, FaultLine) and (line.kind, line.phase) == ("crash", "begin"):
            self._crashing.update(line.names)
            self.jobs -= {self._last_on.get(name) for name in line.names}
        elif isinstance(line, FaultLine) and line.kind == "crash":
            self._crashing.difference_update(line.names)


class _Launches:
    """Starts that may be incomplete, because a gang's ranks are launched one by one.

    If the servers of those so far crash before any work is done, a later rank is the same start.
    """

    def __init__(self) -> None:
        self._open: dict[str | int, InstanceStart] = {}
        self._emptied: set[str | int] = set()
        self._crash_s = 0.0

    def goes_on(self, line: InstanceStart) -> bool:
        first = self._open.get(line.job)
        return (
            first is not None
            and (first.instance, first.progress_s) == (line.instance, line.progress_s)
            and line.job in self._emptied
            # A controller's stop of a broken gang also reads "crashed", and is final.
            and self._crash_s >= first.t_s
        )

    def see(self, line: Line) -> None:
        if isinstance(line, FaultLine) and line.crashes_servers and line.phase == "begin":
            self._crash_s = line.t_s
        elif isinstance(line, InstanceStart) and line.t_s > 0:  # Jobs listed at 0 were whole.
            self._open[line.job] = line
            self._emptied.discard(line.job)
        elif isinstance(line, InstanceStop | CheckpointAck):
            first = self._open.get(line.job)
            if first is None or first.instance != line.instance:
                return
            crashed = isinstance(line, InstanceStop) and line.why == "crashed"
            if crashed and line.progress_s == first.progress_s:
                self._emptied.add(line.job)
            else:
                del self._open[line.job]


def _finding(line: InstanceStart | CheckpointAck, what: str) -> Finding:
    return Finding(
        "instances", f"job {line.job} at {line.t_s:.2f} s: instance {line.instance} {what}"
    )
