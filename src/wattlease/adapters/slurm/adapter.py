"""One pass over both sides. A step that fails is logged, and the others still run."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from wattlease.adapters.slurm.limits import Limits
from wattlease.adapters.slurm.ports import Cluster, Log, QueueEntry, Slurm, SlurmError
from wattlease.adapters.slurm.registry import Registry, slurm_id, slurm_jobs
from wattlease.adapters.slurm.rules import Rules, SlurmSettings
from wattlease.adapters.slurm.starts import Starts
from wattlease.api.errors import ApiError
from wattlease.model.site import Site
from wattlease.model.views import Status

SOON_S = 900.0
"""A booked event that starts within this counts as a reason for the present hold."""
OUTAGE_S = 30.0
"""With the cluster silent for this long, every job counts as held back: leases have lapsed."""
REPEAT_S = 30.0


class Outlook(NamedTuple):
    """Whether starts are held, and the span of the events behind that, on our own clock."""

    holding: bool
    since: float
    until: float

    @classmethod
    def of(cls, status: Status, now: float) -> "Outlook":
        times = [now]
        for event in status.events if status.holding_starts else ():
            start, end = (now + (at - status.at).total_seconds() for at in (event.start, event.end))
            if event.state in ("booked", "shedding", "holding") and start < now + SOON_S:
                times += [start, end]
        return cls(status.holding_starts, min(times), max(times))


class Adapter:
    def __init__(
        self, site: Site, settings: SlurmSettings, slurm: Slurm, cluster: Cluster, log: Log
    ) -> None:
        rules = Rules(site, settings)
        self._site = site
        self._slurm = slurm
        self._cluster = cluster
        self._log = log
        self._registry = Registry(site, rules, cluster, log)
        self._starts = Starts(site, rules, slurm, cluster, log)
        self._limits = Limits(slurm, log)
        self._heard_at: float | None = None
        self._complained_at: dict[str, float] = {}

    def step(self, now: float) -> None:
        """`now` is in Unix seconds, as Slurm's times are."""
        outlook = None
        with self._trying("read_status", now):
            outlook = Outlook.of(self._cluster.status(), now)
        if outlook or self._heard_at is None:
            self._heard_at = now
        if outlook is None:
            with self._trying("extend_limits", now):
                self._lend_blindly(self._heard_at, now)
            return
        if outlook.holding:
            with self._trying("hold_starts", now):
                self._starts.hold(outlook.until, now)
        with self._trying("read_queue", now):
            jobs = self._slurm.placed()
            with self._trying("extend_limits", now):
                self._lend(jobs, outlook, now)
            with self._trying("register_jobs", now):
                self._registry.update(jobs, outlook.holding, now)
        with self._trying("release_starts", now):
            self._starts.release(outlook.holding, now)

    def _lend(self, jobs: list[QueueEntry], outlook: Outlook, now: float) -> None:
        # A cap outside an event is the site's ordinary state, and no reason for more time.
        actions = ("paused", "capped") if outlook.holding else ("paused",)
        views = slurm_jobs(self._cluster, affected=True)
        held_back = {slurm_id(view.spec) for view in views if view.action in actions}
        _, since, until = outlook
        begun = since < now
        self._limits.update(jobs, held_back, since=since, until=until, settle=not begun, now=now)

    def _lend_blindly(self, heard_at: float, now: float) -> None:
        jobs = self._slurm.placed()
        ours = {job.id for job in jobs if any(node in self._site.index_of for node in job.nodes)}
        held_back = ours if now - heard_at > OUTAGE_S else set()
        self._limits.update(jobs, held_back, since=heard_at, until=now, settle=False, now=now)

    @contextmanager
    def _trying(self, step: str, now: float) -> Iterator[None]:
        try:
            yield
        except (ApiError, SlurmError) as error:
            if abs(now - self._complained_at.get(step, 0.0)) >= REPEAT_S:
                self._complained_at[step] = now
                self._log("step_failed", step=step, why=str(error))
