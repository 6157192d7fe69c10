"""The ledger's jobs and servers as arrays. Every replica keeps it, so a new leader starts warm."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from wattlease.control.arrays import NEVER, Ints, Mask
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.phases import Phases
from wattlease.control.servers.stop_profiles import StopProfiles
from wattlease.control.servers.stops import StopCurve
from wattlease.control.servers.ties import Ties
from wattlease.control.servers.traits import LEFT_ALONE, Traits, traits_of
from wattlease.control.units import Units
from wattlease.ledger.records import JobRecord
from wattlease.ledger.state import Ledger
from wattlease.model.jobs import REHEARSAL_S, JobSpec


class Allocations:
    """Each array has one element a server, which describes the job on it."""

    def __init__(self, inventory: Inventory, ledger: Ledger) -> None:
        self.inventory = inventory
        self.ledger = ledger
        count = inventory.count
        self.head = np.full(count, -1)
        self.number = np.zeros(count, int)
        self.token = np.zeros(count, np.uint32)
        self.workload = np.zeros(count, int)
        self.weight = np.zeros(count)
        self.full_speed = np.zeros(count, bool)
        self.pausable = np.zeros(count, bool)
        self.movable = np.zeros(count, bool)
        self.parkable = np.zeros(count, bool)
        self.unrehearsed = np.zeros(count, bool)
        """At a job's first server: it is unmodified, and no order to save has been tried on it."""
        self.saves_fail = np.zeros(count, bool)
        self.pause_s = np.zeros(count, np.float32)
        self.save_s = np.zeros(count)
        self.checkpoint_gb = np.zeros(count)
        self.duty = np.zeros(count, np.float32)
        self.phase_s = np.zeros(count, np.float32)
        self.phases = Phases(inventory.site)
        self._parts: dict[str, dict[int, JobSpec]] = {}
        """By another scheduler's name for a job: its placed parts, of which each hall has one."""
        self._whole = np.zeros(count, int)
        """For the parts of one job: the number of the first. Else the job's own."""
        self._own_stop = np.full((len(StopCurve._fields), count), np.nan)
        """At a job's first server: what its own stop gave, if that has been measured."""
        self._stops_version = ledger.stops_version, ledger.state.format
        self.ends_s = np.full(count, NEVER)
        """When its time limit ends it, on the calendar."""
        self.unregistered = np.zeros(count, bool)
        """It is busy with no job of the ledger's, and stands as a job of its own, numbered 0."""
        self.checkpoint_every_s = np.zeros(count)
        self.checkpoint_due = np.full(count, NEVER)
        self.unparked = np.zeros(count, bool)
        self.leaving = np.zeros(count, bool)
        self.stopping = np.zeros(count, bool)
        self.asleep = np.zeros(count, bool)
        self.confirmed_off = np.zeros(count, bool)
        self.waking = np.zeros(count, bool)
        self.withdrawn = np.zeros(count, bool)
        self.dead = np.zeros(count, bool)
        self.drained = inventory.shadow.copy()
        """Someone may be working on it, or it is in shadow, so it is never switched off."""
        self.left_alone = np.zeros(count, bool)
        """Its job has a server in shadow, and so has the traits `LEFT_ALONE` and not its own."""
        self.own_traits = {name: np.zeros(count, bool) for name in LEFT_ALONE}
        self.waiting: dict[int, JobRecord] = {}
        self.interrupted: dict[int, JobRecord] = {}
        """Those of the waiting that have run before."""
        self.adopting: dict[int, JobRecord] = {}
        """Those of the waiting that another scheduler has started."""
        self.departing: dict[int, JobRecord] = {}
        self._misfits: dict[int, str] = {}
        """Placed jobs that name what the site file lacks. A later entry may yet end them."""
        self.servers_of: dict[int, list[int]] = {}
        for job in ledger.state.jobs.values():
            self.job_changed(job)
        self.servers_changed([*ledger.state.asleep, *ledger.state.service])

    @cached_property
    def units(self) -> Units:
        return Units(self.head)

    @property
    def has_external(self) -> bool:
        return bool(self._parts)

    def ties(self, units: Units) -> Ties:
        heads = units.heads if self._parts else units.heads[:0]
        return Ties(np.where(self.number[heads] > 0, self._whole[heads], -1 - heads))

    @property
    def alone(self) -> Mask:
        """The servers whose job has no other, in any hall."""
        alone = self.units.servers(self.units.size == 1) & (self.number > 0)
        for parts in (parts for parts in self._parts.values() if len(parts) > 1):
            alone[[self.servers_of[part][0] for part in parts]] = False
        return alone

    def whole_jobs(self, servers: Ints) -> Mask:
        """Every server of the jobs on these, in whichever halls their parts are."""
        placed = self.number > 0
        return placed & np.isin(self._whole, self._whole[servers[placed[servers]]])

    @cached_property
    def stops(self) -> StopProfiles:
        heads = self.units.heads
        state, sliced = self.ledger.state, self.duty[heads] > 0
        stops = StopProfiles(self.inventory.site, state.format, sliced, self._own_stop[:, heads])
        stops.inherit(state, self.number[heads], self.workload[heads], sliced)
        return stops

    @cached_property
    def stop_curve(self) -> StopCurve:
        return StopCurve(*map(self.units.spread, self.stops.by_job))

    def follow_stops(self) -> None:
        if self._stops_version != (self.ledger.stops_version, self.ledger.state.format):
            self._forget_stops()

    def _forget_stops(self) -> None:
        self._stops_version = self.ledger.stops_version, self.ledger.state.format
        self.__dict__.pop("stops", None)
        self.__dict__.pop("stop_curve", None)

    def job_on(self, server: int) -> JobRecord | None:
        return self.ledger.state.jobs.get(int(self.number[server]))

    def check(self) -> None:
        """Raise `ValueError` if the ledger, now up to date, uses what the site file lacks."""
        misfits = list(self._misfits.values())
        for name, event in self.ledger.open_events.items():
            if event.request.hall not in (None, *self.inventory.hall_index):
                misfits.append(f"event {name!r} uses hall {event.request.hall!r}")
        if misfits:
            raise ValueError(
                f"{misfits[0]}, which the site file no longer lists: put it back until that is over"
            )

    def job_changed(self, job: JobRecord) -> None:
        self.follow_stops()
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
        if len(self.servers_of.get(job.number, ())) > len(job.servers):
            self._vacate(job)
        if not (servers := self.servers_of.get(job.number) or self._occupy(job)):
            return
        if job.stop is not None:
            self._own_stop[:, servers[0]] = job.stop.values
        if job.spec.on_exit:
            self._follow_rehearsal(job, servers)
        self.saves_fail[servers] = job.saves_fail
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

    def _follow_rehearsal(self, job: JobRecord, servers: list[int]) -> None:
        self.unrehearsed[servers[0]] = job.awaits_rehearsal
        traits = traits_of(job.spec, self.inventory.site, job.rehearsal == "passed")
        for name in ("movable", "parkable"):
            self.own_traits[name][servers] = getattr(traits, name)
            getattr(self, name)[servers] = getattr(traits, name) & ~self.left_alone[servers]

    def set_unregistered(self, busy: Mask) -> None:
        changed = np.flatnonzero(busy != self.unregistered)
        if len(changed):
            self.unregistered = busy.copy()
            self.head[changed] = np.where(busy[changed], changed, -1)
            self.workload[changed] = len(self.inventory.site.workloads)
            self._describe(changed, Traits())

    def servers_changed(self, names: Iterable[str]) -> None:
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
        self.phase_s[at] = job.phase_s
        self.phases.add(job.number, spec, servers[0], job.phase_s)
        self.unparked[at] = job.why == "parked"
        self.workload[at], self.unregistered[at] = workload, False
        self.checkpoint_every_s[at] = spec.checkpoint_every_s
        self._whole[at] = job.number
        self._describe(at, traits_of(spec, inventory.site))
        if spec.external:
            self._tie(job.number, spec, self._parts.setdefault(spec.external, {}))
        if inventory.site.control is not None and inventory.shadow[at].any():
            self._leave_alone(at)
        return servers

    def _leave_alone(self, at: int | Ints) -> None:
        self.left_alone[at] = True
        for name, value in LEFT_ALONE.items():
            self.own_traits[name][at] = getattr(self, name)[at]
            getattr(self, name)[at] = value

    def _tie(self, number: int, spec: JobSpec, parts: dict[int, JobSpec]) -> None:
        """The parts' slices come together, so it is their sum that has to fit the ramp limit."""
        parts[number] = spec
        whole = self._whole[self.servers_of[next(iter(parts))][0]]
        servers = sum(part.servers for part in parts.values())
        for each, part in parts.items() if len(parts) > 1 else ():
            at = self.servers_of[each]
            self._whole[at] = whole
            self.pausable[at] = (
                traits_of(replace(part, servers=servers), self.inventory.site).pausable
                & ~self.left_alone[at]
            )

    def _vacate(self, job: JobRecord) -> None:
        self.phases.remove(job.number)
        if (servers := self.servers_of.pop(job.number, None)) is None:
            return
        if job.spec.external:
            del self._parts[job.spec.external][job.number]
            if not self._parts[job.spec.external]:
                del self._parts[job.spec.external]
        at = servers[0] if len(servers) == 1 else np.array(servers)
        self.head[at], self.checkpoint_due[at], self.ends_s[at] = -1, NEVER, NEVER
        self._own_stop[:, servers[0]] = np.nan
        self.unrehearsed[at] = False
        self.number[at] = self.token[at] = self.leaving[at] = self.stopping[at] = 0
        self._describe(at, Traits())

    def _describe(self, at: int | Ints, traits: Traits) -> None:
        for name, value in zip(Traits._fields, traits, strict=True):
            getattr(self, name)[at] = value
        self.__dict__.pop("units", None)
        self._forget_stops()
