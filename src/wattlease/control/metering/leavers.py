"""Jobs that leave a hall while an event holds it, and so while its baseline stands still."""

from dataclasses import dataclass, field

import numpy as np

from wattlease.control.arrays import Floats
from wattlease.control.metering.history import History
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.records import JobRecord


@dataclass(eq=False)
class Leavers:
    allocations: Allocations
    history: History
    _waiting: set[int] = field(default_factory=set)

    def note(self, afresh: bool) -> bool:
        """True if there are new ones. Followers hear of each before it is placed elsewhere."""
        history, interrupted = self.history, self.allocations.interrupted
        if self.allocations.inventory.halls == 1 or not history.held.any():
            return False
        known, new = len(history.left), interrupted.keys() - (() if afresh else self._waiting)
        self._waiting = set(interrupted)
        for number in new:
            hall = self._hall_of(interrupted[number])
            sent_away = interrupted[number].why in ("moved", "parked")
            if sent_away and hall is not None and history.held[hall]:
                history.left.add((number, hall))
        return len(history.left) > known

    def moved_w(self, snapshot: SiteSnapshot) -> Floats:
        """By hall: their demand, which is no fall in its load until they end or it is let go."""
        history, moved_w = self.history, np.zeros(snapshot.inventory.halls)
        for number, hall in list(history.left):
            job = self.allocations.ledger.state.jobs.get(number)
            if job is None or job.finished or not history.held[hall]:
                history.left.remove((number, hall))
            elif self._hall_of(job) != hall:
                moved_w[hall] += _demand_w(job, snapshot)
        return moved_w

    def _hall_of(self, job: JobRecord) -> int | None:
        """Where it is, or last was."""
        inventory = self.allocations.inventory
        server = inventory.site.index_of.get(job.servers[0])
        return None if server is None else int(inventory.hall[server])


def _demand_w(job: JobRecord, snapshot: SiteSnapshot) -> float:
    server = snapshot.inventory.site.index_of.get(job.servers[0])
    return 0.0 if server is None else snapshot.demand_w(job.spec, server)
