"""Which reserves stand, may be firing, or may be coming back, at each of many times.

There can be 200 reserves, each with a period on every day of a year, so all of this is by arrays.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Ints


class Spans(NamedTuple):
    """Stretches of time, each of one reserve. A stretch has its end, and not its beginning."""

    edges: Floats
    owner: Ints
    owners: int

    @classmethod
    def of(cls, by_owner: Sequence[Floats]) -> "Spans":
        owner = np.repeat(np.arange(len(by_owner)), [len(each) for each in by_owner])
        return cls(np.concatenate(by_owner), owner, len(by_owner))

    def at(self, times: Floats) -> "Presence":
        """`times` are in order."""
        first, after = np.searchsorted(times, self.edges, side="right").T
        counts = after - first
        places = np.repeat(after - np.cumsum(counts), counts) + np.arange(counts.sum())
        return Presence(places, np.repeat(self.owner, counts), len(times), self.owners)


class Presence(NamedTuple):
    """Every pair of a time and a reserve in one of whose spans it lies."""

    place: Ints
    owner: Ints
    times: int
    owners: int

    def sums(self, by_owner: Floats) -> Floats:
        """By time: the sum of a figure over the reserves that are there."""
        return np.bincount(self.place, by_owner[self.owner], self.times).astype(float, copy=False)

    def least(self, by_time: Floats) -> Floats:
        """By reserve: the least of a figure over the times at which it is there."""
        least = np.full(self.owners, NEVER)
        np.minimum.at(least, self.owner, by_time[self.place])
        return least


class ReserveTimes(NamedTuple):
    times: Floats
    standing: Presence
    firing: Presence
    lowering: Presence
    """It may be firing, or its load may be yet to come back."""


class ReserveSpans:
    def __init__(self, standing: Spans, firing: Spans, lowering: Spans) -> None:
        self._spans = standing, firing, lowering
        self.at_ends = self.at(np.unique(np.concatenate([x.edges[:, 1] for x in self._spans])))

    def at(self, times: Floats) -> ReserveTimes:
        return ReserveTimes(times, *(each.at(times) for each in self._spans))
