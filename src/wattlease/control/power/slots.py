"""When each commitment's jobs are parked: as late as can be, one commitment at a time."""

from bisect import bisect_left, insort
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import NEVER, Ints
from wattlease.control.limits import Limit
from wattlease.control.power.floors import Floor
from wattlease.control.units import Units
from wattlease.model.timing import LeaseTime

NEAR_S = 900.0
"""A commitment counts on the present state within this, and an offer on this long to park."""
PARK_HORIZON_S = 3600.0
"""Jobs that start after an acceptance may lengthen its parking up to this."""
PARK_FINISH_S = 20.0
"""The time to stop a job and tell its servers to power off, through a failover."""
SPARE_S = 30.0
SAME_S = 0.05
"""Two readings of one calendar time, on the lease clock, differ by less than this."""
SAME_SHARE = 1e-4
"""Two sums over the same windows differ by less than this, as the calendar slips."""

Interval = tuple[LeaseTime, LeaseTime]


@dataclass(frozen=True, eq=False)
class Need:
    """A commitment that caps and pauses alone do not meet."""

    limit: Limit
    floor: Floor
    count: int
    """How many jobs of the floor's parking order it takes."""
    horizon_s: float = PARK_HORIZON_S
    last_end: LeaseTime = NEVER
    """If time limits may yet end jobs that it has to count: the latest that is sure to."""

    def rows(self, units: Units) -> Ints:
        """Its jobs, but for those that are only about to be placed."""
        rows = units.row[self.floor.parking.heads[: self.count]]
        return rows[rows < units.count]

    def nests_with(self, other: "Need") -> bool:
        """Whether the jobs of one are all among the other's, so that they are parked only once."""
        if self.floor is other.floor:  # They take their jobs from the head of one list.
            return True
        fewer, more = sorted((x.floor.parking.heads[: x.count] for x in (self, other)), key=len)
        return bool(np.isin(fewer, more).all())

    def enlarged_for(self, other: "Need") -> "Need":
        """With as many more jobs as it takes to have all of the other's, if it can have them."""
        theirs = other.floor.parking.heads[: other.count]
        places = np.flatnonzero(np.isin(self.floor.parking.heads, theirs))
        if not 0 < len(places) == len(theirs) or places[-1] >= self.floor.parking.sure:
            return self
        return replace(self, count=max(self.count, int(places[-1]) + 1))

    def length_s(
        self, until: LeaseTime, ready_by: LeaseTime, paused: Sequence[list[Interval]]
    ) -> float:
        """How long its parking takes if it ends then. After a window, every job must resume."""
        parking = self.floor.parking
        ends = (end for each in paused for _, end in _last_before(each, until, 2))
        resumes_all = any(ready_by - self.horizon_s < end < until for end in ends)
        resume_s = parking.resume_all_s if resumes_all else parking.resume_s
        return float(parking.work_s[self.count] + resume_s[self.count])

    @property
    def short_w(self) -> float:
        return float(self.floor.parking.power_w[self.count]) - self.limit.target_w


class Slot(NamedTuple):
    """The latest time in which a commitment's jobs can be parked.

    It shares the storage only with windows just before or after it that park the same jobs.
    """

    need: Need
    since: LeaseTime
    until: LeaseTime
    free_from: LeaseTime
    """Before this, another commitment keeps its jobs paused."""
    late_s: float
    """By how much it would have had to begin already, or before its horizon."""
    ready_by: LeaseTime
    """Its deadline, or that of the first of the windows before it that leave no time to park."""
    paused_j: float = 0.0
    """If it is late: the energy that other commitments may take by pausing its jobs meanwhile."""

    @property
    def holds(self) -> bool:
        """With what is left of the fault budget. A cap that has failed has spent its part.

        If caps and throttles are then enough, it does not matter that it is too late to park.
        """
        floor = self.need.floor
        if self.late_s > 0:
            return floor.power_w - self.need.limit.target_w <= floor.counted_twice_w
        return self.need.short_w <= floor.counted_twice_w

    @property
    def covered(self) -> bool:
        """With the whole cover for failed caps still in hand. No change may take that away."""
        return self.need.short_w <= 0 and self.late_s <= 0

    @property
    def begins_at(self) -> LeaseTime:
        """Parking costs throughput, so it waits for as long as it could still be done twice."""
        if not self.covered:
            return max(min(self.since, self.until) - SPARE_S, self.ready_by - NEAR_S)
        return max(self.since - (self.until - self.since) - SPARE_S, self.free_from)

    def worse_than(self, old: "Slot | None", after_s: float = 0.0) -> bool:
        """Whether it fares worse, and so is not sure to hold `after_s` from now."""
        short_w, late_s = (old.need.short_w, old.late_s) if old else (0.0, -NEVER)
        later = self.late_s > max(late_s + 1e-3, -after_s)
        later |= self.paused_j > (old.paused_j if old else 0.0) * (1 + SAME_SHARE)
        if old and self.need.short_w > 0:  # Its last hope is that time limits run on.
            later |= self.need.last_end < old.need.last_end - SAME_S < NEVER
        return later or self.need.short_w > max(short_w + 1, 0)


def merged(intervals: Iterable[Interval]) -> list[Interval]:
    """In order, and with none overlapping."""
    apart: list[Interval] = []
    for since, until in sorted(intervals):
        if apart and since <= apart[-1][1]:
            apart[-1] = apart[-1][0], max(apart[-1][1], until)
        else:
            apart.append((since, until))
    return apart


class SlotFinder:
    """Gives needs their slots. They must come the last due first."""

    def __init__(self, earliest: LeaseTime, taken: Sequence[Slot] = ()) -> None:
        self._earliest = earliest
        self._storing = merged((x.since, x.until) for x in taken if x.need.count)
        self._later = [x for x in taken if x.need.count and x.ready_by < x.need.limit.due]
        """The slots that have had to go before earlier windows."""
        self._longest: dict[tuple[int, LeaseTime], Slot] = {}
        """Of those that end together and park from one list, the longest stands for all."""
        for slot in self._later:
            self._note_longest(slot)

    def _note_longest(self, slot: Slot) -> None:
        key = id(slot.need.floor), slot.until
        if slot.since <= self._longest.get(key, slot).since:
            self._longest[key] = slot

    def place(self, need: Need, by: LeaseTime, *paused: list[Interval]) -> Slot:
        """It ends by `by`, and avoids the times in which its jobs may be `paused`.

        It can share the storage with a later window only by parking all of that window's jobs. So
        if it would be late otherwise, it parks more than it needs. Without that a target could be
        refused for being shallower than one that is offered.
        """
        slot, storing = self._fitted(need, by, paused)
        if need.count and slot.late_s > 0:
            self._later = [x for x in self._later if x.since < need.limit.due]
            larger = {x.count: x for x in (need.enlarged_for(x.need) for x in self._later)}
            others = (self._fitted(larger[n], by, paused) for n in sorted(larger) if n > need.count)
            slot, storing = next((x for x in others if x[0].late_s <= 0), (slot, storing))
        if need.count and storing is self._storing:
            insort(storing, (slot.since, slot.until))
        elif need.count:
            self._storing = merged([*self._storing, (slot.since, slot.until)])
        if slot.ready_by < need.limit.due:
            self._later.append(slot)
            self._note_longest(slot)
        return slot

    def _fitted(
        self, need: Need, by: LeaseTime, paused: Sequence[list[Interval]]
    ) -> tuple[Slot, list[Interval]]:
        """Its latest slot, and the uses of the storage that it had to avoid."""
        storing, due = self._storing, need.limit.due
        since, until, free_from, ready_by = by, by, -NEVER, due
        if need.count:
            length_s = need.length_s(until, ready_by, paused)
            storing = self._storing_beside(need)
            while until > max(ready_by - need.horizon_s, self._earliest - need.horizon_s):
                if pausing := _begins_in_the_way(paused, until, length_s):
                    until = min(pausing)
                    ready_by = until + due - by
                elif taken := _begins_in_the_way([storing], until, length_s):
                    until = min(taken)
                else:
                    break
                length_s = need.length_s(until, ready_by, paused)
            since = until - length_s
            free_from = max(
                (end for x in paused for _, end in _last_before(x, until)), default=-NEVER
            )
        first = max(self._earliest, ready_by - need.horizon_s)
        return Slot(need, since, until, free_from, first - since, ready_by), storing

    def _storing_beside(self, need: Need) -> list[Interval]:
        """Less the time in which later windows park the same jobs, before this one."""
        due = need.limit.due
        self._longest = {key: x for key, x in self._longest.items() if x.since < due}
        shared = [x for x in self._longest.values() if x.until < due and need.nests_with(x.need)]
        if not shared:
            return self._storing
        spans = merged((x.since, x.until) for x in shared)
        return [span for span in self._storing if span not in spans]


def _begins_in_the_way(
    busy: Iterable[list[Interval]], until: LeaseTime, length_s: float
) -> list[LeaseTime]:
    last = (interval for each in busy for interval in _last_before(each, until))
    return [begin for begin, end in last if end > until - length_s]


def _last_before(intervals: list[Interval], at: LeaseTime, count: int = 1) -> list[Interval]:
    """Of intervals in order, the last that begin before a time."""
    index = bisect_left(intervals, (at,))
    return intervals[max(index - count, 0) : index]
