"""Which shared servers are sliced in step.

A gang's ranks must run at the same moments, and a server has one phase. So gangs that share servers
can tie a whole hall together, and one phase for so many would break the ramp limit. A server on
which no gang is sliced ties nothing: its ranks just wait for the others. A few such servers cut the
hall into sets that are small enough.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field


@dataclass(eq=False)
class Lockstep:
    servers: list[str] = field(default_factory=list)
    gangs: set[str] = field(default_factory=set)
    pulse_w: float = 0.0
    """How far a slice raises these servers' power."""


def locksteps(
    gangs_on: Mapping[str, Collection[str]], pulse_w: Mapping[str, float], most_w: float
) -> list[Lockstep]:
    """Sets of these servers that have no gang in common. One that fits in none is left out."""
    set_of: dict[str, Lockstep] = {}
    # Those that tie the fewest gangs go first, so that the cuts fall on those that tie the most.
    for server in sorted(gangs_on, key=lambda name: (len(gangs_on[name]), name)):
        tied = {set_of[gang] for gang in gangs_on[server] if gang in set_of}
        joined_w = pulse_w[server] + sum(each.pulse_w for each in tied)
        if joined_w > most_w:
            continue
        joined = max(tied, key=lambda each: len(each.gangs), default=Lockstep())
        gangs = set(gangs_on[server])
        for each in tied - {joined}:
            joined.servers += each.servers
            gangs |= each.gangs
        joined.servers.append(server)
        joined.gangs |= gangs
        joined.pulse_w = joined_w
        set_of.update(dict.fromkeys(gangs, joined))
    return list(dict.fromkeys(set_of.values()))
