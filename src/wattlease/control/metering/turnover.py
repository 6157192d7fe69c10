"""What jobs that end or start truly take from the load or add to it, beyond what they declare."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Mask, sum_by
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
        """What its job has in the site's free readings, less what it declares."""
        self._usual_w: dict[int, float] = {}
        """The same for each workload: the mean of its jobs, when it last had any."""
        self._away: dict[int, tuple[int, float]] = {}
        """The same, with the hall, for each job that left its servers in a hold and goes on."""
        self._stray_w = np.zeros(servers)
        """What load of no known job has in its hall's free readings."""
        self._gone = np.zeros(servers, bool)
        self._noted_at = LONG_AGO

    def note(self, snapshot: FleetSnapshot, busy: Mask, declared_w: Floats, held: Mask) -> Floats:
        """By hall: how much more has ended since the last call, less started, than is declared."""
        inventory, first = snapshot.inventory, self._noted_at == LONG_AGO
        number, free = snapshot.allocations.number * busy, not held.any()
        changed = number != self._number
        more_w = self._ended_w(snapshot, changed & (self._number > 0), free)
        # While any hall is held the site has no free readings, so no job's figure may move: each
        # must take away what it brought. One that starts then counts like the others of its kind.
        new = changed & busy & (first | (~np.isin(number, list(self._away)) & (not free)))
        self._beyond_w[changed] = 0.0
        if new.any():
            self._beyond_w[new] = self._expected_w(snapshot, declared_w)[new]
        if not first:
            more_w -= inventory.by_hall(self._beyond_w * new)
        if free and not first:
            share = min((snapshot.now - self._noted_at) / MEAN_AGE_S, 1.0) * busy
            self._beyond_w += (snapshot.estimate_w - declared_w - self._beyond_w) * share
            self._learn(snapshot, busy)
        more_w += self._strays_ended_w(snapshot, ~held[inventory.hall])
        self._number, self._noted_at = number, snapshot.now
        return more_w

    def _learn(self, snapshot: FleetSnapshot, busy: Mask) -> None:
        workload, kinds = snapshot.allocations.workload, len(snapshot.profiles.declared_w)
        sums_w, counts = (sum_by(workload, x, kinds) for x in (self._beyond_w * busy, busy))
        self._usual_w |= {
            kind: sums_w[kind] / counts[kind] for kind in counts.nonzero()[0].tolist()
        }

    def _expected_w(self, snapshot: FleetSnapshot, declared_w: Floats) -> Floats:
        expected_w = snapshot.likely.running_w(snapshot.inventory.peak_w) - declared_w
        for kind, usual_w in self._usual_w.items():
            expected_w[snapshot.allocations.workload == kind] = usual_w
        return expected_w

    def _strays_ended_w(self, snapshot: FleetSnapshot, free: Mask) -> Floats:
        """No log tells of them, and a held hall has no free readings. One may also come back."""
        inventory, stray = snapshot.inventory, snapshot.allocations.unregistered
        above_w = snapshot.estimate_w - inventory.idle_w
        share = min((snapshot.now - self._noted_at) / MEAN_AGE_S, 1.0)
        mean_w = (self._stray_w + (above_w - self._stray_w) * share) * (stray & snapshot.responsive)
        self._stray_w = np.where(free, mean_w * ~self._gone, self._stray_w)
        large = self._stray_w > QUIET * (inventory.min_cap_w - inventory.idle_w)
        gone = large & ~free & (~stray | (above_w < QUIET * self._stray_w))
        was_gone, self._gone = self._gone, gone
        return inventory.by_hall(self._stray_w * (gone.astype(int) - was_gone))

    def _ended_w(self, snapshot: FleetSnapshot, left: Mask, free: bool) -> Floats:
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
            if ended or free:
                del self._away[job]
        return ended_w
