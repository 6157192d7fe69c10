"""Which reserves stand, may be firing, or may be coming back, at each of many times.

There can be 200 reserves, each with a period on every day of a year, so all of this is by arrays.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints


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


def joined(spans: Floats) -> Floats:
    """Without overlaps. Each row is a span, and they are in the order of their beginnings."""
    ends = np.maximum.accumulate(spans[:, 1])
    apart = spans[1:, 0] > ends[:-1]
    return np.column_stack((spans[np.append(True, apart), 0], ends[np.append(apart, True)]))


class Carriers:
    """A firing counts from whatever held the site down as it began, and keeps that depth."""

    def __init__(self, periods: Spans, lasts_s: Floats) -> None:
        """`lasts_s` is by reserve: the time from a trigger until its load is back."""
        self._periods, self._lasts_s = periods, lasts_s
        order = periods.edges[:, 1].argsort()
        self._ends = periods.edges[order, 1]
        self._back_at = np.append(self._ends + lasts_s[periods.owner[order]], LONG_AGO)
        """By period, in the order of their ends: after a firing at its last moment."""

    def prolong(self, spans: Floats) -> Floats:
        """Each span of being held down, until any firing that began in it is over too."""
        since, until = spans.T
        if self._periods.owners < 2:  # A lone reserve leaves its depth to no other.
            return spans
        ended = self._ends.searchsorted(spans, side="right")
        back_at = np.maximum.reduceat(self._back_at, ended.ravel())[::2]
        kept_until = np.where(ended[:, 0] < ended[:, 1], np.maximum(back_at, until), until)
        order = np.flatnonzero(since < until)
        order = order[until[order].argsort()]
        standing = self._periods.at(until[order])
        rows = order[standing.place]
        np.maximum.at(kept_until, rows, until[rows] + self._lasts_s[standing.owner])
        return np.column_stack((since, kept_until))


class ReserveTimes(NamedTuple):
    times: Floats
    standing: Presence
    firing: Presence
    lowering: Presence
    """It may be firing, or its load may be yet to come back."""


class ReserveSpans:
    def __init__(self, standing: Spans, firing: Spans, lowering: Spans) -> None:
        self._spans = standing, firing, lowering
        self._ends = np.unique(np.concatenate([x.edges[:, 1] for x in self._spans]))
        # No two sets of these marks have the same sum, so a sum names a mix of reserves.
        marks = np.sin(np.arange(1, 1 + 3 * standing.owners)).reshape(3, -1)
        mixes = np.sum([x.at(self._ends).sums(marks[n]) for n, x in enumerate(self._spans)], axis=0)
        self._last_of_each_mix = self._ends[::-1][np.unique(mixes[::-1], return_index=True)[1]]

    def worst_times(self, changes: Floats) -> ReserveTimes:
        """The times at which a reserve can be worst off, if all else changes only at `changes`.

        Those are the ends of all spans. But after the last change, one time does for each mix.
        """
        changes = changes[changes < self._ends[-1]]
        early = self._ends[: self._ends.searchsorted(changes.max(initial=LONG_AGO))]
        times = np.unique(np.concatenate([early, changes, self._last_of_each_mix]))
        return ReserveTimes(times, *(each.at(times) for each in self._spans))
