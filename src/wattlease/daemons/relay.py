"""The relay daemon: datagrams with agents on one side, links from controllers on the other."""

import asyncio
import gc
import math
import socket
from random import SystemRandom

from wattlease.daemons.network import DIRECT, Connectors
from wattlease.model.leases import Digest, Grant, Lease, Report
from wattlease.model.site import Site
from wattlease.relay.core import RelayCore
from wattlease.security.keys import Keyring
from wattlease.system import addresses, clock
from wattlease.system.addresses import SocketAddress
from wattlease.system.logs import Log
from wattlease.system.service import Ticker, run_service
from wattlease.transport.datagrams import DatagramCodec, Endpoint, relay_codec

SOCKET_BUFFER_BYTES = 8 << 20
READ_BATCH = 256
"""More than a batch of pushes can bring back, so that answers never pile up."""
GATHER_S = 0.05
"""Waking costs many times what a report does, and a renewal is in no hurry."""


class RelayDaemon:
    def __init__(self, site: Site, keys: Keyring, log: Log, network: Connectors = DIRECT) -> None:
        index = [relay.name for relay in site.relays].index(keys.name)
        self._address = site.relays[index].address
        self._keys = keys
        self._core = RelayCore(
            site, index, self._to_agent, self._to_controller, SystemRandom(), clock.now()
        )
        self.sources: dict[str, SocketAddress] = {}
        codec = self._follow_roster()
        self.links = network.links(keys, {"controller": Grant}, self._on_grant, log)
        self.endpoint: Endpoint[Report] = network.endpoint(self._bind(), codec, self.links.drops)
        self._read_at, self._hurried_s = -math.inf, site.news_s / 2
        self._ticker = Ticker(self)

    @property
    def wake_at(self) -> float:
        hurried = self._read_at < self._core.expecting_until
        return min(self._core.wake_at, self._read_at + (self._hurried_s if hurried else GATHER_S))

    def tick(self, now: float) -> None:
        """The socket is polled, since a relay is never without reports for long."""
        behind = self.endpoint.drain(self._on_report, READ_BATCH) == READ_BATCH
        self._read_at = -math.inf if behind else now
        self._core.tick(clock.now())

    async def start(self) -> None:
        await self.links.listen(self._address)

    def close(self) -> None:
        self._ticker.close()
        self.links.close()
        self.endpoint.socket.close()

    def _bind(self) -> socket.socket:
        family, address = addresses.resolve(self._address)
        bound = socket.socket(family, socket.SOCK_DGRAM)
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
            bound.setsockopt(socket.SOL_SOCKET, option, SOCKET_BUFFER_BYTES)
        bound.bind(address)
        return bound

    def _follow_roster(self) -> DatagramCodec[Report]:
        rows = self._core.roster.rows
        self._number_of = {row.name: row.server for row in rows}
        self._name_of = {row.server: row.name for row in rows}
        self.sources = {name: at for name, at in self.sources.items() if name in self._number_of}
        return relay_codec(self._keys, list(self._number_of))

    def _on_report(self, name: str, report: Report, source: SocketAddress) -> None:
        # The answer goes to this datagram's source, but a replay must not redirect later pushes.
        trusted = self.sources.get(name)
        self.sources[name] = source
        if self._core.on_report(self._number_of[name], report, clock.now()):
            return
        if trusted is None:
            del self.sources[name]
        else:
            self.sources[name] = trusted

    def _on_grant(self, controller: str, grant: Grant) -> None:
        roster = self._core.roster
        self._core.on_grant(controller, grant, clock.now())
        if self._core.roster is not roster:
            self.endpoint.codec = self._follow_roster()
        self._ticker.rearm()

    def _to_agent(self, server: int, lease: Lease) -> None:
        name = self._name_of[server]
        if source := self.sources.get(name):
            self.endpoint.send(name, source, lease)

    def _to_controller(self, controller: str, digest: Digest) -> None:
        self.links.send(controller, digest)


def run_relay(site: Site, keys: Keyring, network: Connectors = DIRECT) -> None:
    """Serve as the relay that `keys` names, until SIGTERM."""
    log = Log(keys.name)
    daemons: list[RelayDaemon] = []

    def reload() -> None:
        keys.reload()
        for daemon in daemons:
            daemon.endpoint.codec.rekey()

    async def main(stop: asyncio.Event) -> None:
        daemon = RelayDaemon(site, keys, log, network)
        daemons.append(daemon)
        await daemon.start()
        gc.freeze()
        log("started", role="relay", cluster=keys.cluster_id, generation=keys.current)
        log.tally(daemon.links.drops, asyncio.get_running_loop().call_later)
        await stop.wait()
        daemon.close()

    run_service(log, main, reload)
