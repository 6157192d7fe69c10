"""A server's own record of its last seconds, which vouches for those in which nobody heard it."""

from collections import deque
from math import ceil

from wattlease.model.leases import LOOK_BACK_S
from wattlease.model.timing import LeaseTime


class LookBack:
    __slots__ = ("_gap_s", "_least_w", "_read_at", "_readings_w")

    def __init__(self, every_s: float) -> None:
        self._readings_w = deque([0.0], maxlen=ceil(LOOK_BACK_S / every_s) + 1)
        self._gap_s, self._read_at = 2 * every_s, 0.0
        self._least_w = 0.0

    def note(self, draw_w: float, now: LeaseTime) -> None:
        if now > self._read_at + self._gap_s:
            self._readings_w.append(0.0)
        self._readings_w.append(draw_w)
        self._read_at, self._least_w = now, min(self._readings_w)

    def vouched_w(self, now: LeaseTime) -> float:
        return self._least_w if now <= self._read_at + self._gap_s else 0.0
