"""Runs agents: one on a real server, or thousands in a drill, each with its own socket and keys."""

import socket
from collections import Counter
from functools import cache
from random import SystemRandom

from wattlease.agent.core import Agent, Ports
from wattlease.model.leases import Lease, Report
from wattlease.model.site import Site
from wattlease.security.keys import Keyring
from wattlease.system import addresses, clock
from wattlease.system.addresses import SocketAddress
from wattlease.system.loop import Alarm, Loop
from wattlease.transport.datagrams import Endpoint, OpenEndpoint, agent_codec


class Agents:
    def __init__(self, loop: Loop, site: Site, open_endpoint: OpenEndpoint = Endpoint) -> None:
        self.drops: Counter[str] = Counter()
        self.loop, self.site, self.open_endpoint = loop, site, open_endpoint
        # Session ids must never repeat, even in forked processes, so there is no seed.
        self.rng = SystemRandom()
        address_of = {relay.name: relay.address for relay in site.relays}
        self.resolve = cache(lambda relay: addresses.resolve(address_of[relay]))
        self._hosted: dict[str, _Hosted] = {}

    def __contains__(self, name: str) -> bool:
        return name in self._hosted

    def add(self, keys: Keyring, ports: Ports, bind_host: str | None = None) -> None:
        """Start an agent, as a new process would: with a new session and a new socket."""
        if keys.name in self._hosted:
            raise ValueError(f"{keys.name} already has an agent")
        self._hosted[keys.name] = _Hosted(self, keys, ports, bind_host)

    def remove(self, name: str) -> None:
        """What SIGKILL does to an agent that has a process to itself."""
        hosted = self._hosted.pop(name)
        hosted.freeze()
        hosted.endpoint.socket.close()

    def freeze(self, name: str) -> None:
        """What SIGSTOP does. Its datagrams wait in the kernel."""
        self._hosted[name].freeze()

    def thaw(self, name: str) -> None:
        self._hosted[name].thaw()

    def rekey(self) -> None:
        """Take up keys that have been reloaded."""
        for hosted in self._hosted.values():
            hosted.endpoint.codec.rekey()


class _Hosted:
    __slots__ = ("_addresses", "_alarm", "_core", "_loop", "endpoint")

    def __init__(self, host: Agents, keys: Keyring, ports: Ports, bind_host: str | None) -> None:
        site, self._loop = host.site, host.loop
        index = site.index_of[keys.name]
        relays = site.relays_of(index)
        self._addresses = {relay: host.resolve(relay)[1] for relay in relays}
        bound = socket.socket(host.resolve(relays[0])[0], socket.SOCK_DGRAM)
        bound.bind((bind_host or "", 0))
        codec = agent_codec(keys, list(relays))
        self.endpoint: Endpoint[Lease] = host.open_endpoint(bound, codec, host.drops)
        self._alarm = Alarm(self._loop, self._tick)
        kind = site.type_named[site.servers[index].type]
        self._core = Agent(
            kind, site.ratings, site.timing, relays, ports, self._send, host.rng, clock.now()
        )
        self.thaw()

    def freeze(self) -> None:
        self._loop.unwatch(self.endpoint.socket.fileno())
        self._alarm.cancel()

    def thaw(self) -> None:
        self.freeze()
        self._loop.watch(self.endpoint.socket.fileno(), self._read)
        self._alarm.ring_at(self._core.wake_at)

    def _send(self, relay: str, report: Report) -> None:
        self.endpoint.send(relay, self._addresses[relay], report)

    def _read(self) -> None:
        # There is seldom a second one, and epoll will say so for less than a failed read costs.
        self.endpoint.drain(self._on_lease, most=1)

    def _on_lease(self, relay: str, lease: Lease, _: SocketAddress) -> None:
        self._core.receive(relay, lease, clock.now())
        self._alarm.ring_at(self._core.wake_at)

    def _tick(self) -> None:
        now = clock.now()
        if now >= self._core.wake_at:
            self._core.tick(now)
        self._alarm.ring_at(self._core.wake_at)
