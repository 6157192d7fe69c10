"""What one leader has heard from each server, and what it has ordered."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints, Mask
from wattlease.control.frozen import alias, freeze, shared, thawed
from wattlease.control.servers.asked_saves import AskedSaves
from wattlease.control.servers.ceilings import Ceilings
from wattlease.control.servers.graces import Graces
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.paths import FallTimes
from wattlease.control.servers.readings import READING, ServerReadings
from wattlease.control.servers.switches import SwitchStates
from wattlease.model import leases
from wattlease.model.timing import LeaseTime


class ServerTable:
    def __init__(
        self,
        inventory: Inventory,
        term: int,
        now: LeaseTime,
        history: int = 0,
        inherited: Ceilings | None = None,
    ) -> None:
        self._inventory = inventory
        self._timing = inventory.site.timing
        self.term = term
        self.since = now
        self.format = 0
        """The one in use, which every grant names."""
        self.history = history
        """The name of the log's history, in which `term` counts."""
        self.goes_by_relays = False
        """A server that relays have lately heard takes orders, though it has yet to answer us."""
        count = inventory.count
        self.readings = ServerReadings(count)
        self.via = inventory.first_relay.copy()
        # Without `raise_from` a lease cannot raise, so these first orders only extend leases.
        self.cap_w = inventory.peak_w.copy()
        self.run = np.ones(count, bool)
        self.table_number = 1
        self.sequence = np.ones(count, np.uint32)
        self.owed_since = np.full(count, now)
        """When the oldest urgent order that it has not acknowledged was given."""
        self.obeyed_at = np.full(count, LONG_AGO)
        """A time by which it was in the state that it last reported."""
        self.raise_from = np.zeros(count, np.uint32)
        self.raise_until = np.zeros(count)
        self.rise_cap_w = np.zeros(count, np.float32)
        """The highest cap to which an unacknowledged raise may have taken it; 0 if none."""
        self.switches = SwitchStates(inventory)
        self.saves = AskedSaves(count, self._timing)
        self.changed = np.ones(count, bool)
        self.spared_at = np.full(count, LONG_AGO)
        """The time of its last report that said that it renews its own lease."""
        longest_s = inventory.site.longest_grace_s
        self.inherited = inherited
        """The most that earlier leaders have granted, if the log says."""
        self.graces = Graces.inherited(count, longest_s, inherited, now) if longest_s else None
        self.falls: FallTimes | None = None
        self.path_number = 0
        """That of the booked falls. While it is 0, servers keep an earlier leader's."""

    def hear(self, relay: int, packed: bytes, offset_s: float) -> None:
        """Merge a relay's readings. `offset_s` takes its clock to ours."""
        self.via[self.readings.merge(packed, offset_s)] = relay

    @property
    def throttled(self) -> Mask:
        """The servers that have been ordered under their lowest caps."""
        return self.cap_w < self._inventory.knee_w

    @property
    def holds_ours(self) -> Mask:
        """The servers that have this leader's hold, too late for any other's to follow it."""
        readings = self.readings
        ours = (readings["flags"] & leases.NEW_HOLD != 0) & (readings["term"] == self.term)
        return ours & (readings["heard"] > self.since + self._timing.lease_s)

    def spared(self) -> Mask:
        """The servers that renew their own leases, by their newest reports."""
        spared: Mask = (self.spared_at >= self.readings["heard"]) & (self.spared_at > LONG_AGO)
        return spared

    def hear_dates(self, packed: bytes, changed_by: bytes, offset_s: float) -> None:
        """Note when the servers of these readings obeyed their orders. Call it before `hear`.

        An agent's own date is believed only for an order that it owes an answer to, and only if it
        has neither restarted nor lapsed meanwhile. Otherwise a change counts from when it is heard.
        """
        rows = np.frombuffer(packed, READING)
        servers, at = rows["server"].astype(np.intp), rows["heard"] + offset_s
        owed_since, timing = self.owed_since[servers], self._timing
        if len(changed_by) == at.nbytes and (owed_since < at).any():
            drifted_s = 2 * timing.drift * (timing.lease_s + timing.renew_s)
            own_at = np.frombuffer(changed_by, "<d") + (offset_s + drifted_s)
            own_at = np.maximum(own_at, np.maximum(owed_since, at - timing.renew_s))
            believed = own_at < at
            for name in ("session", "lapses"):
                believed &= rows[name] == self.readings[name][servers]
            at = np.where(believed, own_at, at)
        self.obeyed_at[servers] = np.maximum(self.obeyed_at[servers], at)

    def acknowledged(self, servers: Ints) -> Mask:
        in_term = np.equal(self.readings["term"][servers], self.term)
        return in_term & (self.readings["sequence"][servers] >= self.sequence[servers])

    def frozen(self) -> "ServerTable":
        """A copy for a view. It is read-only, so that to give it an order raises."""
        table = alias(self)
        del table.via, table.changed, table.raise_until  # Only sending needs these.
        table.readings = freeze(thawed(self.readings))
        table.switches, table.saves = shared(self.switches), shared(self.saves)
        return freeze(thawed(table))

    def call_roll(self, now: LeaseTime) -> None:
        """Ask for an answer from each server that has neither given nor been asked for one."""
        unasked = (self.readings["term"] != self.term) & (self.owed_since == NEVER)
        self.table_number += 1
        self.owed_since[unasked], self.changed[unasked] = now, True

    def repeat_orders(self, servers: Ints, now: LeaseTime) -> None:
        """Ask these to answer the orders that they have. A raise that is on its way stands."""
        self.table_number += 1
        self.sequence[servers], self.changed[servers] = self.table_number, True
        self.owed_since[servers] = np.minimum(self.owed_since[servers], now)

    def take_acknowledgements(self) -> None:
        owing = np.flatnonzero(self.owed_since < NEVER)
        answered = owing[self.acknowledged(owing)]
        self.owed_since[answered] = NEVER
        rising = np.flatnonzero(self.rise_cap_w > 0)
        spent = self.readings["version"][rising] != self.raise_from[rising]
        over = rising[self.acknowledged(rising) & spent]
        self.rise_cap_w[over] = self.raise_from[over] = 0

    def withdraw_unclaimed_raises(self, now: LeaseTime) -> None:
        """The order stays as it is, but can no longer raise, so an answer to it tells the level.

        It lowers nothing: a server whose answer is only late had room to rise, and keeps its speed.
        """
        rising, patience_s = np.flatnonzero(self.rise_cap_w > 0), self._timing.reach_s
        late = rising[
            (self.raise_from[rising] != 0) & (self.raise_until[rising] + patience_s < now)
        ]
        self.order(late, self.cap_w[late], self.run[late], now)

    def order(
        self, servers: Ints, cap_w: Floats, run: Mask, now: LeaseTime, urgent: bool = True
    ) -> None:
        """Give an order that can only lower. One that is not urgent waits for the next renewal."""
        if not len(servers):
            return
        self.table_number += 1
        self.cap_w[servers], self.run[servers] = cap_w, run
        self.sequence[servers] = self.table_number
        self.raise_from[servers] = 0
        self.changed[servers] = True
        if urgent:
            self.owed_since[servers] = np.minimum(self.owed_since[servers], now)

    def stagger(self, graces: Graces) -> None:
        """Servers get these with their next renewals."""
        self.table_number += 1
        self.graces, self.changed[:] = graces, True

    def book(self, falls: FallTimes | None, servers: Mask | slice) -> None:
        """These servers get theirs with their next renewals."""
        self.table_number += 1
        self.falls, self.path_number, self.changed[servers] = falls, self.table_number, True

    def order_raise(self, servers: Ints, cap_w: Floats, now: LeaseTime) -> None:
        """Let servers run at these caps, if they are still as they last reported."""
        self.order(servers, cap_w, np.ones(len(servers), bool), now)
        self.raise_from[servers] = self.readings["version"][servers]
        self.raise_until[servers] = now + self._timing.raise_s
        self.rise_cap_w[servers] = np.maximum(self.rise_cap_w[servers], cap_w)
