"""One pass over both sides. A step that fails is logged, and the others still run."""

import math
from collections.abc import Iterator
from contextlib import contextmanager

from wattlease.adapters.slurm.gate import ReservationGate
from wattlease.adapters.slurm.grants import StartGrants
from wattlease.adapters.slurm.holds import HoldSpan
from wattlease.adapters.slurm.limits import TimeLimits
from wattlease.adapters.slurm.loans import UpcomingEvents
from wattlease.adapters.slurm.ports import ClusterApi, LogPort, Policy, Slurm, SlurmError
from wattlease.adapters.slurm.registry import Registry, slurm_jobs
from wattlease.adapters.slurm.rules import JobRules, SlurmSettings
from wattlease.adapters.slurm.slowing import Slowing, upcoming_of
from wattlease.adapters.slurm.starts import Starts
from wattlease.adapters.slurm.view import SlurmView
from wattlease.api.errors import ApiError
from wattlease.model.api import MAX_FAULT_CHARS, Occupied
from wattlease.model.site import Site
from wattlease.model.views import JobView, Status

OUTAGE_S = 30.0
"""With the cluster silent for this long, every job counts as held back: leases have lapsed."""
POLICY_S = 60.0
REPEAT_S = 30.0
SLICES_FROM_FORMAT = 3
BOUNDS_FROM_FORMAT = 4


class SlurmAdapter:
    def __init__(
        self, site: Site, settings: SlurmSettings, slurm: Slurm, cluster: ClusterApi, log: LogPort
    ) -> None:
        rules = self._rules = JobRules(site, settings)
        self._site = site
        self._gap_s = settings.poll_s + OUTAGE_S
        self._slurm = slurm
        self._cluster = cluster
        self._log = log
        self._registry = Registry(site, rules, cluster, log)
        self._gate = ReservationGate(slurm, log)
        self._grants = StartGrants(site, rules, cluster, log)
        self._starts = Starts(site, slurm, self._gate, self._grants, log)
        self._limits = TimeLimits(slurm, log)
        self._slowing = Slowing()
        self._policy: tuple[float, Policy] | None = None
        self._watched: HoldSpan | None = None
        """The latest stretch in which we have kept hearing from both sides."""
        self._complained_at: dict[str, float] = {}
        self._faults: dict[str, str] = {}
        """By step: what was refused, or was not understood, when it last ran."""

    def step(self, now: float) -> None:
        """`now` is in Unix seconds, as Slurm's times are.

        While a step is refused, reports say so, and the cluster stops counting on us.
        """
        with self._trying("read_slurm", now):
            view = self._look(now)
        if "read_slurm" not in self._faults:
            self._follow(view)
            return
        with self._trying("report_fault", now):
            anything = Occupied(tuple(self._site.index_of), None)
            self._cluster.report_occupancy([anything], self._fault())

    def _fault(self) -> str | None:
        return "; ".join(dict.fromkeys(self._faults.values()))[:MAX_FAULT_CHARS] or None

    def _look(self, now: float) -> SlurmView:
        slurm = self._slurm
        if self._policy is None or not 0 <= now - self._policy[0] < POLICY_S:
            self._policy = now, slurm.policy()
        return SlurmView(now, slurm.placed(), slurm.steps(), slurm.reservations(), self._policy[1])

    def _follow(self, view: SlurmView) -> None:
        now = view.now
        status = holds = affected = None
        with self._trying("send_home", now):
            self._gate.send_home(view)
        with self._trying("hold_starts", now):
            holds = self._starts.hold(self._report(view), view)
        with self._trying("read_status", now):
            status = self._cluster.status()
            affected = slurm_jobs(self._cluster, affected=True)
        with self._trying("extend_limits", now):
            if status is None or affected is None:
                self._lend_blindly(view)
            elif self._lend(view, status, affected):
                self._report(view)  # A hundred loans take long enough to be taken for silence.
        if status is None:
            return
        in_use = status.versions.format if status.versions else math.inf
        self._rules.may_slice = in_use >= SLICES_FROM_FORMAT
        self._registry.may_shrink = self._grants.may_spare = in_use >= BOUNDS_FROM_FORMAT
        with self._trying("register_jobs", now):
            spared, starts = self._limits.spared(view), self._starts
            self._registry.update(
                view.jobs, spared, starts.starting, starts.in_event, starts.next_at, now
            )
        if holds is not None:
            with self._trying("admit_jobs", now):
                self._starts.admit(holds, self._registry.registered(), view)

    def _report(self, view: SlurmView) -> list[HoldSpan]:
        answer = self._cluster.report_occupancy(view.occupancy(self._site.index_of), self._fault())
        return [
            HoldSpan(
                *(view.now + (at - answer.at).total_seconds() for at in (hold.since, hold.until))
            )
            for hold in answer.holds
        ]

    def _lend(self, view: SlurmView, status: Status, affected: list[JobView]) -> bool:
        now, watched = view.now, self._watched
        unbroken = watched is not None and now - watched.until <= self._gap_s
        self._watched = HoldSpan(watched.since if watched and unbroken else now, now)
        upcoming = upcoming_of(status, self._watched.since, now)
        in_event = upcoming.in_force is not None
        # An event caps the servers of jobs that the cluster has not been told of.
        unknown = self._registry.unregistered(view.free_at) if in_event else set()
        slowed = self._slowing.slowed(view, affected, unknown, in_event)
        return self._limits.update(view, view.on(self._site.index_of.keys()), slowed, upcoming)

    def _lend_blindly(self, view: SlurmView) -> None:
        now, jobs = view.now, view.on(self._site.index_of.keys())
        self._watched = watched = self._watched or HoldSpan(now, now)
        if now - watched.until > OUTAGE_S:
            slowed = dict.fromkeys((job.id for job in jobs), watched.until)
            self._limits.update(view, jobs, slowed, UpcomingEvents.of([], now, now))

    @contextmanager
    def _trying(self, step: str, now: float) -> Iterator[None]:
        try:
            yield
        except (ApiError, SlurmError) as error:
            if isinstance(error, SlurmError) or error.code != "unavailable":
                self._faults[step] = str(error).encode(errors="replace").decode()
            if abs(now - self._complained_at.get(step, 0.0)) >= REPEAT_S:
                self._complained_at[step] = now
                self._log("step_failed", step=step, why=str(error))
        else:
            self._faults.pop(step, None)
