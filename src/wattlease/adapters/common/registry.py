"""Keeps the cluster's list of a scheduler's jobs equal to the parts that the adapter wants."""

import secrets
from collections.abc import Callable, Collection, Iterable
from functools import partial
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.adapters.common.ports import ClusterApi, LogPort
from wattlease.adapters.common.sharing import JobPart
from wattlease.api.errors import ApiError
from wattlease.client.paging import collect
from wattlease.model.jobs import JobSpec
from wattlease.model.site import Site
from wattlease.model.views import JobView

REREAD_S = 15.0
CHANGES_PER_PASS = 200
"""Of each kind, so that a long backlog does not delay the next look at whether to hold starts."""
SAME_WEIGHT = 1.5
"""A shared server's weight is not amended for a change by less than this factor."""
NAME_CHARS = 100
"""Of a server's name in a job's id."""

Wanting = Callable[[Collection[JobPart]], Iterable[JobPart]]
"""Gives the parts that there should be, from those that there are."""


class Registered(NamedTuple):
    """What a grant has to know of the cluster's list."""

    sliceable: set[str]
    """The servers of the jobs that the cluster counts on being able to slice."""
    blocked: set[str]
    """Servers that an old registration still holds, so that a new job could not be registered."""
    sound: bool
    """The last pass was not turned away."""


def external_jobs(
    cluster: ClusterApi, prefix: str, state: str | None = None, affected: bool = False
) -> list[JobView]:
    views = collect(partial(cluster.jobs, state=state, affected=affected), attrgetter("id")).items
    return [view for view in views if (view.spec.external or "").startswith(prefix)]


class Registry:
    def __init__(self, site: Site, prefix: str, cluster: ClusterApi, log: LogPort) -> None:
        """`prefix` begins the `external` of each of this scheduler's jobs."""
        self._site = site
        self._prefix = prefix
        self._cluster = cluster
        self._log = log
        self._registered: dict[str, JobPart] = {}
        self._refused: dict[tuple[str, ...], str] = {}
        """By their servers: the parts that the cluster turned away last time, with the code."""
        self._stopping: set[str] | None = None
        """The servers of the jobs that have been let go, and have yet to answer. None: unknown."""
        self._emptied: set[str] = set()
        self._reread_at = 0.0

    @property
    def parts(self) -> Collection[JobPart]:
        return self._registered.values()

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

    def update(self, wanting: Wanting, now: float) -> None:
        try:
            if not 0 < self._reread_at - now <= REREAD_S:
                self._reread(wanting, now)
            wanted = list(wanting(self._registered.values()))
            self._follow({server: part for part in wanted for server in part.servers})
            if self._stopping != set():
                stopping = external_jobs(self._cluster, self._prefix, "stopping")
                self._stopping = {server for view in stopping for server in view.servers}
            self._register(wanted)
        except ApiError:
            self._reread_at = 0.0  # A change may have been made although it got no answer.
            raise

    def _reread(self, wanting: Wanting, now: float) -> None:
        queued = external_jobs(self._cluster, self._prefix, "queued")
        running = external_jobs(self._cluster, self._prefix, "running")
        known = {x.id: JobPart(tuple(sorted(x.servers)), x.spec, (x.team,)) for x in running}
        # A job that waits for its servers' last job to go does not show which they are.
        placed = {part.servers for part in known.values()}
        unplaced = [x for x in wanting(known.values()) if x.servers not in placed] if queued else []
        for view in queued:
            alike = (x for x in unplaced if x.spec == view.spec)
            named = (x for x in alike if view.id.rpartition("-")[0] == self._stem(x))
            guess = next(named, JobPart((), view.spec))
            known.setdefault(view.id, self._registered.get(view.id, guess)._replace(spec=view.spec))
        self._registered = known
        self._stopping = None
        self._reread_at = now + REREAD_S

    def _follow(self, wanted_on: dict[str, JobPart]) -> None:
        """Letting go of a part thaws it, so one that can be shrunk or amended stays."""
        heirs = {id: _heir(part, wanted_on) for id, part in self._registered.items()}
        stale = {id: x for id, x in heirs.items() if not x.servers or x != self._registered[id]}
        self._emptied = {
            server
            for id, heir in stale.items()
            for server in set(self._registered[id].servers).difference(heir.servers)
        }
        for id in [id for id in stale if not stale[id].servers][:CHANGES_PER_PASS]:
            self._let_go(id)
        for id in [id for id in stale if stale[id].servers][:CHANGES_PER_PASS]:
            self._change(id, stale[id])

    def _let_go(self, id: str) -> None:
        self._stopping = None
        self._cluster.finish_job(id)
        self._log("let_go", job=id)
        self._emptied.difference_update(self._registered.pop(id).servers)

    def _change(self, id: str, heir: JobPart) -> None:
        emptied = tuple(x for x in self._registered[id].servers if x not in heir.servers)
        try:
            if emptied:
                self._cluster.finish_job(id, emptied)
                self._log("shrunk", job=id, servers=len(heir.servers))
            else:
                self._cluster.amend_job(id, heir.spec, team=heir.team)
        except ApiError as error:
            if error.code != "conflict":  # It has yet to be placed, or has ended meanwhile.
                raise
            return
        self._registered[id] = heir
        self._emptied.difference_update(emptied)

    def _register(self, wanted: list[JobPart]) -> None:
        busy = {server for part in self._registered.values() for server in part.servers}
        busy.update(self._stopping or ())
        missing = [part for part in wanted if busy.isdisjoint(part.servers)]
        refused = self._refused
        self._refused = {it.servers: refused[it.servers] for it in missing if it.servers in refused}
        missing.sort(key=lambda part: part.servers in refused)
        for part in missing[:CHANGES_PER_PASS]:
            self._submit(part)

    def _stem(self, part: JobPart) -> str:
        """A shared server's job is named for the server, and any other for the scheduler's job."""
        name = (part.spec.external or "").removeprefix(self._prefix)
        return f"{self._prefix[:-1]}-{part.servers[0][:NAME_CHARS] if part.spec.tenants else name}"

    def _submit(self, part: JobPart) -> None:
        # An id is spent for ever, and one job may be registered many times.
        id = f"{self._stem(part)}-{secrets.token_hex(4)}"
        try:
            self._cluster.submit_job(id, part.spec, part.servers, team=part.team)
        except ApiError as error:
            if error.code not in ("conflict", "invalid"):
                raise
            if part.servers not in self._refused:
                self._log("not_registered", job=self._stem(part), why=error.message)
            self._refused[part.servers] = error.code
            return
        self._refused.pop(part.servers, None)
        self._registered[id] = part
        self._log("registered", job=id, servers=len(part.servers), pause=part.spec.pause)


def _heir(part: JobPart, wanted_on: dict[str, JobPart]) -> JobPart:
    """What a registered part should become. With no servers, it should end."""
    for wanted in filter(None, map(wanted_on.get, part.servers)):
        if part.spec.can_become(wanted.spec):
            # A shared server stays with its team for as long as that has a job on it.
            passes_on = bool(wanted.teams) and part.team not in wanted.teams
            spec = _amended(part.spec, wanted.spec, passes_on)
            return JobPart(part.servers, spec, wanted.teams if passes_on else part.teams)
        if wanted.spec == part.spec and set(part.servers).issuperset(wanted.servers):
            return wanted._replace(teams=part.teams)
    return part._replace(servers=())


def _amended(old: JobSpec, new: JobSpec, other_team: bool) -> JobSpec:
    """The next revision, or `old` itself if nothing has changed that matters."""
    if not (old.tenants and new.tenants):
        return old
    revision = old.tenants.revision
    if (
        replace(new.tenants, revision=revision) == old.tenants
        and new.workload == old.workload
        and not other_team
        and 1 / SAME_WEIGHT < new.weight / old.weight < SAME_WEIGHT
    ):
        return old
    return replace(new, tenants=replace(new.tenants, revision=revision + 1))
