"""Puts a history's jobs into the leader's own tables, as they stood at one moment after another."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import count

import numpy as np
from msgspec.structs import replace

from wattlease.adapters.common.rules import Rule
from wattlease.adapters.common.sharing import JobPart
from wattlease.adapters.slurm.parts import RunningJobs, SlurmParts
from wattlease.adapters.slurm.ports import QueueEntry
from wattlease.adapters.slurm.rules import JobRules, SlurmSettings
from wattlease.control.arrays import LONG_AGO, Ints
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.ledger.records import JobRecord, State
from wattlease.ledger.state import Ledger
from wattlease.model.hosts import expand
from wattlease.model.site import Site
from wattlease.sizing.job_history import JobHistory, PastTerms


class _PastRules(JobRules):
    """Each job's rule was worked out as the history was read. Its id is its row there."""

    def __init__(self, site: Site, history: JobHistory) -> None:
        super().__init__(site, SlurmSettings())
        self._terms: list[PastTerms] = history.terms.tolist()

    def rule(self, job: QueueEntry) -> Rule:
        return self._terms[int(job.id)].rule


class _FreeServers:
    """For a history that only counts each job's servers. Such a job has them to itself."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._free: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
        """By type, and then by hall."""
        self.give_back(reversed(site.column("name")))
        self._types = list(self._free)

    def give_back(self, names: Iterable[str]) -> None:
        for name in names:
            server = self._site.servers[self._site.index_of[name]]
            self._free[server.type][server.hall].append(name)

    def take(self, wanted: int, workload: str | None) -> tuple[str, ...]:
        """From the hall that has the most, and from others only if that has too few."""
        if workload is None and len(self._types) > 1:
            raise ValueError("a job names neither its servers nor its workload: add either column")
        kind = self._site.workload_named[workload].server_type if workload else self._types[0]
        taken: list[str] = []
        for free in sorted(self._free[kind].values(), key=len, reverse=True):
            taken += [free.pop() for _ in range(min(wanted - len(taken), len(free)))]
        if len(taken) < wanted:
            raise ValueError(
                f"the jobs need more {kind!r} servers than the site has: if they shared servers, "
                "name each job's in a column NodeList"
            )
        return tuple(taken)


class JobReplay:
    """The jobs are cut into parts, and share servers, as the Slurm adapter would have it."""

    def __init__(self, inventory: Inventory, history: JobHistory) -> None:
        self._site, self._history = inventory.site, history
        self.allocations = Allocations(inventory, Ledger(State()))
        self.started_s = np.full(inventory.count, LONG_AGO)
        """By server: when its present job started, or the oldest of them."""
        self.ended_s = np.full(inventory.count, LONG_AGO)
        """By server: when a job last ended there."""
        self._parts = SlurmParts(self._site, _PastRules(self._site, history))
        self._free = _FreeServers(self._site)
        self._rows: Ints = np.zeros(0, int)
        self._next_row = 0
        self._running: dict[int, QueueEntry] = {}
        self._rows_on: dict[str, list[int]] = defaultdict(list)
        self._part_on: dict[str, JobRecord] = {}
        self._numbers = count(1)

    def go_to(self, moment_s: float) -> None:
        """Time only goes forward."""
        history, rows = self._history, self._rows
        begun = np.arange(self._next_row, history.start_s.searchsorted(moment_s, "right"))
        self._next_row += len(begun)
        begun, goes_on = begun[history.end_s[begun] > moment_s], history.end_s[rows] > moment_s
        self._rows = np.append(rows[goes_on], begun)
        changed = {name for row in rows[~goes_on].tolist() for name in self._end(row)}
        changed.update(name for row in begun.tolist() for name in self._start(row))
        self._register(*self._tied_to(changed))

    def _end(self, row: int) -> tuple[str, ...]:
        names, end_s = self._running.pop(row).nodes, self._history.end_s[row]
        for name in names:
            self._rows_on[name].remove(row)
            self.ended_s[self._site.index_of[name]] = end_s
        if isinstance(self._history.servers[row], int):
            self._free.give_back(names)
        return names

    def _start(self, row: int) -> tuple[str, ...]:
        history, known = self._history, self._site.index_of
        place, terms = history.servers[row], history.terms[row]
        if isinstance(place, int):
            names = self._free.take(place, terms.rule.workload)
        else:
            listed = (place,) if place in known else dict.fromkeys(expand(place))
            names = tuple(filter(known.__contains__, listed))
        self._running[row] = QueueEntry(
            str(row), "", "RUNNING", nodes=names, cpus=int(history.cpus[row]), account=terms.team
        )
        for name in names:
            self._rows_on[name].append(row)
        return names

    def _tied_to(self, changed: set[str]) -> tuple[set[str], set[int]]:
        """These servers with all that jobs tie to them, and the rows of the jobs there."""
        unvisited, rows = list(changed), set()
        while unvisited:
            for row in self._rows_on[unvisited.pop()]:
                if row not in rows:
                    rows.add(row)
                    unvisited += (others := set(self._running[row].nodes) - changed)
                    changed |= others
        return changed, rows

    def _register(self, servers: set[str], rows: set[int]) -> None:
        """Replace the parts on these servers by those of these jobs."""
        found = (self._part_on.pop(name, None) for name in servers)
        for _, record in sorted({each.number: each for each in found if each}.items()):
            record.state = "done"
            self.allocations.job_changed(record)
            del self.allocations.ledger.state.jobs[record.number]
        running = RunningJobs([self._running[row] for row in rows], [], (), holding=False)
        parts = list(self._parts.wanted(running, ()))
        parts_of = Counter(part.spec.external for part in parts)
        for part in parts:
            self._place(part, whole=parts_of[part.spec.external] == 1)

    def _place(self, part: JobPart, whole: bool) -> None:
        spec, number = part.spec, next(self._numbers)
        oldest = self._rows_on[part.servers[0]][0]
        if whole:  # It is then what one of the site's own jobs would be.
            spec, size_gb = replace(spec, external=None), self._history.terms[oldest].checkpoint_gb
            if size_gb is not None and not spec.tenants:
                spec = replace(spec, checkpoint="api", checkpoint_gb=size_gb)
        record = JobRecord("", number, spec, state="running", token=number, servers=part.servers)
        record.team, start_s = part.team or record.team, self._history.start_s[oldest]
        for name in part.servers:
            self._part_on[name], self.started_s[self._site.index_of[name]] = record, start_s
        self.allocations.ledger.state.jobs[number] = record
        self.allocations.job_changed(record)
