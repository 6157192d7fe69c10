"""Taking over the orders that relays gave from the ladder, before the governor plans for a firing.

The governor knows only the leader's own orders and what servers have reported. A server that has
obeyed a relay, but whose answer is slow, would look as if it still ran, and others would be shed in
its place. So the leader gives the same order itself. From then on the usual rule holds: an order is
counted on until its answer is overdue, and only then is it made up for elsewhere.
"""

from collections import deque

import numpy as np

from wattlease.control.arrays import Ints
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.model.triggers import Climb

LADDERS_KEPT = 8
"""There is at most one in a round, and relays tell of a firing within a few rounds."""


class LadderOrders:
    def __init__(self, server_table: ServerTable) -> None:
        self._server_table = server_table
        self._ladders: deque[tuple[int, Ints]] = deque(maxlen=LADDERS_KEPT)
        self._climb: Climb | None = None

    def armed(self, number: int, rungs: Ints) -> None:
        """Keep an arming's ladder. It has a row for each server, as `Ladder.rungs` has."""
        self._ladders.append((number, rungs))

    def hear(self, climb: Climb | None) -> None:
        """One relay speaks for all, since they have the same ladder and get the same triggers."""
        if climb and climb.term == self._server_table.term:
            self._climb = max(climb, self._climb or climb)

    def forget(self) -> None:
        self._climb = None

    def take_over(self, view: SiteSnapshot) -> bool:
        """Order whatever the ladder has that the view does not yet show. True if there was any."""
        climb, self._climb = self._climb, None
        if climb is None or (rungs := dict(self._ladders).get(climb.arming)) is None:
            return False
        pause, cap = ((rungs > 0) & (rungs <= climb.rung)).T
        run = view.run & ~(pause & view.allocations.pausable)
        cap_w = np.where(pause, view.floor_w, np.where(cap, view.least_cap_w, view.cap_w))
        cap_w = np.minimum(cap_w, view.cap_w)
        servers = np.flatnonzero(view.controlled & ((run != view.run) | (cap_w < view.cap_w)))
        self._server_table.order(servers, cap_w[servers], run[servers], view.now)
        return bool(len(servers))
