"""What events cost jobs: progress lost, moves and parks."""

from collections import Counter
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints
from wattlease.control.scopes import WHOLE_SITE, Scopes
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.ledger.records import JobRecord
from wattlease.model.timing import LeaseTime
from wattlease.model.views import Departures
from wattlease.replication.clock import CalendarClock

MOST_IN_AN_ENTRY = 50_000


class Costs:
    """Seconds of progress that each job has lost, since they were last taken."""

    def __init__(self) -> None:
        self._lost_s: Counter[int] = Counter()
        self._numbers = np.zeros(0, int)
        self._running_s = np.zeros(0)

    def add(self, numbers: Ints, lost_s: Floats) -> None:
        if not np.array_equal(numbers, self._numbers):
            self._fold()
            self._numbers, self._running_s = numbers, np.zeros(len(numbers))
        self._running_s += lost_s

    def take(self) -> dict[int, float]:
        """As many as one log entry may hold. The rest stay for the next."""
        self._fold()
        return {job: self._lost_s.pop(job) for job in list(islice(self._lost_s, MOST_IN_AN_ENTRY))}

    @property
    def all_taken(self) -> bool:
        return not self._lost_s

    def _fold(self) -> None:
        some = (self._running_s > 0) & (self._numbers > 0)
        pairs = zip(self._numbers[some].tolist(), self._running_s[some].tolist(), strict=True)
        self._lost_s.update(dict(pairs))
        self._running_s[:] = 0


class Departure(NamedTuple):
    server: int
    """The first of those that it has left."""
    to_hall: int | None
    """None if the job is parked, or may go anywhere."""
    counted: Departures

    def leaves(self, scope: int, scopes: Scopes) -> bool:
        if scope == WHOLE_SITE:
            return self.counted.why == "parked"
        stays = self.to_hall is not None and scopes.touches(scope, self.to_hall)
        return scopes.is_recorded(scope) and bool(scopes.within(scope)[self.server]) and not stays


@dataclass(eq=False)
class Exits:
    """Finds the jobs that have stopped in order to move or be parked."""

    inventory: Inventory
    allocations: Allocations
    clock: CalendarClock

    def __post_init__(self) -> None:
        self._leaving: dict[tuple[int, int], tuple[JobRecord, str, str | None]] = {}
        """By job and token: the job, its first server and the hall that it is to go to."""

    def poll(self, now: LeaseTime) -> list[Departure]:
        was, self._leaving = self._leaving, {}
        for job in self.allocations.departing.values():
            if job.why in ("moved", "parked"):
                self._leaving[job.number, job.token] = job, job.servers[0], job.hall
        return [
            self._departure(job, server, hall, now)
            for (_, token), (job, server, hall) in was.items()
            if job.token != token or job.state in ("queued", "parked")
        ]

    def _departure(
        self, job: JobRecord, server: str, hall: str | None, now: LeaseTime
    ) -> Departure:
        inventory, at = self.inventory, self.clock.calendar(now)
        count = Departures(
            "parked" if job.why == "parked" else "moved", 1, job.spec.servers, at, at
        )
        to_hall = None if hall is None else inventory.hall_index.get(hall)
        return Departure(inventory.site.index_of[server], to_hall, count)
