"""The ledger's jobs and servers as arrays. Every replica keeps it, so a new leader starts warm."""

from collections.abc import Collection, Hashable
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import NEVER
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.job_columns import JobColumns
from wattlease.control.servers.traits import (
    Traits,
    is_too_large_to_pulse,
    may_stop,
    traits_of,
)
from wattlease.ledger.records import JobRecord
from wattlease.ledger.state import Ledger
from wattlease.ledger.teams import terms_of
from wattlease.model.jobs import REHEARSAL_S, JobSpec, Tenants
from wattlease.model.lever import speed_floor

SERVERS_A_JOB = 20
"""To lay out this many servers of a gang takes as long as one more job."""


class AllocationStamp(NamedTuple):
    """It differs whenever a frozen copy would, but for the time that jobs have left."""

    layout: object
    rest: object


class Allocations(JobColumns):
    """It mirrors the ledger. What the servers say is added only to its frozen copies."""

    jobs_at_once, jobs_a_piece = 5000, 500
    """A draft of more jobs than the first is made in pieces. A job takes about 30 µs."""

    def __init__(self, inventory: Inventory, ledger: Ledger, at_once: bool = True) -> None:
        """Unless `at_once`, the jobs are left for `read_on`."""
        super().__init__(inventory)
        self.ledger = ledger
        self.waiting: dict[int, JobRecord] = {}
        self.adopting: dict[int, JobRecord] = {}
        """Those of the waiting that another scheduler has started."""
        self.departing: dict[int, JobRecord] = {}
        self._misfits: dict[int, str] = {}
        """Placed jobs that name what the site file lacks. A later entry may yet end them."""
        self.servers_of: dict[int, list[int]] = {}
        self.draft: Allocations | None = None
        """The same for an inventory that may come next. It is told of every change too."""
        self._unread = dict.fromkeys(reversed(ledger.state.jobs))
        while at_once and self._unread:
            self.read_on(self.jobs_a_piece)
        self.servers_changed([*ledger.state.asleep, *ledger.state.service])

    @property
    def unfinished(self) -> bool:
        return bool(self._unread)

    def read_on(self, jobs: int) -> None:
        """Take in this many more of the jobs that the ledger had at first, as they are now.

        A gang counts as several, by the time that it takes.
        """
        while jobs > 0 and self._unread:
            jobs -= 1
            if job := self.ledger.state.jobs.get(self._unread.popitem()[0]):
                self.job_changed(job)
                jobs -= len(job.servers) // SERVERS_A_JOB

    def begin_draft(self, inventory: Inventory) -> "Allocations":
        """One that is whole at once is not kept, since it is as quickly made again."""
        draft = type(self)(inventory, self.ledger, len(self.ledger.state.jobs) <= self.jobs_at_once)
        self.draft = draft if draft.unfinished else None
        return draft

    @property
    def stamp(self) -> AllocationStamp:
        state = self.ledger.state
        rest = self.version, state.maintenance, state.roll_call is None, bool(state.reserves)
        return AllocationStamp(self.layout, rest)

    def parked_servers(self) -> int:
        """How many servers the jobs that are parked, or on their way anywhere, will need again."""
        jobs = *self.interrupted.values(), *self.departing.values()
        return sum(x.spec.servers for x in jobs if {x.state, x.why} & {"parked", "moved"})

    def job_on(self, server: int) -> JobRecord | None:
        return self.ledger.state.jobs.get(int(self.number[server]))

    def traits_on(self, server: int) -> Traits:
        """Those of the job there, as if no server were in shadow."""
        return Traits(*self._traits[self.head[server]].item())

    def check(self) -> None:
        """Raise `ValueError` if the ledger, now up to date, uses what the site file lacks."""
        misfits = list(self._misfits.values())
        for where, title in self.ledger.scopes_promised().items():
            if self.inventory.scopes.find(where) is None:
                misfits.append(f"{title} uses {where.title}")
        if misfits:
            raise ValueError(
                f"{misfits[0]}, which the site file no longer lists: put it back until that is over"
            )

    def job_changed(self, job: JobRecord) -> None:
        if self.draft and job.number not in self.draft._unread:
            self.draft.job_changed(job)
        before = self._shown_of(job)
        self._follow(job)
        # A large site has several checkpoints in each round, and a new view takes half a round.
        self.version += before is None or before != self._shown_of(job)

    def _shown_of(self, job: JobRecord) -> tuple[object, ...] | None:
        """What views have of a running job, but for the times of its saves. Rounds renew those."""
        if job.state != "running" or not (servers := self.servers_of.get(job.number)):
            return None
        head = servers[0]
        columns = self.leaving, self.stopping, self.ends_s, self.tenants_revision
        saves = self.checkpoint_due[head] < NEVER
        return self.layout, saves, *(column[head] for column in columns)

    def _follow(self, job: JobRecord) -> None:
        waits = job.state in ("queued", "parked")
        for jobs, belongs in (
            (self.waiting, waits),
            (self.interrupted, waits and job.token and not job.spec.external),
            (self.adopting, waits and job.spec.external),
            (self.departing, job.state in ("leaving", "stopping")),
        ):
            if belongs:
                jobs[job.number] = job
            else:
                jobs.pop(job.number, None)
        if not job.placed:
            self._misfits.pop(job.number, None)
            self._vacate(job)
            return
        if len(self.servers_of.get(job.number, ())) > len(job.servers) or self._is_repriced(job):
            self._vacate(job)
        if not (servers := self.servers_of.get(job.number) or self._occupy(job)):
            return
        if job.spec.tenants:
            self._follow_tenants(job.spec.tenants, servers[0])
            self._set_traits(servers[0], weight=self.weight_of(job))  # Its team may have changed.
        if job.spec.on_exit:
            self._follow_rehearsal(job, servers)
        self._set_traits(servers[0], saves_fail=job.saves_fail)
        self.leaving[servers] = job.state == "leaving"
        self.stopping[servers] = job.state == "stopping"
        if job.spec.time_limit_s and job.started_at and not job.spec.external:
            self.ends_s[servers] = job.started_at.timestamp() + job.spec.time_limit_s + job.lent_s
        if job.spec.can_save and job.checkpoint_at is not None:
            # Only a checkpoint can show that a job saves again.
            wait_s = 0.0 if job.saves_fail else job.spec.checkpoint_every_s
            wait_s = min(wait_s, REHEARSAL_S) if job.awaits_rehearsal else wait_s
            due = job.checkpoint_at.timestamp() + wait_s
            self.checkpoint_due[servers[0]] = -NEVER if job.asks else due
            saved = job.checkpoint and job.checkpoint.token == job.token
            self.saved_s[servers[0]] = job.checkpoint_at.timestamp() if saved else -NEVER

    def _is_repriced(self, job: JobRecord) -> bool:
        """Whether an amendment has given it another weight or workload."""
        spec = job.spec
        known = self._parts.get(spec.external, {}).get(job.number, spec) if spec.external else spec
        return (known.weight, known.workload) != (spec.weight, spec.workload)

    def _follow_tenants(self, tenants: Tenants, server: int) -> None:
        self.tenants_revision[server] = tenants.revision
        if self.unsliced_share[server] != np.float32(tenants.unsliced_share):
            self.unsliced_share[server] = tenants.unsliced_share
            self.layout += 1

    def _follow_rehearsal(self, job: JobRecord, servers: list[int]) -> None:
        traits = traits_of(job.spec, self.inventory.site, job.rehearsal == "passed")
        self.layout += bool(self.unrehearsed[servers[0]] != job.awaits_rehearsal)
        self.unrehearsed[servers[0]] = job.awaits_rehearsal
        self._set_traits(servers[0], movable=traits.movable, parkable=traits.parkable)

    def _set_traits(self, head: int, **traits: float) -> None:
        for name, value in traits.items():
            if self._traits[name][head] != value:
                self._traits[name][head] = value
                self.layout += 1

    def weight_of(self, job: JobRecord) -> float:
        return job.spec.weight * terms_of(self.ledger.state.teams, job.team).weight

    def team_changed(self, name: str) -> None:
        if self.draft:
            self.draft.team_changed(name)
        weights, jobs = self._traits["weight"], self.ledger.state.jobs
        own = [job for job in map(jobs.get, self.servers_of) if job and job.team == name]
        heads = [self.servers_of[job.number][0] for job in own]
        if (weights[heads] != (wanted := [self.weight_of(job) for job in own])).any():
            weights[heads] = wanted
            self.layout += 1

    def servers_changed(self, names: Collection[str]) -> None:
        if self.draft:
            self.draft.servers_changed(names)
        self.layout += 1
        state, index_of = self.ledger.state, self.inventory.site.index_of
        for name in names:
            if (server := index_of.get(name)) is not None:
                self.asleep[server] = name in state.asleep
                self.confirmed_off[server] = state.asleep.get(name) == "off"
                self.waking[server] = state.asleep.get(name) == "waking"
                self.withdrawn[server] = name in state.service
                self.drained[server] = state.service.get(name) == "drained"
                self.drained[server] |= self.inventory.shadow[server]
                self.dead[server] = state.service.get(name) == "dead"

    def _occupy(self, job: JobRecord) -> list[int]:
        inventory, spec = self.inventory, job.spec
        try:
            servers = [inventory.site.index_of[name] for name in job.servers]
            workload = inventory.workload_index[spec.workload]
        except KeyError as missing:
            self._misfits[job.number] = f"job {job.id!r} uses {missing}"
            return []
        self.servers_of[job.number] = servers
        at = servers[0] if len(servers) == 1 else np.array(servers)
        self.head[at], self.number[at], self.token[at] = servers[0], job.number, job.token
        self.unparked[at] = job.why == "parked"
        self.workload[at], self.least_w[at] = workload, speed_floor(spec, inventory.site).level_w
        self.checkpoint_every_s[at] = spec.checkpoint_every_s
        self._traits[servers[0]] = tuple(traits_of(spec, inventory.site))
        self._traits["weight"][servers[0]] = self.weight_of(job)
        if inventory.site.control is not None:
            self.left_alone[at] = inventory.shadow[at].any()
        if spec.external:
            self._parts.setdefault(spec.external, {})[job.number] = spec
            self._join(self._parts[spec.external])
        self.layout += 1
        return servers

    def _join(self, parts: dict[int, JobSpec]) -> None:
        """Make one unit of the parts of another scheduler's job, with its oldest part's head.

        A part stays apart only if it cannot move with the rest: it is in shadow, or it has been
        given other terms.
        """
        site, traits = self.inventory.site, self._traits
        stoppable = may_stop(parts.values(), site)
        may_pulse = not is_too_large_to_pulse(parts.values(), site)
        unit_heads: dict[Hashable, int] = {}
        for number, part in sorted(parts.items()):
            head = self.servers_of[number][0]
            terms = part.full_speed, part.pause, part.least_run, part.least_speed
            kind = *terms, self.left_alone[head]
            if kind not in unit_heads:
                unit_heads[kind], traits["may_pulse"][head] = head, may_pulse
                traits["pausable"][head] = stoppable and traits_of(part, site).pausable
            self._unit_head[head] = first = unit_heads[kind]
            if part.least_speed:  # Each type of server needs its own share for it.
                others = traits["least_share"][first] * (first != head)
                traits["least_share"][first] = max(others, traits_of(part, site).least_share)

    def _vacate(self, job: JobRecord) -> None:
        if (servers := self.servers_of.pop(job.number, None)) is None:
            return
        if job.spec.external:
            del self._parts[job.spec.external][job.number]
            self._join(self._parts[job.spec.external])
            if not self._parts[job.spec.external]:
                del self._parts[job.spec.external]
        at = servers[0] if len(servers) == 1 else np.array(servers)
        self.head[at], self.checkpoint_due[at], self.ends_s[at] = -1, NEVER, NEVER
        self.unrehearsed[at] = self.left_alone[at] = False
        self.tenants_revision[at], self.unsliced_share[at], self.least_w[at] = -1, 0, 0
        self.number[at] = self.token[at] = self.leaving[at] = self.stopping[at] = 0
        self._traits[servers[0]], self._unit_head[servers[0]] = tuple(Traits()), servers[0]
        self.layout += 1
