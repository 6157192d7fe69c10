"""Choosing jobs to checkpoint and then move or park, and servers to switch off."""

from dataclasses import replace

import numpy as np

from wattlease.control.admission import PARK_FINISH_S
from wattlease.control.arrays import NEVER, Floats, Ints, Mask, enough, fitting
from wattlease.control.inventory import WHOLE_SITE
from wattlease.control.limits import Levels, Limit, lead_s, levels
from wattlease.control.office import Office
from wattlease.control.picture import Picture
from wattlease.control.planner import Market
from wattlease.control.room import Room
from wattlease.ledger.entries import JobLeaving
from wattlease.ledger.records import Job
from wattlease.model.jobs import StopReason

BACKLOG_S = 3.0
"""Checkpoints for leaving jobs may add up to this many seconds of the storage's bandwidth."""
MOST_LEAVING = 1000
SPARE_S = 30.0
EARLIEST_S = 120.0
"""Moves and parks that only save work begin no longer than this before an event is due."""
HALT_S = 5.0
WORTH_SLEEP_BOOTS = 5
WINDOW_SHARE = 0.02
"""Inside a window a paused job must run to checkpoint, so few are parked at a time."""


class Evacuation:
    def __init__(self, office: Office) -> None:
        self._office = office
        site = office.inventory.site
        self._lead_s = lead_s(site.timing, site.ratings)
        self._room_gb = 0.0
        self._leaving = 0
        self.sleepy: Mask = np.zeros(office.inventory.count, bool)
        """The servers to switch off whenever they are empty."""
        self.acting: set[str] = set()
        """The events for which jobs have left or servers slept."""

    def tick(self, picture: Picture, resting: Mask) -> None:
        office = self._office
        self.sleepy[:] = False
        self.acting &= office.limits.keys()
        drained = office.roster.withdrawn & office.roster.movable
        if not office.limits and not drained.any():
            return
        room = Room(office, picture)
        if not room.near and not drained.any():
            return
        room.keep_for_moves()
        roster, gangs = office.roster, picture.gangs
        leaving = [job for job in roster.departing.values() if job.state == "leaving"]
        self._leaving = len(leaving)
        self._room_gb = BACKLOG_S * office.inventory.site.storage_gb_per_s
        self._room_gb -= sum(job.spec.checkpoint_gb for job in leaving)
        unfit = ~(picture.controlled & picture.current) | roster.leaving | roster.stopping | resting
        able = roster.movable[gangs.heads] & (gangs.tally(unfit) == 0)
        able &= sum(office.keeper.up(picture.now).values()) >= 2
        for limit in sorted(room.near, key=lambda limit: limit.due):
            inside = able & picture.jobs_within(limit.scope)
            if not self._park_as_promised(limit, picture, inside):
                self._save_work(limit, picture, room, inside)
        for job in self._jobs(picture, np.flatnonzero(able & (gangs.tally(drained) > 0))):
            self._move(job, room, list(range(office.inventory.halls)))

    def _jobs(self, picture: Picture, rows: Ints) -> list[Job]:
        heads = picture.gangs.heads[rows[:MOST_LEAVING]].tolist()
        return [job for head in heads if (job := self._office.roster.job_on(head))]

    def _has_room(self, job: Job) -> bool:
        busy = job.number in self._office.deciding
        return self._room_gb > 0 and self._leaving < MOST_LEAVING and not busy

    def _leave(self, job: Job, why: StopReason, hall: str | None = None) -> None:
        self._room_gb -= job.spec.checkpoint_gb
        self._leaving += 1
        self._office.decide(job.number, JobLeaving(job.number, job.token, why, hall))

    def _park(self, limit: Limit, picture: Picture, rows: Ints) -> None:
        for job in self._jobs(picture, rows):
            if self._has_room(job):
                self.acting.add(limit.id)
                self._leave(job, "parked")

    def _move(self, job: Job, room: Room, halls: list[int]) -> bool:
        halls = sorted(halls, key=lambda hall: -room.spare(job.spec.workload, hall))
        if not self._has_room(job) or (hall := room.promise(job, halls)) is None:
            return False
        self._leave(job, "moved", self._office.inventory.site.halls[hall])
        return True

    def _sleep_w(self) -> Floats:
        return self._office.inventory.idle_w - self._office.inventory.off_w

    def foresee(self, wanted: Levels, picture: Picture) -> tuple[Mask, Mask, float]:
        """For a preview: the jobs that would be moved and parked, and the idle watts freed."""
        office, limit, gangs = self._office, wanted.limit, picture.gangs
        able = office.roster.movable[gangs.heads] & picture.jobs_within(limit.scope)
        moved, parked = np.zeros((2, gangs.count), bool)
        short_w = -office.admission(picture).headroom_w(limit, parking_in_s=NEVER)
        if short_w > 0:
            parked[self._needed(limit, picture, able, short_w)] = True
            asleep = ~picture.has_job & ~office.roster.asleep
        else:
            moves, parks, sleepy = self._worthwhile(wanted, picture, able)
            moved[self._moves(wanted, picture, Room(office, picture), moves, logged=False)] = True
            parked[parks] = not moved.any()
            asleep = sleepy & ~picture.has_job & ~office.roster.asleep
        freed_w = self._sleep_w() * (asleep | gangs.servers(parked))
        return moved, parked, office.inventory.total(freed_w, limit.scope)

    def _park_as_promised(self, limit: Limit, picture: Picture, able: Mask) -> bool:
        """Park as many jobs as the commitment needs beyond pauses. False if it needs none."""
        office, admission = self._office, self._office.admission(picture)
        if picture.now > limit.due and not office.governor.over_limit:
            return False
        short_w = -admission.headroom_w(limit, parking_in_s=NEVER)
        if short_w <= 0 or not office.inventory.may_sleep:
            return False
        # Parking costs work from when it begins, so it waits while it could still be done twice.
        wait_s = SPARE_S + admission.parking_s(limit.due, limit.id) / 2
        if limit.id in self.acting or admission.headroom_w(limit, wait_s) < 0:
            self.acting.add(limit.id)
            self.sleepy |= office.inventory.within(limit.scope)
            self._park(limit, picture, self._needed(limit, picture, able, short_w))
        return True

    def _needed(self, limit: Limit, picture: Picture, able: Mask, short_w: float) -> Ints:
        """The jobs that free the missing watts for the fewest gigabytes."""
        inventory, roster, gangs = self._office.inventory, self._office.roster, picture.gangs
        going = ~picture.has_job | roster.leaving | roster.stopping
        going &= (picture.responsive | roster.asleep) & ~roster.confirmed_off
        going &= ~self._office.fleet.unswitched
        short_w -= inventory.total(self._sleep_w() * going, limit.scope)
        gain_w, rows = gangs.sum(self._sleep_w()), np.flatnonzero(able)
        heads = gangs.heads[rows]
        rows = rows[np.lexsort((roster.weight[heads], roster.checkpoint_gb[heads] / gain_w[rows]))]
        return rows[: enough(gain_w[rows], short_w)]

    def _save_work(self, limit: Limit, picture: Picture, room: Room, able: Mask) -> None:
        if limit.due - picture.now > EARLIEST_S:
            return
        wanted = levels(limit, picture)
        moves, parks, sleepy = self._worthwhile(wanted, picture, able)
        self.sleepy |= sleepy
        if self._moves(wanted, picture, room, moves, logged=True):
            self.acting.add(limit.id)
        elif len(parks) and not (len(moves) and self._office.roster.departing):
            self._park(limit, picture, self._few(limit, picture, parks))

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
        self, wanted: Levels, picture: Picture, room: Room, rows: Ints, logged: bool
    ) -> list[int]:
        """Find other halls for these jobs, until the rest can run at full speed."""
        inventory, roster, scope = self._office.inventory, self._office.roster, wanted.limit.scope
        if not len(rows):
            return []
        staying = picture.has_job & ~roster.leaving & ~roster.stopping
        full_w = inventory.total(picture.draws.level_w(inventory.peak_w, staying), scope)
        excess_w = full_w + picture.offset_w(scope) - wanted.aim_w
        limited = {scope, *(limit.scope for limit in room.near)}
        halls = [hall for hall in range(inventory.halls) if hall not in limited]
        busy_w, moved = self._busy_w(picture), []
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
        if picture.now < limit.due - self._lead_s:
            return rows
        running_w = gangs.sum(office.inventory.min_cap_w - office.inventory.idle_w)
        headroom_w = office.admission(picture).headroom_w(limit, parking_in_s=NEVER)
        room_w = min(WINDOW_SHARE * limit.target_w, headroom_w)
        room_w -= float(running_w[office.roster.leaving[gangs.heads]].sum())
        rows = rows[running_w[rows] <= room_w]
        return rows[: fitting(running_w[rows], room_w)]
