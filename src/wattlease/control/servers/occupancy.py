"""Load that belongs to no job in the ledger: seen by a meter, or reported by another scheduler."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Mask
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.state import ServerTable
from wattlease.model.api import ReportOccupancy
from wattlease.model.site import LOADED_SHARE
from wattlease.model.timing import LeaseTime

WARM_SHARE = 0.05
WARM_SIGMAS = 6.0
"""A server is busy if it draws that share above idle, beyond its meter's bias and noise."""
COOLING_S = 180.0
"""Fans run on after a job. For this long, only a draw that would make it taken shows other load."""
LULL_S = 30.0
"""A job can be quiet for a while, so a server that was busy or taken stays so for this long."""
MISSED_POLLS = 3
POLL_SLACK_S = 2.0


class Occupancy:
    def __init__(self, allocations: Allocations, server_table: ServerTable) -> None:
        self._allocations = allocations
        self._server_table = server_table
        self._inventory = inventory = allocations.inventory
        ratings = inventory.site.ratings
        error = ratings.meter_bias + WARM_SIGMAS * ratings.meter_noise
        self._busy_w = inventory.idle_w * (1 + WARM_SHARE + error)
        self._taken_w = inventory.idle_w + LOADED_SHARE * (inventory.min_cap_w - inventory.idle_w)
        self._ours_at = np.full(inventory.count, LONG_AGO)
        self._lately_ours = np.zeros(inventory.count, bool)
        """A job that waits was last here, and may have left just before this leader came."""
        left = {name for job in allocations.interrupted.values() for name in job.servers}
        index_of = inventory.site.index_of
        self._lately_ours[[index_of[name] for name in left if name in index_of]] = True
        self._first_hot_at = np.full(inventory.count, NEVER)
        self._busy_until = np.full(inventory.count, LONG_AGO)
        self._loud_until = np.full(inventory.count, server_table.since + LULL_S)
        """The last leader may have seen any of them loud just before this one came."""
        self._reported = np.zeros(inventory.count, bool)
        self._reported_at = LONG_AGO
        self.ends_at: Floats = np.full(inventory.count, NEVER)
        """By server: when the other scheduler's time limits will have emptied it."""

    def hear(self, report: ReportOccupancy, now: LeaseTime) -> None:
        if report.fault:
            return
        index_of = self._inventory.site.index_of
        self._reported[:], self._reported_at = False, now
        ends_at = np.full(self._inventory.count, -NEVER)
        for occupied in report.occupied:
            at = [index_of[name] for name in occupied.servers if name in index_of]
            end = NEVER if occupied.left_s is None else now + occupied.left_s
            self._reported[at], ends_at[at] = True, np.maximum(ends_at[at], end)
        self.ends_at = np.where(self._reported, ends_at, NEVER)

    def scheduler_silent(self, now: LeaseTime) -> bool:
        poll_s = self._inventory.scheduler_poll_s
        return poll_s is not None and now - self._reported_at > MISSED_POLLS * poll_s + POLL_SLACK_S

    def unlent_until(self, now: LeaseTime) -> LeaseTime:
        """Until when a job may run whose time limit nobody could move, were we to slow it."""
        if not self.scheduler_silent(now):
            return LONG_AGO
        if self._reported_at == LONG_AGO:
            return NEVER if self._allocations.has_external else LONG_AGO
        return float(self.ends_at[self.ends_at < NEVER].max(initial=LONG_AGO))

    def hot(self) -> Mask:
        """The servers whose last reading is above idle, and above what a job leaves behind."""
        readings = self._server_table.readings
        hot: Mask = np.greater(readings["draw_w"], self._busy_w)
        warm = np.flatnonzero(hot & (readings["draw_w"] <= self._taken_w))
        left_at = np.where(self._lately_ours[warm], self._server_table.since, LONG_AGO)
        hot[warm] = readings["heard"][warm] > np.maximum(self._ours_at[warm], left_at) + COOLING_S
        # Other load that has been seen there is not taken for fans while it is quiet.
        hot[warm] |= readings["heard"][warm] < self._busy_until[warm]
        return hot

    def taken(self) -> Mask:
        """The servers that have a job, or so much other load that they must not be given one."""
        loud = self._reported | (self._server_table.readings["draw_w"] > self._taken_w)
        loud |= self._server_table.readings["heard"] < self._loud_until
        ours = (self._allocations.number != 0) | (self._server_table.readings["token"] != 0)
        return ours | (self._allocations.unregistered & loud)

    def unregistered(self, off: Mask, now: LeaseTime) -> Mask:
        readings, ratings = self._server_table.readings, self._inventory.site.ratings
        heard = readings["heard"]
        ours = (self._allocations.number != 0) | (readings["token"] != 0)
        np.copyto(self._ours_at, now, where=ours)
        vacant = ~ours & ~off
        # A meter goes on showing a job for a moment after it has gone.
        lag_s = ratings.pause_settle_s + ratings.cap_check_s
        hot = vacant & self.hot() & (heard > self._ours_at + lag_s)
        first = np.flatnonzero(hot & (self._first_hot_at == NEVER))
        self._first_hot_at[first] = heard[first]
        # That may be so of one that went before this leader came, so a lull is allowed only later.
        sure = np.flatnonzero(hot & (heard > self._first_hot_at + lag_s))
        self._busy_until[sure] = heard[sure] + LULL_S
        loud = sure[readings["draw_w"][sure] > self._taken_w[sure]]
        self._loud_until[loud] = heard[loud] + LULL_S
        reported = self._reported & ((heard == LONG_AGO) | (not self.scheduler_silent(now)))
        busy = vacant & ((heard < self._busy_until) | hot | reported)
        if self._allocations.ledger.state.roll_call:
            # A restored ledger may lack the job on any server that has not been seen empty.
            unknown = (readings["token"] != 0) | (heard == LONG_AGO)
            busy |= unknown & (self._allocations.number == 0) & ~off
        return busy
