"""An operator's work on a cluster that is serving."""

from wattlease.model import api
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.scenario.schema import Target

DAEMON_TURN_S = 2.5
RESTART_S = 0.5


class Maintenance:
    def __init__(
        self, cluster: SimCluster, faults: ScenarioFaults, disks: DiskFaults, clients: Clients
    ) -> None:
        self._cluster, self._world = cluster, cluster.world
        self._faults, self._disks, self._clients = faults, disks, clients
        self._rng = cluster.world.rng("maintenance")
        self._reseating = False

    def restart_everything(self, for_s: float) -> None:
        """One process at a time, as for an upgrade. Agents share the whole of `for_s`."""
        cluster, rng = self._cluster, self._rng
        daemons: list[tuple[Target, str]] = [
            *(("controller", each.name) for each in cluster.controllers),
            *(("relay", each.name) for each in cluster.relays),
            *(("store", each.name) for each in cluster.stores),
        ]
        for turn, (target, name) in enumerate(rng.sample(daemons, len(daemons))):
            self._restart(turn * DAEMON_TURN_S, target, name)
        for turn, agent in enumerate(rng.sample(cluster.agents, len(cluster.agents))):
            self._restart(turn * for_s / len(cluster.agents), "agent", agent.name)

    def _restart(self, delay_s: float, target: Target, name: str) -> None:
        down_s = self._rng.random() * RESTART_S
        self._world.after(delay_s, self._faults.strike, "kill", target, [name], down_s)

    def reseat(self, for_s: float) -> None:
        """Remove a controller, often the leader, and add a new machine in its place."""
        if self._reseating:
            return
        self._reseating = True
        leaving = self._rng.choice((self._cluster.leader(), None))
        controller = leaving or self._rng.choice(self._cluster.controllers)

        def add() -> None:
            self._faults.strike("kill", "controller", [controller.name], RESTART_S)
            self._disks.wipe(controller)
            self._clients.ask(api.AddMember(controller.name, f"{controller.name}:7000"))

        self._clients.ask(
            api.RemoveMember(controller.name), lambda _: self._world.after(for_s, add)
        )
