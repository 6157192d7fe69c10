"""How much of the rises that have been granted can land in each coming window of time.

A resume rises at once and a raised cap over seconds, so a plain token bucket would let the tail of
one batch land on the head of the next. A forecast keeps the sum for every window instead.

It does so for several cases, one in each row. In the first, the usual case, each rise begins when
it is ordered and timed caps take as long as they were seen to. In each of the others, every rise
may begin as late as its claim allows, and timed caps share one other speed. An even stream of
orders makes an even rise at any shared speed, so timed caps can use nearly the whole limit.
"""

from functools import lru_cache
from math import ceil, floor
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats
from wattlease.control.frozen import freeze
from wattlease.control.ramp.claims import TIMED_SHARES, Course
from wattlease.model.lever import SLOPE_S, SLOPE_STEPS
from wattlease.model.timing import LeaseTime

SLOTS = 40
"""A window's span is cut into this many slots, and one window ends in each."""
USUAL = 0
"""The row of the usual case."""
TIMED_SPEEDS = 0.0, 0.25, 0.5, 0.75, 1.0, 1.25, 1.25
"""For each other row: the time that timed caps take, as a share of their rating. It is their falls
that were timed, so their rises may differ. A cap that is slower than all these is rated anew."""
CASES = 1 + len(TIMED_SPEEDS)
SLOW_CAPS = CASES - 1
"""In this row the caps that have yet to be timed prove to be as slow as that too."""


class Settling(NamedTuple):
    """The longest that a rise takes, once it has begun."""

    step_s: float
    cap_s: float
    slope_s: float = SLOPE_S

    @property
    def longest_s(self) -> float:
        return max(self.cap_s, self.slope_s * (1 - 1 / SLOPE_STEPS) + self.step_s, self.slope_s)


class Forecast:
    def __init__(self, span_s: float, settling: Settling, now: LeaseTime) -> None:
        self._slot_s = span_s / SLOTS
        self.settling = settling
        self._slot = floor(now / self._slot_s)
        self.booked_w: Floats = np.zeros((CASES, 0))
        """By case, and by the slot from now in which a window ends. Later windows have nothing."""

    def advance(self, now: LeaseTime) -> None:
        if (passed := self._slots_until(now)) > 0:
            self._slot += passed
            self.booked_w = self.booked_w[:, passed:]

    def ahead_w(self, now: LeaseTime) -> Floats:
        """`booked_w` as it will be then."""
        return self.booked_w[:, max(self._slots_until(now), 0) :]

    def shares(self, earliest: LeaseTime, latest: LeaseTime) -> Floats:
        """By course, case and window: the most that lands, of a rise that begins between these."""
        first, last = self._slots_until(earliest), ceil(latest / self._slot_s) - self._slot
        shares = _shares(last - first, *(ceil(s / self._slot_s - 1e-9) for s in self.settling))
        if first > 0:
            return np.pad(shares, ((0, 0), (0, 0), (first, 0)))
        return shares[:, :, -first:]

    def add(self, rise_w: Floats) -> None:
        """By case and window. A negative rise takes back what was booked."""
        booked_w = widened(self.booked_w, rise_w.shape[1])
        booked_w[:, : rise_w.shape[1]] += rise_w
        # What is taken back leaves rounding errors, which must not keep the book from being clear.
        used = np.flatnonzero(booked_w.max(axis=0) > 1e-3)
        self.booked_w = booked_w[:, : used.max(initial=-1) + 1]

    def assume_spent(self, most_w: float, until: LeaseTime, late_s: float) -> None:
        """Book what may still land of rises that filled every window, and were ordered by then."""
        landed_at = until + self.settling.longest_s + late_s * (np.arange(CASES) != USUAL)
        last = np.ceil(landed_at / self._slot_s)[:, None] - self._slot + SLOTS
        spent_w = np.clip(last - np.arange(last.max()), 0, SLOTS) * (most_w / SLOTS)
        booked_w = widened(self.booked_w, spent_w.shape[1])[:, : spent_w.shape[1]]
        self.add(np.maximum(spent_w - booked_w, 0))

    def moments(self, after: LeaseTime, until: LeaseTime) -> Floats:
        """A time at the very beginning of each slot that begins between these two."""
        slots = np.arange(self._slots_until(after), self._slots_until(until)) + 1
        return (self._slot + slots + 0.01) * self._slot_s

    def rounded(self, times: Floats) -> Floats:
        """For each time, one in the middle of its slot. The forecast tells no finer ones apart."""
        return (np.floor(times / self._slot_s) + 0.5) * self._slot_s

    def _slots_until(self, at: LeaseTime) -> int:
        return floor(at / self._slot_s) - self._slot


def widened(by_window_w: Floats, windows: int) -> Floats:
    """A copy with at least this many windows."""
    wide_w = np.zeros((CASES, max(windows, by_window_w.shape[1])))
    wide_w[:, : by_window_w.shape[1]] = by_window_w
    return wide_w


def landing_w(by_course_w: Floats, shares: Floats) -> Floats:
    """By case and window: the most that lands of these watts."""
    return np.einsum("c,crw->rw", by_course_w, shares)


@lru_cache(maxsize=256)
def _shares(late: int, step: int, cap: int, slope: int) -> Floats:
    """`Forecast.shares` for a rise that begins within `late` slots from now. All are in slots."""
    ends = np.arange(late + max(step + slope, ceil(max(TIMED_SPEEDS) * cap)) + SLOTS + 1.0)
    # How long before each window opens the rise began, if it began as late as it may.
    begun = ends - SLOTS - late * (np.arange(CASES) != USUAL)[:, None]
    shares = np.empty((len(Course), CASES, len(ends)))
    shares[Course.STEP] = 1 - np.clip(begun / max(step, 1), 0, 1)
    shares[Course.UNORDERED_STEP] = shares[Course.STEP].max(axis=0)
    shares[Course.CAP] = 1 - np.clip(begun / max(cap, 1), 0, 1)
    timed = {x: np.ceil(np.array((own, *TIMED_SPEEDS)) * cap) for x, own in TIMED_SHARES.items()}
    for course, by_case in timed.items():
        shares[course] = _even(ends, begun, by_case[:, None])
    shares[Course.CAP, SLOW_CAPS] = shares[Course.TIMED_CAP, SLOW_CAPS]
    # A throttle that is quicker than a slope's steps runs ahead of it, and a slower one trails.
    behind = np.array((1, *TIMED_SPEEDS))[:, None].clip(max=1) * step - slope / SLOPE_STEPS
    early, trails = (-behind).clip(0), behind.clip(0)
    # One that is rated so quick takes its first step at once, and none of it before its order.
    opens = begun - trails + early * (early[USUAL] == 0)
    shares[Course.SLOPE] = _even(ends + early, opens, np.full((CASES, 1), slope))
    return freeze(shares)


def _even(ends: Floats, begun: Floats, slots: Floats) -> Floats:
    """The share in each window, of a rise that goes evenly over so many slots."""
    inside = np.minimum(np.minimum(ends, slots - begun), np.minimum(slots, SLOTS)).clip(0)
    return np.where(slots > 0, inside / slots.clip(1), begun <= 0)
