"""Faults of the stores' room and reach, and of the log's whole history."""

from collections import Counter
from collections.abc import Callable
from itertools import product
from random import Random

from msgspec.structs import replace

from wattlease.model import api
from wattlease.raft import Stored
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.plan import SimPlan, StoreFault, StoreFaultKind
from wattlease_lab.backends.simulated.restores import Restorer
from wattlease_lab.backends.simulated.variations import end_s
from wattlease_lab.backends.simulated.world import ViolationError

SHARES: dict[StoreFaultKind, float] = {
    "no_stores": 0.15,
    "tight_stores": 0.1,
    "orphan_store": 0.1,
    "restore": 0.15,
    "empty_majority": 0.05,
}
"""Of the runs that go past the fault budget."""
QUIET_S = 25.0
"""After the last event. Until its trace is complete, a restore would lose part of it."""
ASK_S = 2.0
RESTART_S = 0.3
_NEW_HISTORY = ("restore", "empty_majority")
_SPOIL_A_LOG = ("amnesia", "old_disk", "reseat", "wipe", "rollback")


def with_store_faults(plan: SimPlan) -> SimPlan:
    """From chance of their own, so that the rest of the plan stays as it was drawn."""
    rng, faults = Random(f"{plan.scenario.seed} store faults"), list[StoreFault]()
    span_s = max(event.at_s for event in plan.scenario.events) + 10
    for kind, share in SHARES.items():
        second_history = kind in _NEW_HISTORY and any(x.kind in _NEW_HISTORY for x in faults)
        if rng.random() < share and not second_history:
            at_s = rng.uniform(0, span_s)
            if kind == "restore" and rng.random() < 0.6:
                at_s = max(map(end_s, plan.scenario.events)) + QUIET_S
            faults.append(StoreFault(kind, at_s, rng.uniform(5, 25)))
    if any(fault.kind in _NEW_HISTORY for fault in faults):
        plan = _with_sound_logs(plan)
    return replace(plan, store_faults=tuple(faults))


def _with_sound_logs(plan: SimPlan) -> SimPlan:
    """A new history begins with one member, whose disk is the only copy."""
    faults = (x for x in plan.scenario.faults if x.kind not in _SPOIL_A_LOG or x.target == "store")
    sim_faults = tuple(x for x in plan.sim_faults if x.kind not in _SPOIL_A_LOG)
    scenario = replace(plan.scenario, faults=tuple(faults))
    return replace(plan, scenario=scenario, sim_faults=sim_faults)


class StoreFaults:
    """Each method begins one kind, and sees to its end `for_s` later."""

    def __init__(
        self, cluster: SimCluster, faults: ScenarioFaults, disks: DiskFaults, clients: Clients
    ) -> None:
        self._cluster, self._world = cluster, cluster.world
        self._faults, self._disks, self._clients = faults, disks, clients
        self._rng = cluster.world.rng("store faults")
        self._restorer = Restorer(cluster, faults, clients)

    def begin(self, fault: StoreFault) -> None:
        kinds: dict[StoreFaultKind, Callable[[float], None]] = {
            "no_stores": self._no_stores,
            "tight_stores": self._tight_stores,
            "orphan_store": self._orphan_store,
            "restore": self._restore,
            "empty_majority": self._empty_majority,
        }
        self._world.note("mishap", fault.kind, for_s=round(fault.for_s, 3))
        kinds[fault.kind](fault.for_s)

    def _part(self, one: list[str], other: list[str], for_s: float) -> None:
        pairs, network = [*product(one, other), *product(other, one)], self._cluster.network

        def heal() -> None:
            network.blocked -= Counter(pairs)

        network.blocked.update(pairs)
        self._world.after(for_s, heal)

    def _keep_saving(self, job_id: str, for_s: float) -> None:
        for turn in range(int(for_s / ASK_S)):
            self._world.after(turn * ASK_S, self._clients.ask, api.CheckpointJob(job_id))

    def _no_stores(self, for_s: float) -> None:
        """One server of the largest gang keeps its lease, and cannot reach any store."""
        cluster = self._cluster
        if job := max(cluster.genesis.running, key=lambda x: len(x.servers), default=None):
            server = cluster.site.servers[self._rng.choice(job.servers)].name
            self._part([server], list(cluster.storage.stores), for_s)
            self._keep_saving(job.id, for_s)

    def _tight_stores(self, for_s: float) -> None:
        """Some stores have a little room left: enough to say so, and not for every shard."""
        stores = self._cluster.stores
        for store in self._rng.sample(stores, self._rng.randint(1, len(stores))):
            used = store.disk.used_bytes()
            store.disk.capacity_bytes = int(used * self._rng.choice((1, 1.05, 1.5)))
            self._world.after(for_s, lambda it=store: setattr(it.disk, "capacity_bytes", None))
        self._keep_some_saving(for_s)

    def _orphan_store(self, for_s: float) -> None:
        """A store comes back empty, in reach of the servers and not of the controllers."""
        store = self._rng.choice(self._cluster.stores)

        def strike() -> None:
            self._faults.strike("wipe", "store", [store.name], 0.0)
            self._part([store.name], [each.name for each in self._cluster.controllers], for_s / 2)

        self._world.after(ASK_S - self._rng.uniform(0, RESTART_S), strike)
        self._keep_some_saving(for_s)

    def _keep_some_saving(self, for_s: float) -> None:
        running = self._cluster.genesis.running
        for job in self._rng.sample(running, min(3, len(running))):
            self._keep_saving(job.id, for_s)

    def _restore(self, for_s: float) -> None:
        """Jobs move and save after a backup, and then it is restored."""
        running = self._cluster.genesis.running
        for job in self._rng.sample(running, min(3, len(running))):
            self._world.after(self._rng.uniform(0, for_s), self._clients.ask, api.MoveJob(job.id))
        self._keep_some_saving(for_s)
        self._world.after(for_s, self._restorer.restore_or_override, self._restorer.back_up())

    def _empty_majority(self, for_s: float) -> None:
        """Most controllers lose their disks, and restart twice. Only an override may serve."""
        controllers = sorted(self._cluster.controllers, key=lambda each: each.disk.position)
        emptied = controllers[: len(controllers) // 2 + 1]
        names = [each.name for each in emptied]
        self._faults.strike("kill", "controller", names, RESTART_S)
        for controller in emptied:
            controller.disk = Stored()
        self._world.after(for_s / 2, self._faults.strike, "kill", "controller", names, RESTART_S)
        self._world.after(for_s, self._override)

    def _override(self) -> None:
        if (leader := self._cluster.leader()) and leader.core.node.established:
            raise ViolationError("reads", f"{leader.name} leads, though most disks were lost")
        self._restorer.restore(self._restorer.back_up())
