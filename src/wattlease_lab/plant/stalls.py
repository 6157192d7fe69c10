"""What pauses and throttles do to a gang: when it works, and when it times out."""

from collections import deque
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from wattlease_lab.plant.hardware import Program
from wattlease_lab.plant.physics import Columns, Flags, Reals

SHARE_WINDOW_S = 20.0
"""`Program.least_run` is a share of any span this long."""
_ROUNDING_S = 1e-9

Edges = tuple[Columns, Flags, Reals]
"""Rows, whether each stopped or resumed, and when."""


class _Runs:
    """The shares at which one gang has lately run."""

    __slots__ = ("_changes", "_least", "_short_until")

    def __init__(self, least: float) -> None:
        self._least, self._short_until = float(least), -np.inf
        self._changes = deque([(-np.inf, 1.0)])

    def starves_at(self, now: float, share: float) -> float:
        """When it will have run too little in a window, if it runs at `share` from now on."""
        changes, since = self._changes, now - SHARE_WINDOW_S
        if min(share, changes[-1][1]) < self._least:
            self._short_until = now
        changes.append((now, share))
        while changes[1][0] <= since:
            changes.popleft()
        if self._short_until < since:
            return np.inf
        spans = [(end - max(begin, since), was) for (begin, was), (end, _) in pairwise(changes)]
        spare_s = sum(span_s * (was - self._least) for span_s, was in spans)
        for span_s, was in spans:
            if (left_s := spare_s - span_s * (was - share)) < -_ROUNDING_S:
                return now + span_s * spare_s / (spare_s - left_s) if spare_s > 0 else now
            now, spare_s = now + span_s, left_s
        return np.inf


class Stalls:
    """Arrays have a row for each gang."""

    def __init__(self, rows: int, resume_cost_s: float) -> None:
        self._resume_cost_s = resume_cost_s
        self._stopped_servers = np.zeros(rows, np.intp)
        self._timeout_s, self._step_s = np.full(rows, np.inf), np.zeros(rows)
        self._least_run, self._times_out_at = np.zeros(rows), np.full(rows, np.inf)
        self._runs: dict[int, _Runs] = {}
        self.throttles = np.ones(rows)
        self._resumed_at, self._stalled_at = np.full(rows, -np.inf), np.full(rows, -np.inf)
        self.works_from = np.full(rows, -np.inf)
        """Infinite while any of its servers is stopped."""
        self.fails_at = np.full(rows, np.inf)
        """If no server stops, resumes or moves its throttle before then."""

    def reset(self, row: int, program: Program) -> None:
        self._stopped_servers[row] = 0
        self._timeout_s[row], self._step_s[row] = program.timeout_s, program.step_s
        self._least_run[row], self.throttles[row] = program.least_run, 1.0
        self._runs.pop(row, None)
        self._resumed_at[row] = self._stalled_at[row] = self.works_from[row] = -np.inf
        self.fails_at[row] = self._times_out_at[row] = np.inf

    def gang_edges(self, rows: Columns, stopped: Flags, at: Reals) -> Iterator[Edges]:
        """From servers' edges: each gang's first stop and last resume, in batches of one a gang."""
        order = np.lexsort((at, rows))
        rows, stopped, at = rows[order], stopped[order], at[order]
        change = np.where(stopped, 1, -1)
        before = np.cumsum(change) - change
        before += self._stopped_servers[rows] - before[np.searchsorted(rows, rows)]
        np.add.at(self._stopped_servers, rows, change)
        turns = np.minimum(before, before + change) == 0
        rows, stopped, at = rows[turns], stopped[turns], at[turns]
        place = np.arange(len(rows)) - np.searchsorted(rows, rows)
        for batch in range(place.max(initial=-1) + 1):
            yield rows[place == batch], stopped[place == batch], at[place == batch]

    def follow(self, rows: Columns, stopped: Flags, at: Reals) -> None:
        alive = self.fails_at[rows] + _ROUNDING_S >= at
        for turn, which in ((self._stop, alive & stopped), (self._resume, alive & ~stopped)):
            if which.any():
                turn(rows[which], at[which])

    def throttle(self, shares: Reals, at: float) -> None:
        """From now on, each second in which a gang runs counts as its share of one."""
        rows = ((shares != self.throttles) & (self.fails_at + _ROUNDING_S >= at)).nonzero()[0]
        self.throttles[rows] = shares[rows]
        self._count_from(rows, np.full(len(rows), at))

    def _stop(self, rows: Columns, at: Reals) -> None:
        stepped = at - self._resumed_at[rows] + _ROUNDING_S >= self._step_s[rows]
        self._stalled_at[rows[stepped]] = at[stepped]
        self.works_from[rows] = np.inf
        self._times_out_at[rows] = self._stalled_at[rows] + self._timeout_s[rows]
        self._count_from(rows, at)

    def _resume(self, rows: Columns, at: Reals) -> None:
        self._resumed_at[rows] = at
        self.works_from[rows] = at + self._resume_cost_s
        limit = self._stalled_at[rows] + self._timeout_s[rows]
        in_time = at + self._step_s[rows] <= limit + _ROUNDING_S
        self._times_out_at[rows] = np.where(in_time, np.inf, limit)
        self._count_from(rows, at)

    def _count_from(self, rows: Columns, at: Reals) -> None:
        """The share at which these gangs run has changed, and so has the time when they fail."""
        self.fails_at[rows] = self._times_out_at[rows]
        needy = self._least_run[rows] > 0
        rows, at = rows[needy], at[needy]
        shares = self.throttles[rows] * (self.works_from[rows] < np.inf)
        for row, when, share in zip(rows.tolist(), at.tolist(), shares.tolist(), strict=True):
            runs = self._runs.get(row) or self._runs.setdefault(row, _Runs(self._least_run[row]))
            self.fails_at[row] = min(self.fails_at[row], runs.starves_at(when, share))

    def failed(self, now: float) -> list[int]:
        rows: list[int] = (self.fails_at < now - _ROUNDING_S).nonzero()[0].tolist()
        return rows
