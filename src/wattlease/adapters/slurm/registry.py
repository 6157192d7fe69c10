"""Keeps the cluster's list of external jobs equal to what Slurm runs."""

import secrets
from collections.abc import Collection, Iterable

from wattlease.adapters.slurm.parts import JobPart, parts_of
from wattlease.adapters.slurm.ports import ClusterApi, LogPort, QueueEntry
from wattlease.adapters.slurm.rules import JobRules
from wattlease.api.errors import ApiError
from wattlease.model.api import MAX_PAGE
from wattlease.model.site import Site
from wattlease.model.views import JobView
from wattlease.runner.slurm import PREFIX, all_named, job_ids

REREAD_S = 15.0
CHANGES_PER_PASS = 200
"""So that a long backlog does not delay the next look at whether starts must be held."""


def slurm_jobs(
    cluster: ClusterApi, state: str | None = None, affected: bool = False
) -> list[JobView]:
    views: list[JobView] = []
    while True:
        page = cluster.jobs(state=state, affected=affected, offset=len(views), limit=MAX_PAGE)
        views += page.items
        if not page.items or len(views) >= page.total:
            return [view for view in views if (view.spec.external or "").startswith(PREFIX)]


def _still_there(part: JobPart, nodes_of: dict[str, tuple[str, ...]]) -> bool:
    nodes = (nodes_of.get(id, ()) for id in job_ids(all_named(part.spec)))
    busy = set[str]().union(*nodes)
    return bool(busy) and busy.issuperset(part.servers)


def _phases(part: JobPart) -> list[tuple[str, str | None]]:
    """Each job that it slices, with what decides the phase."""
    jobs = job_ids(all_named(part.spec)) if part.spec.pause == "slice" else []
    return [(job, part.spec.external) for job in jobs]


class Registry:
    def __init__(self, site: Site, rules: JobRules, cluster: ClusterApi, log: LogPort) -> None:
        self._site = site
        self._rules = rules
        self._cluster = cluster
        self._log = log
        self._registered: dict[str, JobPart] = {}
        self._refused: set[tuple[str, ...]] = set()
        self._reread_at = 0.0

    @property
    def freezable(self) -> set[str]:
        """The servers of the jobs that the cluster counts on being able to freeze or slice."""
        parts = (part for part in self._registered.values() if part.spec.pause != "never")
        return {server for part in parts for server in part.servers}

    def unregistered(self, busy: Iterable[str]) -> set[str]:
        """Empty until the cluster's list has been read."""
        known = {server for part in self._registered.values() for server in part.servers}
        ours = self._site.index_of.keys() & busy
        return ours - known if self._reread_at else set()

    def update(
        self, jobs: list[QueueEntry], spared: Collection[str], holding: bool, now: float
    ) -> None:
        """`spared` has the ids of the jobs that must not be slowed."""
        try:
            parts = parts_of(jobs, spared, self._site, self._rules)
            wanted = {part.servers: part for part in parts}
            if not 0 < self._reread_at - now <= REREAD_S:
                self._reread(wanted, now)
            by_id = {job.id: job for job in jobs}
            self._let_go(wanted, [job for job in jobs if holding and job.id not in spared])
            self._register(wanted, by_id)
        except ApiError:
            self._reread_at = 0.0  # A change may have been made although it got no answer.
            raise

    def _reread(self, wanted: dict[tuple[str, ...], JobPart], now: float) -> None:
        queued, running = (slurm_jobs(self._cluster, state) for state in ("queued", "running"))
        known = {view.id: JobPart(tuple(sorted(view.servers)), view.spec) for view in running}
        # A job that waits for its servers' last job to go does not show which they are.
        placed = {part.servers for part in known.values()}
        unplaced = [part for part in wanted.values() if part.servers not in placed]
        for view in queued:
            guess = next(
                (part for part in unplaced if part.spec == view.spec), JobPart((), view.spec)
            )
            known.setdefault(view.id, self._registered.get(view.id, guess))
        self._registered = known
        self._refused.clear()
        self._reread_at = now + REREAD_S

    def _let_go(self, wanted: dict[tuple[str, ...], JobPart], unchanging: list[QueueEntry]) -> None:
        """Letting go thaws a job, so during an event a mere change of its rule has to wait."""
        nodes_of = {job.id: job.nodes for job in unchanging}
        stale = [
            id
            for id, part in self._registered.items()
            if wanted.get(part.servers) != part and not _still_there(part, nodes_of)
        ]
        for id in stale[:CHANGES_PER_PASS]:
            self._cluster.finish_job(id)
            self._log("let_go", job=id)
            del self._registered[id]

    def _register(
        self, wanted: dict[tuple[str, ...], JobPart], jobs: dict[str, QueueEntry]
    ) -> None:
        busy = {server for part in self._registered.values() for server in part.servers}
        phase_of = {job: key for part in self._registered.values() for job, key in _phases(part)}
        # A job that is sliced at two phases never runs, so a part waits for its job's old ones.
        missing = [
            part
            for part in wanted.values()
            if busy.isdisjoint(part.servers)
            and part.servers not in self._refused
            and all(phase_of.get(job, key) == key for job, key in _phases(part))
        ]
        for part in missing[:CHANGES_PER_PASS]:
            self._submit(part, jobs[job_ids(part.spec.external or "")[0]])

    def _submit(self, part: JobPart, job: QueueEntry) -> None:
        # An id is spent for ever, and one Slurm job may be registered many times.
        id = f"slurm-{job.id}-{secrets.token_hex(4)}"
        try:
            self._cluster.submit_job(id, part.spec, part.servers)
        except ApiError as error:
            if error.code not in ("conflict", "invalid"):
                raise
            self._refused.add(part.servers)
            self._log("not_registered", slurm_job=job.id, why=error.message)
            return
        self._registered[id] = part
        self._log("registered", job=id, servers=len(part.servers), pause=part.spec.pause)
        if complaint := self._rules.complaint(job):
            self._log("comment_ignored", slurm_job=job.id, why=complaint)
