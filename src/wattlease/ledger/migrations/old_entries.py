"""Entries of formats 1 to 3, given the effect that they had in the release that logged them.

Each is applied by today's rules, and corrected where those differ. This must never change.
"""

from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from wattlease.ledger import entries
from wattlease.ledger.job_book import JobBook
from wattlease.ledger.migrations.verdicts import Format2Judge
from wattlease.ledger.records import EventRecord, JobRecord, State
from wattlease.model.formats import FIRST_ROLLING_FORMAT
from wattlease.model.packing import Contents
from wattlease.replication.audit import Audit

LAST_CORRECTED_FORMAT = 3
"""Where a rule has changed since, the ledger itself looks at the entry's format."""
MAX_FAILURES = 3
"""Before format 3 the ledger itself failed a job, at this many. Now the leader decides."""


def migrate_snapshot(state: State) -> None:
    if state.format == 1:  # It has no such list.
        state.finished_jobs = [job.number for job in state.jobs.values() if job.over]
    state.format = FIRST_ROLLING_FORMAT


class OldEntries:
    def __init__(
        self, jobs: JobBook, apply_today: Callable[[entries.Record], list[JobRecord]], audit: Audit
    ) -> None:
        self._jobs, self._apply_today, self._audit = jobs, apply_today, audit
        self._state = jobs.state

    def apply(self, record: entries.Record) -> list[JobRecord]:
        """Returns the jobs that it changed."""
        change = record.change
        if isinstance(change, entries.EventAmended) and change.start <= record.at:
            return self._amend_begun_event(change, record)
        apply = {1: self._from_format_1, 2: self._from_format_2, 3: self._from_format_3}
        return apply[record.format](record)

    def _amend_begun_event(
        self, change: entries.EventAmended, record: entries.Record
    ) -> list[JobRecord]:
        """It kept its fall in load, even if its start was moved."""
        event = self._state.events.get(change.id)
        fallen_w = event.fallen_w if event else None
        changed = self._apply_today(record)
        if event:
            event.fallen_w = fallen_w
        return changed

    def _from_format_3(self, record: entries.Record) -> list[JobRecord]:
        changed = self._apply_today(record)
        for job in changed:
            job.previous = None  # The stores kept only the newest checkpoint.
        return changed

    def _from_format_2(self, record: entries.Record) -> list[JobRecord]:
        change, jobs = record.change, self._state.jobs
        if isinstance(change, entries.JobStopping) and (job := jobs.get(change.job)):
            then = "failed" if job.failures + change.failed >= MAX_FAILURES else change.then
            record = replace(record, change=replace(change, then=then, failure=None))
        changed = self._from_format_3(record)
        for job in changed:
            job.left_s = None  # Time limits were counted from the job's start.
            if isinstance(change, entries.JobStopped) and job.state == "failed":
                # The stores deleted a failed job's checkpoint at once.
                expired = entries.CheckpointExpired(job.number, job.token)
                self._apply_today(replace(record, change=expired))
        return changed

    def _from_format_1(self, record: entries.Record) -> list[JobRecord]:
        jobs = self._jobs
        self._audit_repeat(record)
        # Forget what its writer forgot, since its later entries may use those ids again.
        with jobs.forgetting_nothing():
            changed = self._from_format_2(record)
        for job in changed:
            if isinstance(record.change, entries.JobSubmitted) and job.spec.external:
                self._audit(record, "job submitted", job.id)
            if job.over:
                self._state.finished_jobs.sort()
                jobs.forget_jobs(most_bytes=inf)
        return changed

    def _audit_repeat(self, record: entries.Record) -> None:
        """Format 1 also recorded an order for what was so already."""
        match change := record.change:
            case entries.ServiceChanged() if (
                self._state.service.get(change.server) == change.service
            ):
                self._audit(record, f"server {change.service or 'back in service'}", change.server)
            case entries.JobCancelled() if job := self._state.jobs.get(change.job):
                if (job.state, job.then) == ("stopping", "cancelled"):
                    self._jobs.advance(job.number, record)


def kept_its_timings(record: entries.Record, old: Contents, new: Contents) -> bool:
    """Whether this change of the meters' rated lag left the caps' timings as they were."""
    return record.format < 6 or (record.format == 6 and old.workloads.isdisjoint(new.workloads))


def judge_as_format_2(event: EventRecord | None, watched: entries.EventWatched) -> None:
    """For samples that come with no judgement of the leader's. Call it before they are added."""
    if event is None:
        return
    event.traced_from = event.traced_from or watched.origin
    judge, newest_s = Format2Judge(event, watched), -inf
    if event.points:
        newest_s = event.points[-1].offset_s
    for point in watched.points:
        if point.offset_s > newest_s:
            newest_s = point.offset_s
            judge.take(point)
    if watched.closed:
        judge.conclude()
