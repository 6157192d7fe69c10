"""What pauses do to a gang: when it works, and when it times out. Arrays have a row for each."""

from collections import deque
from collections.abc import Iterator

import numpy as np

from wattlease_lab.plant.hardware import Program
from wattlease_lab.plant.physics import Columns, Flags, Reals

SHARE_WINDOW_S = 20.0
"""`Program.least_run` is a share of any span this long."""
_ROUNDING_S = 1e-9

Edges = tuple[Columns, Flags, Reals]
"""Rows, whether each stopped or resumed, and when."""


class Stalls:
    def __init__(self, rows: int, resume_cost_s: float) -> None:
        self._resume_cost_s = resume_cost_s
        self._stopped_servers = np.zeros(rows, np.intp)
        self._timeout_s, self._step_s = np.full(rows, np.inf), np.zeros(rows)
        self._needed_s = np.zeros(rows)
        """How long it must run in every window."""
        self._halts: dict[int, deque[list[float]]] = {}
        """For a row that has such a need: from when to when it lately stood still."""
        self._resumed_at, self._stalled_at = np.full(rows, -np.inf), np.full(rows, -np.inf)
        self.works_from = np.full(rows, -np.inf)
        """Infinite while any of its servers is stopped."""
        self.fails_at = np.full(rows, np.inf)
        """If no server stops or resumes before then."""

    def reset(self, row: int, program: Program) -> None:
        self._stopped_servers[row] = 0
        self._timeout_s[row], self._step_s[row] = program.timeout_s, program.step_s
        self._needed_s[row] = program.least_run * SHARE_WINDOW_S
        self._halts.pop(row, None)
        self._resumed_at[row] = self._stalled_at[row] = self.works_from[row] = -np.inf
        self.fails_at[row] = np.inf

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

    def _stop(self, rows: Columns, at: Reals) -> None:
        stepped = at - self._resumed_at[rows] + _ROUNDING_S >= self._step_s[rows]
        self._stalled_at[rows[stepped]] = at[stepped]
        self.works_from[rows] = np.inf
        self.fails_at[rows] = self._stalled_at[rows] + self._timeout_s[rows]
        needy = self._needed_s[rows] > 0
        for row, when in zip(rows[needy].tolist(), at[needy].tolist(), strict=True):
            self.fails_at[row] = min(self.fails_at[row], self._starves_at(row, when))

    def _resume(self, rows: Columns, at: Reals) -> None:
        self._resumed_at[rows] = at
        self.works_from[rows] = at + self._resume_cost_s
        limit = self._stalled_at[rows] + self._timeout_s[rows]
        in_time = at + self._step_s[rows] <= limit + _ROUNDING_S
        self.fails_at[rows] = np.where(in_time, np.inf, limit)
        needy = self._needed_s[rows] > 0
        for row, when in zip(rows[needy].tolist(), at[needy].tolist(), strict=True):
            self._halts[row][-1][1] = when

    def _starves_at(self, row: int, stop_at: float) -> float:
        """When the running that it needs has begun to leave the window, if it stays stopped."""
        halts = self._halts.setdefault(row, deque())
        while halts and halts[0][1] < stop_at - SHARE_WINDOW_S:
            halts.popleft()
        since = stop_at - float(self._needed_s[row])
        for began, ended in reversed(halts):
            if ended <= since + _ROUNDING_S:
                break
            since -= ended - began
        halts.append([stop_at, np.inf])
        return since + SHARE_WINDOW_S

    def failed(self, now: float) -> list[int]:
        rows: list[int] = (self.fails_at < now - _ROUNDING_S).nonzero()[0].tolist()
        return rows
