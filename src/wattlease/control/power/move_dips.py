"""The load that moves take away for a while, which reserves must be able to spare."""

from functools import cached_property

import numpy as np

from wattlease.control.arrays import NEVER, excess
from wattlease.control.power.agenda import Agenda
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.records import JobRecord
from wattlease.model.leases import Phase


def departing_w(snapshot: SiteSnapshot) -> float:
    """The load of the jobs that are about to leave their servers."""
    full_w = snapshot.draws.occupied_w(snapshot.most_cap_w, snapshot.has_job)
    return float((full_w - snapshot.staying_w).sum(dtype=float))


class MoveDips:
    """Valid for one round of decisions."""

    def __init__(self, agenda: Agenda) -> None:
        self._agenda, self._snapshot = agenda, agenda.floor_cache.snapshot
        self._taken_w = 0.0
        self._spares_w: dict[float, float] = {}

    def of_move_w(self, job: JobRecord) -> float:
        snapshot = self._snapshot
        servers = snapshot.allocations.servers_of[job.number]
        return float((snapshot.staying_w[servers] - snapshot.inventory.idle_w[servers]).sum())

    def spare_w(self, job: JobRecord) -> float:
        """What is left by the reserves that may be called before this job would be back."""
        agenda, allocations = self._agenda, self._snapshot.allocations
        if not agenda.standby.claims:
            return NEVER
        save_s = float(allocations.save_s[allocations.servers_of[job.number][0]])
        away_s = save_s + agenda.footprints.moving_s + agenda.footprints.return_s
        if away_s not in self._spares_w:
            self._spares_w[away_s] = min(x.dip_w for x in agenda.rooms_until(agenda.now + away_s))
        return self._spares_w[away_s] - self._away_w - self._taken_w

    def take(self, dip_w: float) -> None:
        self._taken_w += dip_w

    @cached_property
    def _away_w(self) -> float:
        """The load that is saving, leaving or yet to come back, and that a baseline may still have.

        What a limit holds back is in its footprint, and so is not counted again.
        """
        snapshot, inventory = self._snapshot, self._snapshot.inventory
        limited = np.zeros(inventory.count, bool)
        for scope in {x.limit.scope for x in self._agenda.holds if x.since <= snapshot.now}:
            limited |= snapshot.units.servers(snapshot.units.within(scope))
        full_w = snapshot.draws.occupied_w(snapshot.most_cap_w, snapshot.has_job)
        level_w = np.where(limited, full_w, snapshot.draws.level_w(snapshot.cap_w, snapshot.run))
        there = snapshot.staying & (snapshot.phase > Phase.READY) & (snapshot.phase != Phase.SAVING)
        there |= snapshot.allocations.unregistered
        return float(excess(full_w - np.where(there, level_w, inventory.idle_w)).sum(dtype=float))
