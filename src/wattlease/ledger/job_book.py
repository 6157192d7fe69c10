"""The jobs in a site's ledger: the life of each, and the indexes that find them."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime

import msgspec

from wattlease.ledger import entries
from wattlease.ledger.event_book import EventBook
from wattlease.ledger.memory import MEMORY_FROM_FORMAT
from wattlease.ledger.records import JobRecord, State
from wattlease.ledger.teams import charge_teams
from wattlease.model import packing
from wattlease.model.copies import Relocation
from wattlease.model.failures import KEPT_FOR, MOST_FAILURES
from wattlease.model.jobs import JobSpec, Manifest
from wattlease.model.teams import DEFAULT_TEAM
from wattlease.model.views import JobState
from wattlease.replication.audit import THE_CLUSTER, Audit

KEPT_FINISHED_JOBS = 20_000
KEPT_FINISHED_SPEC_BYTES = 16 << 20
BATCH = 1.1
"""Finished jobs are forgotten once they pass a limit by this factor."""
WENT_BACK_FROM_FORMAT = 6
SAME_DUMP_FROM_FORMAT = 6


def is_next_revision(old: JobSpec, new: JobSpec) -> bool:
    follows = old.tenants and new.tenants and new.tenants.revision == old.tenants.revision + 1
    return bool(follows) and old.can_become(new)


def _spec_bytes(job: JobRecord) -> int:
    """As earlier releases count it, so that every reader of a log forgets the same jobs."""
    fields = msgspec.to_builtins(job.spec)
    if job.spec.pause == "never":
        del fields["pause"]
    if job.spec.on_exit:
        fields["on_exit"] = {"signal": None, "stop_file": None} | fields["on_exit"]
    return len(msgspec.msgpack.encode(fields))


def _holds_same_dump(job: JobRecord, manifest: Manifest) -> bool:
    """Another copy of the last checkpoint's files shows no success, and is no new generation.

    An unmodified program's ranks repeat their last figure unless the check's number has grown.
    """
    last = job.checkpoint
    return bool(last and job.spec.checkpoint == "exit" and manifest.progress_s == last.progress_s)


def _fits(job: JobRecord, servers: tuple[str, ...], listed: packing.Contents) -> bool:
    return job.spec.workload in listed.workloads and listed.servers.issuperset(servers)


class JobBook:
    """Each method that applies an entry returns the jobs that it changed."""

    def __init__(self, state: State, events: EventBook, audit: Audit) -> None:
        self.state, self._events, self._audit = state, events, audit
        jobs = state.jobs.values()
        self.job_named = {job.id: job for job in jobs}
        self.job_on = {name: job for job in jobs if job.placed for name in job.servers}
        self.job_counts: Counter[JobState] = Counter(job.state for job in jobs)
        self._forgets = True
        self.spec_bytes = sum(_spec_bytes(job) for job in jobs if not job.over)
        """The size of the unfinished jobs' descriptions."""
        self._finished_spec_bytes = sum(_spec_bytes(job) for job in jobs if job.over)
        self.listed = packing.contents(state.inventory.packed) if state.inventory else None
        """The servers and workloads of the logged inventory."""

    def all_fit(self, listed: packing.Contents) -> bool:
        """Whether another inventory has the servers and the workload of each placed job."""
        return all(
            _fits(job, job.servers, listed) for job in self.state.jobs.values() if job.placed
        )

    def advance(self, number: int, record: entries.Record) -> list[JobRecord]:
        job = self.state.jobs.get(number)
        if job is None or not self._step(job, record.change, record):
            return []
        if job.over:
            self._retire(job, record)
        return [job]

    def lend(self, number: int, lost_s: float) -> JobRecord | None:
        job = self.state.jobs.get(number)
        if job is None or not job.placed or not job.spec.time_limit_s:
            return None
        job.lent_s += lost_s
        return job

    def charge(self, lost_s: dict[int, float], at: datetime) -> dict[str, float]:
        """Add to what these jobs, and their teams, have lost. Gives each team's server-seconds."""
        by_team_s: defaultdict[str, float] = defaultdict(float)
        for number, more_s in lost_s.items():
            if job := self.state.jobs.get(number):
                job.lost_s += more_s
                by_team_s[job.team] += more_s * job.spec.servers
        charge_teams(self.state.teams, by_team_s, at)
        return by_team_s

    def count_time(self, counted: entries.TimeCounted) -> list[JobRecord]:
        self.state.counted_s, changed = counted.counted_s, []
        for left in counted.jobs:
            if (job := self.state.jobs.get(left.job)) and job.placed and job.token == left.token:
                job.left_s, job.left_at_s = left.left_s, left.at_s
                changed.append(job)
        return changed

    def submit(self, submitted: entries.JobSubmitted, record: entries.Record) -> list[JobRecord]:
        if submitted.id in self.job_named:
            return []
        self.state.last_job += 1
        job = JobRecord(submitted.id, self.state.last_job, submitted.spec, record.actor)
        job.servers, job.team = submitted.servers, submitted.team or DEFAULT_TEAM
        self._add(job)
        if not job.spec.external:  # Its own scheduler keeps that record.
            self._audit(record, "job submitted", job.id)
        return [job]

    def hand_over(self, number: int) -> list[JobRecord]:
        """To those who follow the ledger's jobs, it is as if it had been cancelled."""
        job = self.state.jobs.get(number)
        if job is None or job.state != "queued" or job.token:
            return []
        del self.state.jobs[number], self.job_named[job.id]
        self.job_counts[job.state] -= 1
        self.spec_bytes -= _spec_bytes(job)
        job.state = "cancelled"
        return [job]

    def _add(self, job: JobRecord) -> None:
        self.state.jobs[job.number] = self.job_named[job.id] = job
        self.job_counts[job.state] += 1
        self.spec_bytes += _spec_bytes(job)

    def _found(self, found: entries.InstanceFound | entries.JobFound) -> JobRecord:
        name = f"{found.id}.{found.job}" if found.id in self.job_named else found.id
        return JobRecord(name, found.job, found.spec)

    def recover(self, found: entries.JobFound, record: entries.Record) -> list[JobRecord]:
        job = self._found(found)
        fits = not self.listed or _fits(job, (), self.listed)
        if job.number in self.state.jobs or not (self.state.roll_call and fits):
            return []
        job.submitted_by, job.team = found.submitted_by, found.team
        self._add(job)
        self._audit(msgspec.structs.replace(record, actor=THE_CLUSTER), "job found", job.id)
        return [job]

    def adopt(self, found: entries.InstanceFound, record: entries.Record) -> list[JobRecord]:
        state = self.state
        job = state.jobs.get(found.job) or self._found(found)
        waits = job.state in ("queued", "parked") and job.token < found.token
        if not (state.roll_call and waits and self._can_place(job, found.servers)):
            return []
        if job.number not in state.jobs:
            if found.owner:
                job.submitted_by, job.team = found.owner.submitted_by, found.owner.team
            self._add(job)
        state.last_token = max(state.last_token, found.token)
        self._occupy(job, found.token, found.servers, (), record)
        job.note = ""
        job.done_ranks = tuple(sorted({*job.done_ranks, *found.done_ranks}))
        if found.is_never_told:
            job.rehearsal = "failed"
        if found.began_with:
            state.roll_call.began_with[job.number] = found.began_with
        if len(found.servers) < job.spec.servers:
            job.why, job.then, job.note = "crashed", "queued", "some of its ranks were not found"
            self._enter(job, "stopping")
        self._audit(msgspec.structs.replace(record, actor=THE_CLUSTER), "job adopted", job.id)
        return [job]

    def _step(self, job: JobRecord, change: entries.Change, record: entries.Record) -> bool:
        """The life of a job, as one state machine keyed by job and token."""
        match change, job.state:
            case entries.JobPlaced(token=job.token) as placed, "queued" | "parked":
                return self._place(job, placed, record)
            case entries.JobLeaving(token=job.token) as leaving, "running":
                job.why, job.hall = leaving.why, leaving.hall
                job.then = "parked" if leaving.why == "parked" else "queued"
                self._enter(job, "leaving")
                self._audit(record, "job moved", job.id)
            case entries.JobStaying(token=job.token), "leaving":
                job.hall = None
                self._enter(job, "running")
            case entries.JobCheckpointed() as saved, "running" | "leaving":
                return self._checkpoint(job, saved, record)
            case entries.CheckpointAsked(), _ if not job.finished:
                job.asks += 1
                self._audit(record, "checkpoint asked", job.id)
            case entries.SavesFailing(token=job.token), "running" | "leaving":
                job.saves_fail = True
            case entries.WentBack(token=job.token), "running" | "leaving" | "stopping":
                self._note_loss(job, change.why, record)
            case entries.RankFinished(token=job.token), _ if not job.over:
                job.done_ranks = tuple(sorted({*job.done_ranks, change.rank}))
            case entries.Rehearsed(token=job.token), "running" | "leaving" | "stopping":
                job.rehearsal = "passed" if change.passed and not job.is_never_told else "failed"
                if job.state == "leaving" and job.is_never_told:
                    job.hall = None
                    self._enter(job, "running")
            case entries.CheckpointFound(manifest=manifest), _ if not job.over:
                if job.checkpoint and job.checkpoint.number >= manifest.number:
                    return False
                self._keep_checkpoint(job, manifest, record)
            case entries.JobStopping(token=job.token) as stopping, "running" | "leaving":
                self._stop(job, stopping, record)
            case entries.JobStopped(token=job.token), "stopping":
                self._vacate(job.servers, record)
                if job.then == "failed" and job.checkpoint:
                    job.kept_until = record.at + KEPT_FOR
                self._enter(job, job.then)
            case entries.JobWrittenOff(token=job.token) as written_off, "queued" | "parked":
                job.kept_until = None if written_off.sure else record.at + KEPT_FOR
                job.note = (
                    "it had failed, or was taken to have finished, before the log was restored"
                    if written_off.finished
                    else "its checkpoint is gone, so it probably ended before the log was restored"
                )
                self._enter(job, "failed")
            case entries.JobRestarted(token=job.token) as again, "failed" | "done" if not job.over:
                if again.previous and job.previous:
                    job.checkpoint, job.previous = job.previous, job.checkpoint
                job.failures, job.failed_on, job.kept_until, job.note = 0, (), None, ""
                job.why, job.restarts = "crashed", job.restarts + 1
                self._enter(job, "queued")
                self._audit(record, "job restarted", job.id)
            case entries.CheckpointExpired(token=job.token), "failed" | "done" if not job.over:
                job.checkpoint = job.previous = job.kept_until = None
            case entries.JobCancelled(), _ if not job.over:
                job.kept_until = None
                job.why, job.then, job.note = "done", "cancelled", f"cancelled by {record.actor}"
                self._enter(job, "stopping" if job.placed else "cancelled")
                self._audit(record, "job cancelled", job.id)
            case entries.ServersFreed() as freed, "running" | "stopping":
                return self._free(job, set(freed.servers), record)
            case entries.JobAmended() as amended, "queued" | "running":
                return self._amend(job, amended.spec, amended.team)
            case entries.JobFinished(), "queued" | "running":
                job.why = job.then = "done"
                self._enter(job, "stopping" if job.placed else "done")
            case _:
                return False
        return True

    def _amend(self, job: JobRecord, spec: JobSpec, team: str | None) -> bool:
        if not is_next_revision(job.spec, spec):
            return False
        if self.listed and not _fits(JobRecord(job.id, job.number, spec), job.servers, self.listed):
            return False
        self.spec_bytes -= _spec_bytes(job)
        job.spec, job.team = spec, team or job.team
        self.spec_bytes += _spec_bytes(job)
        return True

    def _free(self, job: JobRecord, freed: set[str], record: entries.Record) -> bool:
        kept = tuple(name for name in job.servers if name not in freed)
        if not job.spec.external or len(kept) in (0, len(job.servers)):
            return False
        self._vacate(tuple(name for name in job.servers if name in freed), record)
        job.servers, job.sessions = kept, ()
        return True

    def _vacate(self, servers: tuple[str, ...], record: entries.Record) -> None:
        for name in servers:
            del self.job_on[name]
        if record.format >= MEMORY_FROM_FORMAT:
            self.state.memory.vacate(servers, record.at)

    def _stop(self, job: JobRecord, stopping: entries.JobStopping, record: entries.Record) -> None:
        job.failures += stopping.failed
        job.why, job.then, job.note, job.hall = stopping.why, stopping.then, stopping.note, None
        if stopping.failure:
            job.failed_on = (*job.failed_on, stopping.failure)[-MOST_FAILURES:]
        if stopping.inferred and job.checkpoint:
            job.kept_until = record.at + KEPT_FOR
        job.restarts += job.then == "queued"
        if job.then == "queued" and job.why not in ("moved", "parked"):
            self._note_loss(job, job.note or f"its instance was {job.why}", record)
        self._enter(job, "stopping")

    def _note_loss(self, job: JobRecord, why: str, record: entries.Record) -> None:
        if record.format >= WENT_BACK_FROM_FORMAT:
            job.went_back, job.went_back_at = why, record.at

    def _enter(self, job: JobRecord, state: JobState) -> None:
        self.job_counts[job.state] -= 1
        self.job_counts[state] += 1
        job.state = state
        if job.finished and job.kept_until is None:
            job.checkpoint = job.previous = None
            job.done_ranks = ()
        if job.finished:
            job.asks = 0
            job.failed_on = job.failed_on[-1:] if state == "failed" else ()

    def _retire(self, job: JobRecord, record: entries.Record) -> None:
        finished, size = self.state.finished_jobs, _spec_bytes(job)
        self.spec_bytes -= size
        self._finished_spec_bytes += size
        finished.append(job.number)
        if self._forgets:
            self.forget_jobs(KEPT_FINISHED_SPEC_BYTES)

    @contextmanager
    def forgetting_nothing(self) -> Iterator[None]:
        """For a migration, which has a rule of its own."""
        self._forgets = False
        try:
            yield
        finally:
            self._forgets = True

    def forget_jobs(self, most_bytes: float) -> None:
        finished, count = self.state.finished_jobs, 0

        def over(factor: float) -> bool:
            too_many = len(finished) - count > factor * KEPT_FINISHED_JOBS
            return too_many or self._finished_spec_bytes > factor * most_bytes

        if not over(BATCH):
            return
        costed = [event for event in self._events.traced() if event.lost_s]
        while over(1.0):
            old = self.state.jobs.pop(finished[count])
            for event in (event for event in costed if old.number in event.lost_s):
                event.forgotten_jobs[old.number] = old.cost_terms
            del self.job_named[old.id]
            self.job_counts[old.state] -= 1
            self._finished_spec_bytes -= _spec_bytes(old)
            count += 1
        del finished[:count]

    def _place(self, job: JobRecord, placed: entries.JobPlaced, record: entries.Record) -> bool:
        state = self.state
        if state.awaits_roll_call(job) or not self._can_place(job, placed.servers):
            return False
        state.last_token += 1
        self._occupy(job, state.last_token, placed.servers, placed.sessions, record)
        job.secret = placed.secret
        return True

    def _can_place(self, job: JobRecord, servers: tuple[str, ...]) -> bool:
        if any(name in self.job_on or name in self.state.asleep for name in servers):
            return False
        return not self.listed or _fits(job, servers, self.listed)

    def _occupy(
        self,
        job: JobRecord,
        token: int,
        servers: tuple[str, ...],
        sessions: tuple[int, ...],
        record: entries.Record,
    ) -> None:
        job.saves_fail = False
        job.token, job.servers, job.sessions = token, servers, sessions
        job.checkpoint_at, job.started_at, job.hall, job.lent_s = record.at, record.at, None, 0.0
        job.left_s, job.left_at_s = job.spec.time_limit_s, None
        self.job_on.update(dict.fromkeys(job.servers, job))
        self._enter(job, "running")

    def _checkpoint(
        self, job: JobRecord, saved: entries.JobCheckpointed, record: entries.Record
    ) -> bool:
        manifest, last = saved.manifest, job.checkpoint
        if not self._is_current(job, manifest.token) or (last and last.number >= manifest.number):
            return False
        if record.format >= SAME_DUMP_FROM_FORMAT and _holds_same_dump(job, manifest):
            job.checkpoint = manifest
        else:
            self._keep_checkpoint(job, manifest, record)
            job.failures, job.failed_on = 0, ()
        job.checkpoint_at, job.saves_fail = record.at, False
        job.asks = max(job.asks - saved.asks, 0)
        if saved.held and job.state == "leaving":
            self._enter(job, "stopping")
        return True

    def _keep_checkpoint(self, job: JobRecord, manifest: Manifest, record: entries.Record) -> None:
        if job.spec.checkpoint == "exit":
            job.previous = job.checkpoint
        job.checkpoint = manifest

    def _is_current(self, job: JobRecord, token: int) -> bool:
        return token == job.token

    def relocate(self, move: Relocation) -> JobRecord | None:
        job = self.state.jobs.get(move.key.job)
        if job is None or job.checkpoint is None or job.checkpoint.number != move.key.number:
            return None
        shards = list(job.checkpoint.shards)
        shards[move.key.rank] = msgspec.structs.replace(shards[move.key.rank], stores=move.stores)
        job.checkpoint = msgspec.structs.replace(job.checkpoint, shards=tuple(shards))
        return job
