"""Choosing jobs to checkpoint and then move or park, and servers to switch off."""

from collections.abc import Collection, Iterable
from dataclasses import replace

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, fitting
from wattlease.control.fleet.inventory import WHOLE_SITE
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.jobs.capacity import Capacity
from wattlease.control.office import Office
from wattlease.control.power.governor import ParkingNeeds
from wattlease.control.power.limits import Levels, Limit, levels
from wattlease.control.power.parking import MOST_LEAVING, PROMPT_S
from wattlease.control.power.planner import Planner
from wattlease.control.power.schedule import Schedule
from wattlease.control.power.slots import PARK_FINISH_S, Need
from wattlease.ledger.entries import JobLeaving
from wattlease.ledger.records import JobRecord
from wattlease.model.jobs import StopReason

BACKLOG_S = 3.0
"""Checkpoints for leaving jobs may add up to this many seconds of the storage's bandwidth."""
EARLIEST_S = 120.0
"""Moves and parks that only save work begin no longer than this before an event is due."""
HALT_S = 5.0
WORTH_SLEEP_BOOTS = 5
WINDOW_SHARE = 0.02
"""Inside a window a paused job must run to checkpoint, so few are parked at a time."""


def _tightest(limits: Iterable[Limit]) -> list[Limit]:
    """Of each scope's limits that are next due or in force, the lowest."""
    chosen: dict[int, Limit] = {}
    for limit in limits:
        known = chosen.setdefault(limit.scope, limit)
        if limit.due < known.end and limit.target_w < known.target_w:
            chosen[limit.scope] = limit
    return list(chosen.values())


class Evacuation:
    def __init__(self, office: Office) -> None:
        self._office = office
        self._acting = office.commitments.acting
        self._room_gb = 0.0
        self._leaving = 0
        self.sleepy: Mask = np.zeros(office.inventory.count, bool)
        """The servers to switch off whenever they are empty."""
        self._slept_for: dict[str, Mask] = {}
        self._parked_for: dict[int, str] = {}
        """By job: the event for whose sake it was parked, where no promise needed that."""
        self._took_over = False
        self._spared, self._next_up = np.zeros((2, office.inventory.count), bool)

    @property
    def parking(self) -> bool:
        """Whether jobs are being parked for a promise, so that the storage is theirs."""
        return bool(self._next_up.any())

    def parking_needs(self, starved: bool) -> ParkingNeeds:
        allocations = self._office.allocations
        return ParkingNeeds(
            self._spared, self._next_up | allocations.leaving, starved and self.parking
        )

    def spare(self, schedule: Schedule) -> None:
        """Keep running the jobs that will have to be parked before they could all resume."""
        inventory, now = self._office.inventory, schedule.now
        ends = [x.end for x in self._office.commitments.near if x.due - schedule.lead_s <= now]
        self._spared[:] = False
        if ends and len(schedule.limits) > 1:
            full_w = inventory.total(inventory.peak_w - inventory.idle_w, WHOLE_SITE)
            until = max(ends) + full_w / schedule.floor_cache.rates.ramp_w_per_s
            for slot in schedule.slots:
                if slot.need.count and slot.since < until and now < slot.until:
                    self._spared |= inventory.within(slot.need.limit.scope)
            self._spared &= self._office.allocations.parkable

    def tick(self, snapshot: FleetSnapshot, resting: Mask) -> None:
        office = self._office
        self.sleepy[:] = self._next_up[:] = False
        drained = office.allocations.withdrawn & office.allocations.movable
        self._keep_savings(snapshot)
        if not office.commitments.near and not drained.any():
            return
        allocations, gangs, schedule = office.allocations, snapshot.gangs, office.schedule(snapshot)
        self.spare(schedule)
        # A job that is cut off or slow to answer is not using the storage.
        leaving = allocations.leaving & ~gangs.servers(gangs.tally(snapshot.silent) > 0)
        leaving_heads = gangs.heads[leaving[gangs.heads]]
        self._leaving = len(leaving_heads)
        self._room_gb = BACKLOG_S * office.inventory.site.storage_gb_per_s
        self._room_gb -= float(allocations.checkpoint_gb[leaving_heads].sum())
        unfit = (
            ~(snapshot.controlled & snapshot.current)
            | allocations.leaving
            | allocations.stopping
            | resting
        )
        able = allocations.movable[gangs.heads] & (gangs.tally(unfit) == 0)
        able &= sum(office.copy_manager.up(snapshot.now).values()) >= 2
        for slot in schedule.slots:
            limit = slot.need.limit
            if limit.id in self._acting and snapshot.now < slot.free_from:
                continue
            if limit.id in self._acting or snapshot.now >= slot.begins_at:
                self._park_as_promised(slot.need, snapshot, able, leaving)
        if self.parking:
            return
        capacity = Capacity(office, snapshot)
        capacity.keep_for_moves()
        promised = {slot.need.limit.id for slot in schedule.slots}
        for limit in _tightest(x for x in capacity.near if x.due - snapshot.now <= EARLIEST_S):
            if limit.id not in promised:
                self._save_work(limit, snapshot, capacity, able & snapshot.jobs_within(limit.scope))
        for job in self._jobs(snapshot, np.flatnonzero(able & (gangs.tally(drained) > 0))):
            self._move(job, capacity, list(range(office.inventory.halls)))

    @property
    def staying_parked(self) -> Collection[int]:
        return self._parked_for.keys()

    def _keep_savings(self, snapshot: FleetSnapshot) -> None:
        """What was parked or switched off to save throughput stays so until its event is over."""
        office, interrupted = self._office, self._office.allocations.interrupted
        if not self._took_over:
            self._took_over = True
            soon = [x for x in office.commitments.near if x.due - snapshot.now <= EARLIEST_S]
            for limit in _tightest(x for x in soon if x.target_w < x.baseline_w):
                self._adopt_savings(limit)
        self._slept_for = {x: y for x, y in self._slept_for.items() if x in self._acting}
        self._parked_for = {x: y for x, y in self._parked_for.items() if y in self._acting}
        for servers in self._slept_for.values():
            self.sleepy |= servers
        if self._slept_for:
            self.sleepy &= ~self._homes(
                x for x in interrupted.values() if x.number not in self._parked_for
            )

    def _adopt_savings(self, limit: Limit) -> None:
        """The last leader may have made some, and to undo them would take a boot."""
        allocations, inside = self._office.allocations, self._office.inventory.within(limit.scope)
        if (allocations.asleep & ~allocations.waking & inside).any():
            self._acting.add(limit.id)
            self._slept_for[limit.id] = inside
            parked = (job for job in allocations.interrupted.values() if job.state == "parked")
            self._parked_for |= {job.number: limit.id for job in parked}

    def _homes(self, jobs: Iterable[JobRecord]) -> Mask:
        index_of = self._office.inventory.site.index_of
        homes = np.zeros(self._office.inventory.count, bool)
        homes[[index_of[x] for job in jobs for x in job.servers if x in index_of]] = True
        return homes

    def _park_as_promised(
        self, need: Need, snapshot: FleetSnapshot, able: Mask, leaving: Mask
    ) -> None:
        """Ask the jobs that the schedule names, as fast as the storage takes them."""
        office, limit, gangs = self._office, need.limit, snapshot.gangs
        if not office.inventory.may_sleep:
            return
        self._acting.add(limit.id)
        self.sleepy |= office.inventory.within(limit.scope)
        if snapshot.now > limit.due and limit.id not in office.governor.over:
            return
        # The schedule may count jobs that are only about to be placed.
        rows = gangs.row[need.heads]
        rows = rows[rows < gangs.count]
        named = np.zeros(gangs.count, bool)
        named[rows[able[rows] | leaving[gangs.heads[rows]]]] = True
        self._next_up |= gangs.servers(named)
        rows = rows[able[rows]]
        slow_ones = False
        for row, job in zip(rows.tolist(), self._jobs(snapshot, rows), strict=False):
            slow = office.allocations.save_s[gangs.heads[row]] > PROMPT_S
            if self._has_room(job, whatever_its_size=slow and slow_ones):
                slow_ones |= slow
                able[row] = False
                self._leave(job, "parked")

    def _jobs(self, snapshot: FleetSnapshot, rows: Ints) -> list[JobRecord]:
        heads = snapshot.gangs.heads[rows[:MOST_LEAVING]].tolist()
        return [job for head in heads if (job := self._office.allocations.job_on(head))]

    def _has_room(self, job: JobRecord, whatever_its_size: bool = False) -> bool:
        if job.number in self._office.deciding or self._leaving >= MOST_LEAVING:
            return False
        return whatever_its_size or self._room_gb > 0

    def _leave(self, job: JobRecord, why: StopReason, hall: str | None = None) -> None:
        self._room_gb -= job.spec.checkpoint_gb
        self._leaving += 1
        self._office.decide(job.number, JobLeaving(job.number, job.token, why, hall))

    def _park(self, limit: Limit, snapshot: FleetSnapshot, capacity: Capacity, rows: Ints) -> None:
        for job in self._jobs(snapshot, rows):
            if self._has_room(job) and capacity.has_storage_for(job):
                self._acting.add(limit.id)
                self._parked_for[job.number] = limit.id
                self._leave(job, "parked")

    def _move(self, job: JobRecord, capacity: Capacity, halls: list[int]) -> None:
        halls = capacity.roomiest(job, halls)
        if self._has_room(job) and (hall := capacity.promise(job, halls)) is not None:
            self._leave(job, "moved", self._office.inventory.site.halls[hall])

    def _sleep_w(self) -> Floats:
        return self._office.inventory.idle_w - self._office.inventory.off_w

    def foresee(
        self, wanted: Levels, snapshot: FleetSnapshot, need: Need | None
    ) -> tuple[Mask, Mask, float]:
        """For a preview: the jobs that would be moved and parked, and the idle watts freed."""
        office, limit, gangs = self._office, wanted.limit, snapshot.gangs
        able = office.allocations.movable[gangs.heads] & snapshot.jobs_within(limit.scope)
        moved, parked = np.zeros((2, gangs.count), bool)
        if need:
            rows = gangs.row[need.heads]
            parked[rows[rows < gangs.count]] = True
            asleep = ~snapshot.has_job & ~office.allocations.asleep
        else:
            moves, parks, sleepy = self._worthwhile(wanted, snapshot, able)
            moved[
                self._moves(
                    wanted, snapshot, Capacity(office, snapshot), moves, sleepy, logged=False
                )
            ] = True
            parked[parks] = not moved.any()
            asleep = sleepy & ~snapshot.has_job & ~office.allocations.asleep
        freed_w = self._sleep_w() * (asleep | gangs.servers(parked))
        return moved, parked, office.inventory.total(freed_w, limit.scope)

    def _save_work(
        self, limit: Limit, snapshot: FleetSnapshot, capacity: Capacity, able: Mask
    ) -> None:
        wanted = levels(limit, snapshot)
        moves, parks, sleepy = self._worthwhile(wanted, snapshot, able)
        if (sleepy & ~snapshot.has_job).any():
            self._acting.add(limit.id)
            self._slept_for[limit.id] = sleepy | self._slept_for.get(limit.id, False)
        if self._moves(wanted, snapshot, capacity, moves, sleepy, logged=True):
            self._acting.add(limit.id)
        elif len(parks) and not (len(moves) and self._office.allocations.departing):
            self._park(limit, snapshot, capacity, self._few(limit, snapshot, parks))

    def _worthwhile(
        self, wanted: Levels, snapshot: FleetSnapshot, able: Mask
    ) -> tuple[Ints, Ints, Mask]:
        """The moves, parks and sleeps whose watts are worth more than the time that they take."""
        office, limit, gangs = self._office, wanted.limit, snapshot.gangs
        inventory, site, heads = office.inventory, office.inventory.site, gangs.heads
        left_s = limit.end - wanted.at
        sleepy = (left_s > WORTH_SLEEP_BOOTS * inventory.boot_s) & inventory.within(limit.scope)
        sleepy &= inventory.may_sleep
        if limit.scope == WHOLE_SITE and not sleepy.any():
            return heads[:0], heads[:0], sleepy
        planner = Planner(snapshot, wanted.at)
        plan = planner.solve(*office.governor.aims_w([wanted]))
        sleepy &= plan.hall_price[inventory.hall] > 0
        stores = np.minimum(2 * gangs.size / max(len(site.stores), 1), 1)
        halt_s = HALT_S + 3 * office.allocations.checkpoint_gb[heads] / (
            site.storage_gb_per_s * stores
        )
        worth_s = able * plan.hall_price[snapshot.job_hall] * left_s / planner.value
        move_gain = worth_s * self._busy_w(snapshot) / halt_s * (limit.scope != WHOLE_SITE)
        away_s = halt_s + inventory.boot_s[heads] + PARK_FINISH_S
        park_gain = worth_s * gangs.sum(self._sleep_w()) / away_s * (plan.paused & sleepy[heads])
        if (park_gain > 1).any():
            park_gain *= self._paused_regardless(wanted, snapshot, sleepy, park_gain > 1)
        # Storage bandwidth is what runs out, so the most saved for each gigabyte goes first.
        per_gb = planner.value / (office.allocations.checkpoint_gb[heads] + 0.01)
        moves, parks = (
            np.argsort(-(gain - 1) * cost_s * per_gb, kind="stable")[: (gain > 1).sum()]
            for gain, cost_s in ((move_gain, halt_s), (park_gain, away_s))
        )
        return moves, parks, sleepy

    def _paused_regardless(
        self, wanted: Levels, snapshot: FleetSnapshot, sleepy: Mask, parks: Mask
    ) -> Mask:
        """The jobs that would still be paused once these parks, and those begun, are done."""
        office, gangs, allocations = self._office, snapshot.gangs, self._office.allocations
        going = allocations.leaving | allocations.stopping
        to_sleep = (
            sleepy & (going | ~snapshot.has_job | gangs.servers(parks)) & ~allocations.confirmed_off
        )
        freed_w = office.inventory.total(self._sleep_w() * to_sleep, wanted.limit.scope)
        aims_w = office.governor.aims_w([replace(wanted, aim_w=wanted.aim_w + freed_w)])
        return Planner(snapshot, wanted.at, gone=going[gangs.heads]).solve(*aims_w).paused

    def _busy_w(self, snapshot: FleetSnapshot) -> Floats:
        idle_w = self._office.inventory.idle_w[snapshot.gangs.heads]
        return snapshot.gangs.size * (snapshot.job_want_w - idle_w)

    def _moves(
        self,
        wanted: Levels,
        snapshot: FleetSnapshot,
        capacity: Capacity,
        rows: Ints,
        sleepy: Mask,
        logged: bool,
    ) -> list[int]:
        """Find other halls for these jobs, until the rest can run at full speed."""
        inventory, allocations, scope = (
            self._office.inventory,
            self._office.allocations,
            wanted.limit.scope,
        )
        if not len(rows):
            return []
        staying = snapshot.has_job & ~allocations.leaving & ~allocations.stopping
        level_w = snapshot.draws.level_w(inventory.peak_w, staying)
        full_w = inventory.total(np.where(sleepy & ~staying, inventory.off_w, level_w), scope)
        excess_w = full_w + snapshot.offset_w(scope) - wanted.aim_w
        limited = {scope, *(limit.scope for limit in capacity.near)}
        halls = [hall for hall in range(inventory.halls) if hall not in limited]
        busy_w, moved = self._busy_w(snapshot) + snapshot.gangs.sum(self._sleep_w() * sleepy), []
        for row, job in zip(rows.tolist(), self._jobs(snapshot, rows), strict=False):
            if excess_w <= 0 or (logged and not self._has_room(job)):
                break
            # Caps shed a remainder for less than moving a much larger job would overshoot by.
            if busy_w[row] > excess_w + 4 * wanted.band_w:
                continue
            if (
                hall := capacity.promise(job, capacity.roomiest(job, halls), wanted.limit.id)
            ) is not None:
                if logged:
                    self._leave(job, "moved", inventory.site.halls[hall])
                excess_w -= busy_w[row]
                moved.append(row)
        return moved

    def _few(self, limit: Limit, snapshot: FleetSnapshot, rows: Ints) -> Ints:
        """Once shedding has begun, only other jobs giving way lets a paused one checkpoint."""
        office, gangs = self._office, snapshot.gangs
        if snapshot.now < limit.due - office.lead_s:
            return rows
        running_w = gangs.sum(office.inventory.min_cap_w - office.inventory.idle_w)
        headroom_w = (
            limit.target_w - office.schedule(snapshot).floor_cache.floor(limit.scope, True).power_w
        )
        room_w = min(WINDOW_SHARE * limit.target_w, headroom_w)
        room_w -= float(running_w[office.allocations.leaving[gangs.heads]].sum())
        rows = rows[running_w[rows] <= room_w]
        return rows[: fitting(running_w[rows], room_w)]
