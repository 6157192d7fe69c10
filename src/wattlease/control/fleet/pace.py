"""When the leader next looks at the fleet. A look takes a time that grows with the site."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Ints
from wattlease.control.fleet.inventory import Inventory
from wattlease.control.fleet.state import Fleet
from wattlease.model.timing import LeaseTime

ROUND_S = 0.2
ROUND_S_PER_SERVER = 4e-6
"""Rounds are spaced by this, so that on a large site they take about a tenth of a core."""
LONGEST_ROUND_S = 0.8
"""A verdict needs a reading in every second."""
LOOK_S = 0.01
"""While an acceptance waits for acknowledgements. A digest brings the next look forward by this."""
LOOK_S_PER_SERVER = 0.2e-6
"""About twice what a look takes, so that digests are read in between."""
IDLE_LOOKS = 5
"""While most acknowledgements are still to come, only one look in this many is taken."""
NEARLY_BUDGETS = 3
"""Orders cover the loss of the largest servers in the fault budget, or about this many times as
many ordinary ones."""
SAMPLED = 500
"""This many orders are enough to tell how many have been acknowledged."""


class Pace:
    def __init__(self, inventory: Inventory, fleet: Fleet, now: LeaseTime) -> None:
        self._inventory, self._fleet = inventory, fleet
        self.round_s = min(max(ROUND_S, ROUND_S_PER_SERVER * inventory.count), LONGEST_ROUND_S)
        self._gap_s = LOOK_S_PER_SERVER * inventory.count
        self.round_at = self.look_at = self._may_look_at = now
        self._rounded_at = self._looked_at = LONG_AGO
        self._sample: Ints = np.zeros(0, np.intp)
        self._owed = 0

    def begin_round(self, now: LeaseTime) -> None:
        self._rounded_at, self.round_at = now, now + self.round_s

    def await_orders(self, now: LeaseTime) -> None:
        """A request has just done a round's most urgent part, and the rest would hold it up."""
        owing = np.flatnonzero(self._fleet.owed_since < NEVER)
        self._sample, self._owed = owing[:: 1 + len(owing) // SAMPLED], len(owing)
        patience_s = min(self.round_s, self._inventory.site.timing.reach_s)
        self.round_at = max(self.round_at, min(now, self._rounded_at + self.round_s) + patience_s)
        self.looked(now)

    def heard(self) -> None:
        self.look_at = self._may_look_at

    def looked(self, now: LeaseTime) -> None:
        self._looked_at, self._may_look_at = now, now + self._gap_s
        self.look_at = self._may_look_at + LOOK_S

    def skips_look(self, now: LeaseTime) -> bool:
        """Whether too few have acknowledged their orders for a look to confirm anything."""
        if not self._owed or now >= self._looked_at + IDLE_LOOKS * self._gap_s:
            return False
        owing = self._owed * (1 - self._fleet.acknowledged(self._sample).mean())
        if owing <= NEARLY_BUDGETS * self._inventory.silent_budget:
            return False
        self.look_at = now + LOOK_S
        return True
