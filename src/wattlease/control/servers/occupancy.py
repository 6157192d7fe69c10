"""Load that belongs to no job in the ledger: seen by a meter, or reported by another scheduler."""

from dataclasses import dataclass, replace
from functools import reduce
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints, Mask
from wattlease.control.frozen import freeze, unshare
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.readings import ServerReadings
from wattlease.ledger.memory import COOLING_S
from wattlease.model.api import ReportOccupancy
from wattlease.model.leases import Phase
from wattlease.model.schedulers import SchedulerName
from wattlease.model.site import LOADED_SHARE
from wattlease.model.timing import LeaseTime

WARM_SHARE = 0.05
WARM_SIGMAS = 6.0
"""A server is busy if it draws that share above idle, beyond its meter's bias and noise."""
LULL_S = 30.0
"""A job can be quiet for a while, so a server that was busy or taken stays so for this long."""
MISSED_POLLS = 3
POLL_SLACK_S = 2.0


class Heartbeat(NamedTuple):
    at: LeaseTime = LONG_AGO
    """Of the last report that had no fault."""
    gate_open: bool = False
    """Its jobs start unasked, until its adapter hears of a hold and closes the gate."""
    fault: str | None = None


@dataclass(frozen=True, eq=False)
class SchedulerReport:
    """What other schedulers' adapters last said of their jobs. Each speaks for its own servers."""

    inventory: Inventory
    beats: dict[SchedulerName | None, Heartbeat]
    occupied: Mask
    ends_at: Floats
    """By server: when its scheduler's time limits will have emptied it."""

    @classmethod
    def of(cls, inventory: Inventory, at: LeaseTime = LONG_AGO) -> "SchedulerReport":
        """With no server busy."""
        beats: dict[SchedulerName | None, Heartbeat] = {x: Heartbeat(at) for x in inventory.polls_s}
        count = inventory.count
        return freeze(cls(inventory, beats, np.zeros(count, bool), np.full(count, NEVER)))

    def after(self, report: ReportOccupancy, now: LeaseTime) -> "SchedulerReport":
        name = self.inventory.scheduler(report.scheduler)
        at = self.beats.get(name, Heartbeat()).at if report.fault else now
        beats = self.beats | {name: Heartbeat(at, report.gate_open, report.fault)}
        if report.fault:
            return replace(self, beats=beats)
        index_of, ends_at = self.inventory.site.index_of, np.full(self.inventory.count, -NEVER)
        for each in report.occupied:
            rows = [index_of[server] for server in each.servers if server in index_of]
            end = NEVER if each.left_s is None else now + each.left_s
            ends_at[rows] = np.maximum(ends_at[rows], end)
        own, busy = self.inventory.scheduled_by(name), ends_at > -NEVER
        ends_at = np.where(own, np.where(busy, ends_at, NEVER), self.ends_at)
        occupied = np.where(own, busy, self.occupied)
        return freeze(replace(self, beats=beats, occupied=occupied, ends_at=ends_at))

    @property
    def gate_open(self) -> bool:
        return any(beat.gate_open for beat in self.beats.values())

    @property
    def fault(self) -> str | None:
        """With two schedulers, it says whose each is."""
        faults = {name: beat.fault for name, beat in self.beats.items() if beat.fault}
        named = (f"{name}: {fault}" for name, fault in faults.items())
        return "; ".join(named if len(self.beats) > 1 else faults.values()) or None

    def silent(self, now: LeaseTime) -> list[SchedulerName]:
        return [
            name
            for name, poll_s in self.inventory.polls_s.items()
            if now - self.beats[name].at > MISSED_POLLS * poll_s + POLL_SLACK_S
        ]

    def unheard(self, now: LeaseTime) -> Mask:
        """The servers of the silent ones."""
        masks = map(self.inventory.scheduled_by, self.silent(now))
        return reduce(np.logical_or, masks, np.zeros(self.inventory.count, bool))

    def unlent_until(self, now: LeaseTime, has_external: bool) -> LeaseTime:
        """Until when a job may run whose time limit nobody could move, were we to slow it."""
        if not (silent := self.silent(now)):
            return LONG_AGO
        if has_external and any(self.beats[name].at == LONG_AGO for name in silent):
            return NEVER
        return float(self.ends_at[self.unheard(now) & (self.ends_at < NEVER)].max(initial=LONG_AGO))


class Tenancy(NamedTuple):
    """By server. `SiteSnapshot` says what `hot` and `taken` mean."""

    unregistered: Mask
    """It is busy with no job of the ledger's."""
    hot: Mask
    taken: Mask
    covered: Mask
    """It had such load when it was given a job, and that job has yet to run."""


class Occupancy:
    """When each server was last seen busy, and whether with a job of ours."""

    def __init__(self, allocations: Allocations, since: LeaseTime, calendar_s: float) -> None:
        """The leader took office at `since`, which is `calendar_s` on the calendar."""
        self._inventory = inventory = allocations.inventory
        ratings = inventory.site.ratings
        error = ratings.meter_bias + WARM_SIGMAS * ratings.meter_noise
        self._busy_w = inventory.idle_w * (1 + WARM_SHARE + error)
        self._taken_w = inventory.idle_w + LOADED_SHARE * (inventory.min_cap_w - inventory.idle_w)
        self._ours, self._looked_at = np.zeros(inventory.count, bool), LONG_AGO
        self._ours_at = since - _vacant_for_s(allocations, calendar_s)
        """For a server that has no job of ours: when it was last seen with one."""
        self._had_load = np.zeros(inventory.count, bool)
        """It was unregistered or covered at the last look."""
        self._first_hot_at = np.full(inventory.count, NEVER)
        self._busy_until = np.full(inventory.count, LONG_AGO)
        self._loud_until = np.full(inventory.count, since + LULL_S)
        """The last leader may have seen any of them loud just before this one came."""

    def survey(
        self,
        readings: ServerReadings,
        allocations: Allocations,
        report: SchedulerReport,
        off: Mask,
        now: LeaseTime,
    ) -> Tenancy:
        """It notes what it sees. Only servers with no job of ours need a closer look."""
        placed, running = allocations.number != 0, readings["token"] != 0
        ours = placed | running
        if (left := self._ours & ~ours).any():
            self._ours_at = np.where(left, self._looked_at, self._ours_at)
        self._ours, self._looked_at = ours, now
        unregistered, hot, taken = np.zeros(len(ours), bool), np.zeros(len(ours), bool), ours.copy()
        if len(at := np.flatnonzero(~ours)):
            heard, draw_w = readings["heard"][at], readings["draw_w"][at]
            hot[at], loud = self._hot(at, heard, draw_w), draw_w > self._taken_w[at]
            seen = self._note_load(at, hot[at] & ~off[at], loud, heard)
            reported = report.occupied[at] & ((heard == LONG_AGO) | ~report.unheard(now)[at])
            unregistered[at] = ~off[at] & ((heard < self._busy_until[at]) | seen | reported)
            taken[at] = loud | report.occupied[at] | (heard < self._loud_until[at])
        if allocations.ledger.state.roll_call:
            # A restored ledger may lack the job on any server that has not been seen empty.
            unregistered |= (running | (readings["heard"] == LONG_AGO)) & ~placed & ~off
        covered = self._had_load & placed & (readings["phase"] <= Phase.READY.value)
        self._had_load = unregistered | covered
        return Tenancy(unregistered, hot, taken & (ours | unregistered), covered)

    def _hot(self, at: Ints, heard: Floats, draw_w: Floats) -> Mask:
        """While fans may run on, only a draw that would make a server taken shows other load."""
        cooled = heard > self._ours_at[at] + COOLING_S
        # Other load that has been seen there is not taken for fans while it is quiet.
        no_fans = (draw_w > self._taken_w[at]) | cooled | (heard < self._busy_until[at])
        return (draw_w > self._busy_w[at]) & no_fans

    def _note_load(self, at: Ints, hot: Mask, loud: Mask, heard: Floats) -> Mask:
        """Those that are hot with other load. A meter goes on showing our job for a moment."""
        lag_s = _shown_for_s(self._inventory)
        if (hot := hot & (heard > self._ours_at[at] + lag_s)).any():
            unshare(self, "_first_hot_at", "_busy_until", "_loud_until")
            first = hot & (self._first_hot_at[at] == NEVER)
            self._first_hot_at[at[first]] = heard[first]
            # That may be so of one that went before this leader came, so a lull is allowed later.
            sure = hot & (heard > self._first_hot_at[at] + lag_s)
            self._busy_until[at[sure]] = heard[sure] + LULL_S
            self._loud_until[at[sure & loud]] = heard[sure & loud] + LULL_S
        return hot


def _shown_for_s(inventory: Inventory) -> float:
    """How long a meter can go on showing a job that has left."""
    return inventory.site.ratings.pause_settle_s + inventory.site.ratings.cap_check_s


def _vacant_for_s(allocations: Allocations, calendar_s: float) -> Floats:
    """By server: how long ago a job left it, by the log. Infinite unless that was lately."""
    state, inventory = allocations.ledger.state, allocations.inventory
    vacated, index_of = state.memory.vacated, inventory.site.index_of
    vacant_s = np.full(inventory.count, NEVER)
    for each in vacated:
        if each.is_recent(calendar_s):
            for name in each.servers:
                if name in index_of:
                    vacant_s[index_of[name]] = max(calendar_s - each.calendar_s, 0.0)
    return vacant_s
