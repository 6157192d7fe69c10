"""The one schedule that meets every commitment: when each begins, what it parks, and when.

Admission, offers, job starts, the at-risk alarm and parking itself all read it. It is made afresh
from the present state, so a new leader arrives at the same one.
"""

from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import takewhile
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints
from wattlease.control.fleet.inventory import WHOLE_SITE
from wattlease.control.power.floor_cache import FloorCache
from wattlease.control.power.floors import Floor
from wattlease.control.power.limits import Limit, lead_s, quick_s
from wattlease.control.power.load import ENDING_S
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime

NEAR_S = 900.0
"""A commitment counts on the present state within this, and an offer on this long to park."""
PARK_HORIZON_S = 3600.0
"""Jobs that start after an acceptance may lengthen its parking up to this."""
PARK_FINISH_S = 20.0
"""The time to stop a job and power its servers off, through a failover."""
SPARE_S = 30.0
RECOVERY_S = 60.0
"""How long jobs are taken to be held back after a window."""
WAIT_SLACK = 0.003


@dataclass(frozen=True, eq=False)
class Need:
    """A commitment that caps and pauses alone do not meet."""

    limit: Limit
    floor: Floor
    count: int
    """How many jobs of the floor's parking order it takes."""
    horizon_s: float = PARK_HORIZON_S

    @property
    def heads(self) -> Ints:
        return self.floor.parking.heads[: self.count]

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

    @property
    def holds(self) -> bool:
        return self.need.short_w <= 0 and self.late_s <= 0

    @property
    def begins_at(self) -> LeaseTime:
        """Parking costs throughput, so it waits for as long as it could still be done twice."""
        if not self.holds:
            return max(min(self.since, self.until) - SPARE_S, self.need.limit.due - NEAR_S)
        return max(self.since - (self.until - self.since) - SPARE_S, self.free_from)

    def worse_than(self, old: "Slot | None") -> bool:
        short_w, late_s = (old.need.short_w, old.late_s) if old else (0.0, 0.0)
        return self.need.short_w > max(short_w + 1, 0) or self.late_s > max(late_s + 1e-3, 0)


class Schedule:
    def __init__(
        self,
        floor_cache: FloorCache,
        limits: Iterable[Limit],
        acting: Collection[str],
        busy_s: float,
    ) -> None:
        """`busy_s` is how long jobs that are moving or being restored will keep the storage."""
        self.floor_cache = floor_cache
        self.limits = sorted(limits, key=lambda limit: limit.due)
        self.now = floor_cache.snapshot.now
        self._acting = acting
        self._busy_s = busy_s
        site = floor_cache.snapshot.inventory.site
        self._site = site
        self.lead_s = lead_s(site.timing, site.ratings)
        self._blockers: dict[Need, list[Limit]] = {}

    def under(self, floor_cache: FloorCache, restoring_gb: float = 0.0) -> "Schedule":
        busy_s = self._busy_s + restoring_gb / self._site.storage_gb_per_s
        return Schedule(floor_cache, self.limits, self._acting, busy_s)

    def of(self, limits: Iterable[Limit]) -> "Schedule":
        return Schedule(self.floor_cache, limits, self._acting, self._busy_s)

    def is_near(self, limit: Limit) -> bool:
        return limit.due - self.now < NEAR_S or limit.id in self._acting

    def waits_until(self, limit: Limit) -> LeaseTime:
        """Shedding is left until its start, or near it, if there are then failovers to spare."""
        timing = self._site.timing
        caps_s = quick_s(timing, self._site.ratings)
        floor = self.floor_cache.floor(limit.scope, True, caps_s, gentle=bool(self.needs))
        if floor.power_w > limit.target_w - WAIT_SLACK * limit.baseline_w:
            return LONG_AGO
        return min(limit.start, limit.due - caps_s - 3 * timing.failover_s)

    @cached_property
    def needs(self) -> list[Need]:
        return list(self.needs_beside(None))

    @cached_property
    def slots(self) -> list[Slot]:
        """In the order in which they get the storage."""
        return sorted(self.lay_out(self.needs), key=lambda slot: slot.since)

    @cached_property
    def kept_down(self) -> set[int]:
        """The scopes in which servers that are off must stay off."""
        return {
            limit.scope
            for limit in takewhile(lambda x: x.due < self.now + PARK_HORIZON_S, self.limits)
            if self.is_near(limit)
            and self.floor_cache.floor(limit.scope, False).power_w > limit.target_w
        }

    @cached_property
    def spare_gb(self) -> float:
        """What moves and restores may still put through the storage before parking needs it."""
        since = min(
            (x.since for x in self.slots if x.need.count and x.until > self.now), default=NEVER
        )
        spare_s = since - SPARE_S - self._busy_s - self.now
        return spare_s * self._site.storage_gb_per_s

    def is_sure(self, name: str) -> bool:
        return all(slot.holds for slot in self.slots if slot.need.limit.id == name)

    def eroded_in(self, other: "Schedule") -> Limit | None:
        """A commitment that fares worse in the other schedule, and is no longer sure there."""
        return eroded(self.slots, other.slots)

    def last_ends(self, extra: Limit | None = None) -> Iterator[tuple[Limit, LeaseTime]]:
        """For each commitment, the time limit that still ends a job before shedding begins.

        Earlier events hold jobs back, and jobs get that time back.
        """
        lent_s, held_until = 0.0, self.now
        limits = sorted([*self.limits, extra], key=lambda x: x.due) if extra else self.limits
        for limit in limits:
            begin = limit.due - self.lead_s
            if limit is not extra:
                yield limit, begin - ENDING_S - lent_s + max(held_until - max(begin, self.now), 0)
            if limit.target_w < limit.baseline_w:
                lent_s += max(limit.end + RECOVERY_S - max(begin, held_until), 0)
                held_until = max(held_until, limit.end + RECOVERY_S)

    def needs_beside(self, extra: Limit | None) -> Iterator[Need]:
        """The commitments' needs, if another one were to delay the ends of jobs."""
        floors_w: dict[tuple[int, bool], float] = {}
        for limit, last_end in self.last_ends(extra):
            key = limit.scope, self.is_near(limit)
            if key not in floors_w:
                floors_w[key] = self.floor_cache.floor(*key).power_w
            if floors_w[key] > limit.target_w:
                floor = self.floor_cache.floor_after(*key, last_end)
                if floor.power_w > limit.target_w:
                    yield Need(limit, floor, floor.parking.needed(limit.target_w))

    def lay_out(
        self, needs: Iterable[Need], blocker: Limit | None = None, after_s: float = 0.0
    ) -> list[Slot]:
        """Each as late as it can be, the last first, as they would be `after_s` from now.

        `blocker` is one more commitment, which pauses jobs.
        """
        slots: list[Slot] = []
        earliest = self.now + self._busy_s + after_s
        for need in sorted(needs, key=lambda need: -need.limit.due):
            limit, parking = need.limit, need.floor.parking
            blockers = self._blockers_of(need)
            if blocker and blocker is not limit and self._could_block(blocker, need):
                blockers = [*blockers, blocker]
            taken = [(self._parked_by(x), x.end) for x in blockers] if need.count else []
            until = self._parked_by(limit)
            resume_s = (
                parking.resume_all_s if any(x[1] < until for x in taken) else parking.resume_s
            )
            length_s = float(parking.work_s[need.count] + resume_s[need.count])
            storing = [(x.since, x.until) for x in _back_to(slots, until)] if need.count else []
            for since, end in sorted(taken + storing, key=lambda span: -span[1]):
                if since < until and end > until - length_s:
                    until = since
            since = until - length_s
            free_from = max((end for _, end in taken if end <= since), default=-NEVER)
            late_s = max(earliest, limit.due - need.horizon_s + after_s) - since
            slots.append(Slot(need, since, until, free_from, late_s))
        return slots

    def _parked_by(self, limit: Limit) -> LeaseTime:
        return limit.due - self.lead_s - PARK_FINISH_S

    def _blockers_of(self, need: Need) -> list[Limit]:
        """The other commitments during which its jobs may be paused, and so cannot checkpoint."""
        if need not in self._blockers:
            self._blockers[need] = [
                x for x in self._overlapping(need) if x is not need.limit and not self._gentle(x)
            ]
        return self._blockers[need]

    def _overlapping(self, need: Need) -> list[Limit]:
        due, begins, ends = need.limit.due, *self._spans
        close = ((begins < due) & (ends > due - need.horizon_s)).nonzero()[0].tolist()
        return [
            self.limits[index] for index in close if self._could_block(self.limits[index], need)
        ]

    @staticmethod
    def _could_block(other: Limit, need: Need) -> bool:
        limit = need.limit
        during = other.due < limit.due and other.end > limit.due - need.horizon_s
        return during and other.meets(limit.scope)

    @cached_property
    def _spans(self) -> tuple[Floats, Floats]:
        return np.array([x.due for x in self.limits]), np.array([x.end for x in self.limits])

    def _gentle(self, limit: Limit) -> bool:
        """Whether it is met with every job that could be parked still running."""
        if limit.due - self.lead_s <= self.now and limit.scope in self._pausing:
            return False
        floor = self.floor_cache.floor(limit.scope, self.is_near(limit), gentle=True)
        return floor.power_w <= limit.target_w

    @cached_property
    def _pausing(self) -> set[int]:
        snapshot = self.floor_cache.snapshot
        allocations = snapshot.allocations
        paused = allocations.parkable & snapshot.controlled & ~snapshot.run & ~allocations.stopping
        paused &= snapshot.phase >= Phase.RUNNING
        halls = set(snapshot.inventory.hall[paused].tolist())
        return halls | {WHOLE_SITE} if halls else halls


def _back_to(slots: list[Slot], until: LeaseTime) -> Iterator[Slot]:
    """Of slots laid out the last first, those that could begin before a time."""
    for slot in reversed(slots):
        if slot.need.limit.due - 2 * PARK_HORIZON_S > until:
            return
        if slot.need.count:
            yield slot


def eroded(before: Iterable[Slot], after: Iterable[Slot]) -> Limit | None:
    was = {slot.need.limit.key: slot for slot in before}
    worse = (x.need.limit for x in after if x.worse_than(was.get(x.need.limit.key)))
    return min(worse, key=lambda limit: limit.due, default=None)
