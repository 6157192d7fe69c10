"""An operator's mistake: declaring dead a server whose job still runs."""

from wattlease.model import api
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.servers import SimServer
from wattlease_lab.plant.hardware import WORK_VARIABLE
from wattlease_lab.record import InstanceStop
from wattlease_lab.scenario.schema import FaultKind

ZOMBIE_S = 24.0
_LOOK_S = 0.05


class Zombies:
    def __init__(self, cluster: SimCluster, faults: ScenarioFaults, clients: Clients) -> None:
        self._cluster, self._world = cluster, cluster.world
        self._faults, self._clients = faults, clients
        self._rng = cluster.world.rng("zombies")
        self.disowned: list[InstanceStop] = []
        """Instances that still ran when the operator declared one of their servers dead."""

    def make(self, for_s: float, waited_s: float = 0.0) -> None:
        """A server falls silent in the middle of a checkpoint, is declared dead, and wakes."""
        writers = [
            each
            for each in self._cluster.servers
            if each.agent.responsive and each.agent.shipper.uploads and self._endless(each)
        ]
        if not writers:
            if waited_s < for_s:
                self._world.after(_LOOK_S, self.make, for_s, waited_s + _LOOK_S)
            return
        server, silent_s = self._rng.choice(writers), ZOMBIE_S
        kind: FaultKind = self._rng.choice(("pause", "pause", "cut"))
        self._faults.strike(kind, "agent", [server.name], silent_s)
        self._world.after(silent_s / 2, self._declare_dead, server, silent_s)

    def _endless(self, server: SimServer) -> bool:
        rank, running = server.agent.hardware.scan(), self._cluster.genesis.running
        if rank is None or rank.job > len(running):
            return False
        return rank.pausable and WORK_VARIABLE not in running[rank.job - 1].spec.env

    def _declare_dead(self, server: SimServer, for_s: float) -> None:
        rank = server.agent.hardware.scan()
        if rank is None or not self._endless(server):
            return
        job = self._cluster.genesis.running[rank.job - 1].id
        if all(each.instance != rank.token for each in self.disowned):
            self.disowned.append(
                InstanceStop(self._world.t_s, job, rank.token, rank.progress_s, "fenced")
            )
        self._world.note("operator", "declares dead", server=server.name)
        back = api.DrainNode(server.name, drain=False)
        self._clients.ask(
            api.DeclareDead(server.name),
            lambda _: self._world.after(for_s, self._clients.ask, back),
        )
