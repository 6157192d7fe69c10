"""Slurm's running jobs, as the cluster is told of them: one job for each server."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.adapters.slurm.ports import QueueEntry
from wattlease.adapters.slurm.rules import JobRules
from wattlease.adapters.slurm.units import units_of
from wattlease.model.jobs import MAX_GANG, JobSpec
from wattlease.model.site import Site
from wattlease.model.slices import largest_pulse_w
from wattlease.runner.slurm import PREFIX

MOST_NAMED = 20
"""Of the jobs that are sliced as one: how many fit in `external`. The rest are its tenants."""
MOST_TIED = 2000
"""A job's description has room for so many tenants."""
SHARED_PART = 4
"""Servers. A change of tenants takes a part out of the offers for a second or two."""


class JobPart(NamedTuple):
    """Servers of one type in one hall, of a Slurm job or of several: one job to the cluster."""

    servers: tuple[str, ...]
    spec: JobSpec


def parts_of(
    jobs: list[QueueEntry], spared: Collection[str], site: Site, rules: JobRules
) -> Iterator[JobPart]:
    """`spared` has the ids of the jobs that must not be slowed."""
    tenants = Counter(node for job in jobs for node in job.nodes)
    for tied in _tied(jobs):
        pauses = ["never" if x.suspended or x.id in spared else rules.pause(x) for x in tied]
        shared = any(tenants[node] > 1 for job in tied for node in job.nodes)
        taken: set[str] = set()
        if rules.may_slice and (shared or "slice" in pauses):
            whole = {job.whole for job, pause in zip(tied, pauses, strict=True) if pause == "never"}
            for unit, nodes in _units(tied, whole, site, rules):
                yield from _sliced_together(unit, nodes, site, rules)
                taken.update(nodes)
        yield from _one_by_one(tied, taken, tenants, spared, site, rules)


def _units(
    tied: list[QueueEntry], whole: set[str], site: Site, rules: JobRules
) -> Iterator[tuple[list[QueueEntry], list[str]]]:
    """The jobs and nodes of each phase. No node of a job that must be left `whole` is sliced."""
    ranks_on: dict[str, list[int]] = defaultdict(list)
    for rank, job in enumerate(tied):
        for node in filter(site.index_of.__contains__, job.nodes):
            ranks_on[node].append(rank)
    jobs_on = {node: {tied[rank].whole for rank in ranks} for node, ranks in ranks_on.items()}
    jobs_on = {node: jobs for node, jobs in jobs_on.items() if whole.isdisjoint(jobs)}
    kinds = {node: site.type_named[site.servers[site.index_of[node]].type] for node in jobs_on}
    pulse_w = {node: kind.min_cap_w - kind.idle_w for node, kind in kinds.items()}
    most_jobs = MOST_TIED if rules.has_tenants else MOST_NAMED
    for nodes in units_of(jobs_on, pulse_w, largest_pulse_w(site), most_jobs):
        ranks = sorted({rank for node in nodes for rank in ranks_on[node]})
        if len(ranks) <= most_jobs:  # The components of one job count as one above.
            yield [tied[rank] for rank in ranks], nodes


def _tied(jobs: list[QueueEntry]) -> Iterator[list[QueueEntry]]:
    """The sets that shared nodes and heterogeneous jobs tie together, oldest job first."""
    holding = defaultdict(list)
    for job in jobs:
        for tie in _ties(job):
            holding[tie].append(job)
    seen: set[str] = set()
    for first in filter(lambda job: job.id not in seen, jobs):
        unit = [first]
        seen.add(first.id)
        for job in unit:
            for tie in _ties(job):
                joining = [each for each in holding.pop(tie, ()) if each.id not in seen]
                seen.update(each.id for each in joining)
                unit += joining
        yield sorted(unit, key=lambda job: (job.started_at, int(job.id)))


def _ties(job: QueueEntry) -> tuple[str, ...]:
    return *job.nodes, f"job {job.whole}"


def _groups(
    nodes: Iterable[str], site: Site, most: int = MAX_GANG
) -> Iterator[tuple[str, tuple[str, ...]]]:
    """The type and the servers of each part."""
    groups = defaultdict(list)
    for node in nodes:
        if node in site.index_of:
            server = site.servers[site.index_of[node]]
            groups[server.hall, server.type].append(node)
    for (_, server_type), names in groups.items():
        # Evenly, since a server that is alone in its part does not know that it is in a gang.
        count = -(-len(names) // most)
        for since, until in pairwise(len(names) * part // count for part in range(count + 1)):
            yield server_type, tuple(sorted(names[since:until]))


def _one_by_one(
    tied: list[QueueEntry],
    sliced: set[str],
    tenants: Counter[str],
    spared: Collection[str],
    site: Site,
    rules: JobRules,
) -> Iterator[JobPart]:
    """The servers that are not `sliced`. A shared one goes to the job that came first, and is only
    capped: a freeze of that job would not idle it."""
    taken = set(sliced)
    for job in (job for job in tied if not sliced.issuperset(job.nodes)):
        alone = not sliced and all(tenants[node] == 1 for node in job.nodes)
        freezes = rules.pause(job) == "freeze" and alone and not (job.suspended or job.id in spared)
        for server_type, servers in _groups((x for x in job.nodes if x not in taken), site):
            if spec := rules.spec(job, server_type, len(servers)):
                spec = replace(spec, least_run=None, longest_stall_s=None)
                spec = replace(spec, pause="freeze" if freezes else "never")
                yield JobPart(servers, replace(spec, full_speed=job.id in spared))
        taken.update(job.nodes)


def _sliced_together(
    unit: list[QueueEntry], nodes: list[str], site: Site, rules: JobRules
) -> Iterator[JobPart]:
    """Every part has the same `external`, and so the same phase, and the gentlest job's pattern.

    Jobs on one node come and go often. They are tenants of a small part, and change no other.
    """
    jobs_on = defaultdict(list)
    for job in unit:
        for node in job.nodes:
            jobs_on[node].append(job)
    named, most = unit, MAX_GANG
    if rules.has_tenants and len(nodes) > 1:
        named = [job for job in unit if len(job.nodes) > 1 or job.het_id]
        most = SHARED_PART if len(unit) > len(named) else MAX_GANG
    ids = [job.id for job in named[:MOST_NAMED]]
    least_run, stall_s = rules.gentlest(unit)
    for server_type, servers in _groups(nodes, site, most):
        here = [job for node in servers for job in jobs_on[node]]
        if specs := list(
            filter(None, (rules.spec(job, server_type, len(servers)) for job in here))
        ):
            spec = replace(
                max(specs, key=lambda it: site.workload_named[it.workload].busy_w),
                weight=min(sum(spec.weight for spec in specs) / len(servers), 1e9),
                pause="slice",
                external=PREFIX + ",".join(ids),
                tenants=tuple(sorted({int(job.id) for job in here if job.id not in ids})),
                least_run=least_run,
                longest_stall_s=stall_s,
            )
            yield JobPart(servers, spec)
