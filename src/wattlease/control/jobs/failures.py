"""What follows when a rank fails: the job is tried elsewhere, and is given up only on evidence."""

from dataclasses import dataclass, field
from datetime import timedelta

from wattlease.control.copies.manager import CopyManager
from wattlease.control.decisions import Decisions
from wattlease.control.jobs.blame import EARLY_S, Blames
from wattlease.control.outbox import Outbox
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.entries import CheckpointExpired, JobStopping
from wattlease.ledger.records import JobRecord
from wattlease.model.failures import MOST_FAILURES, Failure
from wattlease.model.tasks import Failed
from wattlease.model.timing import LeaseTime
from wattlease.model.views import JobState
from wattlease.replication.clock import CalendarClock

TRIES = 3
"""A job fails for good once it has failed in this many places, with no checkpoint between."""
UNPROVEN_TRIES = 5
"""Or this often in one place, if it has never run well and no other job has failed there. With the
waits between them, those tries take 75 s."""
RESTORE_TRIES = 3
"""On one server, while the stores that hold the shard are up. One could be a passing fault."""
SHUN_S, LONGEST_SHUN_S = 5.0, 300.0
"""How long a job waits for other servers before it takes the same again. It doubles each time."""

EXPIRY_LOOK_S = 600.0
"""Checkpoints are kept for weeks, and each look goes through every job."""


@dataclass
class FailureReports:
    """What the agents have said of one instance, by server."""

    token: int
    exits: dict[int, Failed] = field(default_factory=dict)
    restores: dict[int, int] = field(default_factory=dict)
    last_restore: tuple[int, str] | None = None
    """The server and the cause."""


@dataclass(eq=False)
class Failures:
    allocations: Allocations
    copy_manager: CopyManager
    decisions: Decisions
    clock: CalendarClock
    outbox: Outbox

    def __post_init__(self) -> None:
        self._names = self.allocations.inventory.names
        self._blames = Blames(self.allocations, self.decisions, self.clock, self.outbox)
        self._reports: dict[int, FailureReports] = {}
        self._early: dict[int, Failed] = {}
        """By server: what was said of an instance that the roll call has yet to adopt."""
        self._expired_s = 0.0

    def tick(self, snapshot: SiteSnapshot) -> None:
        self._blames.tick(snapshot)
        if abs((calendar_s := self.clock.seconds(snapshot.now)) - self._expired_s) > EXPIRY_LOOK_S:
            self._expired_s = calendar_s
            self._expire(snapshot.now)

    def hear(self, server: int, failed: Failed, now: LeaseTime) -> None:
        job = self.allocations.job_on(server)
        if job is None or job.token != failed.token:
            self._early[server] = failed
            return
        if job.state == "stopping":
            return
        reports = self._reports_of(job)
        if failed.exit_code is not None:
            reports.exits.setdefault(server, failed)
            return
        reports.last_restore = server, failed.cause
        if self._can_be_read(job, server, now):
            reports.restores[server] = reports.restores.get(server, 0) + 1
            if reports.restores[server] >= RESTORE_TRIES:
                self._end(job, [server], failed, now)

    def adopted(self, job: JobRecord, now: LeaseTime) -> None:
        for server in self.allocations.servers_of[job.number]:
            if failed := self._early.pop(server, None):
                self.hear(server, failed, now)

    def exited(self, job: JobRecord, servers: list[int], now: LeaseTime) -> None:
        """The ranks on these servers have ended with an error. An old agent does not say which."""
        exits = self._reports_of(job).exits
        servers = list(dict.fromkeys([*exits, *servers]))
        self._end(job, servers, exits.get(servers[0]) or Failed(job.token, None, ""), now)

    def failed_restore(self, job: JobRecord) -> tuple[int, str] | None:
        reports = self._reports.get(job.number)
        return reports.last_restore if reports and reports.token == job.token else None

    def forget(self, job: JobRecord) -> None:
        if not job.placed:
            self._reports.pop(job.number, None)

    def _reports_of(self, job: JobRecord) -> FailureReports:
        reports = self._reports.get(job.number)
        if reports is None or reports.token != job.token:
            reports = self._reports[job.number] = FailureReports(job.token)
        return reports

    def _can_be_read(self, job: JobRecord, server: int, now: LeaseTime) -> bool:
        """If not, no other server would do better."""
        if job.checkpoint is None or not self.copy_manager.copies(job):
            return False
        shard = job.checkpoint.shards[self.allocations.servers_of[job.number].index(server)]
        return any(map(self.copy_manager.up(now).get, shard.stores))

    def _end(self, job: JobRecord, servers: list[int], said: Failed, now: LeaseTime) -> None:
        if job.state not in ("running", "leaving") or job.number in self.decisions:
            return
        at, names = self.clock.calendar(now), tuple(self._names[server] for server in servers)
        ran, lasted_s = said.ran, (at - (job.started_at or at)).total_seconds()
        shun_s = min(SHUN_S * 2 ** len(job.failed_on), LONGEST_SHUN_S)
        until = at + timedelta(seconds=0.0 if ran and lasted_s > EARLY_S else shun_s)
        failure = Failure(at, names, lasted_s, until, ran, said.exit_code, said.cause)
        hopeless = said.hopeless or (ran and self._is_hopeless(job, failure))
        then: JobState = "failed" if hopeless else "queued"
        note = describe(failure)
        self.outbox.log("instance broken", job=job.id, token=job.token, why=note)
        change = JobStopping(job.number, job.token, "crashed", then, note, ran, failure)
        self.decisions.decide(job.number, change)
        if not said.hopeless:
            self._blames.suspect(job, failure)

    def _is_hopeless(self, job: JobRecord, newest: Failure) -> bool:
        """To fail again at once on the same server says nothing new about the job."""
        blamed = self.allocations.ledger.state.blames
        tried: set[str] = set()
        count = telling = 0
        for failure in (*job.failed_on, newest):
            if failure.ran and not all(name in blamed for name in failure.servers):
                count += 1
                telling += failure.lasted_s > EARLY_S or tried.isdisjoint(failure.servers)
            tried.update(failure.servers)
        if count >= MOST_FAILURES:  # The other servers may stay busy for ever.
            return True
        if count >= UNPROVEN_TRIES and not self._may_be_sound(job, newest, tried):
            return True
        return telling >= TRIES or (count >= TRIES and not self._fits_without(job, tried))

    def _may_be_sound(self, job: JobRecord, newest: Failure, tried: set[str]) -> bool:
        """Whether anything speaks for the job, or against the servers that it has been tried on.

        Jobs that were given up count too, or one bad server would fail each new job in turn.
        """
        if job.checkpoint or any(each.lasted_s > EARLY_S for each in (*job.failed_on, newest)):
            return True
        return any(
            not tried.isdisjoint(failure.servers)
            for other in self.allocations.ledger.state.jobs.values()
            for failure in other.failed_on
            if other.number != job.number or not failure.ran
        )

    def _fits_without(self, job: JobRecord, tried: set[str]) -> bool:
        """Whether some hall has enough other servers for it, busy or not."""
        allocations, inventory = self.allocations, self.allocations.inventory
        kind, index_of = (
            inventory.type[allocations.servers_of[job.number][0]],
            inventory.site.index_of,
        )
        others = (inventory.type == kind) & ~allocations.withdrawn
        others[[index_of[name] for name in tried if name in index_of]] = False
        return bool(inventory.by_scope(others)[: inventory.halls].max() >= job.spec.servers)

    def _expire(self, now: LeaseTime) -> None:
        at = self.clock.calendar(now)
        for job in self.allocations.ledger.state.jobs.values():
            if job.kept_until is not None and job.kept_until < at:
                self.decisions.decide(job.number, CheckpointExpired(job.number, job.token))


def describe(failure: Failure) -> str:
    """In our own words alone, so that any reader may see it."""
    if not failure.ran:
        what = "restored" if failure.exit_code is None else "set up"
        return f"it could not be {what} on {failure.servers[0]}"
    code = "" if failure.exit_code is None else f" with exit code {failure.exit_code}"
    return f"its rank on {failure.servers[0]} failed{code}"
