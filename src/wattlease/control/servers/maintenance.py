"""Planned maintenance: telling each server for how long it may go on with no leader.

Nothing is promised until every server is sure to cap itself again, so no bound needs to know.
The exception is one that was declared dead. It is told on its return, and until then its cap does
not count as working. The log names such servers, so that a new leader knows too.
"""

from dataclasses import dataclass
from datetime import timedelta

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Mask
from wattlease.control.decisions import Decisions
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.entries import MaintenanceOver
from wattlease.ledger.records import MaintenanceRecord
from wattlease.model.leases import Phase
from wattlease.model.switching import MOST_NAMED, MaintenanceView
from wattlease.model.tasks import Spare, Spared
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

ASK_AGAIN_S = 1.0
MOST_A_ROUND = 2000


def aftermath_s(inventory: Inventory) -> float:
    """An order can be a lease late, and then a server has yet to cap itself."""
    return inventory.site.timing.lease_s + inventory.site.self_cap_s(inventory.ratings)


def _held_back(snapshot: SiteSnapshot, allocations: Allocations, later: Mask) -> int:
    """How many servers' jobs need a leader to run freely.

    Those that were placed `later` than the maintenance began count only once they have done so,
    or a stream of starts would keep the operator waiting.
    """
    cap_w = np.minimum(snapshot.cap_w, snapshot.envelope.standing.cap_w)
    held = (cap_w < snapshot.most_cap_w - 1) | ~(snapshot.run & snapshot.running)
    held = (held | (snapshot.phase < Phase.RUNNING)) & snapshot.responsive & snapshot.has_job
    held &= ~_under_a_rating(snapshot)
    at_work = (snapshot.measured | ~later) & (snapshot.phase == Phase.RUNNING)
    starting = np.flatnonzero(held & ~at_work & (snapshot.phase <= Phase.RUNNING)).tolist()
    restored = sum(bool(job and job.checkpoint) for job in map(allocations.job_on, starting))
    return int((held & at_work).sum()) + restored + allocations.parked_servers()


def _under_a_rating(snapshot: SiteSnapshot) -> Mask:
    """Its job may never run freely, and keeps its orders through the maintenance."""
    return snapshot.units.servers(snapshot.units.tally(snapshot.inventory.rated.servers) > 0)


@dataclass(eq=False)
class Maintainer:
    allocations: Allocations
    server_table: ServerTable
    grants: Grants
    decisions: Decisions
    clock: CalendarClock

    def __post_init__(self) -> None:
        self._record: MaintenanceRecord | None = None
        self._serial = 0
        self._tokens = self.allocations.token.copy()
        """By server: its instance when the maintenance or this term began."""
        self._told_in = np.zeros(len(self.server_table.readings), np.uint64)
        """By server: the session of the agent that has confirmed the present record."""
        self._asked_at = np.full(len(self.server_table.readings), LONG_AGO)
        index_of = self.allocations.inventory.site.index_of
        logged = self.allocations.ledger.state.spared_until.items()
        self._presumed = {index_of[name]: until for name, until in logged if name in index_of}
        """By server that may have missed the end, and has not been heard from: until when."""
        self.server_table.spared_at[list(self._presumed)] = NEVER

    def tick(self, snapshot: SiteSnapshot) -> None:
        self._end_presumptions(snapshot)
        if (record := snapshot.allocations.maintenance) is None:
            if self._record is not None:
                self._record, self._serial = None, self._serial + 1
            self._tell(self.server_table.spared(), 0.0, snapshot)
            return
        if self._record is None:
            self._tokens = self.allocations.token.copy()
        if record != self._record:
            self._record, self._serial = record, self._serial + 1
            self._told_in[:], self._asked_at[:] = 0, LONG_AGO
        now, untold = snapshot.now, self._untold(record, snapshot)
        left_s = self.clock.lease_time(record.until) - now
        if left_s < -aftermath_s(snapshot.inventory) or (record.ended and not untold.any()):
            self.decisions.decide(self, MaintenanceOver(record))
            return
        self._tell(untold, 0.0 if record.ended else max(left_s, 0.0), snapshot)

    def _end_presumptions(self, snapshot: SiteSnapshot) -> None:
        table, over_at = self.server_table, snapshot.now - aftermath_s(snapshot.inventory)
        for server, until in list(self._presumed.items()):
            over = self.clock.lease_time(until) < over_at
            if over or snapshot.responsive[server]:  # From here on its own reports say.
                table.spared_at[server] = LONG_AGO if over else table.readings["heard"][server]
                del self._presumed[server]

    def _tell(self, untold: Mask, left_s: float, snapshot: SiteSnapshot) -> None:
        if not untold.any():
            return
        due = untold & snapshot.responsive & (self._asked_at < snapshot.now - ASK_AGAIN_S)
        servers = np.flatnonzero(due)[:MOST_A_ROUND]
        self._asked_at[servers] = snapshot.now
        sessions = self.server_table.readings["session"][servers].tolist()
        for server, session in zip(servers.tolist(), sessions, strict=True):
            self.grants.give(server, Spare(session, self.server_table.term, self._serial, left_s))

    def confirmed(self, server: int, reply: Spared) -> None:
        if reply.still:
            self.server_table.spared_at[server] = self.server_table.readings["heard"][server]
        if self._record and (reply.term, reply.serial) == (self.server_table.term, self._serial):
            self._told_in[server] = reply.session

    def view(self, snapshot: SiteSnapshot, now: LeaseTime) -> MaintenanceView | None:
        if (record := snapshot.allocations.maintenance) is None:
            return None
        untold = np.flatnonzero(self._untold(record, snapshot)).tolist()
        names = [snapshot.inventory.names[server] for server in untold[:MOST_NAMED]]
        ending = record.ended or record.until - self.clock.calendar(now) < timedelta()
        later = (self._tokens != self.allocations.token) & (self._record is not None)
        ramping = _held_back(snapshot, self.allocations, later)
        return MaintenanceView(record.until, record.by, ending, len(untold), names, ramping)

    def _untold(self, record: MaintenanceRecord, snapshot: SiteSnapshot) -> Mask:
        """An agent that restarts has forgotten, and so has a server that is off."""
        told = (self._told_in == self.server_table.readings["session"]) & (self._told_in != 0)
        told &= record == self._record
        untold: Mask = ~(told | snapshot.off | snapshot.allocations.dead)
        return untold
