"""Parking the jobs that the agenda names, when it says."""

import numpy as np

from wattlease.control.arrays import NEVER
from wattlease.control.jobs.departures import DepartureQueue
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.governor import Governor
from wattlease.control.power.parking import PROMPT_S
from wattlease.control.power.slots import NEAR_S, Need
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot


class PromisedParking:
    """Each mask is by server."""

    def __init__(self, commitments: Commitments, governor: Governor, servers: int) -> None:
        self._commitments = commitments
        self._governor = governor
        self.sleepy, self.spared, self.next_up = np.zeros((3, servers), bool)
        self.owed = np.zeros(servers, bool)
        """Those of the sleepy for which an event's deadline or target cannot wait."""
        self.needs_storage_at = NEVER
        """When the next parking would be late, if something else still had the storage."""

    def spare(self, agenda: Agenda) -> None:
        """Keep running the jobs that will have to be parked before they could all resume."""
        snapshot, now = agenda.floor_cache.snapshot, agenda.now
        inventory = snapshot.inventory
        ends = [x.end for x in self._commitments.near if x.due - agenda.lead_s <= now]
        moving = self._commitments.moving.limits  # These may last for years.
        ends += [min(limit.end, now + NEAR_S) for limit in moving]
        self.spared[:] = False
        if ends and len(agenda.limits) + bool(moving) > 1:
            full_w = inventory.total(inventory.peak_w - inventory.idle_w, WHOLE_SITE)
            until = max(ends) + full_w / agenda.floor_cache.rates.ramp_w_per_s
            for slot in agenda.slots:
                if slot.need.count and slot.since < until and now < slot.until:
                    self.spared |= inventory.within(slot.need.limit.scope)
            self.spared &= snapshot.allocations.parkable

    def rest(self) -> None:
        self.sleepy[:] = self.owed[:] = self.next_up[:] = False
        self.needs_storage_at = NEVER

    def tick(self, agenda: Agenda, queue: DepartureQueue) -> None:
        snapshot, now = agenda.floor_cache.snapshot, agenda.now
        self.spare(agenda)
        latest = (slot.since for slot in agenda.slots if slot.need.count and now < slot.since)
        self.needs_storage_at = min(latest, default=NEVER)
        for slot in agenda.slots if snapshot.inventory.may_sleep else ():
            limit = slot.need.limit
            acting = limit.id in self._commitments.acting
            due = now >= (slot.free_from if acting else slot.begins_at)
            if due and (acting or _has_work(slot.need, snapshot)):
                self._commitments.act_for(limit.id)
                self.sleepy |= snapshot.inventory.within(limit.scope)
                if now <= limit.due or limit.id in self._governor.over:
                    self.owed |= snapshot.inventory.within(limit.scope)
                    self._ask(slot.need, snapshot, queue)

    def _ask(self, need: Need, snapshot: SiteSnapshot, queue: DepartureQueue) -> None:
        units, rows = snapshot.units, need.rows(snapshot.units)
        named = np.zeros(units.count, bool)
        named[rows[queue.able[rows] | queue.leaving[units.heads[rows]]]] = True
        self.next_up |= units.servers(named)
        slow_ones = False
        for row, job in queue.jobs_in(rows[queue.able[rows]]):
            slow = snapshot.allocations.save_s[units.heads[row]] > PROMPT_S
            if queue.has_promised_room(job, whatever_its_size=slow and slow_ones):
                slow_ones |= slow
                queue.send(job, "parked")


def _has_work(need: Need, snapshot: SiteSnapshot) -> bool:
    """To act holds a scope, whose readings then count for no baseline."""
    empty = ~snapshot.has_job & snapshot.inventory.within(need.limit.scope)
    return bool(need.count or empty.any())
