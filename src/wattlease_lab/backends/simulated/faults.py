"""The faults of a scenario file, in the simulator."""

from collections import Counter
from functools import partial
from typing import Literal

from wattlease_lab import record
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.faults import victims
from wattlease_lab.faults.leaseless import LeaseMonitor
from wattlease_lab.scenario.schema import FaultKind, ScenarioFault, Target

LOSS_DELAY_S = 0.05
AUDIT_S = 0.5
_LOOK_S = 0.05


class ScenarioFaults:
    def __init__(self, cluster: SimCluster, disks: DiskFaults) -> None:
        self._cluster, self._world, self._disks = cluster, cluster.world, disks
        self._rng = cluster.world.rng("faults")
        self._down: Counter[str] = Counter()
        self._crashed: Counter[str] = Counter()
        self._waiting = 0
        self._watch = LeaseMonitor(cluster.site)
        self._audit()

    @property
    def in_force(self) -> bool:
        return bool(self._down or self._waiting or self._cluster.network.conditions)

    def inject(self, fault: ScenarioFault) -> None:
        cluster, leader = self._cluster, self._cluster.leader()
        if fault.target == "leader" and (leader is None or leader.name in self._down):
            # Between two leaders, the fault waits for the next one.
            self._waiting += 1
            self._world.after(_LOOK_S, self._inject_again, fault)
            return
        names = victims.choose(
            fault,
            cluster.site,
            self._rng,
            faulty=self._down,
            leader=leader.name if leader else None,
            draws_w=cluster.plant.draws().tolist(),
        )
        self._hit(fault, names)

    def _inject_again(self, fault: ScenarioFault) -> None:
        self._waiting -= 1
        self.inject(fault)

    def strike(self, kind: FaultKind, target: Target, names: list[str], for_s: float) -> None:
        """A fault on nodes that the caller has picked."""
        if names:
            self._hit(ScenarioFault(kind, target, at_s=self._world.t_s, for_s=for_s), names)

    def _hit(self, fault: ScenarioFault, names: list[str]) -> None:
        self._write(fault, names, "begin")
        conditions = NetworkConditions(loss=fault.share or 0.0, delay_s=LOSS_DELAY_S)
        if fault.kind == "loss":
            self._cluster.network.conditions.append(conditions)
        for name in names:
            self._begin(fault.kind, name)
        self._down.update(names)
        self._watch.set_down(self._down, self._world.t_s)
        if fault.for_s is not None:
            self._world.after(fault.for_s, partial(self._lift, fault, names, conditions))

    def _lift(self, fault: ScenarioFault, names: list[str], conditions: NetworkConditions) -> None:
        self._write(fault, names, "end")
        if fault.kind == "loss":
            self._cluster.network.conditions.remove(conditions)
        self._down -= Counter(names)
        self._watch.set_down(self._down, self._world.t_s)
        for name in names:
            self._end(fault.kind, name)

    def _write(
        self, fault: ScenarioFault, names: list[str], phase: Literal["begin", "end"]
    ) -> None:
        self._cluster.record(
            record.FaultLine(self._world.t_s, fault.kind, fault.target, names, phase)
        )

    def _begin(self, kind: FaultKind, name: str) -> None:
        cluster = self._cluster
        if kind == "pause":
            cluster.network.processes[name].freeze()
        elif kind == "cut":
            cluster.network.cut[name] += 1
            self._follow_cut(name)
        elif kind == "crash":
            self._crashed[name] += 1
            cluster.plant.crash(cluster.site.index_of[name], self._world.now)
            cluster.follow_plant()
        else:
            cluster.network.processes[name].kill()

    def _end(self, kind: FaultKind, name: str) -> None:
        cluster, process = self._cluster, self._cluster.network.processes[name]
        if kind == "pause":
            process.thaw()
        elif kind == "cut":
            cluster.network.cut -= Counter([name])
            self._follow_cut(name)
        elif kind == "crash":
            self._crashed[name] -= 1
            if not self._crashed[name]:
                cluster.plant.restore_power(cluster.site.index_of[name], self._world.now)
        else:
            if kind == "wipe":
                self._disks.wipe(process)
            elif kind == "rollback":
                self._disks.roll_back(process)
            process.revive()

    def _follow_cut(self, name: str) -> None:
        cluster = self._cluster
        if name in cluster.site.index_of:
            cluster.plant.set_cut(cluster.site.index_of[name], name in cluster.network.cut)

    def _audit(self) -> None:
        self._world.after(AUDIT_S, self._audit)
        plant = self._cluster.plant
        ignored = plant.ignored_caps().astype(int)
        if line := self._watch.audit(self._world.t_s, plant.draws(), plant.stuck(), ignored):
            self._cluster.history.append(line)
