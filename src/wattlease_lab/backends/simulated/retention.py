"""A job's newest acknowledged checkpoint is deleted only once the job is done or cancelled."""

from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.world import ViolationError

LOOK_S = 0.5
"""What is deleted stays deleted, so nothing is missed between looks."""


class RetentionOracle:
    """No run lasts the 30 days for which a failed job keeps its checkpoint."""

    def __init__(self, cluster: SimCluster, clients: Clients) -> None:
        self._cluster, self._clients = cluster, clients
        self._look()

    def _look(self) -> None:
        self._cluster.world.after(LOOK_S, self._look)
        for job, (heard, ranks) in self._cluster.plant.unfinished().items():
            if job not in self._clients.cancelled and not self._is_kept(job, heard, ranks):
                problem = f"job {job} is unfinished, and its checkpoint {heard} has been deleted"
                raise ViolationError("copies", problem)

    def _is_kept(self, job: int, heard: int, ranks: int) -> bool:
        """A later one may be in the log, of which the job has yet to hear."""
        storage = self._cluster.storage
        if storage.holders_but_for_faults(job, heard, ranks):
            return True
        later = {key.number for key in storage.digests if key.job == job and key.number > heard}
        return any(storage.holders_but_for_faults(job, number, ranks) for number in later)
