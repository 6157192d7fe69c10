"""Slurm's running jobs, as the cluster is told of them: one job for each server."""

from collections import defaultdict
from collections.abc import Collection, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.adapters.slurm.ports import QueueEntry
from wattlease.adapters.slurm.rules import JobRules, within_bounds
from wattlease.model.jobs import JobSpec
from wattlease.model.parts import cut_into_parts
from wattlease.model.site import Site
from wattlease.model.slices import LEAST_RUN, LONGEST_STALL_S
from wattlease.runner.slurm import PREFIX

MOST_TIED = 20
"""Jobs that are sliced as one are all named in `external`, which holds 200 characters."""


class JobPart(NamedTuple):
    """Servers of one type in one hall, of a Slurm job or of several: one job to the cluster."""

    servers: tuple[str, ...]
    spec: JobSpec


def parts_of(
    jobs: list[QueueEntry], spared: Collection[str], site: Site, rules: JobRules
) -> Iterator[JobPart]:
    """`spared` has the ids of the jobs that must not be slowed."""
    for unit in _tied(jobs):
        pauses = {
            "never" if job.suspended or job.id in spared else rules.pause(job) for job in unit
        }
        if "never" not in pauses and len(unit) <= MOST_TIED:
            yield from _sliced_together(unit, site, rules)
        else:
            yield from _one_by_one(unit, spared, site, rules)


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


def _one_by_one(
    unit: list[QueueEntry], spared: Collection[str], site: Site, rules: JobRules
) -> Iterator[JobPart]:
    """A shared server goes to the job that came first.

    No job is sliced, since those that it is tied to would wait for it.
    """
    taken: set[str] = set()
    for job in unit:
        for server_type, servers in cut_into_parts((x for x in job.nodes if x not in taken), site):
            if spec := rules.spec(job, server_type, len(servers)):
                spec = replace(spec, pause="never", least_run=None, longest_stall_s=None)
                yield JobPart(servers, replace(spec, full_speed=job.id in spared))
        taken.update(job.nodes)


def _sliced_together(unit: list[QueueEntry], site: Site, rules: JobRules) -> Iterator[JobPart]:
    """Every part has the same `external`, and so the same phase, and the gentlest job's pattern."""
    external = PREFIX + ",".join(job.id for job in unit)
    nodes = dict.fromkeys(node for job in unit for node in job.nodes)
    for server_type, servers in cut_into_parts(nodes, site):
        specs = list(filter(None, (rules.spec(job, server_type, len(servers)) for job in unit)))
        if not specs:
            continue
        counts = [len(set(servers).intersection(job.nodes)) for job in unit]
        here = [(spec, count) for spec, count in zip(specs, counts, strict=True) if count]
        sliced = [spec for spec in specs if spec.pause == "slice"]
        least_run = max((spec.least_run or LEAST_RUN for spec in sliced), default=LEAST_RUN)
        stalls_s = (spec.longest_stall_s or LONGEST_STALL_S for spec in sliced)
        stall_s = min(stalls_s, default=LONGEST_STALL_S)
        spec = replace(
            max((spec for spec, _ in here), key=lambda it: site.workload_named[it.workload].busy_w),
            weight=within_bounds(sum(spec.weight * count for spec, count in here) / len(servers)),
            pause="slice",
            external=external,
            least_run=None if least_run == LEAST_RUN else least_run,
            longest_stall_s=None if stall_s == LONGEST_STALL_S else stall_s,
        )
        yield JobPart(servers, spec)
