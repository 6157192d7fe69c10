"""Choosing jobs to checkpoint and then move or park, and servers to switch off."""

from collections.abc import Iterable
from dataclasses import replace

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, fitting
from wattlease.control.fleet.inventory import WHOLE_SITE
from wattlease.control.fleet.snapshot import Picture
from wattlease.control.jobs.capacity import Room
from wattlease.control.office import Office
from wattlease.control.power.governor import Errand
from wattlease.control.power.limits import Levels, Limit, levels
from wattlease.control.power.parking import MOST_LEAVING, PROMPT_S
from wattlease.control.power.planner import Market
from wattlease.control.power.schedule import PARK_FINISH_S, Need, Schedule
from wattlease.ledger.entries import JobLeaving
from wattlease.ledger.records import Job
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
        self._spared, self._next_up = np.zeros((2, office.inventory.count), bool)

    @property
    def parking(self) -> bool:
        """Whether jobs are being parked for a promise, so that the storage is theirs."""
        return bool(self._next_up.any())

    def errand(self, starved: bool) -> Errand:
        roster = self._office.roster
        return Errand(self._spared, self._next_up | roster.leaving, starved and self.parking)

    def spare(self, schedule: Schedule) -> None:
        """Keep running the jobs that will have to be parked before they could all resume."""
        inventory, now = self._office.inventory, schedule.now
        ends = [x.end for x in self._office.commitments.near if x.due - schedule.lead_s <= now]
        self._spared[:] = False
        if ends and len(schedule.limits) > 1:
            full_w = inventory.total(inventory.peak_w - inventory.idle_w, WHOLE_SITE)
            until = max(ends) + full_w / schedule.outlook.rates.ramp_w_per_s
            for slot in schedule.slots:
                if slot.need.count and slot.since < until and now < slot.until:
                    self._spared |= inventory.within(slot.need.limit.scope)
            self._spared &= self._office.roster.parkable

    def tick(self, picture: Picture, resting: Mask) -> None:
        office = self._office
        self.sleepy[:] = self._next_up[:] = False
        drained = office.roster.withdrawn & office.roster.movable
        if not office.commitments.near and not drained.any():
            return
        roster, gangs, schedule = office.roster, picture.gangs, office.schedule(picture)
        self.spare(schedule)
        # A job that is cut off or slow to answer is not using the storage.
        leaving = roster.leaving & ~gangs.servers(gangs.tally(picture.silent) > 0)
        leaving_heads = gangs.heads[leaving[gangs.heads]]
        self._leaving = len(leaving_heads)
        self._room_gb = BACKLOG_S * office.inventory.site.storage_gb_per_s
        self._room_gb -= float(roster.checkpoint_gb[leaving_heads].sum())
        unfit = ~(picture.controlled & picture.current) | roster.leaving | roster.stopping | resting
        able = roster.movable[gangs.heads] & (gangs.tally(unfit) == 0)
        able &= sum(office.keeper.up(picture.now).values()) >= 2
        for slot in schedule.slots:
            limit = slot.need.limit
            if limit.id in self._acting and picture.now < slot.free_from:
                continue
            if limit.id in self._acting or picture.now >= slot.begins_at:
                self._park_as_promised(slot.need, picture, able, leaving)
        if self.parking:
            return
        room = Room(office, picture)
        room.keep_for_moves()
        promised = {slot.need.limit.id for slot in schedule.slots}
        for limit in _tightest(x for x in room.near if x.due - picture.now <= EARLIEST_S):
            if limit.id not in promised:
                self._save_work(limit, picture, room, able & picture.jobs_within(limit.scope))
        for job in self._jobs(picture, np.flatnonzero(able & (gangs.tally(drained) > 0))):
            self._move(job, room, list(range(office.inventory.halls)))

    def _park_as_promised(self, need: Need, picture: Picture, able: Mask, leaving: Mask) -> None:
        """Ask the jobs that the schedule names, as fast as the storage takes them."""
        office, limit, gangs = self._office, need.limit, picture.gangs
        if not office.inventory.may_sleep:
            return
        self._acting.add(limit.id)
        self.sleepy |= office.inventory.within(limit.scope)
        if picture.now > limit.due and limit.id not in office.governor.over:
            return
        # The schedule may count jobs that are only about to be placed.
        rows = gangs.row[need.heads]
        rows = rows[rows < gangs.count]
        named = np.zeros(gangs.count, bool)
        named[rows[able[rows] | leaving[gangs.heads[rows]]]] = True
        self._next_up |= gangs.servers(named)
        rows = rows[able[rows]]
        slow_ones = False
        for row, job in zip(rows.tolist(), self._jobs(picture, rows), strict=False):
            slow = office.roster.save_s[gangs.heads[row]] > PROMPT_S
            if self._has_room(job, whatever_its_size=slow and slow_ones):
                slow_ones |= slow
                able[row] = False
                self._leave(job, "parked")

    def _jobs(self, picture: Picture, rows: Ints) -> list[Job]:
        heads = picture.gangs.heads[rows[:MOST_LEAVING]].tolist()
        return [job for head in heads if (job := self._office.roster.job_on(head))]

    def _has_room(self, job: Job, whatever_its_size: bool = False) -> bool:
        if job.number in self._office.deciding or self._leaving >= MOST_LEAVING:
            return False
        return whatever_its_size or self._room_gb > 0

    def _leave(self, job: Job, why: StopReason, hall: str | None = None) -> None:
        self._room_gb -= job.spec.checkpoint_gb
        self._leaving += 1
        self._office.decide(job.number, JobLeaving(job.number, job.token, why, hall))

    def _park(self, limit: Limit, picture: Picture, room: Room, rows: Ints) -> None:
        for job in self._jobs(picture, rows):
            if self._has_room(job) and room.has_storage_for(job):
                self._acting.add(limit.id)
                self._leave(job, "parked")

    def _move(self, job: Job, room: Room, halls: list[int]) -> bool:
        halls = sorted(halls, key=lambda hall: -room.spare(job.spec.workload, hall))
        if not self._has_room(job) or (hall := room.promise(job, halls)) is None:
            return False
        self._leave(job, "moved", self._office.inventory.site.halls[hall])
        return True

    def _sleep_w(self) -> Floats:
        return self._office.inventory.idle_w - self._office.inventory.off_w

    def foresee(
        self, wanted: Levels, picture: Picture, need: Need | None
    ) -> tuple[Mask, Mask, float]:
        """For a preview: the jobs that would be moved and parked, and the idle watts freed."""
        office, limit, gangs = self._office, wanted.limit, picture.gangs
        able = office.roster.movable[gangs.heads] & picture.jobs_within(limit.scope)
        moved, parked = np.zeros((2, gangs.count), bool)
        if need:
            rows = gangs.row[need.heads]
            parked[rows[rows < gangs.count]] = True
            asleep = ~picture.has_job & ~office.roster.asleep
        else:
            moves, parks, sleepy = self._worthwhile(wanted, picture, able)
            moved[
                self._moves(wanted, picture, Room(office, picture), moves, sleepy, logged=False)
            ] = True
            parked[parks] = not moved.any()
            asleep = sleepy & ~picture.has_job & ~office.roster.asleep
        freed_w = self._sleep_w() * (asleep | gangs.servers(parked))
        return moved, parked, office.inventory.total(freed_w, limit.scope)

    def _save_work(self, limit: Limit, picture: Picture, room: Room, able: Mask) -> None:
        wanted = levels(limit, picture)
        moves, parks, sleepy = self._worthwhile(wanted, picture, able)
        self.sleepy |= sleepy
        if (sleepy & ~picture.has_job).any():
            self._acting.add(limit.id)
        if self._moves(wanted, picture, room, moves, sleepy, logged=True):
            self._acting.add(limit.id)
        elif len(parks) and not (len(moves) and self._office.roster.departing):
            self._park(limit, picture, room, self._few(limit, picture, parks))

    def _worthwhile(self, wanted: Levels, picture: Picture, able: Mask) -> tuple[Ints, Ints, Mask]:
        """The moves, parks and sleeps whose watts are worth more than the time that they take."""
        office, limit, gangs = self._office, wanted.limit, picture.gangs
        inventory, site, heads = office.inventory, office.inventory.site, gangs.heads
        left_s = limit.end - wanted.at
        sleepy = (left_s > WORTH_SLEEP_BOOTS * inventory.boot_s) & inventory.within(limit.scope)
        sleepy &= inventory.may_sleep
        if limit.scope == WHOLE_SITE and not sleepy.any():
            return heads[:0], heads[:0], sleepy
        market = Market(picture, wanted.at)
        plan = market.solve(*office.governor.aims_w([wanted]))
        sleepy &= plan.hall_price[inventory.hall] > 0
        stores = np.minimum(2 * gangs.size / max(len(site.stores), 1), 1)
        halt_s = HALT_S + 3 * office.roster.checkpoint_gb[heads] / (site.storage_gb_per_s * stores)
        worth_s = able * plan.hall_price[picture.job_hall] * left_s / market.value
        move_gain = worth_s * self._busy_w(picture) / halt_s * (limit.scope != WHOLE_SITE)
        away_s = halt_s + inventory.boot_s[heads] + PARK_FINISH_S
        park_gain = worth_s * gangs.sum(self._sleep_w()) / away_s * (plan.paused & sleepy[heads])
        if (park_gain > 1).any():
            park_gain *= self._paused_regardless(wanted, picture, sleepy, park_gain > 1)
        # Storage bandwidth is what runs out, so the most saved for each gigabyte goes first.
        per_gb = market.value / (office.roster.checkpoint_gb[heads] + 0.01)
        moves, parks = (
            np.argsort(-(gain - 1) * cost_s * per_gb, kind="stable")[: (gain > 1).sum()]
            for gain, cost_s in ((move_gain, halt_s), (park_gain, away_s))
        )
        return moves, parks, sleepy

    def _paused_regardless(
        self, wanted: Levels, picture: Picture, sleepy: Mask, parks: Mask
    ) -> Mask:
        """The jobs that would still be paused once these parks, and those begun, are done."""
        office, gangs, roster = self._office, picture.gangs, self._office.roster
        going = roster.leaving | roster.stopping
        to_sleep = (
            sleepy & (going | ~picture.has_job | gangs.servers(parks)) & ~roster.confirmed_off
        )
        freed_w = office.inventory.total(self._sleep_w() * to_sleep, wanted.limit.scope)
        aims_w = office.governor.aims_w([replace(wanted, aim_w=wanted.aim_w + freed_w)])
        return Market(picture, wanted.at, gone=going[gangs.heads]).solve(*aims_w).paused

    def _busy_w(self, picture: Picture) -> Floats:
        idle_w = self._office.inventory.idle_w[picture.gangs.heads]
        return picture.gangs.size * (picture.job_want_w - idle_w)

    def _moves(
        self, wanted: Levels, picture: Picture, room: Room, rows: Ints, sleepy: Mask, logged: bool
    ) -> list[int]:
        """Find other halls for these jobs, until the rest can run at full speed."""
        inventory, roster, scope = self._office.inventory, self._office.roster, wanted.limit.scope
        if not len(rows):
            return []
        staying = picture.has_job & ~roster.leaving & ~roster.stopping
        level_w = picture.draws.level_w(inventory.peak_w, staying)
        full_w = inventory.total(np.where(sleepy & ~staying, inventory.off_w, level_w), scope)
        excess_w = full_w + picture.offset_w(scope) - wanted.aim_w
        limited = {scope, *(limit.scope for limit in room.near)}
        halls = [hall for hall in range(inventory.halls) if hall not in limited]
        busy_w, moved = self._busy_w(picture) + picture.gangs.sum(self._sleep_w() * sleepy), []
        for row, job in zip(rows.tolist(), self._jobs(picture, rows), strict=False):
            if excess_w <= 0:
                break
            # Caps shed a remainder for less than moving a much larger job would overshoot by.
            if busy_w[row] > excess_w + 4 * wanted.band_w:
                continue
            if self._move(job, room, halls) if logged else room.promise(job, halls) is not None:
                excess_w -= busy_w[row]
                moved.append(row)
        return moved

    def _few(self, limit: Limit, picture: Picture, rows: Ints) -> Ints:
        """Once shedding has begun, only other jobs giving way lets a paused one checkpoint."""
        office, gangs = self._office, picture.gangs
        if picture.now < limit.due - office.lead_s:
            return rows
        running_w = gangs.sum(office.inventory.min_cap_w - office.inventory.idle_w)
        headroom_w = (
            limit.target_w - office.schedule(picture).outlook.floor(limit.scope, True).power_w
        )
        room_w = min(WINDOW_SHARE * limit.target_w, headroom_w)
        room_w -= float(running_w[office.roster.leaving[gangs.heads]].sum())
        rows = rows[running_w[rows] <= room_w]
        return rows[: fitting(running_w[rows], room_w)]
