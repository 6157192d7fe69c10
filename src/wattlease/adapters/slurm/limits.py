"""Gives Slurm's jobs the time that they have lost, and names those that can be given none.

Slurm itself lets a job run for some minutes of overtime past its limit. So no loan has to come in
time: one that an adapter's death delays is made by the next adapter. An event can outlast that
overtime, so with no adapter at all, `deploy/wattlease-slurm-prolog` lends for it.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.adapters.common.lost_time import LEAST_OVERTIME_S, Debt, LostTime
from wattlease.adapters.common.ports import LogPort
from wattlease.adapters.slurm.holds import is_hold, make_refuge
from wattlease.adapters.slurm.notes import LoanNote, note_of, with_note
from wattlease.adapters.slurm.ports import (
    YEAR_MIN,
    JobChange,
    JobStep,
    Policy,
    QueueEntry,
    Slurm,
    SlurmError,
    SlurmSilentError,
    nodes_of,
)
from wattlease.adapters.slurm.steps import Overruns, own_end, step_requests
from wattlease.adapters.slurm.view import SlurmView

CHANGES_PER_PASS = 100
REFUSALS = 3
"""After this many in a row, Slurm is taken to mean it."""
RETRY_S = 60.0
LEAST_KILL_WAIT_S = 120
"""At a quarter of its speed, a job that is told to end then has Slurm's default of 30 s to save."""


class Change(NamedTuple):
    needed_by: float
    job: QueueEntry
    of_steps: list[Callable[[], None]]
    of_job: list[JobChange]
    note: LoanNote
    overrun_min: int


def why_unlendable(job: QueueEntry, view: SlurmView) -> str | None:
    """As far as can be told before it starts."""
    policy, least_min = view.policy, int(LEAST_OVERTIME_S / 60)
    reservation, evicted = view.reservation_named.get(job.reservation), _is_evicted(job, view)
    causes = {
        "its record cannot be read": job.unreadable,
        "a budget of minutes applies to it": _is_budgeted(job, policy),
        "WaitTime is set": policy.kills_stragglers,
        "it uses srun --wait": view.kills_stragglers(job),
        "its reservation would be purged": (
            evicted and reservation is not None and "PURGE_COMP" in reservation.flags
        ),
        f"OverTimeLimit is under {least_min} minutes": (
            (job.limit_min or evicted) and policy.overtime_of(job) < LEAST_OVERTIME_S
        ),
        f"ResvOverRun is under {least_min} minutes": (
            evicted and policy.reservation_overrun_s < LEAST_OVERTIME_S
        ),
        "it is in a reservation, and ResvEpilog is not wattlease-slurm-prolog": (
            evicted and not policy.has_our_epilog
        ),
        f"KillWait is under {LEAST_KILL_WAIT_S} seconds": policy.kill_wait_s < LEAST_KILL_WAIT_S,
    }
    return next((why for why, applies in causes.items() if applies), None)


class TimeLimits:
    def __init__(self, slurm: Slurm, lost: LostTime, log: LogPort) -> None:
        self._slurm = slurm
        self._lost = lost
        self._log = log
        self._refusals: Counter[str] = Counter()
        self._refused_at: dict[str, float] = {}
        self._fixed: set[str] = set()
        self._fixed_in: tuple[SlurmView, set[str]] | None = None
        self._overruns = Overruns()
        self._noted: dict[str, LoanNote] = {}
        """By job id, with the changes of this pass."""
        self._erased: set[str] = set()

    def with_notes(self, view: SlurmView) -> SlurmView:
        """With those that an administrator has written over. `update` writes them again."""
        bare = (job for job in view.jobs if job.id in self._noted and not note_of(job))
        changes = {job.id: JobChange(with_note(job, self._noted[job.id])) for job in bare}
        self._erased = set(changes)
        return view.after(changes)

    def spared(self, view: SlurmView) -> set[str]:
        """The jobs that cannot be slowed without slowing one whose end cannot be moved."""
        nodes = self.fixed_nodes(view)
        return {job.id for job in view.jobs if not nodes.isdisjoint(job.nodes)}

    def fixed_nodes(self, view: SlurmView) -> set[str]:
        """Those of the jobs whose ends cannot be moved, and of their other components."""
        if self._fixed_in is None or self._fixed_in[0] is not view:
            reasons = {job.id: self._why_fixed(job, view) for job in view.jobs}
            fixed = {id for id, why in reasons.items() if why}
            for id in fixed - self._fixed:
                self._log("cannot_lend", slurm_job=id, why=reasons[id])
            self._fixed = fixed
            tied = view.with_components([job for job in view.jobs if job.id in fixed])
            self._fixed_in = view, nodes_of(job for job in view.jobs if job.id in tied)
        return self._fixed_in[1]

    def untried(self, view: SlurmView, jobs: list[QueueEntry]) -> set[str]:
        """Those of which it is not yet known whether Slurm would take a loan."""
        waiting = [
            job
            for job in jobs
            if _has_end(job, view) and not (job.id in self._noted or self._why_fixed(job, view))
        ]
        return view.with_components(waiting)

    def would_take_a_loan(self, job: QueueEntry) -> bool:
        """For one that has its nodes, and has yet to start. Slurm can be asked only by trying."""
        if job.limit_min is None or job.limit_min >= YEAR_MIN or note_of(job):
            return True
        trials = (JobChange(limit_min=each) for each in (job.limit_min + 1, job.limit_min))
        return all(self._send(job, partial(self._slurm.change_job, job, x)) for x in trials)

    def update(
        self, view: SlurmView, jobs: list[QueueEntry], raises: Mapping[str, bool], watching: bool
    ) -> bool:
        """`raises` says, by job id, whether a limit that somebody has raised may stand.

        True if anything was changed.
        """
        now, steps_of = view.now, defaultdict(list)
        for step in view.steps:
            steps_of[step.job].append(step)
        self._overruns.count(view.steps, {job.id for job in jobs}, now)
        self._noted = {job.id: note for job in jobs if (note := note_of(job))}
        self._refusals = Counter({job.id: self._refusals[job.id] for job in jobs})
        self._refused_at = {id: at for id, at in self._refused_at.items() if now - at < RETRY_S}
        limited = [
            job
            for job in jobs
            if (_has_end(job, view) or steps_of[job.id] or job.id in self._noted)
            and not (job.preempted or job.unreadable or job.id in self._refused_at)
        ]
        # A loan is noted once, for a job and its steps together.
        known = (job for job in limited if job.id not in view.steps_unread)
        wanted = (self._change(x, steps_of[x.id], raises.get(x.id), view, watching) for x in known)
        changes = sorted(filter(None, wanted), key=lambda change: change.needed_by)
        for change in changes[:CHANGES_PER_PASS]:
            self._make(change, now)
        self._lost.keep_only({job.id: self._note(job).until for job in limited}, now)
        self._fixed_in = None  # Slurm may have refused some.
        return bool(changes)

    def _why_fixed(self, job: QueueEntry, view: SlurmView) -> str | None:
        if job.preempted:
            return "it has been preempted"
        if self._refusals[job.id] >= REFUSALS and _has_end(job, view):
            return "Slurm refuses the change"
        return why_unlendable(job, view)

    def _note(self, job: QueueEntry) -> LoanNote:
        return self._noted.get(job.id) or LoanNote(0, int(job.started_at), job.limit_min)

    def _change(
        self,
        job: QueueEntry,
        steps: list[JobStep],
        may_stand: bool | None,
        view: SlurmView,
        watching: bool,
    ) -> Change | None:
        now, old = view.now, self._note(job)
        debt = self._lost.debt(job.id, old.until, now)

        def owed_min(paid_until: float) -> int:
            owed = self._lost.debt(job.id, paid_until, now)
            return owed.minutes if owed else 0

        unlent_s = partial(self._lost.unlent_s, job.id) if watching else None
        terms = old.until, owed_min, unlent_s, self._overruns
        of_steps = list(step_requests(self._slurm, job, steps, *terms, view.promises, now))
        overrun_min = self._overruns.minutes(job.id)
        limit_min = old.limit_min if may_stand is False else job.limit_min
        note = old._replace(limit_min=limit_min) if may_stand or job.limit_s < old.limit_s else old
        of_job, untried = [], job.id not in self._noted and _has_end(job, view)
        if debt or overrun_min or (old.lent_min and _must_leave(job, 0, view)):
            minutes, until = debt or Debt(0, old.until)
            note, change = _loan(job, limit_min, note, Debt(minutes + overrun_min, until), view)
            of_job.append(change)
        elif untried or note != old or limit_min != job.limit_min or job.id in self._erased:
            if untried and limit_min:  # Slurm has no way to ask whether it would take a raise.
                trial = note._replace(limit_min=limit_min + 1)
                of_job.append(JobChange(with_note(job, trial), trial.limit_min))
            of_job.append(JobChange(with_note(job, note), None if may_stand else limit_min))
        if not (of_steps or of_job):
            return None
        ends = [job.ends_at, view.evicted_at(job), *(own_end(x) - LEAST_OVERTIME_S for x in steps)]
        needed_by = min(ends) if debt else min(now, *ends)
        return Change(needed_by, job, of_steps, of_job, note, overrun_min)

    def _make(self, change: Change, now: float) -> None:
        """Steps come first, so a death between the two can only give them too much."""
        job = change.job
        for request in change.of_steps:
            self._send(job, request)  # Steps often end meanwhile, which is no refusal.
        if not change.of_job:
            return
        if all(self._send(job, partial(self._change_job, job, x, now)) for x in change.of_job):
            del self._refusals[job.id]
            self._overruns.pay(job.id, change.overrun_min)
            self._noted[job.id] = change.note
            if (limit_min := change.of_job[-1].limit_min) not in (None, job.limit_min):
                self._log("limit_set", slurm_job=job.id, from_min=job.limit_min, to_min=limit_min)
            return
        self._refusals[job.id] += 1
        if self._refusals[job.id] >= REFUSALS:
            self._refused_at[job.id] = now

    def _change_job(self, job: QueueEntry, change: JobChange, now: float) -> None:
        if change.reservation == "" and self._refusals[job.id]:  # Its partition may demand one.
            change = replace(change, reservation=make_refuge(self._slurm, job.nodes, now))
        self._slurm.change_job(job, change)

    def _send(self, job: QueueEntry, request: Callable[[], None]) -> bool:
        try:
            request()
        except SlurmSilentError:
            raise
        except SlurmError as error:
            self._log("limit_not_set", slurm_job=job.id, why=str(error))
            return False
        return True


def _is_budgeted(job: QueueEntry, policy: Policy) -> bool:
    return (
        not policy.budgeted_qos.isdisjoint(job.each_qos)
        or job.account in policy.budgeted_accounts
        or not policy.budgeted_partitions.isdisjoint(job.partitions)
    )


def _is_evicted(job: QueueEntry, view: SlurmView) -> bool:
    return math.isfinite(view.evicted_at(job))


def _has_end(job: QueueEntry, view: SlurmView) -> bool:
    return job.limit_min is not None or _is_evicted(job, view)


def _must_leave(job: QueueEntry, more_min: int, view: SlurmView) -> bool:
    """Whether its reservation is over, and would end it before its limit with these minutes.

    Until it is over it may yet be extended, and `ResvOverRun` leaves us the time to wait and see.
    """
    own = view.reservation_named.get(job.reservation)
    if own is None or view.now < own.ends_at or "PURGE_COMP" in own.flags:
        return False
    return view.evicted_at(job) < job.ends_at + view.policy.overtime_of(job) + 60 * more_min


def _loan(
    job: QueueEntry, limit_min: int | None, note: LoanNote, debt: Debt, view: SlurmView
) -> tuple[LoanNote, JobChange]:
    lent_min, reservation = note.lent_min + debt.minutes, None
    limit_min, allowed_min = (x and x + debt.minutes for x in (limit_min, note.limit_min))
    if _must_leave(job, debt.minutes, view):
        # The reservation's end, with all that the job has been lent, becomes its own limit.
        own = view.reservation_named[job.reservation]
        ends_at = max(own.ends_at, view.evicted_at(job) - view.policy.overtime_of(job))
        own_min = max(math.ceil((ends_at - job.started_at) / 60), job.least_limit_min, 1)
        most_min = own_min + lent_min
        limit_min, allowed_min = (min(x or most_min, most_min) for x in (limit_min, allowed_min))
        # Some partitions take no job without a reservation, and a hold ends none.
        holds = (each for each in view.reservations if is_hold(each) and each.ends_at > view.now)
        reservation = next((hold.name for hold in holds), "")
    note = LoanNote(lent_min, debt.until, allowed_min)
    return note, JobChange(with_note(job, note), limit_min, reservation)
