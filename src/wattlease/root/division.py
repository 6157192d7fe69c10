"""Keeping the sum of the cells under one target, and moving watts between them.

One rule makes every move safe under any failover: **a cell is never ordered over its logged level,
and levels are logged only once they are held.** So a move goes in three steps. The cells that are
to give are tightened, the new levels are logged when those have confirmed, and only then are the
others loosened. Accepting an event is such a move, and so is making up for a cell that is stuck.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from wattlease.ledger.arithmetic import Floats
from wattlease.model.budgets import FloorTerms, Share, ShareSpan, Stage
from wattlease.model.timing import LONG_AGO, NEVER, LeaseTime
from wattlease.root.cells import Cells
from wattlease.root.floors import market
from wattlease.root.ledger import CellStake, Split

Mask = NDArray[np.bool_]
ANSWER_S = 0.15
"""A cell that has not answered by then counts at its bound, unless it has time for a failover."""
LONGEST_PATIENCE_S, OPEN_PATIENCE_S = 1.0, 0.5
"""How long a cell has to confirm its level before others are asked, and the same in the window."""
REPRICE_S = 5.0
WORTH_A_MOVE = 0.02
"""Of the work that is being lost."""
WORTH_LOGGING = 0.002
"""Of a cell's level."""
LOG_EVERY_S = 0.5


class Division:
    """Its arrays have an element for each cell in the target's scope."""

    def __init__(
        self, name: str, window: ShareSpan, split: Split, site: Cells, now: LeaseTime
    ) -> None:
        """It sends nothing until it has been told to `ask`, or that it is `logged`."""
        self.name, self.window, self.split, self._site = name, window, split, site
        self._cells = site.of(window.hall)
        self._stage: Stage = "asked"
        self._gated = False
        self._tops_w: Floats = np.array([cell.peak_w for cell in self._cells])
        self._allowed_w = self._levels_of(split)
        """The logged levels, less any cut that has been made since."""
        self._wanted_w = self._allowed_w.copy()
        self._bounds_w = (self._allowed_w if split.confirmed else self._tops_w).copy()
        """The most that each can draw in the window, whatever becomes of it or of the root."""
        self._ordered_at = np.full(len(self._cells), now)
        self._over_since = np.full(len(self._cells), NEVER)
        """When it first said that it had confirmed less than its level."""
        self._terms: Sequence[FloorTerms] = ()
        self._logged_at, self._repriced_at, self._repaired_at = LONG_AGO, now, LONG_AGO
        self.is_logging = False
        self.is_short = False
        """Some cells are stuck, and the others lack what would make up for them."""

    def ask(self, gated: bool, terms: Sequence[FloorTerms], now: LeaseTime) -> None:
        self._gated, self._terms = gated, terms
        self._order(now)

    def logged(self, window: ShareSpan, split: Split, now: LeaseTime) -> None:
        if split is not self.split or self._stage == "asked":
            self._allowed_w, self._logged_at = self._levels_of(split), now
        self.window, self.split, self._terms = window, split, ()
        self._stage = "confirmed" if split.confirmed else "booked"
        self._order(now)

    def withdraw(self) -> None:
        for cell in self._cells:
            cell.drop(self.name)

    @property
    def refusal(self) -> str:
        refusals = ((x, held.refusal) for x in self._cells if (held := x.held(self.name)))
        return next((f"in cell {cell.name}, {why}" for cell, why in refusals if why), "")

    def has_passed_gates(self) -> bool:
        """A cell that is left at its peak has nothing to agree to."""
        each = zip(self._cells, self._allowed_w < self._tops_w, strict=True)
        return all(cell.held(self.name) for cell, gives in each if gives) and not self.refusal

    @property
    def is_held(self) -> bool:
        return bool(self._bounds_w.sum() <= self.split.target_w)

    def follow(self, now: LeaseTime) -> None:
        """Take in what the cells have confirmed, and ask others for what a stuck one lacks."""
        held_w = np.array([x.level_w if (x := c.held(self.name)) else NEVER for c in self._cells])
        measured = held_w < NEVER
        self._bounds_w[measured] = held_w[measured]
        over = self._bounds_w > self._allowed_w
        self._over_since = np.where(over & measured, np.minimum(self._over_since, now), NEVER)
        stuck = self._stuck(over, measured, now)
        hoped_w = np.where(stuck, self._bounds_w, np.minimum(self._bounds_w, self._allowed_w))
        if hoped_w.sum() <= self.split.target_w:
            self.is_short = False
        elif now >= self._repaired_at + ANSWER_S and not self.is_logging:
            self._repair(stuck, now)

    def held_split(self) -> Split:
        """Levels that are held already, and as near to the wanted ones as the target allows."""
        gaps_w = np.maximum(self._wanted_w - self._bounds_w, 0.0)
        spare_w = self.split.target_w - self._bounds_w.sum()
        levels_w = self._bounds_w + gaps_w * min(spare_w / max(gaps_w.sum(), 1.0), 1.0)
        stakes = {}
        for cell, level_w in zip(self._cells, levels_w.tolist(), strict=True):
            stake = self.split.stakes[cell.name]
            stakes[cell.name] = CellStake(stake.baseline_w, stake.firm_w, level_w)
        return replace(self.split, stakes=stakes, confirmed=True)

    def next_split(self, now: LeaseTime) -> Split | None:
        """For a promise: new levels, if any are worth logging."""
        if self.is_logging or not self.is_held or now < self._logged_at + LOG_EVERY_S:
            return None
        logged_w = self._levels_of(self.split)
        is_untrue = not self.split.confirmed or (self._bounds_w > logged_w).any()
        if is_untrue or (self._allowed_w < logged_w).any():
            return self.held_split()
        if (np.abs(self._wanted_w - logged_w) > WORTH_LOGGING * logged_w).any():
            split = self.held_split()
            if (self._levels_of(split) - logged_w > WORTH_LOGGING * logged_w).any():
                return split
        self._reprice(now)
        return None

    def _levels_of(self, split: Split) -> Floats:
        return np.array([split.stakes[cell.name].level_w for cell in self._cells])

    def _left_s(self, now: LeaseTime) -> float:
        return self.window.due_s - self._site.clock.seconds(now)

    def _stuck(self, over: Mask, measured: Mask, now: LeaseTime) -> Mask:
        site, left_s = self._site.site, self._left_s(now)
        patience_s = OPEN_PATIENCE_S
        if left_s > 0:
            given_s = self.window.due_s - self._site.clock.seconds(float(self._ordered_at.max()))
            patience_s = min(max(given_s / 3, ANSWER_S), LONGEST_PATIENCE_S)
        stuck: Mask = now >= self._over_since + patience_s
        if left_s < site.timing.quick_s(site.ratings) + site.timing.failover_s:
            stuck |= over & ~measured & (now >= self._ordered_at + ANSWER_S)
        return stuck

    def _reachable_w(self, fixed: Mask) -> tuple[Floats, Floats]:
        """The least and the most that each cell may be given. Its silent servers give nothing."""
        terms = self._terms or [
            cell.hinted(NEVER) or FloorTerms(cell.peak_w) for cell in self._cells
        ]
        floors_w = np.minimum([x.base_w + x.silent_w for x in terms], self._bounds_w)
        return np.where(fixed, self._bounds_w, floors_w), np.where(
            fixed, self._bounds_w, self._tops_w
        )

    def _repair(self, stuck: Mask, now: LeaseTime) -> None:
        self._repaired_at = now
        if self.window.hall is not None:
            self.is_short = True
            return
        floors_w, tops_w = self._reachable_w(stuck)
        tops_w = np.where(stuck, tops_w, self._allowed_w)
        levels_w = market(self._cells, floors_w, tops_w).cheapest(self.split.target_w)
        self.is_short = levels_w is None
        if levels_w is None and self._stage == "asked":
            return  # Nothing is owed yet, so it waits for the stuck ones.
        self._wanted_w = np.array(levels_w or floors_w)
        self._allowed_w = np.minimum(self._allowed_w, self._wanted_w)
        self._order(now)

    def _reprice(self, now: LeaseTime) -> None:
        """Jobs come and go, and cells come back, so the cheapest levels change."""
        ends_soon = self.window.end_s < self._site.clock.seconds(now) + 2 * REPRICE_S
        if now < self._repriced_at + REPRICE_S or ends_soon or self.window.hall is not None:
            return
        self._repriced_at = now
        lost = np.array([not self._site.is_live(cell, now) for cell in self._cells])
        its = market(self._cells, *self._reachable_w(lost))
        levels_w = its.cheapest(self.split.target_w)
        present = its.cost(self._levels_of(self.split).tolist())
        if levels_w and its.cost(levels_w) < (1 - WORTH_A_MOVE) * present:
            self._wanted_w = np.array(levels_w)
            self._order(now)

    def _order(self, now: LeaseTime) -> None:
        aims_w = np.minimum(self._allowed_w, self._wanted_w)
        if self._stage != "asked":
            self._bounds_w = np.maximum(self._bounds_w, aims_w)
        each = zip(self._cells, self._allowed_w.tolist(), aims_w.tolist(), strict=True)
        for place, (cell, level_w, aim_w) in enumerate(each):
            stake, was = self.split.stakes[cell.name], cell.shares.get(self.name)
            terms = self._stage, self._gated, stake.baseline_w, stake.firm_w
            cell.put(Share(self.name, self.window, *terms, level_w, aim_w))
            if was is None or level_w < was.level_w:
                self._ordered_at[place], self._over_since[place] = now, NEVER
