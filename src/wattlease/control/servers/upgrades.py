"""Which release each daemon runs, and when all of them read a later format."""

from collections.abc import Iterator, Sequence

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Ints
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.state import ServerTable
from wattlease.model.formats import Build
from wattlease.model.timing import LeaseTime
from wattlease.model.views import DaemonGroup, DaemonRole, Versions
from wattlease.replication.seat import LogSeat

NAMED = 10
SILENT = 0
WITHDRAWN = -1
"""A silent server that is out of service. Both stand in place of a packed `Build`."""


class Upgrades:
    """Lives for one term, and counts only fresh word: a silent daemon may be being rolled back."""

    def __init__(self, node: LogSeat, allocations: Allocations, server_table: ServerTable) -> None:
        self._node, self._allocations, self._server_table = node, allocations, server_table
        self._heard: dict[str, tuple[int, LeaseTime]] = {}
        self._all_new_at = NEVER
        """Each daemon must speak again after this. One may have been stopped just before."""
        server_table.format = allocations.ledger.state.format

    def hear(self, name: str, build: int, now: LeaseTime) -> None:
        """From a controller, relay or store. An agent's build is in its readings."""
        self._heard[name] = build, now

    def tick(self, own_build: int, now: LeaseTime) -> int:
        """Returns the newest format that every daemon is known to read."""
        self.hear(self._node.name, own_build, now)
        self._server_table.format = in_use = self._allocations.ledger.state.format
        if Build.unpack(own_build).newest == in_use:
            return in_use
        fresh_since = self._fresh_since(now)
        if self._readable(fresh_since) <= in_use:
            self._all_new_at = NEVER
            return in_use
        self._all_new_at = min(self._all_new_at, now)
        return self._readable(max(fresh_since, self._all_new_at))

    def _fresh_since(self, now: LeaseTime) -> float:
        return now - self._allocations.inventory.site.timing.lease_s

    def _readable(self, since: float) -> int:
        return min(
            Build.unpack(build).newest
            for _, _, builds in self._roles(since)
            for build in np.unique(builds).tolist()
            if build != WITHDRAWN
        )

    def versions(self, now: LeaseTime) -> Versions:
        in_use = self._allocations.ledger.state.format
        groups = [group for role in self._roles(self._fresh_since(now)) for group in _groups(*role)]
        newest = max([in_use, *(each for group in groups for each in group.formats)])
        for group in groups:
            group.holds_back = newest > in_use >= max(group.formats, default=0)
        return Versions(in_use, newest, groups)

    def _roles(self, since: float) -> Iterator[tuple[DaemonRole, Sequence[str], Ints]]:
        inventory = self._allocations.inventory
        site = inventory.site
        peers: dict[DaemonRole, list[str]] = {
            "controller": [member.name for member in self._node.contacts],
            "relay": [relay.name for relay in site.relays],
            "store": [store.name for store in site.stores],
        }
        for role, names in peers.items():
            heard = [self._heard.get(name, (SILENT, LONG_AGO)) for name in names]
            yield role, names, np.array([build * (at > since) for build, at in heard], np.int64)
        yield "agent", inventory.names, self._agents(since)

    def _agents(self, since: float) -> Ints:
        readings, index_of = self._server_table.readings, self._allocations.inventory.site.index_of
        builds = np.where(readings["heard"] > since, readings["build"].astype(np.int64), SILENT)
        service = self._allocations.ledger.state.service
        for name in (x for x in index_of.keys() & service if service[x] != "faulty"):
            builds[index_of[name]] = builds[index_of[name]] or WITHDRAWN
        return builds


def _groups(role: DaemonRole, names: Sequence[str], builds: Ints) -> Iterator[DaemonGroup]:
    # Neighbours mostly run one build, so only the first of each run of them is sorted.
    codes = np.unique(np.append(builds[:1], builds[1:][builds[1:] != builds[:-1]]))
    for code in codes[codes != WITHDRAWN].tolist():
        build, members = Build.unpack(code), np.flatnonzero(builds == code)
        named = [names[index] for index in members[:NAMED].tolist()]
        if code == SILENT:
            yield DaemonGroup(role, None, [], len(members), named)
        else:
            formats = list(range(build.oldest, build.newest + 1))
            yield DaemonGroup(role, build.version, formats, len(members), named)
