"""Which jobs have lately run slower than their `least_speed`. Arrays have a row for each gang."""

from collections import deque

import numpy as np

from wattlease.model.site import ServerType, Workload
from wattlease_lab.plant.physics import Columns, Reals

SPAN_S = 2.0
SPEED_SLACK = 0.02
"""A job is too slow if its mean speed over the span is more than this under its least."""
_ROUNDING = 1e-9


def cap_for_speed_w(kind: ServerType, workload: Workload, speed: float) -> float:
    """The lowest cap that leaves a job this speed at the top of its swing."""
    if not workload.slowdown:
        return kind.min_cap_w
    want_w = min(kind.peak_w, workload.busy_w * (1 + workload.swing))
    share: float = min(speed, 1.0) ** (1 / workload.slowdown)
    return kind.idle_w + (want_w - kind.idle_w) * share


class LeastSpeeds:
    def __init__(self, rows: int) -> None:
        self._least, self._works_since = np.zeros(rows), np.full(rows, -np.inf)
        self._used = 0
        """No later row has had a least speed. The lowest rows are given out first."""
        self._past: deque[tuple[float, Reals]] = deque()

    def start(self, row: int, least_speed: float) -> None:
        self._least[row], self._works_since[row] = least_speed, np.inf
        if least_speed:
            self._used = max(self._used, row + 1)

    def too_slow(self, now: float, progress_s: Reals, resting: Columns) -> int:
        """Call it at each step. The `resting` rows save, or lack a rank as they start or end."""
        past, since = self._past, now - SPAN_S
        past.append((now, progress_s[: self._used].copy()))
        while len(past) > 1 and past[1][0] <= since:
            past.popleft()
        self._works_since[self._works_since == np.inf] = now
        self._works_since[resting] = np.inf
        if past[0][0] > since:
            return 0
        (before, before_s), (after, after_s) = past[0], past[1]
        rows = slice(len(before_s))
        then_s = before_s + (after_s[rows] - before_s) * (since - before) / (after - before)
        speed = (progress_s[rows] - then_s) / SPAN_S
        short = speed + _ROUNDING < self._least[rows] - SPEED_SLACK
        return int(np.count_nonzero(short & (self._works_since[rows] <= before)))
