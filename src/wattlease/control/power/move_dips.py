"""The load that moves take away for a while, which reserves must be able to spare."""

from functools import cached_property

from wattlease.control.arrays import NEVER, excess
from wattlease.control.power.agenda import Agenda
from wattlease.ledger.records import JobRecord


class MoveDips:
    """Valid for one round of decisions."""

    def __init__(self, agenda: Agenda) -> None:
        self._agenda, self._snapshot = agenda, agenda.floor_cache.snapshot
        self._taken_w = 0.0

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
        back_by = agenda.now + save_s + agenda.footprints.moving_s + agenda.footprints.return_s
        soon = (room for room in agenda.rooms if room.claim.periods[0][0] < back_by)
        return min((room.spare_w for room in soon), default=NEVER) - self._away_w - self._taken_w

    def take(self, dip_w: float) -> None:
        self._taken_w += dip_w

    @cached_property
    def _away_w(self) -> float:
        """The load that the baseline still has, and that is leaving or has yet to come back."""
        snapshot = self._snapshot
        draws, idle_w = snapshot.draws, snapshot.inventory.idle_w
        full_w = draws.occupied_w(snapshot.most_cap_w, snapshot.has_job) - idle_w
        going = snapshot.staying & snapshot.running & snapshot.run
        away_w = excess(full_w - (draws.running_w(snapshot.cap_w) - idle_w) * going)
        return float(away_w.sum(dtype=float))
