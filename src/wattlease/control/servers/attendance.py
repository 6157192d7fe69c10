"""When a new leader has heard from enough servers to begin.

It usually calls the roll first: every server is asked to answer the new term at once. An event that
is already waiting would then need a second trip to the servers, for its orders. So on a site that
nothing holds down, the leader judges it from the readings that the relays have, and calls the roll
afterwards. Until a server answers, it counts as running with no cap, so no promise rests on those
readings' being current.
"""

import numpy as np

from wattlease.control.arrays import NEVER, Mask
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.state import ServerTable
from wattlease.model import leases
from wattlease.model.site import SILENT_SHARE
from wattlease.model.timing import LeaseTime

ROLL_CALL_S = 1.0
"""Every server that can answer a new leader has done so by then."""
LULL_S = 0.2
"""Once most have answered, a pause of this length means that the rest are cut off."""
PUT_OFF_S = 0.2
"""The longest that a roll call waits for an event's answer."""
ENOUGH = 0.99 - SILENT_SHARE


class Attendance:
    def __init__(self, allocations: Allocations, server_table: ServerTable, grants: Grants) -> None:
        self._allocations, self._table, self._grants = allocations, server_table, grants
        self._answered, self._answered_at = 0, server_table.since
        self.settled_at = server_table.since + ROLL_CALL_S
        """From then on, a server that has not answered is silent."""
        self._call_by = NEVER
        """While the roll is put off: when it must be called."""
        self._at_rest = False
        """The relays' readings were enough to judge by."""

    def put_off(self, now: LeaseTime) -> None:
        """Let an event go before the roll call, unless some relay has been told to begin it."""
        table = self._table
        if not (table.goes_by_relays or any(link.boot for link in self._grants.links)):
            table.goes_by_relays, table.owed_since[:] = True, NEVER
            self._call_by = now + PUT_OFF_S

    def resume(self, now: LeaseTime, answered: bool) -> None:
        """Call a roll that was put off, once its event is `answered` or it can wait no longer."""
        if self._call_by < NEVER and (answered or now >= self._call_by):
            self._call_by, self.settled_at = NEVER, now + ROLL_CALL_S
            self._table.goes_by_relays = self._at_rest
            self._table.call_roll(now)
            self._grants.flush(now)

    def is_enough(self, now: LeaseTime) -> bool:
        """Whether requests can be judged."""
        if self._call_by < NEVER:
            self._at_rest = self._share(self._unheld(now)) >= ENOUGH
            if not self._at_rest and all(link.boot for link in self._grants.links):
                self._call_by = now  # The relays have told all that they know.
                self.resume(now, answered=False)
            return self._at_rest
        in_term = self._table.readings["term"] == self._table.term
        if (answered := int(np.count_nonzero(in_term))) > self._answered:
            self._answered, self._answered_at = answered, now
        share = self._share(in_term)
        lull = now - self._answered_at > LULL_S and share > 0.5
        return share >= ENOUGH or lull or now > self.settled_at + ROLL_CALL_S

    def _unheld(self, now: LeaseTime) -> Mask:
        """The servers that were lately leased, with no job that a raise could still add to."""
        readings, inventory = self._table.readings, self._allocations.inventory
        leased = readings["flags"] & leases.LEASED != 0
        leased &= readings["heard"] > now - inventory.site.timing.silent_s
        free = (readings["flags"] & leases.RUN != 0) & (readings["cap_w"] >= inventory.peak_w)
        return np.logical_and(leased, free | (self._allocations.number == 0))

    def _share(self, servers: Mask) -> float:
        awake = int(np.count_nonzero(~self._allocations.asleep))
        return int(np.count_nonzero(servers)) / max(awake, 1)
