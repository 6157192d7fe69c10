"""Trying each server type's throttle on a few of its busy servers, for some seconds."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Mask, enough, fitting
from wattlease.control.decisions import Decisions
from wattlease.control.metering.throttle_speeds import LEAST_SAMPLES, ThrottleSpeeds
from wattlease.control.metering.tries import Tries
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.control.servers.traits import LARGE_UNIT
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.lever import MOST_SHALLOW_ERROR, TIMED_SHARE, is_worth_timing, shallow_error
from wattlease.model.timing import LeaseTime

LONGEST_S = 9.0
"""An agent has a result by then, unless it has given up."""
AGAIN_S = 1800.0
"""A whole type can lose its throttle at once, as by a driver's update, so it is used this often."""
MOST_SERVERS = 8


class ThrottleProber:
    def __init__(self, allocations: Allocations, orders: ServerTable, decisions: Decisions) -> None:
        self._inventory = inventory = allocations.inventory
        self._orders = orders
        self.speeds = ThrottleSpeeds(allocations, decisions)
        self.throttled: Mask = np.zeros(inventory.count, bool)
        """The servers of the probe, which have their lowest caps whatever the plan says."""
        self._from = self._until = LONG_AGO
        self._tries = Tries(len(inventory.site.server_types))
        self._due = False
        self._cap_w, self._stirred_at = inventory.peak_w, np.full(inventory.count, LONG_AGO)
        """Each server's order, and when its draw was last moved. Only a wanted probe looks."""

    @property
    def busy(self) -> bool:
        return self._due or bool(self.throttled.any()) or self.speeds.logging

    def floored(self, now: LeaseTime) -> Mask:
        """Those to hold at their floors too. Shallow throttles wait until the caps have settled."""
        return self.throttled & (now >= self._from)

    def tick(
        self, view: SiteSnapshot, free: bool, waits: bool, starting: bool, spare_w: float
    ) -> None:
        """As `CapProber.tick`. It `waits` while caps are being timed."""
        types, self._due = self._inventory.type, False
        told = self.speeds.hear(view, self.throttled) | ~view.controlled
        count = len(self.speeds.timed_at)
        over = np.bincount(types[self.throttled], minlength=count) > 0
        if free and view.now < self._until:
            over &= np.bincount(types[self.throttled & ~told], minlength=count) == 0
        self.speeds.conclude(over, view.now)
        if over.any():
            self.throttled = self.throttled & ~over[types]
        if self.throttled.any():
            self._note_stirs(view)
        elif free:
            self._choose(view, waits, starting, spare_w)

    def _choose(self, view: SiteSnapshot, waits: bool, starting: bool, spare_w: float) -> None:
        now, since, units = view.now, view.envelope.server_table.since, view.units
        doubted = self.speeds.in_doubt()
        # The times go by the calendar, so that a new leader keeps to them.
        last_due = now - view.calendar_s % AGAIN_S
        stale = np.maximum(self.speeds.timed_at + AGAIN_S / 2, since) < last_due
        self._tries.forget(~(doubted | stale))
        if not (wanted := (doubted | stale) & self._tries.allowed(now)).any():
            return
        types, draw_w = self._inventory.type[units.heads], view.estimate_w
        telling = view.controlled & view.staying
        telling &= view.flags & leases.NO_THROTTLE == 0
        telling &= is_worth_timing(view.likely.low_w, view.inventory.idle_w, view.ratings)
        ready = (view.phase == Phase.RUNNING.value) & view.run & view.verified & ~view.throttled
        self._note_stirs(view)
        ready &= self._stirred_at < now - _rest_s(view)
        ready &= is_worth_timing(draw_w, view.inventory.idle_w, view.ratings)
        ready &= view.envelope.server_table.readings["throttle_s"] < 0
        # A gang runs at its slowest server's pace, so all of it may dip.
        falls_w = units.sum(np.maximum(draw_w - view.draws.floor_w, 0))
        soon = wanted[types] & (units.tally(~telling) == 0) & (falls_w <= spare_w)
        soon &= doubted[types] | (units.size < LARGE_UNIT)
        # With no event no job is ever stopped, unless the site allows that.
        soon &= units.tally(view.flags & leases.STOPS != 0) == 0
        deep = units.least_share <= TIMED_SHARE + 0.01
        # Shallow throttles are a last resort, and are not tried again to confirm a poor finding.
        rough = self.speeds.wants_shallow(stale)
        rough[types[soon & deep]] = False
        soon &= deep | (rough[types] & (units.tally(~_shows_a_shallow_fall(view)) == 0))
        # Tenants that are left alone make a throttle look weak, so their servers are a last resort.
        unslowed = view.allocations.unsliced_share[units.heads]
        np.minimum.at(least := np.ones(len(wanted)), types[soon], unslowed[soon])
        soon &= unslowed <= least[types]
        able = soon & (units.tally(~ready) == 0)
        self._due = bool((soon & doubted[types] & (starting | able)).any())
        if waits:
            return
        order, taken_w = np.argsort(units.value, kind="stable"), 0.0
        self.throttled = np.zeros(self._inventory.count, bool)
        for kind in np.unique(types[able]).tolist():
            rows = order[(able & (types == kind))[order]]
            rows = rows[: enough(units.size[rows], LEAST_SAMPLES)]
            if len(rows := rows[: fitting(falls_w[rows], spare_w - taken_w)]):
                its = np.isin(units.row, rows) & (self._inventory.type == kind)
                self.throttled[np.flatnonzero(its)[:MOST_SERVERS]] = True
                taken_w += float(falls_w[rows].sum())
                self._tries.note(kind, now)
        shallow = (self.throttled & units.servers(~deep)).any()
        self._from = now + _rest_s(view) * shallow
        self._until = self._from + LONGEST_S

    def _note_stirs(self, view: SiteSnapshot) -> None:
        """An agent times nothing until its last cap has settled, and its job's last save."""
        stirred = (view.cap_w != self._cap_w) | (view.phase != Phase.RUNNING.value)
        # This round's own orders are not in its view.
        stirred |= self._orders.sequence != view.envelope.server_table.sequence
        stirred[view.envelope.copying] = True
        self._stirred_at[stirred], self._cap_w = view.now, view.cap_w


def _rest_s(view: SiteSnapshot) -> float:
    """From an order until its agent has seen it settle."""
    return view.ratings.cap_check_s + view.inventory.site.timing.raise_s


def _shows_a_shallow_fall(view: SiteSnapshot) -> Mask:
    knee_w, idle_w = view.inventory.knee_w, view.inventory.idle_w
    error = shallow_error(view.allocations.least_share, knee_w, idle_w, view.ratings)
    shows: Mask = (error <= MOST_SHALLOW_ERROR) & (view.likely.low_w >= knee_w)
    return shows & view.may_throttle
