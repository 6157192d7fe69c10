"""How far load that belongs to no known job can step up by itself.

Nothing says which of its servers work together, so they count as one gang: by the steps that their
sum has shown, and until they have been watched, by the declared workloads that they resemble.
"""

from collections import deque

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, Floats
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

APART = 2
"""Samples, one renewal each. Servers report in turn, so a step takes this long to show in full."""
MEMORY_S = 900.0
"""A step is remembered for this long: longer than the phases of any job that we know of."""
RESEMBLES = 0.1
"""A server that draws within this share of a workload's low phase may be in that phase."""


class StraySwings:
    def __init__(self, inventory: Inventory, shown_w: float, now: LeaseTime) -> None:
        self._inventory = inventory
        self._sampled_at = LONG_AGO
        self._samples_w: deque[Floats] = deque(maxlen=APART + 1)
        self._shown: deque[tuple[LeaseTime, float]] = deque([(now, shown_w)])
        """Steps in order of time, each larger than all that came after it."""
        self._watched_s: Floats = np.zeros(inventory.count, np.float32)
        self._guesses_w: deque[float] = deque(maxlen=APART + 2)
        """A guess stands until the step that ends it has been seen in full."""
        self.step_w = 0.0

    @property
    def shown_w(self) -> float:
        """The largest step that has been seen within `MEMORY_S` of the last sample."""
        return self._shown[0][1]

    def watch(self, snapshot: SiteSnapshot, draw_w: Floats) -> None:
        inventory, now, stray = self._inventory, snapshot.now, snapshot.allocations.unregistered
        every_s = inventory.site.timing.renew_s
        if now < self._sampled_at + every_s or not (self._samples_w or stray.any()):
            return
        self._sampled_at = now
        steady = stray & snapshot.responsive & snapshot.verified & snapshot.hot
        self._samples_w.append(np.where(steady, draw_w, np.nan))
        samples_w = np.array(self._samples_w)
        sums_w = samples_w[:, ~np.isnan(samples_w).any(axis=0)].sum(axis=1, dtype=float)
        self._remember(float(np.ptp(sums_w)), now)
        free = steady & (snapshot.cap_w >= inventory.peak_w)
        self._watched_s = (self._watched_s + np.float32(every_s) * free) * stray
        self._guesses_w.append(self._guess_w(stray * draw_w))
        self.step_w = max(self.shown_w, *self._guesses_w)
        if not stray.any():
            self._samples_w.clear()
            self.step_w = 0.0

    def _remember(self, step_w: float, now: LeaseTime) -> None:
        shown = self._shown
        while shown and shown[-1][1] <= step_w:
            shown.pop()
        shown.append((now, step_w))
        while shown[0][0] < now - MEMORY_S:
            shown.popleft()

    def _guess_w(self, draw_w: Floats) -> float:
        """Never over the ramp limit, since no room can be left for more."""
        inventory, site = self._inventory, self._inventory.site
        guess_w = 0.0
        for workload in (each for each in site.workloads if each.swing):
            low_w = workload.busy_w * (1 - workload.swing)
            alike = np.abs(draw_w - low_w) < RESEMBLES * low_w
            alike &= inventory.type == inventory.type_index[workload.server_type]
            alike &= self._watched_s < workload.swing_period_s + APART * site.timing.renew_s
            guess_w = max(guess_w, int(alike.sum()) * 2 * workload.swing * workload.busy_w)
        return min(guess_w, ramp_limit.largest_step_w(site))
