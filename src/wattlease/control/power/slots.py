"""When each commitment's jobs are parked: as late as can be, one commitment at a time."""

from bisect import bisect_left, insort
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from wattlease.control.arrays import NEVER, Ints
from wattlease.control.fleet.allocations import Gangs
from wattlease.control.power.floors import Floor
from wattlease.control.power.limits import Limit
from wattlease.model.timing import LeaseTime

NEAR_S = 900.0
"""A commitment counts on the present state within this, and an offer on this long to park."""
PARK_HORIZON_S = 3600.0
"""Jobs that start after an acceptance may lengthen its parking up to this."""
PARK_FINISH_S = 20.0
"""The time to stop a job and tell its servers to power off, through a failover."""
SPARE_S = 30.0

Interval = tuple[LeaseTime, LeaseTime]


@dataclass(frozen=True, eq=False)
class Need:
    """A commitment that caps and pauses alone do not meet."""

    limit: Limit
    floor: Floor
    count: int
    """How many jobs of the floor's parking order it takes."""
    horizon_s: float = PARK_HORIZON_S

    def rows(self, gangs: Gangs) -> Ints:
        """Its jobs, but for those that are only about to be placed."""
        rows = gangs.row[self.floor.parking.heads[: self.count]]
        return rows[rows < gangs.count]

    @property
    def short_w(self) -> float:
        return float(self.floor.parking.power_w[self.count]) - self.limit.target_w


class Slot(NamedTuple):
    """The latest time in which a commitment's jobs can be parked. It has the storage to itself."""

    need: Need
    since: LeaseTime
    until: LeaseTime
    free_from: LeaseTime
    """Before this, another commitment keeps its jobs paused."""
    late_s: float
    """By how much it would have had to begin already, or before its horizon."""
    blocked_s: float
    """If it is late: for how much of the time that is left its jobs may be paused."""

    @property
    def holds(self) -> bool:
        """With what is left of the fault budget. A cap that has failed has spent its part."""
        return self.need.short_w <= self.need.floor.counted_twice_w and self.late_s <= 0

    @property
    def covered(self) -> bool:
        """With the whole cover for failed caps still in hand. No change may take that away."""
        return self.need.short_w <= 0 and self.late_s <= 0

    @property
    def begins_at(self) -> LeaseTime:
        """Parking costs throughput, so it waits for as long as it could still be done twice."""
        if not self.covered:
            return max(min(self.since, self.until) - SPARE_S, self.need.limit.due - NEAR_S)
        return max(self.since - (self.until - self.since) - SPARE_S, self.free_from)

    def worse_than(self, old: "Slot | None", after_s: float = 0.0) -> bool:
        """Whether it fares worse, and so is not sure to hold `after_s` from now."""
        short_w, late_s = (old.need.short_w, old.late_s) if old else (0.0, -NEVER)
        later = self.late_s > max(late_s + 1e-3, -after_s)
        later |= self.blocked_s > (old.blocked_s if old else 0.0) + 1e-3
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

    def __init__(self, earliest: LeaseTime, taken: Iterable[Slot] = ()) -> None:
        self._earliest = earliest
        self._storing = sorted((x.since, x.until) for x in taken if x.need.count)

    def place(self, need: Need, by: LeaseTime, *paused: list[Interval]) -> Slot:
        """It ends by `by`, and avoids the times in which its jobs may be `paused`."""
        parking, horizon = need.floor.parking, need.limit.due - need.horizon_s
        since, until, free_from = by, by, -NEVER
        if need.count:
            ends = (end for each in paused for _, end in _last_before(each, by, 2))
            resume_s = (
                parking.resume_all_s if any(horizon < x < by for x in ends) else parking.resume_s
            )
            length_s = float(parking.work_s[need.count] + resume_s[need.count])
            while until > horizon and (
                in_the_way := [
                    begin
                    for each in (self._storing, *paused)
                    for begin, end in _last_before(each, until)
                    if end > until - length_s
                ]
            ):
                until = min(in_the_way)
            since = until - length_s
            free_from = max(
                (end for x in paused for _, end in _last_before(x, until)), default=-NEVER
            )
            insort(self._storing, (since, until))
        first = max(self._earliest, horizon)
        blocked = merged(x for each in paused for x in each) if since < first else []
        blocked_s = sum(max(min(end, by) - max(begin, first), 0.0) for begin, end in blocked)
        return Slot(need, since, until, free_from, first - since, blocked_s * bool(need.count))


def _last_before(intervals: list[Interval], at: LeaseTime, count: int = 1) -> list[Interval]:
    """Of intervals in order, the last that begin before a time."""
    index = bisect_left(intervals, (at,))
    return intervals[max(index - count, 0) : index]
