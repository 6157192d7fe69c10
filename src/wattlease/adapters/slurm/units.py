"""Which nodes are sliced together.

All of a job's sliced nodes need one phase, so shared nodes can tie a whole hall together, and one
phase for so many would break the ramp limit. A node that is only capped ties nothing: its ranks
just wait for the others. So a few such nodes cut the hall into units that are small enough.
"""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field


@dataclass(eq=False)
class _Unit:
    nodes: list[str] = field(default_factory=list)
    jobs: set[str] = field(default_factory=set)
    pulse_w: float = 0.0


def units_of(
    jobs_on: Mapping[str, set[str]], pulse_w: Mapping[str, float], most_w: float, most_jobs: int
) -> list[list[str]]:
    """Of these nodes, sets that have no job in common. A node that fits in none is left out."""
    spread = Counter(job for jobs in jobs_on.values() for job in jobs)
    unit_of: dict[str, _Unit] = {}
    # Those that tie the fewest jobs go first, so that the cuts fall on those that tie the most.
    for node in sorted(jobs_on, key=lambda x: (sum(spread[job] > 1 for job in jobs_on[x]), x)):
        tied = {unit_of[job] for job in jobs_on[node] if job in unit_of}
        new = {job for job in jobs_on[node] if job not in unit_of}
        joined_w = pulse_w[node] + sum(unit.pulse_w for unit in tied)
        if joined_w > most_w or len(new) + sum(len(unit.jobs) for unit in tied) > most_jobs:
            continue
        joined = max(tied, key=lambda unit: len(unit.jobs), default=_Unit())
        for unit in tied - {joined}:
            joined.nodes += unit.nodes
            new |= unit.jobs
        joined.nodes.append(node)
        joined.jobs |= new
        joined.pulse_w = joined_w
        unit_of.update(dict.fromkeys(new, joined))
    return sorted(sorted(unit.nodes) for unit in set(unit_of.values()))
