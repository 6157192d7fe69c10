"""Swings that jobs show and did not declare.

A job whose draw has fallen by itself can come back by itself. So its fall is a swing from the first
time that it is read, and the book does not wait for a rise to prove that.
"""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Mask
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import Phase

LEAST_SPAN_S = 30.0
"""A top or a fall is remembered for one to two spans. A span is this, or the job's own period."""
NOISE_SIGMAS = 10.0
"""No two readings of a steady draw lie this far apart, even among a large site's millions."""
UNDER_THE_CAP = 0.9
"""No cap holds down a job that reads under this share of it."""


class UndeclaredSwings:
    def __init__(self, count: int) -> None:
        self._sampled_at = LONG_AGO
        self._token = np.zeros(count, np.uint32)
        """Of the instance that the figures are of."""
        self._watched_s: Floats = np.zeros(count, np.float32)
        """Within this span. Time under an event's caps does not count, since they hide swings."""
        self._tops_w: Floats = np.zeros((2, count), np.float32)
        self._falls_w: Floats = np.zeros((2, count), np.float32)
        """The highest reading, and the deepest fall: in this span, and in the last."""
        self.more_w: Floats = np.zeros(count, np.float32)
        """By server: how much further it can step up than the snapshot's `step_w` says."""

    def watch(self, snapshot: SiteSnapshot, saving: Mask) -> None:
        """`saving` are the servers whose return from a save has a claim of its own."""
        every_s, token = snapshot.inventory.site.timing.renew_s, snapshot.allocations.token
        if snapshot.now < self._sampled_at + every_s:
            return
        self._sampled_at, readings = snapshot.now, snapshot.envelope.server_table.readings
        tops_w, falls_w, free = self._tops_w, self._falls_w, _left_to_itself(snapshot, saving)
        # Its agent's peak outlasts any leader.
        new = np.flatnonzero(free & (self._token != token))
        tops_w[:, new], falls_w[:, new] = readings["peak_w"][new], 0
        self._token[new], self._watched_s[new] = token[new], 0
        self._age(snapshot, np.float32(every_s) * free)
        np.maximum(tops_w[0], readings["draw_w"] * free, out=tops_w[0])
        top_w = tops_w.max(axis=0)
        np.maximum(falls_w[0], (top_w - readings["draw_w"]) * free, out=falls_w[0])
        more_w, ratings = falls_w.max(axis=0) - snapshot.step_w, snapshot.ratings
        counts = more_w > (NOISE_SIGMAS * ratings.meter_noise + ratings.meter_bias) * top_w + 1
        # A smoothed job's step is what its cap leaves, and the smoother follows its trough.
        counts &= (self._token == token) & (snapshot.most_cap_w >= snapshot.inventory.peak_w)
        self.more_w = more_w * counts

    def _age(self, snapshot: SiteSnapshot, by_s: Floats) -> None:
        self._watched_s += by_s
        at = np.flatnonzero(self._watched_s > LEAST_SPAN_S)
        period_s = snapshot.profiles.swing_period_s[snapshot.allocations.workload[at]]
        at = at[self._watched_s[at] > period_s]
        self._watched_s[at] = 0
        for each_w in (self._tops_w, self._falls_w):
            each_w[1, at], each_w[0, at] = each_w[0, at], 0


def _left_to_itself(snapshot: SiteSnapshot, saving: Mask) -> Mask:
    """The servers whose jobs draw what they want. A gang is slowed by any one of its servers."""
    units, cap_w = snapshot.units, snapshot.cap_w
    draw_w = snapshot.envelope.server_table.readings["draw_w"]
    free = (cap_w >= snapshot.likely.high_w) | (draw_w < UNDER_THE_CAP * cap_w)
    free &= snapshot.controlled & snapshot.verified & snapshot.current & ~saving
    free &= ~snapshot.throttled
    free &= snapshot.running & snapshot.run & (snapshot.phase == Phase.RUNNING.value)
    return units.servers(units.tally(~free) == 0)
