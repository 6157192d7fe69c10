"""Seeing that the instances on the servers are the ones in the ledger.

Silence proves nothing. An instance is over only when each of its ranks is proved gone: by its agent
answering a new challenge, by its power switch reading off, or by an operator's word.
"""

from dataclasses import dataclass, field
from random import Random

import numpy as np
from msgspec.structs import replace

from wattlease.control.arrays import LONG_AGO, NEVER, Ints, Mask
from wattlease.control.copies.manager import CopyManager
from wattlease.control.decisions import Decisions
from wattlease.control.jobs.failures import Failures
from wattlease.control.outbox import Outbox
from wattlease.control.ramp.claims import Cause
from wattlease.control.ramp.desk import RampDesk
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.control.servers.traits import is_too_large_to_pulse, may_freeze
from wattlease.ledger.entries import JobStopped, JobStopping, RankFinished, ServersFreed
from wattlease.ledger.records import JobRecord
from wattlease.model.jobs import JobOwner
from wattlease.model.leases import Phase, same_boot
from wattlease.model.lever import speed_floor
from wattlease.model.tasks import Start, Stop, Stopped
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

ASK_AGAIN_S = 0.5
LARGE_PART, OTHER_PARTS_S = 128, 3.0
"""Another scheduler's job of this many servers may be one part of a larger job. It is adopted only
once the rest have had this long to be registered, since the whole decides how it may be slowed."""
CANCEL_GRACE_S = 10.0
"""From SIGTERM to SIGKILL, as `docker stop` allows."""


@dataclass
class Proof:
    token: int
    challenge: int
    since: LeaseTime
    missing: set[int] = field(default_factory=set)
    asked_at: LeaseTime = LONG_AGO
    awaits_room: bool = False
    """Its stop has not been ordered, for want of room under the limit on a minute's fall."""


@dataclass(eq=False)
class InstanceReconciler:
    inventory: Inventory
    allocations: Allocations
    server_table: ServerTable
    grants: Grants
    copy_manager: CopyManager
    ramp: RampDesk
    decisions: Decisions
    clock: CalendarClock
    outbox: Outbox
    rng: Random

    def __post_init__(self) -> None:
        self._proofs: dict[int, Proof] = {}
        self.failures = Failures(
            self.allocations, self.copy_manager, self.decisions, self.clock, self.outbox
        )
        count = self.inventory.count
        self._sleepy: Mask = np.zeros(count, bool)
        self._owed: Mask = np.zeros(count, bool)
        self._asked_at = np.full(count, LONG_AGO)
        self._absent_since = np.full(count, NEVER)
        self._gone_token = np.zeros(count, np.uint32)

    def tick(
        self, snapshot: SiteSnapshot, sleepy: Mask | None = None, owed: Mask | None = None
    ) -> None:
        """`sleepy` servers are to be switched off for an event, which waits for no job's grace.

        A promise counts on those that are `owed`, so their stops wait for no turn either.
        """
        self._sleepy = self._sleepy if sleepy is None else sleepy
        self._owed = self._owed if owed is None else owed
        self._end_broken(snapshot)
        self.failures.tick(snapshot)
        if self.allocations.ledger.state.roll_call is None:  # Else the ledger may be what is wrong.
            self._stop_strays(snapshot)
        self._start(snapshot)
        for job in self.allocations.departing.values():
            if job.state == "stopping":
                self.stop(job, snapshot.now)

    def stopped(self, server: int, reply: Stopped, now: LeaseTime) -> None:
        job = self.allocations.job_on(server)
        if job is None or job.token != reply.token:
            return
        if reply.challenge == 0:
            self._break(job, f"its rank on {self.inventory.names[server]} vanished")
        elif (proof := self._proofs.get(job.number)) and proof.challenge == reply.challenge:
            proof.missing.discard(server)
            self._conclude(job, proof)

    def finished_early(self, server: int, token: int) -> None:
        """A checkpoint needs every rank, so the log cannot wait for one to learn of this."""
        job = self.allocations.job_on(server)
        if job is None or job.token != token:
            return
        if (rank := job.servers.index(self.inventory.names[server])) not in job.done_ranks:
            change = RankFinished(job.number, token, rank)
            self.decisions.decide(change, change)

    def switched_off(self, server: int) -> None:
        self._gone_token[server] = self.allocations.token[server]

    def unproved(self, job: JobRecord) -> set[int]:
        proof = self._proofs.get(job.number)
        return proof.missing if proof and job.state == "stopping" else set()

    def awaits_room(self, job: JobRecord) -> bool:
        proof = self._proofs.get(job.number)
        return bool(proof and proof.awaits_room and proof.asked_at == LONG_AGO)

    def stop(self, job: JobRecord, now: LeaseTime) -> None:
        proof = self._proofs.get(job.number)
        if proof is None or proof.token != job.token:
            servers = set(self.allocations.servers_of[job.number])
            proof = self._proofs[job.number] = Proof(
                job.token, self.rng.getrandbits(62) | 1, now, servers
            )
        if now - proof.asked_at < ASK_AGAIN_S or self._awaits_turn(job, proof, now):
            return
        proof.asked_at = now
        proof.missing -= {server for server in proof.missing if self._is_gone(server, job.token)}
        fresh = job.checkpoint if job.why in ("moved", "parked") else None
        acknowledged = fresh.number if fresh else 0
        gently = job.then == "cancelled" and not self._sleepy[list(proof.missing)].any()
        grace_s = CANCEL_GRACE_S if gently else 0.0
        stop = Stop(job.token, job.why, proof.challenge, acknowledged, grace_s)
        for server in proof.missing:
            self.grants.give(server, stop)
        self._conclude(job, proof)
        self._free(job, set(self.allocations.servers_of[job.number]) - proof.missing)

    def _awaits_turn(self, job: JobRecord, proof: Proof, now: LeaseTime) -> bool:
        """A cancel waits for room under a limit on a minute's fall, until its time limit."""
        servers = self.allocations.servers_of[job.number]
        if job.why != "done" or job.spec.external or proof.asked_at > LONG_AGO:
            return False
        # A booking may be counting on a time limit, or on these servers being switched off.
        has_time = self.clock.seconds(now) < self.allocations.ends_s[servers[0]]
        may_wait = job.then == "cancelled" and has_time and not self._owed[servers].any()
        proof.awaits_room = may_wait and (
            self._comes_down(servers, now) or not self.ramp.book.lets_go(servers)
        )
        return proof.awaits_room

    def _comes_down(self, servers: list[int], now: LeaseTime) -> bool:
        table, minute = self.server_table, self.ramp.book.minute
        if minute is None or (levels_w := minute.falls.next_levels_w(servers)) is None:
            return False
        at = np.array(servers)[lower := levels_w < table.cap_w[servers] - 1]
        table.order(at, levels_w[lower], table.run[at], now)
        return True

    def forget(self, job: JobRecord) -> None:
        self._proofs.pop(job.number, None)
        self.failures.forget(job)

    def _is_gone(self, server: int, token: int) -> bool:
        return bool(self._gone_token[server] == token or self.allocations.dead[server])

    def _conclude(self, job: JobRecord, proof: Proof) -> None:
        """A job that fails with no checkpoint in the log is over, and its shards are deleted."""
        if not (proof.missing or (job.then == "failed" and self.copy_manager.may_find_more(job))):
            self.decisions.decide(job.number, JobStopped(job.number, job.token))

    def _free(self, job: JobRecord, servers: set[int]) -> bool:
        """Another scheduler's job is never started again, so it can give up a server at a time."""
        allocations = self.allocations
        if not (job.spec.external and 0 < len(servers) < len(allocations.servers_of[job.number])):
            return False
        names = tuple(self.inventory.names[server] for server in sorted(servers))
        self.decisions.decide(job.number, ServersFreed(job.number, names))
        return True

    def _lose(self, job: JobRecord, server: int, how: str) -> None:
        """To end another scheduler's job would thaw it on the servers where it goes on."""
        if not self._free(job, {server}):
            self._break(job, f"{self.inventory.names[server]} {how}")

    def _jobs_on(self, servers: Mask) -> list[tuple[int, JobRecord]]:
        allocations = self.allocations
        pairs = (
            (server, allocations.job_on(server)) for server in np.flatnonzero(servers).tolist()
        )
        return [(server, job) for server, job in pairs if job is not None]

    def _break(self, job: JobRecord, note: str) -> None:
        if job.state not in ("running", "leaving"):
            return
        self.outbox.log("instance broken", job=job.id, token=job.token, why=note)
        change = JobStopping(job.number, job.token, "crashed", "queued", note)
        if job.spec.external:
            change = JobStopping(job.number, job.token, "done", "done", note)
        self.decisions.decide(job.number, change)

    def _end_broken(self, snapshot: SiteSnapshot) -> None:
        parts = snapshot.units.parts
        allocations = self.allocations
        live = (allocations.number > 0) & ~allocations.stopping
        for server, job in self._jobs_on(live & (self._gone_token == allocations.token)):
            self._lose(job, server, "lost power")
        for server, job in self._jobs_on(live & allocations.dead):
            # Another scheduler knows nothing of that, and uses a server that has come back.
            if not (job.spec.external and snapshot.responsive[server]):
                self._lose(job, server, "was declared dead")
        reporting = live & snapshot.current & snapshot.responsive
        self._end_failed(reporting & (snapshot.phase == Phase.FAILED.value), snapshot.now)
        done = reporting & (snapshot.phase == Phase.DONE.value)
        if done.any():
            for head in parts.heads[parts.tally(done) == parts.size].tolist():
                if ended := allocations.job_on(head):
                    done_now = JobStopping(ended.number, ended.token, "done", "done")
                    self.decisions.decide(ended.number, done_now)

    def _end_failed(self, failed: Mask, now: LeaseTime) -> None:
        for job in {job.number: job for _, job in self._jobs_on(failed)}.values():
            servers = [each for each in self.allocations.servers_of[job.number] if failed[each]]
            if not job.spec.external:
                self.failures.exited(job, servers, now)
            elif not self._free(job, set(servers)):
                self._break(job, f"its rank on {self.inventory.names[servers[0]]} has ended")

    def _due(self, servers: Mask, now: LeaseTime) -> Ints:
        at = np.flatnonzero(servers)
        return at[self._asked_at[at] < now - ASK_AGAIN_S]

    def _stop_strays(self, snapshot: SiteSnapshot) -> None:
        token = self.server_table.readings["token"]
        strays = self._due(snapshot.responsive & ~snapshot.current & (token != 0), snapshot.now)
        self._asked_at[strays] = snapshot.now
        for server in strays.tolist():
            self.grants.give(server, Stop(int(token[server]), "fenced", 1, 0))

    def _start(self, snapshot: SiteSnapshot) -> None:
        now = snapshot.now
        allocations, readings = self.allocations, self.server_table.readings
        absent = (allocations.number > 0) & snapshot.responsive & ~allocations.stopping
        absent &= readings["token"] == 0
        self._absent_since[~absent] = NEVER
        starts: list[tuple[int, Start]] = []
        for server in self._due(absent, now).tolist():
            if (job := allocations.job_on(server)) and (start := self._order(job, server, now)):
                starts.append((server, start))
        if not starts:
            return
        servers = np.array([server for server, _ in starts])
        reads = np.array([start.shard is not None for _, start in starts])
        count = self.ramp.claim(
            Cause.START, servers, self.inventory.checkpoint_w[servers] * reads, now
        )
        self._asked_at[servers[:count]] = now
        for server, start in starts[:count]:
            self.grants.give(server, start)

    def _order(self, job: JobRecord, server: int, now: LeaseTime) -> Start | None:
        site, servers = self.inventory.site, self.allocations.servers_of[job.number]
        rank, session = servers.index(server), int(self.server_table.readings["session"][server])
        # Within one boot a server remembers what it has launched, whatever becomes of its disk.
        if not (job.spec.external or (job.sessions and same_boot(job.sessions[rank], session))):
            # It may have run before the server lost power, so this token cannot start again.
            # Waiting for a second report rules out one that was overtaken on its way.
            self._absent_since[server] = min(self._absent_since[server], now)
            if self.server_table.readings["heard"][server] > self._absent_since[server]:
                self._break(job, f"{site.servers[server].name} came back without it")
            return None
        if job.spec.external and job.spec.servers >= LARGE_PART:
            self._absent_since[server] = min(self._absent_since[server], now)
            if now < self._absent_since[server] + OTHER_PARTS_S:
                return None
        hosts = tuple(site.servers[each].host for each in servers) if job.spec.command else ()
        place = session, job.token, job.number, job.id, job.spec, rank, hosts
        parts = self.allocations.parts_of(job.spec)
        start = Start(*place, rehearsal=job.rehearsal, secret=job.secret)
        start = replace(start, sliceable=not is_too_large_to_pulse(parts, site))
        start = replace(start, stoppable=may_freeze(parts, site), floor=speed_floor(job.spec, site))
        start = replace(start, owner=JobOwner(job.submitted_by, job.team))
        start = replace(start, done=rank in job.done_ranks)
        if (saved := job.checkpoint) is None:
            return start
        if not self.copy_manager.fenced(job, now):
            return None
        shard = saved.shards[rank]
        return replace(start, number=saved.number, shard=shard, progress_s=saved.progress_s)
