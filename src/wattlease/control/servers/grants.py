"""The leader's side of the relay protocol: digests in, grants and tasks out."""

from collections.abc import Callable
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints, Mask
from wattlease.control.servers import paths
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.pushers import Pushers
from wattlease.control.servers.release_spread import release_spread_s
from wattlease.control.servers.state import ServerTable
from wattlease.model.frequency import SensorView, sensor_views
from wattlease.model.leases import ORDER_FIELDS, Digest, Grant
from wattlease.model.roster import Roster
from wattlease.model.tasks import Task
from wattlease.model.timing import LeaseTime

ORDER = np.dtype(ORDER_FIELDS)
SECOND_RELAY_S = 0.1
"""A relay that has not taken a table by then is backed up by its servers' second relay."""


def _distinct(relays: Ints) -> set[int]:
    return set(np.flatnonzero(np.bincount(relays)).tolist())


class RelayLink:
    """What the leader knows of one relay."""

    def __init__(self, name: str, now: LeaseTime) -> None:
        self.name = name
        self.boot = 0
        self.stamp = LONG_AGO
        self.offset_s = 0.0
        self.heard_at = LONG_AGO
        self.sent_at = self.introduced_at = LONG_AGO
        self.blind_before = now
        """It may have extended leases up to this time without our hearing of it."""
        self.table_number = 1
        self.behind_since = now
        self.tasks: list[tuple[int, Task]] = []
        self.sensors: list[SensorView] = []
        self.reaches: list[str] = []


class Grants:
    def __init__(
        self,
        inventory: Inventory,
        server_table: ServerTable,
        send: Callable[[str, Grant], None],
        vouched_at: Callable[[], LeaseTime],
        committed: Callable[[], bool],
        now: LeaseTime,
    ) -> None:
        self._inventory = inventory
        self._timing = inventory.site.timing
        self._server_table = server_table
        self._send = send
        # A large site's relays answer later, and to back them all up would double its traffic.
        self._patience_s = max(SECOND_RELAY_S, 3 * inventory.site.news_s)
        self._vouched_at = vouched_at
        """The last time at which this leader surely led, and was enforcing what is due."""
        self.links = [RelayLink(relay.name, now) for relay in inventory.site.relays]
        self._index_of = {link.name: index for index, link in enumerate(self.links)}
        self._pushers = Pushers(inventory)
        self._backed = np.zeros(inventory.count, bool)
        self._most_backed = max(map(len, inventory.served)) + 1
        """At one time: two relays' own servers. More are late only in an overload."""
        self._lost = np.zeros(len(self.links), bool)
        """By relay: its link has closed, or it has stopped answering."""
        self._flushed_number = 0
        self._unseen: tuple[list[LeaseTime], Floats] = [], np.zeros(inventory.count)
        """Until when relays may have renewed leases unheard: by relay, and so by server."""
        self._committed = committed
        """Whether the site may have a commitment, which `wattlease release` must know."""

    @cached_property
    def _release_s(self) -> float:
        return release_spread_s(self._inventory)

    def receive(self, sender: str, digest: Digest, now: LeaseTime) -> bool:
        """Take a digest and renew the relay's grant. False if it was not for us, or is late."""
        index = self._index_of.get(sender)
        if index is None or (digest.history, digest.term) != (
            self._server_table.history,
            self._server_table.term,
        ):
            return False
        link = self.links[index]
        if digest.site != self._inventory.site.digest:
            self._introduce(index, now)
            return False
        if digest.boot != link.boot:
            link.boot, link.offset_s = digest.boot, now - digest.stamp
            # Its earlier life could renew nothing after we last heard from it.
            link.blind_before = min(now - digest.up_s, max(link.heard_at, link.blind_before))
        elif digest.stamp < link.stamp:
            return False
        # The quickest digest gives the best offset, and still never makes a time too early.
        drifted_s = link.offset_s + 2 * self._timing.drift * (now - link.heard_at)
        link.offset_s = min(drifted_s, now - digest.stamp)
        link.stamp, link.heard_at, self._lost[index] = digest.stamp, now, False
        link.sensors, link.reaches = digest.sensors, digest.reaches
        self._server_table.hear_dates(digest.readings, digest.changed_by, link.offset_s)
        self._server_table.hear(index, digest.readings, link.offset_s)
        behind = digest.table_number != link.table_number
        link.behind_since = min(link.behind_since, now) if behind else NEVER
        self._grant(index, now)
        return True

    def link_closed(self, peer: str) -> None:
        """From now on its servers' second relays push orders, without waiting for it."""
        if (index := self._index_of.get(peer)) is not None:
            self._lost[index] = True

    def give(self, server: int, task: Task) -> None:
        link = self.links[relay := int(self._server_table.via[server])]
        if self._lost[relay] or link.behind_since + self._patience_s < link.sent_at:
            first = int(self._inventory.first_relay[server])
            relay = first if relay != first else int(self._inventory.second_relay[server])
        self.links[relay].tasks.append((server, task))

    @property
    def pushed_by(self) -> Ints:
        """By server: the relay that is the first to push its orders."""
        return self._pushers.relay

    def offset_s(self, relay: str) -> float:
        """What takes a time on a relay's clock to ours."""
        return self.links[self._index_of[relay]].offset_s

    def sensors(self, now: LeaseTime) -> list[SensorView]:
        live = {link.name: link for link in self.links if self.up(link, now)}
        told = [
            replace(view, unreached=tuple(sorted(live.keys() - {name} - set(link.reaches))))
            for name, link in live.items()
            for view in link.sensors
        ]
        return sensor_views(self._inventory.site, told)

    def up(self, link: RelayLink, now: LeaseTime) -> bool:
        return now - link.heard_at < 3 * self._timing.relay_s

    def _current(self, link: RelayLink, now: LeaseTime) -> bool:
        """A digest that was held up says nothing of the leases that were renewed since."""
        return now - (link.stamp + link.offset_s) < 3 * self._timing.relay_s

    def quiet_since(self, now: LeaseTime) -> Floats:
        """For each server, the latest time from which a lease that we do not know of can count."""
        unseen = [
            link.blind_before if self._current(link, now) else max(link.heard_at, link.blind_before)
            for link in self.links
        ]
        if unseen != self._unseen[0]:
            by_relay, inventory = np.array(unseen), self._inventory
            either = np.maximum(by_relay[inventory.first_relay], by_relay[inventory.second_relay])
            self._unseen = unseen, either
        return np.maximum(self._server_table.readings["heard"], self._unseen[1])

    def flush(self, now: LeaseTime) -> None:
        """Send new orders and tasks."""
        server_table = self._server_table
        changed: set[int] = set()
        if self._flushed_number != server_table.table_number:
            self._flushed_number = server_table.table_number
            servers = np.flatnonzero(server_table.changed)
            for relays in (self._inventory.first_relay, self._inventory.second_relay):
                changed |= _distinct(relays[servers])
            self._pushers.share(servers[server_table.owed_since[servers] == now])
            self._backed &= server_table.owed_since < now
            server_table.changed[servers] = False
        for index, link in enumerate(self.links):
            if index in changed:
                self._renumber(link, now)
            if index in changed or link.tasks:
                self._grant(index, now)

    def chase(self, now: LeaseTime) -> None:
        """Ask again where an answer is overdue, and bring in second relays."""
        self._lost |= [link.boot != 0 and not self.up(link, now) for link in self.links]
        stalled = [link.behind_since + self._patience_s < now for link in self.links]
        [owing] = ((self._server_table.owed_since <= now) & ~self._backed).nonzero()
        backers = self._back_up(owing, np.array(stalled), now) if len(owing) else set()
        for index, link in enumerate(self.links):
            if index in backers:
                self._renumber(link, now)
                self._grant(index, now)
            elif now - link.sent_at > self._patience_s and (
                stalled[index] or not self.up(link, now)
            ):
                self._grant(index, now)

    def _back_up(self, owing: Ints, stalled: Mask, now: LeaseTime) -> set[int]:
        """Give the overdue among these servers their second relays, and name those."""
        owing = owing[~self._server_table.acknowledged(owing)]
        stranded = stalled[self._pushers.relay[owing]]
        late = now - self._server_table.owed_since[owing] > self._timing.reach_s / 2
        if late.sum() > max(self._most_backed, self._inventory.count / 2):
            late[:] = False  # That is an overload, which twice the pushes would feed.
        newly = np.append(owing[stranded], owing[late & ~stranded])[: self._most_backed]
        self._backed[newly] = True
        return _distinct(self._pushers.other(newly))

    def _introduce(self, index: int, now: LeaseTime) -> None:
        link = self.links[index]
        if now - link.introduced_at > self._patience_s:
            link.introduced_at = link.sent_at = now
            roster = Roster.of(self._inventory.site, index)
            server_table = self._server_table
            grant = Grant(
                server_table.term,
                format=server_table.format,
                roster=roster,
                history=server_table.history,
            )
            self._send(link.name, grant)

    def _renumber(self, link: RelayLink, now: LeaseTime) -> None:
        link.table_number += 1
        link.behind_since = min(link.behind_since, now)

    def _grant(self, index: int, now: LeaseTime) -> None:
        link, timing = self.links[index], self._timing
        tasks, link.tasks, link.sent_at = link.tasks, [], now
        grant = Grant(self._server_table.term)
        if now - link.heard_at < timing.lease_s:
            quoted_at = link.stamp + link.offset_s
            # A relay that hears us and is not heard must not renew leases unseen.
            end = min(self._vouched_at(), link.heard_at) + timing.lease_s * (1 - timing.drift)
            terms = link.boot, link.stamp, end - quoted_at, link.table_number
            grant = Grant(grant.term, *terms, tasks=tasks)
            if link.behind_since <= now:
                self._add_table(grant, index, quoted_at)
        grant.format, grant.history = self._server_table.format, self._server_table.history
        grant.committed, grant.release_s = self._committed(), self._release_s
        self._send(link.name, grant)

    def _add_table(self, grant: Grant, index: int, quoted_at: LeaseTime) -> None:
        server_table, servers = self._server_table, self._inventory.served[index]
        table = np.empty(len(servers), ORDER)
        table["sequence"] = server_table.sequence[servers]
        table["cap_w"] = server_table.cap_w[servers]
        table["run"] = server_table.run[servers]
        table["raise_from"] = server_table.raise_from[servers]
        table["raise_s"] = server_table.raise_until[servers] - quoted_at
        pusher = self._pushers.relay[servers]
        mine = self._backed[servers] | (pusher == index) | self._lost[pusher]
        table["push"] = mine & (server_table.owed_since[servers] < NEVER)
        grant.table, grant.path_number = table.tobytes(), server_table.path_number
        grant.paths = paths.packed(server_table.graces, server_table.falls, servers, quoted_at)
