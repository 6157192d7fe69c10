"""Leasing out the site's ramp limit. Each cell keeps its own book, under its part of the limit.

A cell usually has the part that goes with its size. While one has a long way to rise, such as after
an event in its halls, it borrows from those that have none. No answer is needed to take a loan
back: a cell raises only just after a budget, so what was granted has landed a few seconds later.
"""

from collections import deque

import numpy as np

from wattlease.ledger.arithmetic import Floats
from wattlease.model.budgets import LEAST_RAMP
from wattlease.model.timing import LeaseTime
from wattlease.root.cells import Cells

EVERY_S = 0.25
BACKLOG_S = 2.0
"""A cell borrows if its own part would take longer than this to bring it back."""
SPAN_S = 1.0
"""That of the limit."""


class RampLeases:
    """A cell's `ramp` is a multiple of its usual part."""

    def __init__(self, cells: Cells, now: LeaseTime) -> None:
        self._cells, self._due_at = cells, now
        peaks_w = np.array([cell.peak_w for cell in cells])
        self._usual: Floats = peaks_w / peaks_w.sum()
        """By cell, as a share of the site's limit."""
        self._granted: deque[tuple[LeaseTime, Floats]] = deque()
        """Earlier grants that may still be landing, each with when it was replaced."""
        self._present = LEAST_RAMP * self._usual

    def tick(self, now: LeaseTime) -> None:
        """Until an earlier root's loans have landed, each cell has only what it never lends."""
        landed_at = now - self._landing_s()
        if now < self._due_at or landed_at < self._cells.since:
            return
        self._due_at = now + EVERY_S
        while self._granted and self._granted[0][0] < landed_at:
            self._granted.popleft()
        in_use = np.max([self._present, *(shares for _, shares in self._granted)], axis=0)
        wanted = self._wanted(now)
        more = np.maximum(wanted - in_use, 0.0)
        free = max(1 - in_use.sum(), 0.0)
        shares = np.minimum(wanted, in_use) + more * min(free / max(more.sum(), 1e-12), 1.0)
        if (shares < self._present).any():
            self._granted.append((now, self._present))
        self._present = shares
        for cell, ramp in zip(self._cells, (shares / self._usual).tolist(), strict=True):
            cell.ramp = round(ramp, 6)

    def _landing_s(self) -> float:
        """From a budget until the last rise that it allowed lies a whole span back."""
        site, supplies = self._cells.site, (cell.supply for cell in self._cells)
        settle_s = max([site.ratings.cap_settle_s, *(x.ramp.settle_s for x in supplies if x)])
        return site.timing.election_s + site.timing.raise_s + settle_s + SPAN_S

    def _wanted(self, now: LeaseTime) -> Floats:
        limit_w = self._cells.site.ramp_mw_per_s * 1e6
        kept, backlogs_w = self._usual.copy(), np.zeros(len(self._usual))
        owed = np.array([x.supply.ramp.owed_w if x.supply else 0.0 for x in self._cells]) / limit_w
        for place, cell in enumerate(self._cells):
            if cell.supply and self._cells.is_live(cell, now):
                its, usual_w = cell.supply.ramp, self._usual[place] * limit_w
                kept[place] *= min(max(its.needed_w / usual_w, LEAST_RAMP), 1.0)
                backlogs_w[place] = its.backlog_w * (its.backlog_w > BACKLOG_S * usual_w)
        wanted = self._usual
        if backlogs_w.any():
            wanted = kept + (1 - kept.sum()) * backlogs_w / backlogs_w.sum()
        lent_on: Floats = np.minimum(owed, self._present)
        return np.maximum(wanted, lent_on)
