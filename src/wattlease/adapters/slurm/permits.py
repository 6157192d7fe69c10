"""The last gate before a job runs, for the starts that no hold stops.

Those are the ones between an event's acceptance and its hold, and those in a reservation that
overrides ours. `deploy/wattlease-slurm-prolog` keeps each job waiting until the time that we note.
"""

import re

from wattlease.adapters.common.ports import HoldSpan, LogPort
from wattlease.adapters.slurm.grants import StartGrants
from wattlease.adapters.slurm.holds import LINGER_S
from wattlease.adapters.slurm.limits import TimeLimits
from wattlease.adapters.slurm.parsing import PROLOG_S
from wattlease.adapters.slurm.ports import (
    JobChange,
    QueueEntry,
    Slurm,
    SlurmError,
    SlurmSilentError,
)
from wattlease.adapters.slurm.view import SlurmView

PERMITS_PER_PASS = 100
PERMIT_LIFE_S = PROLOG_S - 60
"""Holds allow for a prolog of `PROLOG_S`. A job that takes longer to start is judged again."""

_NOTE = re.compile(r" ?wattlease-start=(\d+):(\d+)")


def _not_before(job: QueueEntry) -> float | None:
    """None too for the note of an earlier run, which a requeued job still has."""
    found = _NOTE.search(job.admin_comment)
    return float(found[2]) if found and int(found[1]) == int(job.started_at) else None


def is_kept_waiting(job: QueueEntry, now: float) -> bool:
    return job.state == "CONFIGURING" and now < (_not_before(job) or 0)


class Permits:
    def __init__(self, slurm: Slurm, grants: StartGrants, limits: TimeLimits, log: LogPort) -> None:
        self._slurm = slurm
        self._grants = grants
        self._limits = limits
        self._log = log
        self._lendable: dict[str, bool] = {}

    def give(
        self, view: SlurmView, ours: list[QueueEntry], spans: list[HoldSpan]
    ) -> dict[str, JobChange]:
        """`spans` must be the answer to a report of this view. Gives the changes, by job id."""
        now, on_site, changes = view.now, {job.id for job in ours}, {}
        starting = [job for job in view.jobs + view.waiting if job.state == "CONFIGURING"]
        self._lendable = {x.id: self._lendable[x.id] for x in starting if x.id in self._lendable}
        verdicts = []
        for job in starting if view.policy.has_our_prolog else ():
            old = _not_before(job)
            if old is None or not 0 <= now - old < PERMIT_LIFE_S:
                judged = job.id in on_site or job in view.waiting
                new = self._judge(job, spans, view) if judged else now
                if old is None or abs(new - old) > LINGER_S / 2 or new == now:
                    verdicts.append((int(new), job))
        # A job that gets no word starts in the end, so those that must wait come first.
        for not_before, job in sorted(verdicts, key=lambda it: -it[0])[:PERMITS_PER_PASS]:
            note = f"wattlease-start={int(job.started_at)}:{not_before}"
            change = JobChange(f"{_NOTE.sub('', job.admin_comment)} {note}".lstrip())
            try:
                self._slurm.change_job(job, change)
            except SlurmSilentError:
                raise
            except SlurmError:  # It may have been cancelled, or be one of scrontab's.
                continue
            changes[job.id] = change
            if not_before > now:
                self._log("start_stopped", slurm_job=job.id, for_s=round(not_before - now))
        return changes

    def _judge(self, job: QueueEntry, spans: list[HoldSpan], view: SlurmView) -> float:
        """When it may start, if no adapter says otherwise."""
        now, for_s = view.now, view.policy.longest_run_s(job)
        reached = [span for span in spans if span.since < now + for_s]
        if not reached or self._is_granted(job, view):
            return now
        return max(span.until for span in reached) + LINGER_S

    def _is_granted(self, job: QueueEntry, view: SlurmView) -> bool:
        """A grant that counted on slowing it is void if Slurm will not raise its limit."""
        grants = self._grants
        if grants.was_granted(job, at_full_speed=True):
            return True
        if job.id not in self._lendable:
            self._lendable[job.id] = self._limits.would_take_a_loan(job)
        if self._lendable[job.id]:
            return grants.was_granted(job) or grants.may_start(job, view)
        return grants.may_start(job, view, at_full_speed=True)
