"""Slurm's running jobs, as the cluster is told of them.

A job that has its nodes to itself is one job to the cluster, for each hall and type of server.
One that shares a node, or is heterogeneous, is a tenant on each of its nodes.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Set
from dataclasses import dataclass

from msgspec.structs import replace

from wattlease.adapters.common.sharing import JobPart, SharedServers, Tenant
from wattlease.adapters.slurm.ports import QueueEntry
from wattlease.adapters.slurm.rules import JobRules
from wattlease.model.jobs import JobSpec, Tenants
from wattlease.model.parts import cut_into_parts
from wattlease.model.site import Site
from wattlease.runner.slurm import PREFIX, job_ids

NO_ACCOUNT = "(null)"
"""What `squeue` prints on a cluster that has no accounting."""


@dataclass(frozen=True)
class RunningJobs:
    jobs: list[QueueEntry]
    ending: list[QueueEntry]
    """They have been told to end, and draw power until they have gone."""
    spared: Collection[str]
    """The ids of those that must not be slowed."""
    holding: bool
    """An event is near or in force, or a reserve is armed, so no job may be thawed."""
    paused: Set[str] = frozenset()
    """The servers whose jobs are being paused at this moment."""


def named_jobs(spec: JobSpec) -> Collection[str]:
    """The ids of the jobs that a pause of this part would stop."""
    return spec.tenants.sliced if spec.tenants else job_ids(spec.external or "")


class SlurmParts:
    def __init__(self, site: Site, rules: JobRules) -> None:
        self._site, self._rules = site, rules
        self._shared = SharedServers(site, PREFIX, _by_their_ids)

    def wanted(self, running: RunningJobs, registered: Collection[JobPart]) -> Iterator[JobPart]:
        kept = list(_kept(running, registered))
        whole = [part for part in kept if not part.spec.tenants]
        yield from whole
        taken = {server for part in whole for server in part.servers}
        in_whole = {id for part in whole for id in named_jobs(part.spec)}
        kept_on = {part.servers[0]: part.spec for part in kept if part.spec.tenants}
        leaving = {id for spec in kept_on.values() for id in named_jobs(spec)}
        jobs = running.jobs + [job for job in running.ending if job.id in leaving]
        jobs.sort(key=lambda job: (job.started_at, int(job.id)))
        crowd = _Crowd(jobs)
        shared = {*kept_on, *crowd.shared_nodes(), *_still_shared(jobs, registered)} - taken
        alone = (x.spec for x in registered if x.spec.pause != "never" and not x.spec.tenants)
        sliced = {id for spec in alone for id in named_jobs(spec)}
        tenants = []
        for job in jobs:
            nodes, spared = [x for x in job.nodes if x not in taken], job.id in running.spared
            sliceable = self._rules.pause(job) != "never" and not (job.suspended or spared)
            team = job.account if job.account != NO_ACCOUNT else ""
            if job.het_id or not shared.isdisjoint(nodes):
                # A part that is kept whole has a phase of its own.
                sliceable = (sliceable or job.ending) and job.id not in in_whole
                rule, shares = self._rules.rule(job), {x: crowd.share(job, x) for x in nodes}
                terms = rule, rule.weight or 1.0, sliceable, spared, team
                tenants.append(Tenant(job.id, job.whole, shares, *terms))
            else:
                # The throttle does not wake a suspended job, so that keeps its registration.
                sliceable |= job.id in sliced and self._rules.pause(job) != "never" and not spared
                yield from self._own_parts(job, nodes, sliceable, spared, team)
        yield from self._shared.parts(tenants, kept_on)

    def _own_parts(
        self, job: QueueEntry, nodes: list[str], sliceable: bool, spared: bool, team: str
    ) -> Iterator[JobPart]:
        for server_type, servers in cut_into_parts(nodes, self._site):
            if spec := self._rules.spec(job, server_type, len(servers)):
                if not sliceable:
                    spec = replace(spec, pause="never", least_run=None)
                yield JobPart(servers, replace(spec, full_speed=spared), (team,) if team else ())


class _Crowd:
    """How many jobs each node has, and how many CPUs they take, by whether suspended."""

    def __init__(self, jobs: list[QueueEntry]) -> None:
        self._jobs = Counter((node, job.suspended) for job in jobs for node in job.nodes)
        self._cpus: dict[tuple[str, bool], float] = defaultdict(float)
        for job in jobs:
            for node in job.nodes:
                self._cpus[node, job.suspended] += job.cpus / len(job.nodes)

    def shared_nodes(self) -> Iterator[str]:
        return (x for x, _ in self._jobs if self._jobs[x, False] + self._jobs[x, True] > 1)

    def share(self, job: QueueEntry, node: str) -> float:
        """At least an equal one, since a job with few CPUs may have a GPU.

        A suspended job dilutes no other's. It resumes with no grant, in the place of some that run.
        """
        groups = (node, False), (node, job.suspended)
        cpus, jobs = max(self._cpus[x] for x in groups), max(self._jobs[x] for x in groups)
        return max(job.cpus / len(job.nodes) / max(cpus, 1), 1 / jobs)


def _by_their_ids(sliced: list[Tenant], others: list[Tenant]) -> Tenants:
    return Tenants(tuple(tenant.id for tenant in sliced))


def _still_shared(jobs: list[QueueEntry], registered: Collection[JobPart]) -> Iterator[str]:
    """A server stays shared until its last tenant ends, as others will probably join it again."""
    ids = {job.id for job in jobs}
    for part in registered:
        if part.spec.tenants and not ids.isdisjoint(named_jobs(part.spec)):
            yield from part.servers


def _kept(running: RunningJobs, registered: Collection[JobPart]) -> Iterator[JobPart]:
    """The parts that may not be let go, on those servers where one of their jobs still is.

    Letting go thaws every job of a part. So it waits for the end of an event, and for a job that
    has been told to end. It does not wait if a job there must not be slowed. Nor does it where it
    would thaw nothing, and the part says too little: of a job that has joined it, or by `never`.
    """
    nodes_of = {job.id: job.nodes for job in (*running.jobs, *running.ending)}
    ending = {job.id for job in running.ending}
    spared_nodes = {node for id in running.spared for node in nodes_of.get(id, ())}
    shared = set(_Crowd(running.jobs).shared_nodes())
    for part in registered:
        ids = set(named_jobs(part.spec))
        in_use = set[str]().union(*(nodes_of.get(id, ()) for id in ids))
        joined = not (part.spec.tenants or shared.isdisjoint(in_use))
        outdated = part.spec.pause == "never" or (joined and running.paused.isdisjoint(in_use))
        if not ((running.holding and not outdated) or ids & ending):
            continue
        if ids.intersection(running.spared) or (
            part.spec.tenants and spared_nodes & {*part.servers}
        ):
            continue
        if servers := tuple(server for server in part.servers if server in in_use):
            yield part._replace(servers=servers)
