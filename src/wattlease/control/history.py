"""Recent power, and the baseline: each scope's mean over its last ten free seconds."""

from collections import deque
from itertools import islice

import numpy as np
from msgspec import Struct

from wattlease.control.arrays import NEVER, Floats, Mask

BASELINE_S = 10.0
KEPT_SECONDS = 900
REPEATED_SECONDS = 5
KEPT_SPANS = 1000
SPARE_S = 2.0
"""A request may have been sent this long before a successor takes it."""

Span = tuple[float, float, float]
"""A calendar time, how many seconds before it a reading covers, and the reading."""


class Second(Struct, frozen=True, array_like=True):
    """About a second of readings. Each list has the halls, and then the site."""

    calendar_s: float
    power_w: list[float]
    estimated_w: list[float]
    work_share: float


class Pulse(Struct, frozen=True, array_like=True, tag="c.pulse"):
    """The leader's recent readings, so that its successor has a baseline."""

    term: int
    seconds: list[Second]
    free: list[list[Span]]
    held: list[bool]


class History:
    """Scopes are indexed as the halls and then the site, so that -1 is the site."""

    def __init__(self, halls: int) -> None:
        self.seconds: deque[Second] = deque(maxlen=KEPT_SECONDS)
        self.held: Mask = np.zeros(halls, bool)
        self._free = [deque[Span](maxlen=KEPT_SPANS) for _ in range(halls + 1)]
        self._last: tuple[float, Floats] | None = None
        self._part: list[tuple[float, Floats, Floats, float]] = []
        self._term = 0

    def baseline_w(self, scope: int, before_s: float = NEVER) -> float | None:
        """Over the last free seconds before a calendar time."""
        free = self._free[scope]
        if not free:
            return None
        ends_s, spans_s, power_w = np.array(_last(free, before_s)[::-1]).T
        spans_s = np.clip(before_s - (ends_s - spans_s), 0, spans_s)
        reach_s = np.minimum(np.cumsum(spans_s), BASELINE_S)
        weights = np.diff(reach_s, prepend=0.0)
        weights[-1] += BASELINE_S - reach_s[-1]  # What came before is taken to be like the oldest.
        return float((weights * power_w).sum() / BASELINE_S)

    @property
    def overhead_w(self) -> float:
        """What the site meter last showed beyond the halls."""
        power_w = self.seconds[-1].power_w if self.seconds else [0.0]
        return power_w[-1] - sum(power_w[:-1])

    @property
    def last_s(self) -> float:
        return self._last[0] if self._last else -NEVER

    def add(self, calendar_s: float, power_w: Floats, estimated_w: Floats, work: float) -> bool:
        """Take a reading of every scope. True if it completes a second."""
        last_s, last_w = self._last or (calendar_s - 0.1, power_w)
        self._last = calendar_s, power_w
        span_s = float(np.clip(calendar_s - last_s, 1e-3, BASELINE_S))
        mean_w = power_w if span_s == BASELINE_S else (last_w + power_w) / 2
        for scope in np.flatnonzero(self._is_free()):
            self._free[scope].append((calendar_s, span_s, float(mean_w[scope])))
        whole = bool(self._part) and int(calendar_s) != int(self._part[0][0])
        if whole:
            at_s, mean_w, part_w, share = (
                np.mean(x, axis=0) for x in zip(*self._part, strict=True)
            )
            self.seconds.append(Second(float(at_s), mean_w.tolist(), part_w.tolist(), float(share)))
            self._part = []
        self._part.append((calendar_s, power_w, estimated_w, work))
        return whole

    def correct(self, overcount_j: Floats) -> None:
        """Take energy, by hall, back out of the newest free reading."""
        by_scope_j = np.append(overcount_j, overcount_j.sum())
        for scope in np.flatnonzero(self._is_free() & (by_scope_j > 0)):
            if free := self._free[scope]:
                end_s, span_s, power_w = free[-1]
                free[-1] = end_s, span_s, power_w - float(by_scope_j[scope]) / span_s

    def _is_free(self) -> Mask:
        return ~np.append(self.held, self.held.any())

    def recent(self, count: int) -> list[Second]:
        return list(islice(reversed(self.seconds), max(count, 0)))[::-1]

    def pulse(self, term: int) -> Pulse:
        self._term = term
        free = [_last(each, NEVER) for each in self._free]
        return Pulse(term, self.recent(REPEATED_SECONDS), free, self.held.tolist())

    def follow(self, pulse: Pulse) -> None:
        if pulse.term < self._term or len(pulse.held) != len(self.held):
            return
        self._term, self._part = pulse.term, []
        self._free = [deque(each, KEPT_SPANS) for each in pulse.free]
        self.held = np.array(pulse.held)
        for second in pulse.seconds:
            if not self.seconds or second.calendar_s > self.seconds[-1].calendar_s:
                self.seconds.append(second)
                self._last = second.calendar_s + 0.5, np.array(second.power_w)


def _last(spans: deque[Span], before_s: float) -> list[Span]:
    """The newest spans, back to a little over a baseline's worth before a time."""
    taken, covered_s = [], 0.0
    for span in reversed(spans):
        taken.append(span)
        covered_s += span[1] * (span[0] <= before_s)
        if covered_s > BASELINE_S + SPARE_S:
            break
    return taken[::-1]
