"""The leader's side of the relay protocol: digests in, grants and tasks out."""

from collections.abc import Callable
from functools import cached_property

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints
from wattlease.control.fleet.inventory import Inventory
from wattlease.control.fleet.release_spread import release_spread_s
from wattlease.control.fleet.state import Fleet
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


class Grants:
    def __init__(
        self,
        inventory: Inventory,
        fleet: Fleet,
        send: Callable[[str, Grant], None],
        vouched_at: Callable[[], LeaseTime],
        now: LeaseTime,
    ) -> None:
        self._inventory = inventory
        self._timing = inventory.site.timing
        self._fleet = fleet
        self._send = send
        # A large site's relays answer later, and to back them all up would double its traffic.
        self._patience_s = max(SECOND_RELAY_S, 3 * inventory.site.news_s)
        self._vouched_at = vouched_at
        """The last time at which this leader surely led, and was enforcing what is due."""
        self.links = [RelayLink(relay.name, now) for relay in inventory.site.relays]
        self._index_of = {link.name: index for index, link in enumerate(self.links)}
        self._backed = np.zeros(inventory.count, bool)
        self._most_backed = max(map(len, inventory.served)) + 1
        """At one time: two relays' own servers. More are late only in an overload."""
        self._flushed_number = 0
        self.committed: Callable[[], bool] = lambda: True
        """Whether the site may have a commitment, which `wattlease release` must know."""

    @cached_property
    def _release_s(self) -> float:
        return release_spread_s(self._inventory)

    def receive(self, sender: str, digest: Digest, now: LeaseTime) -> bool:
        """Take a digest and renew the relay's grant. False if it was not for us, or is late."""
        index = self._index_of.get(sender)
        if index is None or (digest.history, digest.term) != (
            self._fleet.history,
            self._fleet.term,
        ):
            return False
        link = self.links[index]
        if digest.site != self._inventory.site.digest:
            self._introduce(index, now)
            return False
        if digest.boot != link.boot:
            link.boot, link.offset_s = digest.boot, now - digest.stamp
            link.blind_before = now - digest.up_s
        elif digest.stamp < link.stamp:
            return False
        # The quickest digest gives the best offset, and still never makes a time too early.
        drifted_s = link.offset_s + 2 * self._timing.drift * (now - link.heard_at)
        link.offset_s = min(drifted_s, now - digest.stamp)
        link.stamp, link.heard_at = digest.stamp, now
        self._fleet.hear(index, digest.readings, link.offset_s)
        behind = digest.table_number != link.table_number
        link.behind_since = min(link.behind_since, now) if behind else NEVER
        self._grant(index, now)
        return True

    def give(self, server: int, task: Task) -> None:
        relay = int(self._fleet.via[server])
        if self.links[relay].behind_since + self._patience_s < self.links[relay].sent_at:
            first = int(self._inventory.first_relay[server])
            relay = first if relay != first else int(self._inventory.second_relay[server])
        self.links[relay].tasks.append((server, task))

    def offset_s(self, relay: str) -> float:
        """What takes a time on a relay's clock to ours."""
        return self.links[self._index_of[relay]].offset_s

    def up(self, link: RelayLink, now: LeaseTime) -> bool:
        return now - link.heard_at < 3 * self._timing.relay_s

    def _current(self, link: RelayLink, now: LeaseTime) -> bool:
        """A digest that was held up says nothing of the leases that were renewed since."""
        return now - (link.stamp + link.offset_s) < 3 * self._timing.relay_s

    def quiet_since(self, now: LeaseTime) -> Floats:
        """For each server, the latest time from which a lease that we do not know of can count."""
        unseen = np.array(
            [
                link.blind_before
                if self._current(link, now)
                else max(link.heard_at, link.blind_before)
                for link in self.links
            ]
        )
        either = np.maximum(
            unseen[self._inventory.first_relay], unseen[self._inventory.second_relay]
        )
        return np.maximum(self._fleet.readings["heard"], either)

    def flush(self, now: LeaseTime) -> None:
        """Send new orders and tasks."""
        fleet = self._fleet
        changed: set[int] = set()
        if self._flushed_number != fleet.table_number:
            self._flushed_number = fleet.table_number
            for relays in (self._inventory.first_relay, self._inventory.second_relay):
                changed |= _distinct(relays[fleet.changed])
            self._backed &= fleet.owed_since < now
            fleet.changed[:] = False
        for index, link in enumerate(self.links):
            if index in changed:
                self._renumber(link, now)
            if index in changed or link.tasks:
                self._grant(index, now)

    def chase(self, now: LeaseTime) -> None:
        """Ask again where an answer is overdue, and bring in second relays."""
        stalled = np.array([link.behind_since + self._patience_s < now for link in self.links])
        owing = np.flatnonzero((self._fleet.owed_since <= now) & ~self._backed)
        owing = owing[~self._fleet.acknowledged(owing)]
        stranded = stalled[self._inventory.first_relay[owing]]
        late = now - self._fleet.owed_since[owing] > self._timing.reach_s / 2
        newly = np.append(owing[stranded], owing[late & ~stranded])[: self._most_backed]
        self._backed[newly] = True
        backers = _distinct(self._inventory.second_relay[newly])
        for index, link in enumerate(self.links):
            if index in backers:
                self._renumber(link, now)
                self._grant(index, now)
            elif now - link.sent_at > self._patience_s and (
                stalled[index] or not self.up(link, now)
            ):
                self._grant(index, now)

    def _introduce(self, index: int, now: LeaseTime) -> None:
        link = self.links[index]
        if now - link.introduced_at > self._patience_s:
            link.introduced_at = link.sent_at = now
            roster = Roster.of(self._inventory.site, index)
            fleet = self._fleet
            grant = Grant(fleet.term, format=fleet.format, roster=roster, history=fleet.history)
            self._send(link.name, grant)

    def _renumber(self, link: RelayLink, now: LeaseTime) -> None:
        link.table_number += 1
        link.behind_since = min(link.behind_since, now)

    def _grant(self, index: int, now: LeaseTime) -> None:
        link, timing = self.links[index], self._timing
        tasks, link.tasks, link.sent_at = link.tasks, [], now
        grant = Grant(self._fleet.term)
        if now - link.heard_at < timing.lease_s:
            quoted_at = link.stamp + link.offset_s
            # A relay that hears us and is not heard must not renew leases unseen.
            end = min(self._vouched_at(), link.heard_at) + timing.lease_s * (1 - timing.drift)
            table = self._table(index, quoted_at) if link.behind_since <= now else None
            grant = Grant(
                grant.term, link.boot, link.stamp, end - quoted_at, link.table_number, table, tasks
            )
        grant.format, grant.history = self._fleet.format, self._fleet.history
        grant.committed, grant.release_s = self.committed(), self._release_s
        self._send(link.name, grant)

    def _table(self, index: int, quoted_at: LeaseTime) -> bytes:
        fleet, servers = self._fleet, self._inventory.served[index]
        table = np.empty(len(servers), ORDER)
        table["sequence"] = fleet.sequence[servers]
        table["cap_w"] = fleet.cap_w[servers]
        table["run"] = fleet.run[servers]
        table["raise_from"] = fleet.raise_from[servers]
        table["raise_s"] = fleet.raise_until[servers] - quoted_at
        mine = self._backed[servers] | (self._inventory.first_relay[servers] == index)
        table["push"] = mine & (fleet.owed_since[servers] < NEVER)
        return table.tobytes()
