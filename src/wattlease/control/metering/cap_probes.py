"""Timing each server type's caps, by capping a few of its busy servers for some seconds."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Mask, enough, fitting
from wattlease.control.decisions import Decisions
from wattlease.control.metering.cap_speeds import (
    LEAST_FALL,
    LEAST_SAMPLES,
    MOVED,
    RESTED_S,
    CapSpeeds,
)
from wattlease.control.metering.tries import Tries
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase


class CapProber:
    def __init__(self, allocations: Allocations, decisions: Decisions) -> None:
        self._inventory = inventory = allocations.inventory
        self.speeds = CapSpeeds(allocations, decisions)
        self.capped: Mask = np.zeros(inventory.count, bool)
        """The servers to hold at their lowest caps now, whatever the plan says."""
        self._chosen, self._answered, self._used = np.zeros((3, inventory.count), bool)
        """Those of this try, those of them that are timed or cannot be, and those of any try."""
        self._until = LONG_AGO
        self._tries = Tries(len(inventory.site.server_types))
        self._due = False

    @property
    def in_hand(self) -> bool:
        return bool(self.capped.any())

    @property
    def busy(self) -> bool:
        return self._due or self.in_hand or self.speeds.logging

    def tick(self, snapshot: SiteSnapshot, free: bool, starting: bool, spare_w: float) -> None:
        """`starting`: jobs that have yet to show their draws are worth waiting for.

        `spare_w` is the most that the load may dip by.
        """
        self._answered |= self.speeds.watch(snapshot, self.capped)
        self._due = False
        if self.in_hand:
            self._follow(snapshot, free)
        if free and not self.in_hand:
            self._choose(snapshot, starting, spare_w)

    def _follow(self, snapshot: SiteSnapshot, free: bool) -> None:
        """A stuck cap never answers, so it is enough that most have shown their rating true."""
        types = self._inventory.type
        self._answered |= ~(snapshot.controlled & snapshot.run)
        for kind in np.unique(types[self.capped]).tolist():
            its = self._chosen & (types == kind)
            share = self._answered[its].mean()
            proved = share > 0.5 and self.speeds.is_as_rated(kind)
            if proved or share == 1 or snapshot.now > self._until or not free:
                self.speeds.conclude(kind)
                self.capped &= ~its

    def _choose(self, snapshot: SiteSnapshot, starting: bool, spare_w: float) -> None:
        inventory, allocations, units = self._inventory, snapshot.allocations, snapshot.units
        wanted = self.speeds.in_doubt() & self._tries.allowed(snapshot.now)
        if not wanted.any():
            return
        types, stray = inventory.type[units.heads], allocations.unregistered
        draw_w = snapshot.envelope.server_table.readings["draw_w"]
        low_w = np.where(stray, draw_w, snapshot.likely.low_w)
        telling = snapshot.least_cap_w < low_w * (1 - LEAST_FALL - MOVED)
        telling &= snapshot.controlled & snapshot.staying & ~snapshot.draws.capless
        ready = stray | (snapshot.measured & (snapshot.phase == Phase.RUNNING))
        ready &= snapshot.run & snapshot.verified & (draw_w > low_w * (1 - MOVED))
        ready &= snapshot.cap_w >= snapshot.draws.high_w
        falls_w = units.sum(np.maximum(snapshot.estimate_w - snapshot.least_cap_w, 0))
        soon = wanted[types] & (units.tally(~telling) == 0) & (falls_w <= spare_w)
        able = soon & (units.tally(~ready) == 0)
        self._due = starting and bool(soon.any())
        # Unknown load may fall by itself, and a server that showed nothing may have a stuck cap.
        order = np.lexsort((units.value, units.tally(self._used) > 0, stray[units.heads]))
        jobs = np.zeros(units.count, bool)
        for kind in np.unique(types[able]).tolist():
            rows = order[(able & (types == kind))[order]]
            rows = rows[: enough(units.size[rows], LEAST_SAMPLES)]
            if count := fitting(falls_w[rows], spare_w - float(falls_w[jobs].sum())):
                jobs[rows[:count]] = True
                self._tries.note(kind, snapshot.now)
        self.capped = units.servers(jobs)
        self._chosen, self._answered = self.capped.copy(), np.zeros(inventory.count, bool)
        self._used |= self.capped
        self._until = snapshot.now + RESTED_S
