"""What each server type's throttle has been seen to give. Only that counts for a promise.

Agents time every deep throttle by their own meters, whether a probe or an event ordered it.
"""

from math import ceil

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Mask
from wattlease.control.decisions import Decisions
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.entries import ThrottlesTimed
from wattlease.ledger.speeds import ThrottleSpeed
from wattlease.model.lever import TIMED_SHARE
from wattlease.model.timing import LeaseTime

LEAST_SAMPLES = 6
OUTLIERS = 0.03
"""This share of the samples is left out, and at least one of three or more. Commands that were
ignored and caps that are stuck have covers of their own."""
NOISE, LAG_NOISE_S = 0.015, 0.04
"""A finding that differs by less than these from another, or from the rating, is the same."""
MOST_LEFT = 0.4
"""A throttle that leaves more is not used, since agents would report it as failed."""


class ThrottleSpeeds:
    def __init__(self, allocations: Allocations, decisions: Decisions) -> None:
        self._inventory, self._ledger = allocations.inventory, allocations.ledger
        self._decisions = decisions
        self._names = [kind.name for kind in self._inventory.site.server_types]
        self._found = dict(self._ledger.state.throttles)
        self.timed_at = np.full(len(self._names), LONG_AGO)
        """By type: when this leader last had enough samples."""
        self._told, self._shallow = np.zeros((2, self._inventory.count), bool)
        self._settle_s, self._left = np.zeros((2, self._inventory.count), np.float32)
        """By server: whether it has a result that counts now, and that result."""
        self._rated = self._inventory
        self._rated_on: tuple[Inventory | None, dict[str, ThrottleSpeed]] = None, {}

    @property
    def logging(self) -> bool:
        """Whether offers await a finding that is on its way to the log, or to the view."""
        return self._found != self._rated_on[1]

    def in_doubt(self) -> Mask:
        """By type: it has no finding, or one that is worse than rated and may be a mishap."""
        found = (self._found.get(name) for name in self._names)
        return np.array([x is None or (x.samples < LEAST_SAMPLES and x.is_poor) for x in found])

    def wants_shallow(self, stale: Mask) -> Mask:
        """By type: it has no finding, or a `stale` one from shallow throttles."""
        found = zip(map(self._found.get, self._names), stale.tolist(), strict=True)
        return np.array([x is None or (old and not x.samples) for x, old in found])

    def hear(self, view: SiteSnapshot, probed: Mask) -> Mask:
        """The servers that have a result. A probe keeps those that agents no longer tell."""
        readings = view.envelope.server_table.readings
        told = (readings["throttle_s"] >= 0) & view.responsive
        shallow = view.allocations.least_share > TIMED_SHARE + 0.01
        told &= probed | (~shallow & (view.allocations.unsliced_share == 0))
        at = np.flatnonzero(told)
        self._shallow[at] = shallow[at]
        self._settle_s[at], self._left[at] = (
            readings["throttle_s"][at],
            readings["throttle_left"][at],
        )
        self._told = told | (self._told & probed)
        return self._told

    def conclude(self, over: Mask, now: LeaseTime) -> None:
        """`over` has the types whose probes will give no more samples."""
        if len(at := np.flatnonzero(self._told)):
            kinds = self._inventory.type[at]
            for kind in np.unique(kinds).tolist():
                if len(its := at[kinds == kind]) >= LEAST_SAMPLES or over[kind]:
                    self.timed_at[kind] = now
                    self._find(kind, self._settle_s[its], self._left[its], self._shallow[its].any())
        if self._found != self._ledger.state.throttles:
            self._decisions.decide(self, ThrottlesTimed(dict(self._found)))

    def rated(self, inventory: Inventory) -> Inventory:
        """A copy with the logged findings. Each new one makes another copy."""
        logged = self._ledger.state.throttles
        if self._rated_on != (inventory, logged):
            self._rated = inventory.with_throttles(logged)
            self._rated_on = inventory, dict(logged)
        return self._rated

    def _find(self, kind: int, settle_s: Floats, left: Floats, shallow: np.bool_) -> None:
        count = len(left)
        kept = count - ceil(OUTLIERS * count) * (count >= 3)
        mean = float(np.sort(left)[:kept].mean())
        mean = 1.0 if mean > MOST_LEFT else round(mean, 3) if mean > NOISE else 0.0
        usual_s = round(float(np.sort(settle_s)[int(0.75 * (kept - 1))]), 2)
        count *= not shallow
        was = self._found.get(self._names[kind])
        same = was and abs(mean - was.left) <= NOISE and abs(usual_s - was.settle_s) <= LAG_NOISE_S
        if was is None or not same or was.samples < LEAST_SAMPLES <= count or not was.samples:
            self._found[self._names[kind]] = ThrottleSpeed(usual_s, mean, min(count, LEAST_SAMPLES))
