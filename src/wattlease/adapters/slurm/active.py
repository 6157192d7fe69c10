"""The active adapter's pass over both sides."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial

from wattlease.adapters.common.faults import Faults
from wattlease.adapters.common.lost_time import LostTime, accepted_spans
from wattlease.adapters.common.ports import ClusterApi, Needed
from wattlease.adapters.slurm.full_speed import FullSpeed
from wattlease.adapters.slurm.gate import ReservationGate
from wattlease.adapters.slurm.grants import StartGrants
from wattlease.adapters.slurm.limits import TimeLimits
from wattlease.adapters.slurm.parts import RunningJobs
from wattlease.adapters.slurm.permits import Permits, is_kept_waiting
from wattlease.adapters.slurm.ports import Policy, QueueEntry, Slurm, SlurmError
from wattlease.adapters.slurm.promised import PromisedSpans
from wattlease.adapters.slurm.raises import judge_raises
from wattlease.adapters.slurm.registration import SlurmRegistry
from wattlease.adapters.slurm.rules import JobRules, SlurmSettings
from wattlease.adapters.slurm.starts import Starts
from wattlease.adapters.slurm.stragglers import Stragglers
from wattlease.adapters.slurm.view import SlurmView
from wattlease.model.site import Site
from wattlease.runner.slurm import PREFIX

POLICY_S = 60.0


def _with_refused_aside(view: SlurmView) -> SlurmView:
    """A job that the prolog keeps waiting has nodes, but must change nothing for those that run."""
    jobs = [job for job in view.jobs if not is_kept_waiting(job, view.now)]
    refused = [job for job in view.jobs if is_kept_waiting(job, view.now)]
    return replace(view, jobs=jobs, waiting=view.waiting + refused)


class ActiveAdapter:
    def __init__(
        self,
        site: Site,
        settings: SlurmSettings,
        slurm: Slurm,
        cluster: ClusterApi,
        announce: Callable[[PromisedSpans], None],
        faults: Faults,
        settled_at: float,
        now: float,
    ) -> None:
        """Earlier adapters have lent all the time that was lost before `settled_at`."""
        rules = self._rules = JobRules(site, settings)
        log = self._log = faults.log
        self._site = site
        self._slurm = slurm
        self._cluster = cluster
        self._announce = announce
        self._faults = faults
        self._registry = SlurmRegistry(site, rules, cluster, log)
        self._gate = ReservationGate(slurm, log)
        self._lost = LostTime(settled_at, settings.poll_s)
        self._limits = TimeLimits(slurm, self._lost, log)
        self._grants = StartGrants(site, rules, FullSpeed(self._limits), cluster, log)
        self._starts = Starts(site, slurm, self._gate, self._grants, log)
        self._permits = Permits(slurm, self._grants, self._limits, log)
        self._stragglers = Stragglers(slurm.script)
        self._promised = PromisedSpans([], [], 0.0)
        self._policy: tuple[float, Policy] | None = None
        self.heard_at = now
        """When a leader last took a report."""

    @property
    def settled_at(self) -> float:
        return self._lost.settled_at

    def step(self, now: float) -> None:
        view = None
        with self._faults.trying("read_slurm", now):
            view = self._limits.with_notes(self._look(now))
        if view is None:
            self._faults.report(self._cluster, self._site, now)
        else:
            self._follow(view)

    def _look(self, now: float) -> SlurmView:
        slurm = self._slurm
        if self._policy is None or not 0 <= now - self._policy[0] < POLICY_S:
            self._policy = now, slurm.policy()
        placed = slurm.placed()
        ending = [job for job in placed if job.ending]
        jobs = [job for job in placed if not job.ending]
        steps, reservations = slurm.steps(), slurm.reservations()
        self._stragglers.begin_pass(now)
        known = self._promised.spans, self._stragglers.are_killed_by, slurm.steps_unread()
        view = SlurmView(now, jobs, steps, reservations, self._policy[1], ending, [], *known)
        return _with_refused_aside(view)

    def _follow(self, view: SlurmView) -> None:
        now, trying, ours = view.now, self._faults.trying, view.on(self._site.index_of.keys())
        needed = holds = status = None
        raises: dict[str, bool] = {}
        with trying("read_jobs", now):
            if odd := next((job for job in ours if job.unreadable), None):
                raise SlurmError(f"cannot read job {odd.id}: {odd.unreadable}")
        with trying("send_home", now):
            view = view.after(self._gate.send_home(view))
        with trying("report", now):
            needed = self._report(view)
        if needed is None:
            with suppress(SlurmError):  # The next pass tries again.
                self._starts.close_nodes(view)
        else:
            with trying("hold_starts", now):
                holds = self._starts.hold(needed, view)
            with trying("permit_starts", now):
                view = _with_refused_aside(view.after(self._permits.give(view, ours, needed.spans)))
        ours = view.on(self._site.index_of.keys())
        with trying("read_status", now):
            # A second wait for a cluster that does not answer would cost us the seat.
            if needed or self._faults.refused("report"):
                unknown = self._registry.unregistered(view.free_at)
                status = self._lost.ask(self._cluster, PREFIX, ours, unknown, now)
                armed = needed.reserves if needed else self._promised.armed
                events = accepted_spans(status, now)
                self._promised = PromisedSpans(events, armed, view.policy.overrun_s)
                self._announce(self._promised)
                view = replace(view, promises=self._promised.spans)
        if needed and status is not None:
            self._grants.unjoinable = self._registry.unshared(self._lost.paused)
            with trying("judge_raises", now):
                raises = judge_raises(view, ours, needed.spans, self._grants, self._log)
            with trying("judge_marks", now):
                may_be_spared = partial(self._grants.may_be_spared, view=view, spans=needed.spans)
                self._stragglers.judge_marks(ours, may_be_spared)
        with trying("extend_limits", now):
            if status is None:
                self._lost.guess(now, ours)
            if self._limits.update(view, ours, raises, status is not None) and needed:
                self._report(view)  # A hundred loans take long enough to be taken for silence.
        if status is None:
            return
        with trying("register_jobs", now):
            self._register(view, ours)
        if holds is not None:
            with trying("admit_jobs", now):
                self._starts.admit(holds, self._registry.registered(), view)

    def _report(self, view: SlurmView) -> Needed:
        occupied = view.occupancy(self._site.index_of)
        answer = self._cluster.report_occupancy(occupied, self._faults.text, scheduler="slurm")
        self.heard_at = view.now
        return Needed.of(answer, view.now)

    def _register(self, view: SlurmView, ours: list[QueueEntry]) -> None:
        """No promise may count on slowing a job until Slurm has been seen to take a loan for it."""
        starts, untried = self._starts, self._limits.untried(view, ours)
        spared = self._limits.spared(view)
        unread = [job for job in ours if self._stragglers.is_unread(job) and job.id not in spared]
        untried |= view.with_components(unread)
        running = RunningJobs(view.jobs, view.ending, spared, starts.in_event, self._lost.paused)
        self._registry.follow(running, untried, starts.starting, starts.next_at, view.now)
