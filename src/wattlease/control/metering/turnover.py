"""What jobs that end or start truly take from the load or add to it, beyond what they declare."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Mask
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.power.limits import BASELINE_S

MEAN_AGE_S = BASELINE_S / 2
"""Of the readings in a baseline. A job's draw is averaged with the same lag."""
QUIET = 0.25
"""Load of no known job is gone under this share of what it drew, which no cap would bring it to."""


class Turnover:
    def __init__(self, servers: int) -> None:
        self._number = np.zeros(servers, int)
        self._beyond_w = np.zeros(servers)
        """What its job has in its hall's free readings, less what it declares."""
        self._away: dict[int, tuple[int, float]] = {}
        """The same, with the hall, for each job that has left a held hall and has not ended."""
        self._stray_w = np.zeros(servers)
        """What load of no known job has in its hall's free readings."""
        self._gone = np.zeros(servers, bool)
        self._noted_at = LONG_AGO

    def note(self, snapshot: FleetSnapshot, busy: Mask, declared_w: Floats, held: Mask) -> Floats:
        """By hall: how much more has ended since the last call, less started, than is declared."""
        inventory, first = snapshot.inventory, self._noted_at == LONG_AGO
        number, free = snapshot.allocations.number * busy, ~held[inventory.hall]
        changed = number != self._number
        more_w = self._ended_w(snapshot, changed & (self._number > 0), held)
        # No reading will show a job that starts in a held hall, so it counts like its workload.
        new = changed & busy & (first | (~free & ~np.isin(number, list(self._away))))
        wanted_w = snapshot.likely.running_w(inventory.peak_w)
        self._beyond_w[changed] = ((wanted_w - declared_w) * new)[changed]
        if not first:
            more_w -= inventory.by_hall(self._beyond_w * new)
            share = min((snapshot.now - self._noted_at) / MEAN_AGE_S, 1.0) * (free & busy)
            self._beyond_w += (snapshot.estimate_w - declared_w - self._beyond_w) * share
        more_w += self._strays_ended_w(snapshot, free, first)
        self._number, self._noted_at = number, snapshot.now
        return more_w

    def _strays_ended_w(self, snapshot: FleetSnapshot, free: Mask, first: bool) -> Floats:
        """No log tells of them, and a held hall has no free readings. One may also come back."""
        inventory, stray = snapshot.inventory, snapshot.allocations.unregistered
        above_w = snapshot.estimate_w - inventory.idle_w
        share = min((snapshot.now - self._noted_at) / MEAN_AGE_S, 1.0)
        mean_w = (self._stray_w + (above_w - self._stray_w) * share) * (stray & snapshot.responsive)
        self._stray_w = np.where(free | first, mean_w * ~self._gone, self._stray_w)
        large = self._stray_w > QUIET * (inventory.min_cap_w - inventory.idle_w)
        gone = large & ~free & (~stray | (above_w < QUIET * self._stray_w))
        was_gone, self._gone = self._gone, gone
        return inventory.by_hall(self._stray_w * (gone.astype(int) - was_gone))

    def _ended_w(self, snapshot: FleetSnapshot, left: Mask, held: Mask) -> Floats:
        inventory, allocations = snapshot.inventory, snapshot.allocations
        done = left & (allocations.number == self._number)
        ended_w = inventory.by_hall(self._beyond_w * done)
        for server in np.flatnonzero(left & ~done).tolist():
            job = int(self._number[server])
            hall, beyond_w = self._away.get(job, (int(inventory.hall[server]), 0.0))
            self._away[job] = hall, beyond_w + float(self._beyond_w[server])
        for job, (hall, beyond_w) in list(self._away.items()):
            if ended := job not in allocations.servers_of and job not in allocations.interrupted:
                ended_w[hall] += beyond_w
            if ended or not held[hall]:
                del self._away[job]
        return ended_w
