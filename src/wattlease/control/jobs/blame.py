"""Taking a server out of use for a while, once failures there are shown to be its own.

The evidence lives in the leader's memory. A successor starts with none, and so blames nobody.
"""

from dataclasses import dataclass
from datetime import datetime, timedelta

from wattlease.control.arrays import LONG_AGO
from wattlease.control.decisions import Decisions
from wattlease.control.outbox import Outbox
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.entries import ServiceChanged
from wattlease.ledger.records import JobRecord
from wattlease.model.failures import Blame, Failure
from wattlease.model.leases import Phase
from wattlease.replication.clock import CalendarClock

EARLY_S = 120.0
"""A job that fails later than this after its placing has shown that the server can run it."""
PROOF_S = 10.0
"""A job runs elsewhere once it has lasted this long there, and twice as long as where it failed."""
WITNESSES = 3
"""Jobs that must fail on one server, if none of them has run elsewhere. Two may share a mistake."""
MOST_SHARE, MOST_SHARE_BY_WITNESSES = 0.25, 0.02
"""Of the site, and at least one server. Beyond that the fault is not in single servers."""
BLAMED_FOR = timedelta(minutes=15)
"""Disks are cleared and shares come back. To try again costs one job a start, and no work."""
LOOK_S = 1.0


@dataclass(frozen=True)
class Suspicion:
    job: JobRecord
    token: int
    failure: Failure


@dataclass(eq=False)
class Blames:
    allocations: Allocations
    decisions: Decisions
    clock: CalendarClock
    outbox: Outbox

    def __post_init__(self) -> None:
        self._state = self.allocations.ledger.state
        self._suspicions: dict[int, dict[int, Suspicion]] = {}
        """By server, then by job."""
        self._working_since: dict[int, datetime] = {}
        """By token, while any server is suspected: when an instance was first seen at work."""
        self._looked_at = LONG_AGO

    def suspect(self, job: JobRecord, failure: Failure) -> None:
        """Where several ranks failed, there is no telling which took the others with it."""
        saved_here = job.checkpoint is not None and job.checkpoint.token == job.token
        early = not failure.ran or (failure.lasted_s <= EARLY_S and not saved_here)
        if early and len(failure.servers) == 1:
            server = self.allocations.inventory.site.index_of[failure.servers[0]]
            self._suspicions.setdefault(server, {})[job.number] = Suspicion(job, job.token, failure)

    def tick(self, snapshot: SiteSnapshot) -> None:
        if snapshot.now - self._looked_at < LOOK_S:
            return
        self._looked_at, at = snapshot.now, self.clock.calendar(snapshot.now)
        for name, blame in list(self._state.blames.items()):
            if blame.until < at or any(map(self._was_at_fault, blame.witnesses)):
                self.decisions.decide(name, ServiceChanged(name, None, blame))
        if not self._suspicions:
            self._working_since.clear()
        blamed = len(self._state.blames)
        for server in list(self._suspicions):
            suspicions = self._standing(server, snapshot, at)
            if suspicions and (new := self._verdict(server, suspicions, snapshot, at, blamed)):
                name = self.allocations.inventory.names[server]
                self.outbox.log("server blamed", server=name, why=new.why)
                self.decisions.decide(name, ServiceChanged(name, "faulty", new))
                blamed += 1

    def _was_at_fault(self, number: int) -> bool:
        job = self._state.jobs.get(number)
        return job is not None and job.state == "failed"

    def _standing(self, server: int, snapshot: SiteSnapshot, at: datetime) -> list[Suspicion]:
        """Drop those that have been answered. There are none to act on while a job runs there."""
        there = self.allocations.job_on(server)
        kept = {
            number: each
            for number, each in self._suspicions.pop(server).items()
            if at - each.failure.at < BLAMED_FOR
            and not self._was_at_fault(number)
            and not (there and self._outlasts(there, each.failure, snapshot, at))
        }
        if not kept or self.allocations.withdrawn[server]:
            return []
        self._suspicions[server] = kept
        return [] if Phase.RUNNING <= snapshot.phase[server] <= Phase.DONE else list(kept.values())

    def _verdict(
        self,
        server: int,
        suspicions: list[Suspicion],
        snapshot: SiteSnapshot,
        at: datetime,
        blamed: int,
    ) -> Blame | None:
        count, until = self.allocations.inventory.count, at + BLAMED_FOR
        if blamed >= max(1, int(MOST_SHARE * count)):
            return None
        for each in suspicions:
            if self._ran_elsewhere(each, snapshot, at):
                verb = "failed" if each.failure.ran else "could not start"
                why = f"job {each.job.id!r} {verb} here, and then ran elsewhere"
                return Blame(why, until, (each.job.number,))
        room = blamed < max(1, int(MOST_SHARE_BY_WITNESSES * count))
        if len(suspicions) < WITNESSES or not room or not self._has_peers(server):
            return None
        jobs = [each.job for each in suspicions[:WITNESSES]]
        why = f"jobs {', '.join(repr(job.id) for job in jobs)} all failed here as they started"
        return Blame(why, until, tuple(job.number for job in jobs))

    def _has_peers(self, server: int) -> bool:
        """Without any, the witnesses could never be tried elsewhere and shown to be at fault."""
        kinds = self.allocations.inventory.type
        return bool(((kinds == kinds[server]) & ~self.allocations.withdrawn).sum() > 1)

    def _ran_elsewhere(self, suspicion: Suspicion, snapshot: SiteSnapshot, at: datetime) -> bool:
        job, failure = suspicion.job, suspicion.failure
        if job.token == suspicion.token or failure.servers[0] in job.servers:
            return False
        return job.state == "done" or self._outlasts(job, failure, snapshot, at)

    def _outlasts(
        self, job: JobRecord, failure: Failure, snapshot: SiteSnapshot, at: datetime
    ) -> bool:
        """Whether the job's present instance has run well past the point of that failure."""
        servers = self.allocations.servers_of.get(job.number)
        if not servers or job.state == "stopping":
            return False
        phases = snapshot.phase[servers]
        working = snapshot.current[servers] & (phases >= Phase.RUNNING) & (phases <= Phase.HELD)
        if not working.all():
            return False
        # Not from its placing: an event or a restore may have kept it waiting since then.
        lasted_s = (at - self._working_since.setdefault(job.token, at)).total_seconds()
        return lasted_s > max(PROOF_S, 2 * failure.lasted_s)
