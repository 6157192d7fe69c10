"""A site, as every daemon sees it once the site file has been read."""

from collections import Counter
from functools import cached_property
from typing import Any

import msgspec
from msgspec import Struct, field, structs

from wattlease.model.timing import Ratings, Timing

SERVERS_PER_RELAY = 1000
SILENT_SHARE = 0.05
"""The fault budget: this share of all servers may be cut off."""
TARGET_SLACK = 0.03
"""Power may pass an event's target by this share of it."""
POWER_OFF_S = 120.0
"""By default systemd waits 90 s for a unit that will not stop, and then has the rest to do."""
SITE_VALUES = ("ramp_mw_per_s", "storage_gb_per_s", "power_off_s")
"""The numbers at the top of a site file."""


class ServerType(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    idle_w: float
    min_cap_w: float
    peak_w: float
    off_w: float = 15.0
    boot_s: float = 60.0
    checkpoint_w: float = 0.0
    safe_cap_w: float | None = None

    @property
    def leaseless_cap_w(self) -> float:
        return self.min_cap_w if self.safe_cap_w is None else self.safe_cap_w


class Workload(Struct, frozen=True, forbid_unknown_fields=True):
    """A declared profile. The meters and the jobs' progress correct it."""

    name: str
    server_type: str
    busy_w: float
    slowdown: float
    swing: float = 0.0
    swing_period_s: float = 10.0


class Server(Struct, frozen=True, gc=False):
    name: str
    """Its identity, in keys, jobs and the log. Its row may change."""
    type: str
    hall: str
    rack: str
    host: str
    """Where the other ranks of a gang reach it."""
    relays: tuple[str, str] | None = None
    """Its first and its second. If they are not given, its row decides."""


class Controller(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    address: str
    """HOST:PORT for cluster traffic."""
    api: str
    """HOST:PORT for HTTPS."""


class Relay(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    address: str
    """HOST:PORT for agents' datagrams."""


class Store(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    address: str
    """HOST:PORT for shards."""
    hall: str | None = None


class Site(Struct, frozen=True, dict=True):
    name: str
    server_types: tuple[ServerType, ...]
    workloads: tuple[Workload, ...]
    servers: tuple[Server, ...]
    controllers: tuple[Controller, ...]
    relays: tuple[Relay, ...]
    stores: tuple[Store, ...]
    ramp_mw_per_s: float = 1.0
    storage_gb_per_s: float = 200.0
    ratings: Ratings = Ratings()
    timing: Timing = Timing()
    sections: dict[str, Any] = field(default_factory=dict)
    """The site file's tables for adapters and devices, each checked by the code that uses it."""
    power_off_s: float = POWER_OFF_S
    """The longest from a server's being told to shut down until it draws only `off_w`."""

    @cached_property
    def halls(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(server.hall for server in self.servers))

    @cached_property
    def index_of(self) -> dict[str, int]:
        return {server.name: index for index, server in enumerate(self.servers)}

    @cached_property
    def type_named(self) -> dict[str, ServerType]:
        return {kind.name: kind for kind in self.server_types}

    @cached_property
    def workload_named(self) -> dict[str, Workload]:
        return {workload.name: workload for workload in self.workloads}

    @cached_property
    def relay_named(self) -> dict[str, Relay]:
        return {relay.name: relay for relay in self.relays}

    @cached_property
    def most_in_a_hall(self) -> dict[str, int]:
        """By server type: the largest gang that fits."""
        most = dict.fromkeys(self.type_named, 0)
        for (kind, _), count in Counter((x.type, x.hall) for x in self.servers).items():
            most[kind] = max(most[kind], count)
        return most

    @cached_property
    def digest(self) -> bytes:
        """Differs between two sites whose relays would be given different rosters."""
        from hashlib import blake2s  # It loads 4 MB of OpenSSL, for which the guard has no use.

        rows = [(x.name, x.type, x.hall, self.relays_of(n)) for n, x in enumerate(self.servers)]
        told = msgspec.msgpack.encode((rows, self.server_types, self.relays, self.ratings))
        return blake2s(told, digest_size=8).digest()

    @property
    def news_s(self) -> float:
        """How long a relay holds news: longer where many relays share the leader's time."""
        return min(max(0.012, 0.0006 * len(self.relays)), self.timing.relay_s / 3)

    def served_by(self, relay: int) -> list[int]:
        """A relay's servers, in the order of the rows of its table."""
        return self._served[self.relays[relay].name]

    @cached_property
    def _served(self) -> dict[str, list[int]]:
        served: dict[str, list[int]] = {name: [] for name in self.relay_named}
        for server in range(len(self.servers)):
            for relay in self.relays_of(server):
                served[relay].append(server)
        return served

    def relays_of(self, server: int) -> tuple[str, str]:
        if (named := self.servers[server].relays) is not None:
            return named
        first = server * len(self.relays) // len(self.servers)
        return self.relays[first].name, self.relays[(first + 1) % len(self.relays)].name

    def part_for(self, name: str) -> "Site":
        """The site as one server needs it: with no other server, and only its own two relays."""
        index = self.index_of[name]
        server = structs.replace(self.servers[index], relays=self.relays_of(index))
        relays = tuple(self.relay_named[relay] for relay in self.relays_of(index))
        return structs.replace(self, servers=(server,), relays=relays)
