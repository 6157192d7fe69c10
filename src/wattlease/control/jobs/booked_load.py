"""The load that a hall must keep for its booked drops. A job that returns elsewhere stays away."""

from wattlease.control.power.commitments import Commitments
from wattlease.control.power.schedule import Schedule
from wattlease.ledger.records import JobRecord


class BookedLoad:
    """Valid for one round of decisions."""

    def __init__(self, commitments: Commitments, schedule: Schedule) -> None:
        self._floor_cache = schedule.floor_cache
        self._targets_w: dict[int, float] = {}
        """By scope: the deepest booked target, once the jobs that were let go have left."""
        for limit in commitments.near:
            if commitments.is_exposed(limit, schedule.now):
                known_w = self._targets_w.get(limit.scope, limit.target_w)
                self._targets_w[limit.scope] = min(limit.target_w, known_w)

    def lets_go(self, job: JobRecord, home: int) -> bool:
        """Whether a parked job's hall can lose it. If so, it counts as lost."""
        snapshot = self._floor_cache.snapshot
        server = snapshot.inventory.site.index_of.get(job.servers[0])
        if job.state != "parked" or home not in self._targets_w or server is None:
            return True
        demand_w = snapshot.demand_w(job.spec, server) * snapshot.profiles.understated
        if self._targets_w[home] - demand_w < self._floor_cache.floor(home, False).power_w:
            return False
        self._targets_w[home] -= demand_w
        return True
