"""Load that belongs to no job in the ledger: seen by a meter, or reported by another scheduler."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Mask
from wattlease.control.fleet import Fleet
from wattlease.control.roster import Roster
from wattlease.model.api import ReportOccupancy
from wattlease.model.timing import LeaseTime

BUSY_SHARE = 0.25
"""A server is busy once it is this far from idle to its lowest cap, and well past meter error."""
METER_SLACK = 0.1
LULL_S = 30.0
"""A job can be quiet for a while, so a server that was busy counts as busy for this long."""
MISSED_POLLS = 3
POLL_SLACK_S = 2.0


class Occupancy:
    def __init__(self, roster: Roster, fleet: Fleet) -> None:
        self._roster = roster
        self._fleet = fleet
        self._inventory = inventory = roster.inventory
        span_w = BUSY_SHARE * (inventory.min_cap_w - inventory.idle_w)
        self._busy_w = inventory.idle_w + np.maximum(span_w, METER_SLACK * inventory.idle_w)
        self._vacant_since = np.full(inventory.count, NEVER)
        self._busy_until = np.full(inventory.count, LONG_AGO)
        self._reported = np.zeros(inventory.count, bool)
        self._reported_at = LONG_AGO
        self.ends_at: Floats = np.full(inventory.count, NEVER)
        """By server: when the other scheduler's time limits will have emptied it."""

    def hear(self, report: ReportOccupancy, now: LeaseTime) -> None:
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

    def unregistered(self, off: Mask, now: LeaseTime) -> Mask:
        readings, ratings = self._fleet.readings, self._inventory.site.ratings
        heard = readings["heard"]
        vacant = (self._roster.number == 0) & (readings["token"] == 0) & ~off
        hot = vacant & (readings["draw_w"] > self._busy_w)
        self._vacant_since[~vacant] = NEVER
        fresh = np.flatnonzero(vacant & (self._vacant_since == NEVER) & (heard > LONG_AGO))
        self._vacant_since[fresh] = heard[fresh]
        # A meter goes on showing a job for a moment after it has gone.
        lag_s = ratings.pause_settle_s + ratings.cap_check_s
        sure = np.flatnonzero(hot & (heard > self._vacant_since + lag_s))
        self._busy_until[sure] = heard[sure] + LULL_S
        just_elected = self._vacant_since < self._fleet.since + self._inventory.site.timing.renew_s
        reported = self._reported & ((heard == LONG_AGO) | (not self.scheduler_silent(now)))
        return vacant & ((heard < self._busy_until) | (hot & just_elected) | reported)
