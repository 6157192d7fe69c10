"""Moves every limit at which Slurm would end a job that we slow, and names those that cannot move.

Those limits are the job's own, each other component's, its steps' and its reservation's end.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import NamedTuple

from wattlease.adapters.slurm import loans
from wattlease.adapters.slurm.holds import HoldSpan, is_hold
from wattlease.adapters.slurm.loans import Loan, UpcomingEvents
from wattlease.adapters.slurm.ports import (
    JobChange,
    JobStep,
    LogPort,
    Policy,
    QueueEntry,
    Slurm,
    SlurmError,
    SlurmSilentError,
)
from wattlease.adapters.slurm.view import SlurmView

CHANGES_PER_PASS = 100
REFUSALS = 3
"""After this many in a row, Slurm is taken to mean it."""
RETRY_S = 60.0
LEAVE_S = 3600.0
"""A job is taken out of its reservation no sooner before a booking, since that is not undone."""
LIFT_MIN = 300 * 24 * 60
"""Added to a step's limit during a loan. A step has no comment, so the sum is its own record."""
LIFTED = range(LIFT_MIN + 1, 360 * 24 * 60)
"""squeue prints no limit of over a year."""


class Change(NamedTuple):
    needed_by: float
    job: QueueEntry
    make: Callable[[], None]
    facts: dict[str, object]
    of_step: bool = False


def _is_budgeted(job: QueueEntry, policy: Policy) -> bool:
    return (
        job.qos in policy.budgeted_qos
        or job.account in policy.budgeted_accounts
        or not policy.budgeted_partitions.isdisjoint(job.partitions)
    )


def why_unlendable(job: QueueEntry, view: SlurmView) -> str | None:
    """As far as can be told before it starts."""
    if _is_budgeted(job, view.policy):
        return "a budget of minutes applies to it"
    return "its reservation would be purged" if _is_purged(job, view) else None


class TimeLimits:
    def __init__(self, slurm: Slurm, log: LogPort) -> None:
        self._slurm = slurm
        self._log = log
        self._refusals: Counter[str] = Counter()
        self._refused_at: dict[str, float] = {}
        self._fixed: set[str] = set()

    def spared(self, view: SlurmView) -> set[str]:
        """The jobs that cannot be slowed without slowing one whose end cannot be moved."""
        split = {step.job for step in view.steps if not step.name.isdecimal()}
        reasons = {job.id: self._why_fixed(job, job.id in split, view) for job in view.jobs}
        fixed = {id for id, why in reasons.items() if why}
        for id in fixed - self._fixed:
            self._log("cannot_lend", slurm_job=id, why=reasons[id])
        self._fixed = fixed
        tied = view.with_components([job for job in view.jobs if job.id in fixed])
        nodes = {node for job in view.jobs if job.id in tied for node in job.nodes}
        return {job.id for job in view.jobs if not nodes.isdisjoint(job.nodes)}

    def update(
        self,
        view: SlurmView,
        jobs: list[QueueEntry],
        slowed: Mapping[str, float],
        upcoming: UpcomingEvents,
    ) -> bool:
        """`slowed` says since when, by job id. True if anything was changed."""
        steps_of = defaultdict(list)
        for step in view.steps:
            steps_of[step.job].append(step)
        self._refusals = Counter({job.id: self._refusals[job.id] for job in jobs})
        self._refused_at = {
            id: at for id, at in self._refused_at.items() if view.now - at < RETRY_S
        }
        changes = [
            change
            for job in jobs
            if not (job.preempted or job.id in self._refused_at)
            for change in self._changes(job, steps_of[job.id], slowed.get(job.id), view, upcoming)
        ]
        changes.sort(key=lambda change: change.needed_by)
        for change in changes[:CHANGES_PER_PASS]:
            self._make(change, view.now)
        return bool(changes)

    def _why_fixed(self, job: QueueEntry, split_step: bool, view: SlurmView) -> str | None:
        causes = {
            "it has been preempted": job.preempted,
            "scontrol cannot address a heterogeneous step": split_step,
            "Slurm refuses the change": self._refusals[job.id] >= REFUSALS,
        }
        return next((why for why, applies in causes.items() if applies), why_unlendable(job, view))

    def _changes(
        self,
        job: QueueEntry,
        steps: list[JobStep],
        slowed_since: float | None,
        view: SlurmView,
        upcoming: UpcomingEvents,
    ) -> Iterator[Change]:
        noted = loans.loan_of(job)
        ends_at = min(job.ends_at - 60 * loans.lent_min(job), view.evicted_at(job))
        loan = loans.as_it_stands(noted, ends_at, upcoming)
        wanted = loans.wanted_loan(loan, HoldSpan(job.started_at, ends_at), slowed_since, upcoming)
        if wanted and wanted.began > view.now + LEAVE_S and _must_leave(job, wanted, view):
            wanted = None
        going_on = None if _is_settled(loan, wanted) else wanted
        of_steps = list(self._step_changes(job, steps, loan, going_on, view.now)) if loan else []
        yield from of_steps
        if going_on is None and of_steps:
            return  # The note has to outlast the last lifted step.
        unlimited = job.limit_min is None and math.isinf(ends_at) and not steps
        if (change := _job_change(job, loan, wanted, view)) and (noted or not unlimited):
            needed_by = min([job.ends_at, view.evicted_at(job), *map(_step_end, steps)])
            facts: dict[str, object] = {"from_min": job.limit_min, "to_min": change.limit_min}
            yield Change(needed_by, job, partial(self._slurm.change_job, job, change), facts)

    def _step_changes(
        self, job: QueueEntry, steps: list[JobStep], loan: Loan, wanted: Loan | None, now: float
    ) -> Iterator[Change]:
        for step in filter(lambda step: step.name.isdecimal(), steps):
            lifted = step.limit_min in LIFTED
            own_min = step.limit_min - LIFT_MIN * lifted
            own_end = step.started_at + 60 * own_min
            if wanted is None or (wanted.early and own_end <= max(now, wanted.began)):
                limit_min = own_min + loan.earned_min(step.started_at, now) * lifted
            else:
                limit_min = own_min + LIFT_MIN * (own_min + LIFT_MIN in LIFTED)
            if limit_min != step.limit_min:
                facts = {"step": step.name, "from_min": step.limit_min, "to_min": limit_min}
                make = partial(self._slurm.limit_step, step, limit_min)
                yield Change(_step_end(step), job, make, facts, of_step=True)

    def _make(self, change: Change, now: float) -> None:
        id = change.job.id
        try:
            change.make()
        except SlurmSilentError:
            raise
        except SlurmError as error:  # It may have just ended, as steps often have.
            self._refusals[id] += not change.of_step
            if self._refusals[id] >= REFUSALS:
                self._refused_at[id] = now
            self._log("limit_not_set", slurm_job=id, why=str(error))
        else:
            del self._refusals[id]
            self._log("limit_set", slurm_job=id, **change.facts)


def _is_settled(loan: Loan | None, wanted: Loan | None) -> bool:
    """Whether the job now keeps what it has earned. A loan for the next booking may follow."""
    return loan is not None and (wanted is None or (wanted.early and not loan.early))


def _step_end(step: JobStep) -> float:
    return step.started_at + 60 * step.limit_min


def _is_purged(job: QueueEntry, view: SlurmView) -> bool:
    """Whether its reservation ends it, and would go if its last job were taken out."""
    reservation = view.reservation_named.get(job.reservation)
    purged = reservation is not None and "PURGE_COMP" in reservation.flags
    return purged and math.isfinite(view.evicted_at(job))


def _must_leave(job: QueueEntry, wanted: Loan | None, view: SlurmView) -> bool:
    """Whether its reservation would end before the time that it is lent does."""
    evicted_at = view.evicted_at(job)
    if wanted is None or math.isinf(evicted_at) or _is_purged(job, view):
        return False
    return evicted_at <= job.ends_at + 60 * (wanted.minutes - loans.lent_min(job))


def _job_change(
    job: QueueEntry, loan: Loan | None, wanted: Loan | None, view: SlurmView
) -> JobChange | None:
    lent_min = loans.lent_min(job)
    own_min, reservation = job.limit_s / 60 - lent_min, None
    if _must_leave(job, wanted, view):
        own_min = min(own_min, math.ceil((view.evicted_at(job) - job.started_at) / 60))
        # Some partitions take no job without a reservation, and a hold ends none.
        holds = (each for each in view.reservations if is_hold(each) and each.ends_at > view.now)
        reservation = next((hold.name for hold in holds), "")
    added_min = wanted.minutes if wanted else 0
    if loan and _is_settled(loan, wanted):
        added_min += min(lent_min, loan.earned_min(job.started_at, view.now))
    total_min = max(1, job.least_limit_min, own_min + added_min)
    if loan and math.isfinite(total_min) and (notice := loan.notice_min(own_min)):
        warned_min = math.ceil((view.now - job.started_at) / 60 + notice)
        total_min = max(total_min, min(warned_min, own_min + lent_min))
    limit_min = int(total_min) if math.isfinite(total_min) else None
    comment = loans.noted(job, wanted, limit_min)
    if comment == job.admin_comment and reservation is None:
        return None
    return JobChange(comment, limit_min, reservation)
