"""Leaving a job paused once the plan has changed its mind about it too often."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Ints, Mask
from wattlease.control.power.limits import Limit
from wattlease.model.timing import LeaseTime

FREE_PAUSES = 2
"""A bridge and then a fault can each pause a job for a good reason."""
FIRST_WAIT_S = 30.0
"""It doubles with each further pause, so half an hour has room for eight."""


class PauseBackoff:
    """By the first server of a job. A change of the limits is a fresh start."""

    def __init__(self, count: int) -> None:
        self._terms: set[tuple[str, int]] = set()
        self._pauses = np.zeros(count, np.int32)
        self._until = np.full(count, LONG_AGO)

    def follow(self, limits: list[Limit]) -> None:
        if (terms := {(limit.id, limit.revision) for limit in limits}) != self._terms:
            self._terms, self._pauses[:], self._until[:] = terms, 0, LONG_AGO

    def paused(self, heads: Ints, now: LeaseTime) -> None:
        self._pauses[heads] += 1
        often = heads[self._pauses[heads] > FREE_PAUSES]
        self._until[often] = now + FIRST_WAIT_S * 2.0 ** (self._pauses[often] - FREE_PAUSES - 1)

    def waiting(self, heads: Ints, now: LeaseTime) -> Mask:
        return self._until[heads] > now
