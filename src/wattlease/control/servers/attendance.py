"""When a new leader has heard from enough servers to begin."""

import numpy as np

from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.state import ServerTable
from wattlease.model.site import SILENT_SHARE
from wattlease.model.timing import LeaseTime

ROLL_CALL_S = 1.0
"""Every server that can answer a new leader has done so by then."""
LULL_S = 0.2
"""Once most have answered, a pause of this length means that the rest are cut off."""


class Attendance:
    def __init__(self, allocations: Allocations, server_table: ServerTable) -> None:
        self._allocations, self._table = allocations, server_table
        self._answered, self._answered_at = 0, server_table.since
        self.settled_at = server_table.since + ROLL_CALL_S
        """From then on, a server that has not answered is silent."""

    def is_enough(self, now: LeaseTime) -> bool:
        """Whether requests can be judged."""
        answered = int(np.count_nonzero(self._table.readings["term"] == self._table.term))
        if answered > self._answered:
            self._answered, self._answered_at = answered, now
        share = answered / max(int(np.count_nonzero(~self._allocations.asleep)), 1)
        lull = now - self._answered_at > LULL_S and share > 0.5
        return share >= 0.99 - SILENT_SHARE or lull or now > self.settled_at + ROLL_CALL_S
