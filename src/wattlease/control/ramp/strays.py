"""How far load that belongs to no known job can step up by itself.

Nothing says which of its servers work together, so they count as one gang: by the steps that their
sum has shown, and until they have been watched, by the declared workloads that they resemble.
They may also be many jobs, whose steps meet only now and then. So the gang's step is no less than
what their own steps would add up to by chance.
"""

from collections import deque
from math import sqrt

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime

APART = 2
"""Samples, one renewal each. Servers report in turn, so a step takes this long to show in full."""
MEMORY_S = 900.0
"""A step is remembered for this long: longer than the phases of any job that we know of."""
RESEMBLES = 0.1
"""A server that draws within this share of a workload's low phase may be in that phase."""
LAST_JOBS_SAMPLES = 4 * APART
"""For this many, a reading may still show the job that was there before."""
CHANCE_SIGMAS = 4.0
"""As for the swings of known jobs."""
SPLIT = 2 / 3
"""A gang's step is split at random over two samples, which then show this much of its square."""


class _OwnSteps:
    """How each server's draw changes from one sample to the next, while no cap holds it down."""

    def __init__(self, count: int, every_s: float, now: LeaseTime) -> None:
        self._every_s, self._turned_at = every_s, now
        self._samples: Floats = np.zeros(count, np.float32)
        self._mean_square: Floats = np.zeros(count, np.float32)
        self._shared: Floats = np.zeros(count, np.float32)
        """The mean product of its change and all the others'. Only gangs make this add up."""
        self._largest_w: Floats = np.zeros((2, count), np.float32)
        """Since `_turned_at`, and in the `MEMORY_S` before that."""

    def note(self, at: Ints, change_w: Floats, stray: Mask, now: LeaseTime) -> None:
        if now > self._turned_at + MEMORY_S:
            self._largest_w[1], self._turned_at = self._largest_w[0], now
            self._largest_w[0] = 0
        for each in (self._samples, self._mean_square, self._shared, self._largest_w):
            np.multiply(each, stray, out=each)
        self._samples[at] = np.minimum(self._samples[at] + 1, MEMORY_S / self._every_s)
        self._mean_square[at] += (change_w**2 - self._mean_square[at]) / self._samples[at]
        with_others = change_w * (change_w.sum() - change_w)
        self._shared[at] += (with_others - self._shared[at]) / self._samples[at]
        self._largest_w[0, at] = np.maximum(self._largest_w[0, at], np.abs(change_w))

    @property
    def together_w(self) -> float:
        """The most that they add in a second, however they are divided into jobs."""
        shared = max(float(self._shared.sum()), 0.0) / SPLIT
        variance = (float(self._mean_square.sum()) + shared) / min(self._every_s, 1.0)
        return min(CHANCE_SIGMAS * sqrt(variance), float(self._largest_w.max(axis=0).sum()))


class StraySwings:
    def __init__(self, inventory: Inventory, shown_w: float, now: LeaseTime) -> None:
        self._inventory = inventory
        self._sampled_at = LONG_AGO
        self._samples_w: deque[Floats] = deque(maxlen=APART + 1)
        self._shown: deque[tuple[LeaseTime, float]] = deque([(now, shown_w)])
        """Steps in order of time, each larger than all that came after it."""
        self._watched_s: Floats = np.zeros(inventory.count, np.float32)
        self._hidden_for: Ints = np.zeros(inventory.count, int)
        self._guesses_w: deque[float] = deque(maxlen=APART + 2)
        """A guess stands until the step that ends it has been seen in full."""
        self._own = _OwnSteps(inventory.count, inventory.site.timing.renew_s, now)
        self.step_w = self._by_chance_w = 0.0

    @property
    def shown_w(self) -> float:
        """The largest step that the last `MEMORY_S` have shown, or shown to be possible."""
        return max(self._shown[0][1], self._by_chance_w)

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
        self._guesses_w.append(self._guess_w((stray | self._hidden(snapshot, draw_w)) * draw_w))
        if len(samples_w) > 1:
            at = np.flatnonzero(free & ~np.isnan(samples_w[-2]))
            self._own.note(at, samples_w[-1, at] - samples_w[-2, at], stray, now)
        self._by_chance_w = min(self._own.together_w, ramp_limit.largest_step_w(inventory.site))
        self.step_w = max(self.shown_w, *self._guesses_w)
        if not stray.any():
            self._samples_w.clear()
            self.step_w = 0.0

    def _hidden(self, snapshot: SiteSnapshot, draw_w: Floats) -> Mask:
        """The servers that draw power for something else, beneath a job that has yet to start."""
        waits = snapshot.responsive & (snapshot.phase == Phase.READY)
        drawing = waits & (draw_w > (1 + 2 * RESEMBLES) * self._inventory.idle_w)
        self._hidden_for = (self._hidden_for + 1) * drawing
        return self._hidden_for > LAST_JOBS_SAMPLES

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
