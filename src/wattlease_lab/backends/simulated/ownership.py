"""The step check that stores hold nothing which no checkpoint or live attempt owns."""

from wattlease.control.leader import Leader
from wattlease.model.jobs import ShardKey
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.storage import StoreProcess
from wattlease_lab.backends.simulated.world import ViolationError

LOOK_S = 0.5
GRACE_S = 4.0
"""In touch with one leader. A lost message is sent again after 2 s, and then one more round."""


class OwnershipCheck:
    def __init__(self, cluster: SimCluster) -> None:
        self._cluster, self._world = cluster, cluster.world
        self._since: dict[tuple[str, int, int, ShardKey], float] = {}
        """By store, its life, the leader's term and the copy: since when nothing has owned it."""
        self._look()

    def _look(self) -> None:
        self._world.after(LOOK_S, self._look)
        now, since = self._world.now, self._since
        self._since = {stray: since.get(stray, now) for stray in self._strays()}
        for (store, _, _, key), at in self._since.items():
            if now - at > GRACE_S:
                problem = f"{store} has held {key} for {now - at:.1f} s, and nothing owns it"
                raise ViolationError("copies", problem)

    def _strays(self) -> list[tuple[str, int, int, ShardKey]]:
        cluster, network = self._cluster, self._cluster.network
        controller = cluster.leader()
        if controller is None or (leader := controller.core.leader) is None:
            return []
        if network.conditions or leader.ledger.state.roll_call:
            return []
        return [
            (store.name, store.life, leader.term, key)
            for store in cluster.stores
            if network.connects(controller.name, store.name)
            for key in _unowned(store, leader)
        ]


def _unowned(store: StoreProcess, leader: Leader) -> list[ShardKey]:
    jobs, attempts = leader.ledger.state.jobs, leader.jobs.checkpoints.attempts

    def owned(key: ShardKey) -> bool:
        job = jobs.get(key.job)
        owners = job and job.checkpoint, job and job.previous, attempts.get(key.job)
        return any(owner and owner.number == key.number for owner in owners)

    return [key for key, _ in store.disk.blobs if not owned(key)]
