"""A relay daemon."""

from random import Random
from typing import TYPE_CHECKING

import msgspec

from wattlease.model.leases import Grant, Report
from wattlease_lab.backends.simulated.world import DriftingClock, SimProcess

if TYPE_CHECKING:
    from wattlease_lab.backends.simulated.cluster import SimCluster

_decode_report = msgspec.msgpack.Decoder(Report).decode
_decode_grant = msgspec.msgpack.Decoder(Grant).decode


class RelayProcess(SimProcess):
    def __init__(self, cluster: "SimCluster", index: int) -> None:
        world, site = cluster.world, cluster.site
        rng = world.rng(name := site.relays[index].name)
        super().__init__(world, name, DriftingClock(world, site.timing.drift, rng), rng)
        self._cluster, self._index = cluster, index

    def start(self) -> None:
        site, network = self._cluster.site, self._cluster.network
        self._core = self._cluster.parts.relay(
            site,
            self._index,
            lambda server, lease: network.send(self, site.servers[server].name, lease),
            lambda controller, digest: network.send(self, controller, digest),
            Random(self.rng.random()),
            self.clock.read(),
        )

    @property
    def wake_at(self) -> float:
        return self._core.wake_at

    def tick(self) -> None:
        self._core.tick(self.clock.read())

    def receive(self, sender: str, data: bytes) -> None:
        server = self._cluster.site.index_of.get(sender)
        if server is None:
            self._core.on_grant(sender, _decode_grant(data), self.clock.read())
        else:
            self._core.on_report(server, _decode_report(data), self.clock.read())
