"""Keeps the cluster's list of external jobs equal to what Slurm runs."""

import secrets
from collections.abc import Collection, Iterable
from functools import partial
from operator import attrgetter
from typing import NamedTuple

from wattlease.adapters.slurm.parts import JobPart, parts_of
from wattlease.adapters.slurm.ports import ClusterApi, LogPort, QueueEntry
from wattlease.adapters.slurm.rules import JobRules
from wattlease.adapters.slurm.view import SlurmView
from wattlease.api.errors import ApiError
from wattlease.client.paging import collect
from wattlease.model.jobs import JobSpec
from wattlease.model.site import Site
from wattlease.model.views import JobView
from wattlease.runner.slurm import PREFIX, job_ids

REREAD_S = 15.0
CHANGES_PER_PASS = 200
"""So that a long backlog does not delay the next look at whether starts must be held."""


class Registered(NamedTuple):
    """What a grant has to know of the cluster's list."""

    sliceable: set[str]
    """The servers of the jobs that the cluster counts on being able to slice."""
    blocked: set[str]
    """Servers that an old registration still holds, so that a new job could not be registered."""
    sound: bool
    """The last pass was not turned away."""


def slurm_jobs(
    cluster: ClusterApi, state: str | None = None, affected: bool = False
) -> list[JobView]:
    views = collect(partial(cluster.jobs, state=state, affected=affected), attrgetter("id")).items
    return [view for view in views if (view.spec.external or "").startswith(PREFIX)]


def _in_use(
    part: JobPart, nodes_of: dict[str, tuple[str, ...]], spared: Collection[str]
) -> set[str]:
    """Those of its servers on which one of its jobs still runs. None if one must not be slowed."""
    ids = job_ids(part.spec.external or "")
    nodes = () if any(id in spared for id in ids) else (nodes_of.get(id, ()) for id in ids)
    return set[str]().union(*nodes).intersection(part.servers)


class Registry:
    def __init__(self, site: Site, rules: JobRules, cluster: ClusterApi, log: LogPort) -> None:
        self._site = site
        self._rules = rules
        self._cluster = cluster
        self._log = log
        self._registered: dict[str, JobPart] = {}
        self._refused: dict[tuple[str, ...], str] = {}
        """By their servers: the parts that the cluster turned away last time, with the code."""
        self._stopping: set[str] | None = None
        """The servers of the jobs that have been let go, and have yet to answer. None: unknown."""
        self._emptied: set[str] = set()
        self._reread_at = 0.0

    def registered(self) -> Registered:
        parts = [part for part in self._registered.values() if part.spec.pause != "never"]
        sliceable = {server for part in parts for server in part.servers}
        sound = bool(self._reread_at) and "invalid" not in self._refused.values()
        return Registered(sliceable, self._emptied.union(self._stopping or ()), sound)

    def unregistered(self, busy: Iterable[str]) -> set[str]:
        """Empty until the cluster's list has been read."""
        known = {server for part in self._registered.values() for server in part.servers}
        ours = self._site.index_of.keys() & busy
        return ours - known if self._reread_at else set()

    def update(
        self,
        view: SlurmView,
        untried: Collection[str],
        spared: Collection[str],
        starting: Collection[str],
        holding: bool,
        hold_at: float,
    ) -> None:
        """`spared` has the ids of the jobs that must not be slowed, and `untried` of those that
        must wait unless they are registered already.

        An event counts on those that are still running at `hold_at`, and on the grants of those
        whose handles are in `starting`.
        """
        now = view.now
        try:
            if not 0 < self._reread_at - now <= REREAD_S:
                self._reread(self._wanted(view.jobs, spared), now)
            known = self._specs()
            jobs = [job for job in view.jobs if job.id in known or job.id not in untried]
            reaching = [job for job in view.jobs if job.ends_at > hold_at]
            self._rules.count_on(reaching, known, starting)
            wanted, by_id = self._wanted(jobs, spared), {job.id: job for job in jobs}
            unchanging = view.ending + (view.jobs if holding else self._tied_to_ending(view))
            self._let_go(wanted, {job.id: job.nodes for job in unchanging}, spared)
            if self._stopping != set():
                stopping = slurm_jobs(self._cluster, "stopping")
                self._stopping = {server for view in stopping for server in view.servers}
            self._register(wanted, by_id)
        except ApiError:
            self._reread_at = 0.0  # A change may have been made although it got no answer.
            raise

    def _tied_to_ending(self, view: SlurmView) -> list[QueueEntry]:
        """A job that is told to end draws power until it has gone, so its part stays as it is."""
        ending = {job.id for job in view.ending}
        named = (job_ids(part.spec.external or "") for part in self._registered.values())
        tied = {id for ids in named if not ending.isdisjoint(ids) for id in ids}
        return [job for job in view.jobs if job.id in tied]

    def _wanted(
        self, jobs: list[QueueEntry], spared: Collection[str]
    ) -> dict[tuple[str, ...], JobPart]:
        return {part.servers: part for part in parts_of(jobs, spared, self._site, self._rules)}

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
        self._stopping = None
        self._reread_at = now + REREAD_S

    def _specs(self) -> dict[str, JobSpec]:
        """By Slurm's id, as registered."""
        parts = self._registered.values()
        return {id: part.spec for part in parts for id in job_ids(part.spec.external or "")}

    def _let_go(
        self,
        wanted: dict[tuple[str, ...], JobPart],
        nodes_of: dict[str, tuple[str, ...]],
        spared: Collection[str],
    ) -> None:
        """Letting go thaws every job of a part, so in an event it waits for the last to end."""
        stale = {id: it for id, it in self._registered.items() if wanted.get(it.servers) != it}
        in_use = {id: _in_use(part, nodes_of, spared) for id, part in stale.items()}
        self._emptied = {x for id, part in stale.items() for x in set(part.servers) - in_use[id]}
        for id in [id for id in stale if not in_use[id]][:CHANGES_PER_PASS]:
            self._stopping = None
            self._cluster.finish_job(id)
            self._log("let_go", job=id)
            self._emptied.difference_update(self._registered.pop(id).servers)
        shrunk = [id for id, part in stale.items() if 0 < len(in_use[id]) < len(part.servers)]
        for id in shrunk[:CHANGES_PER_PASS]:
            self._shrink(id, in_use[id])

    def _shrink(self, id: str, in_use: set[str]) -> None:
        part = self._registered[id]
        emptied = tuple(server for server in part.servers if server not in in_use)
        try:
            self._cluster.finish_job(id, emptied)
        except ApiError as error:
            if error.code != "conflict":  # It has yet to be placed.
                raise
            return
        self._registered[id] = part._replace(servers=tuple(sorted(in_use)))
        self._emptied.difference_update(emptied)
        self._log("shrunk", job=id, servers=len(in_use))

    def _register(
        self, wanted: dict[tuple[str, ...], JobPart], jobs: dict[str, QueueEntry]
    ) -> None:
        busy = {server for part in self._registered.values() for server in part.servers}
        busy.update(self._stopping or ())
        missing = [part for part in wanted.values() if busy.isdisjoint(part.servers)]
        refused = self._refused
        self._refused = {it.servers: refused[it.servers] for it in missing if it.servers in refused}
        missing.sort(key=lambda part: part.servers in refused)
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
            if part.servers not in self._refused:
                self._log("not_registered", slurm_job=job.id, why=error.message)
            self._refused[part.servers] = error.code
            return
        self._refused.pop(part.servers, None)
        self._registered[id] = part
        self._log("registered", job=id, servers=len(part.servers), pause=part.spec.pause)
        if complaint := self._rules.complaint(job):
            self._log("comment_ignored", slurm_job=job.id, why=complaint)
