"""The root's controllers, and the cells' planners."""

from random import Random
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np

from wattlease.cell.core import CellCore, ToCell
from wattlease.control.host import Lap
from wattlease.model.cells import Cell
from wattlease.model.leases import Grant
from wattlease.raft import Stored
from wattlease.replication.failures import LEADER_FAILED
from wattlease.replication.proposals import REQUEST_CRASHED
from wattlease.root.replica import RootReplica, ToRoot
from wattlease_lab.backends.simulated.replicas import SYNC_S, ReplicaProcess
from wattlease_lab.backends.simulated.world import DriftingClock, SimProcess

if TYPE_CHECKING:
    from wattlease_lab.backends.simulated.cells.cluster import CellCluster

_decode_for_root = msgspec.msgpack.Decoder(ToRoot).decode
_decode_for_cell = msgspec.msgpack.Decoder(ToCell).decode


class RootProcess(ReplicaProcess[RootReplica]):
    _cluster: "CellCluster"

    def make_core(self, stored: Stored, rng: Random) -> RootReplica:
        cluster, genesis = self._cluster, self._cluster.genesis
        site = cluster.site, genesis.cells, genesis.parts
        return cluster.root_type(*site, self.name, stored, self, rng, self.clock.read())

    def decode(self, data: bytes) -> Any:
        return _decode_for_root(data)


class PlannerProcess(SimProcess):
    """The `CellHost` of one of a cell's processes."""

    def __init__(self, cluster: "CellCluster", cell: Cell, name: str) -> None:
        world, rng = cluster.world, cluster.world.rng(name)
        super().__init__(world, name, DriftingClock(world, cluster.site.timing.drift, rng), rng)
        self._cluster, self.cell, self._part = cluster, cell, cluster.genesis.parts[cell.name]
        self.rows = np.array([cluster.site.index_of[x.name] for x in self._part.servers])
        """Of its servers, in the whole site."""

    def start(self) -> None:
        budget, rng = self._cluster.site.silent_budget, Random(self.rng.random())
        self.core: CellCore = self._cluster.cell_type(
            self._part, self.cell, budget, self.name, self, rng
        )

    def stop(self) -> None:
        """A killed process's connections close, and a machine that loses power says nothing."""
        if self.rng.random() < 0.5:
            for root in self._cluster.controllers:
                if self._cluster.network.open(self.name, root.name):
                    delay_s = self.rng.uniform(*SYNC_S)
                    self.world.after(delay_s, root.call, root.life, root.link_closed, self.name)

    @property
    def wake_at(self) -> float:
        return self.core.wake_at

    def tick(self) -> None:
        self.core.tick(self.clock.read())

    def receive(self, sender: str, data: bytes) -> None:
        self.core.receive(sender, _decode_for_cell(data), self.clock.read())
        self._cluster.cell_oracle.heard(self)

    def send(self, to: str, message: object) -> None:
        cluster, leader = self._cluster, self.core.leader
        if leader and isinstance(message, Grant) and (message.table or message.tasks):
            cluster.orders.update(msgspec.msgpack.encode((to, message)))
            gated = np.zeros(len(cluster.site.servers), bool)
            gated[self.rows] = leader.probes.slowed | leader.ramp.capped_for_save
            cluster.footprint_oracle.gated(gated, self.world.now)
        cluster.network.send(self, to, message)

    def connected(self, name: str) -> bool:
        return self._cluster.network.connects(self.name, name)

    def stopwatch(self) -> Lap:
        return Lap(self.clock.read() + self.busy_s, self.computed_s)

    def log(self, event: str, **fields: object) -> None:
        self.world.note(self.name, event, **fields)
        if event == REQUEST_CRASHED:
            raise RuntimeError(fields)
        if event == LEADER_FAILED:
            raise  # The process would stand by. Here the error that it caught ends the run.
