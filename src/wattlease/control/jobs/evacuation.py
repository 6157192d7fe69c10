"""Getting jobs off servers: first as promised, then to save throughput, then for drains."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, NEVER, Ints, Mask, fitting
from wattlease.control.copies.manager import CopyManager
from wattlease.control.decisions import Decisions
from wattlease.control.jobs.capacity import Capacity
from wattlease.control.jobs.checkpoints import SLOW_S, transfer_s
from wattlease.control.jobs.departures import DepartureQueue
from wattlease.control.jobs.promised_parking import PromisedParking
from wattlease.control.jobs.savings import find_halls, worthwhile
from wattlease.control.limits import Limit
from wattlease.control.plan.levels import levels
from wattlease.control.plan.round import ParkingNeeds
from wattlease.control.power import gate
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.agendas import AgendaSource
from wattlease.control.power.commitments import Commitments
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.entries import JobStaying
from wattlease.ledger.memory import Preparations
from wattlease.ledger.records import JobRecord
from wattlease.model.timing import LeaseTime

EVERY_S, WHILE_KEPT_S = 0.5, 2.0
"""How often it looks. Each look costs a floor, which a limit that is being kept seldom needs."""
EARLIEST_S = 120.0
"""Moves and parks that only save throughput begin no longer than this before an event is due."""
WINDOW_SHARE = 0.02
"""Inside a window a paused job must run to checkpoint, so few are parked at a time."""


def _tightest(limits: Iterable[Limit], now: LeaseTime) -> list[Limit]:
    """Of each scope's limits that are due soon or in force, the lowest."""
    chosen: dict[int, Limit] = {}
    for limit in (x for x in limits if x.due - now <= EARLIEST_S):
        known = chosen.setdefault(limit.scope, limit)
        if limit.due < known.end and limit.target_w < known.target_w:
            chosen[limit.scope] = limit
    return list(chosen.values())


@dataclass(eq=False)
class Evacuation:
    allocations: Allocations
    commitments: Commitments
    agendas: AgendaSource
    copy_manager: CopyManager
    decisions: Decisions

    def __post_init__(self) -> None:
        count = self.allocations.inventory.count
        self.promised = PromisedParking(self.commitments, self.agendas.governor, count)
        self._leaving_since = np.full(count, NEVER)
        self._ticked_at = LONG_AGO
        self._drains_wait: dict[int, str] = {}
        self._memory = self.commitments.memory
        self.sleepy: Mask = self._kept_asleep()
        """The servers to switch off whenever they are empty."""

    @property
    def parking(self) -> bool:
        """Whether jobs are being parked for a promise, so that the storage is theirs."""
        return bool(self.promised.next_up.any())

    @property
    def staying_parked(self) -> Collection[int]:
        """The jobs that were parked for an event's sake, where no promise needed that."""
        return {job for done in self._memory.acting.values() for job in done.parked}

    def drain_waits_for(self, job: JobRecord) -> str:
        """What kept it on a drained server at the last look; nothing if it was not looked at."""
        return self._drains_wait.get(job.number, "")

    def needs(self, snapshot: SiteSnapshot, server: int) -> bool:
        """Whether some event would keep a job that is parked from this server away."""
        acting = (x for name in self.commitments.acting for x in self.commitments.of(name))
        scopes = self.agendas.current(snapshot).kept_down | {limit.scope for limit in acting}
        tree = snapshot.inventory.scopes
        return any(tree.is_recorded(x) and tree.within(x)[server] for x in scopes)

    def parking_needs(self) -> ParkingNeeds:
        next_up = self.promised.next_up | self.allocations.leaving
        return ParkingNeeds(self.promised.spared, next_up)

    def is_due(self, now: LeaseTime) -> bool:
        near = self.commitments.near
        kept = near and near[-1].due <= self._ticked_at and not self.agendas.governor.over
        at_rest = kept and not (self.commitments.acting or self.allocations.departing)
        return now - self._ticked_at >= (WHILE_KEPT_S if at_rest else EVERY_S)

    def tick(self, snapshot: SiteSnapshot, resting: Mask) -> None:
        self._ticked_at, self._drains_wait = snapshot.now, {}
        # A job whose saves fail is tried ever less often where it is, and leaves once one works.
        drained = self.allocations.withdrawn & snapshot.allocations.movable
        drained &= ~snapshot.allocations.saves_fail
        self.promised.rest()
        idle = self._idle(snapshot)
        if self.commitments.near or drained.any():
            agenda = self.agendas.current(snapshot)
            no_stores = sum(self.copy_manager.up(snapshot.now).values()) < 2
            queue = DepartureQueue(
                self.allocations, self.decisions, snapshot, resting | no_stores, idle
            )
            self.promised.tick(agenda, queue)
            if not self.parking:
                self._use_spare_storage(agenda, queue, drained)
        self.sleepy = self.promised.sleepy | self._kept_asleep()

    def _idle(self, snapshot: SiteSnapshot) -> Mask:
        allocations, now = snapshot.allocations, snapshot.now
        since = np.minimum(self._leaving_since, now)
        self._leaving_since = np.where(allocations.leaving, since, NEVER)
        bytes_s = transfer_s(allocations.checkpoint_gb, allocations.inventory.site)
        return now - self._leaving_since > SLOW_S + bytes_s

    def _use_spare_storage(self, agenda: Agenda, queue: DepartureQueue, drained: Mask) -> None:
        snapshot, capacity = agenda.floor_cache.snapshot, Capacity(agenda)
        for job in capacity.keep_for_moves():
            if job.state == "leaving" and capacity.would_strand(job):
                self.decisions.decide(job.number, JobStaying(job.number, job.token))
        promised = {slot.need.limit.id for slot in agenda.slots}
        # Jobs leave as their checkpoints end, which keeps no limit on a minute's fall.
        may_leave = not ramp_limit.has_minute_limit(snapshot.inventory.site)
        for limit in _tightest(capacity.near, snapshot.now):
            if may_leave and limit.id not in promised and self._may_act_for(limit, agenda):
                self._save_throughput(limit, agenda, capacity, queue)
        halls = list(range(snapshot.inventory.halls))
        for _, job in queue.jobs_in(
            np.flatnonzero(queue.heard & (snapshot.units.tally(drained) > 0))
        ):
            if not queue.has_room(job):
                self._drains_wait[job.number] = "its turn at the stores"
            elif (hall := capacity.promise(job, capacity.roomiest(job, halls))) is not None:
                servers = self.allocations.servers_of[job.number]
                if not self.agendas.ramp.book.lets_go(servers):
                    self._drains_wait[job.number] = "room in the minute's ramp"
                    break
                queue.send(job, "moved", hall)
                if capacity.has_judged_enough:
                    break
            elif capacity.is_needed_by_a_reserve(job):
                self._drains_wait[job.number] = "a time when the reserves can spare its load"
            else:
                self._drains_wait[job.number] = "free servers, and room under commitments"

    def _may_act_for(self, limit: Limit, agenda: Agenda) -> bool:
        """Moves and parks lengthen an event's footprint at both ends, so the gate is asked."""
        acting = limit.id in self.commitments.acting
        return acting or gate.objection(agenda, agenda.acting_for(limit.id)) is None

    def _save_throughput(
        self, limit: Limit, agenda: Agenda, capacity: Capacity, queue: DepartureQueue
    ) -> None:
        snapshot = agenda.floor_cache.snapshot
        wanted = levels(limit, snapshot)
        savings = worthwhile(wanted, snapshot, queue.able & snapshot.units.within(limit.scope))
        if (savings.sleepy & ~snapshot.has_job).any():
            kinds = _kinds(savings.sleepy, snapshot.inventory)
            self.commitments.act_for(limit.id, Preparations(sleepy=kinds))
        moving = bool(len(savings.moves) and self.allocations.departing)
        for _, job, hall in find_halls(wanted, savings, snapshot, capacity, self.allocations):
            if not queue.has_room(job):
                return
            self.commitments.act_for(limit.id)
            queue.send(job, "moved", hall)
            moving = True
            if capacity.has_judged_enough:
                break
        if moving:
            return
        for _, job in queue.jobs_in(_few(limit, agenda, savings.parks)):
            if queue.has_room(job) and capacity.may_leave(job):
                self.commitments.act_for(limit.id, Preparations([job.number]))
                queue.send(job, "parked")

    def _kept_asleep(self) -> Mask:
        """What was parked or switched off to save throughput stays so until its event is over."""
        inventory, parked = self.allocations.inventory, self.staying_parked
        asleep, index_of = np.zeros(inventory.count, bool), inventory.site.index_of
        kinds = {kind for done in self._memory.acting.values() for kind in done.sleepy}
        for hall, kind in kinds:
            in_hall = inventory.hall == inventory.hall_index.get(hall, -1)
            asleep |= in_hall & (inventory.type == inventory.type_index.get(kind, -1))
        for job in self.allocations.interrupted.values() if kinds else ():
            if job.number not in parked:
                asleep[[index_of[x] for x in job.servers if x in index_of]] = False
        return asleep


def _kinds(servers: Mask, inventory: Inventory) -> list[tuple[str, str]]:
    """Each hall and type that these servers have. Those two decide whether sleep is worth it."""
    halls, types = inventory.site.halls, inventory.site.server_types
    counts = np.bincount(inventory.hall[servers] * len(types) + inventory.type[servers])
    pairs = (divmod(each, len(types)) for each in np.flatnonzero(counts).tolist())
    return [(halls[hall], types[kind].name) for hall, kind in pairs]


def _few(limit: Limit, agenda: Agenda, rows: Ints) -> Ints:
    """Once shedding has begun, only other jobs giving way lets a paused one checkpoint."""
    snapshot = agenda.floor_cache.snapshot
    inventory, units = snapshot.inventory, snapshot.units
    if not len(rows) or snapshot.now < limit.due - agenda.lead_s:
        return rows
    running_w = units.sum(inventory.min_cap_w - inventory.idle_w)
    headroom_w = limit.target_w - agenda.floor_cache.floor(limit.scope, True).power_w
    room_w = min(WINDOW_SHARE * limit.target_w, headroom_w)
    room_w -= float(running_w[snapshot.allocations.leaving[units.heads]].sum())
    rows = rows[running_w[rows] <= room_w]
    return rows[: fitting(running_w[rows], room_w)]
