"""How often a probe that showed nothing is tried again."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Ints, Mask
from wattlease.model.timing import LeaseTime

PROMPT_TRIES = 3
AGAIN_S = 600.0
"""After the prompt tries there is one in this time, which costs a job under 1% of its speed."""


class Tries:
    def __init__(self, count: int) -> None:
        self._count = np.zeros(count, int)
        self._at = np.full(count, LONG_AGO)

    def note(self, which: Ints | int, now: LeaseTime) -> None:
        self._count[which] += 1
        self._at[which] = now

    def forget(self, which: Mask) -> None:
        self._count[which], self._at[which] = 0, LONG_AGO

    def rested(self, now: LeaseTime) -> Mask:
        return self._at < now - AGAIN_S

    def allowed(self, now: LeaseTime) -> Mask:
        return (self._count < PROMPT_TRIES) | self.rested(now)
