"""Asking jobs to checkpoint and leave, no faster than the storage takes them."""

from wattlease.control.arrays import Ints, Mask
from wattlease.control.decisions import Decisions
from wattlease.control.power.parking import MOST_LEAVING
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.entries import JobLeaving
from wattlease.ledger.records import JobRecord
from wattlease.model.jobs import StopReason

BACKLOG_S = 3.0
"""Checkpoints for leaving jobs may add up to this many seconds of the storage's bandwidth."""


class DepartureQueue:
    """Valid for one round of decisions. `leaving` is by server, and `able` by job.

    A job that is `able` can be counted on to save power. A drain needs only that it is `heard`.
    """

    def __init__(
        self,
        live: Allocations,
        decisions: Decisions,
        snapshot: SiteSnapshot,
        unfit: Mask,
        idle: Mask,
    ) -> None:
        """The `idle` have been leaving for longer than their bytes would take."""
        self._live, self._decisions = live, decisions
        self._snapshot = snapshot
        allocations, units = snapshot.allocations, snapshot.units
        # A job that is cut off is not using the storage.
        self.leaving = allocations.leaving & ~units.servers(units.tally(snapshot.silent) > 0)
        heads = units.heads[self.leaving[units.heads]]
        self._count = len(heads)
        whole_gb = BACKLOG_S * snapshot.inventory.site.storage_gb_per_s
        self._room_gb = whole_gb - float(allocations.checkpoint_gb[heads].sum())
        # The agenda allows for other jobs' bytes, but not for their waits for a safe point.
        ahead = allocations.parkable & ~allocations.saves_fail & ~idle
        for job in allocations.departing.values():
            if job.why != "parked":
                ahead[allocations.servers_of[job.number][0]] = False
        self._promised_gb = whole_gb - float(allocations.checkpoint_gb[heads[ahead[heads]]].sum())
        unfit = unfit | allocations.leaving | allocations.stopping
        unfit |= ~(snapshot.responsive & snapshot.current)
        self.heard = units.movable & (units.tally(unfit) == 0)
        self.able = self.heard & (units.tally(~snapshot.controlled) == 0)

    def jobs_in(self, rows: Ints) -> list[tuple[int, JobRecord]]:
        return jobs_in(self._live, self._snapshot, rows)

    def has_room(self, job: JobRecord) -> bool:
        return self._may_ask(job) and self._room_gb > 0

    def has_promised_room(self, job: JobRecord, whatever_its_size: bool) -> bool:
        return self._may_ask(job) and (whatever_its_size or self._promised_gb > 0)

    def _may_ask(self, job: JobRecord) -> bool:
        return job.number not in self._decisions and self._count < MOST_LEAVING

    def send(self, job: JobRecord, why: StopReason, hall: int | None = None) -> None:
        snapshot = self._snapshot
        self._room_gb -= job.spec.checkpoint_gb
        self._promised_gb -= job.spec.checkpoint_gb
        self._count += 1
        row = snapshot.units.row[snapshot.allocations.servers_of[job.number][0]]
        self.able[row] = self.heard[row] = False
        to = None if hall is None else snapshot.inventory.site.halls[hall]
        self._decisions.decide(job.number, JobLeaving(job.number, job.token, why, to))


def jobs_in(live: Allocations, snapshot: SiteSnapshot, rows: Ints) -> list[tuple[int, JobRecord]]:
    """The first of these rows of the gangs, each with its job."""
    rows = rows[:MOST_LEAVING]
    pairs = zip(rows.tolist(), snapshot.units.heads[rows].tolist(), strict=True)
    return [(row, job) for row, head in pairs if (job := live.job_on(head))]
