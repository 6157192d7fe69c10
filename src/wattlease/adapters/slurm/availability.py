"""Which nodes a waiting job could have, now or later, as jobs before it in the queue take theirs.

Slurm still chooses the nodes. This only has to be right often enough not to waste grants.
"""

import math
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Hashable
from itertools import accumulate

from wattlease.adapters.common.ports import HoldSpan
from wattlease.adapters.slurm.holds import NodeHold
from wattlease.adapters.slurm.ports import QueueEntry, SlurmNode
from wattlease.adapters.slurm.view import SlurmView

_FEATURE = re.compile(r"[^&|,()\[\]\s]+")


class NodeAvailability:
    def __init__(self, nodes: list[SlurmNode], view: SlurmView) -> None:
        self._view = view
        self._in_partition: dict[str, list[SlurmNode]] = defaultdict(list)
        self._with_idle_cpus: dict[str, list[SlurmNode]] = defaultdict(list)
        self._ever_free: dict[str, list[SlurmNode]] = defaultdict(list)
        shared = view.policy.jobs_per_cpu.keys() | view.policy.jobs_per_cpu_if_asked.keys()
        self._asked_cpus: dict[str, float] = defaultdict(float)
        """By node: what its jobs have between them, which sinfo gives only up to the node's own."""
        for job in view.jobs if shared else ():
            self._count(job, job.nodes)
        for node in nodes:
            self._in_partition[node.partition].append(node)
            if node.idle_cpus or node.partition in shared:
                self._with_idle_cpus[node.partition].append(node)
            if math.isfinite(view.free_at.get(node.name, 0.0)):
                self._ever_free[node.partition].append(node)
        self._idle_cpus = {node.name: node.idle_cpus for node in nodes}
        self._free_at = dict(view.free_at)
        self._victims_of: dict[tuple[int, str], list[QueueEntry]] = {}
        self._suited: dict[Hashable, set[str]] = {}
        self._taken: set[str] = set()
        self._places: list[NodeHold] = []

    def within_reach(self, job: QueueEntry) -> set[str]:
        return {node.name for name in job.partitions for node in self._in_partition[name]}

    def barred(self, job: QueueEntry, at: float) -> set[str]:
        """The nodes that other reservations, or places kept for earlier jobs, deny it then."""
        until = at + job.limit_s
        barred = {node for nodes, span in self._places if span.since < until for node in nodes}
        for each in self._view.reservations:
            if each.name == job.reservation and "FLEX" not in each.flags:
                if "ANY_NODES" not in each.flags:
                    barred |= self.within_reach(job) - each.nodes
            elif each.name != job.reservation and each.whole_nodes and not each.ours:
                barred |= each.nodes if each.overlaps(at, until) else set()
        return barred

    def open_to(self, job: QueueEntry, barred: Collection[str]) -> list[str]:
        """All the nodes on which it could start now, those that it names first; or none."""
        for partition in job.partitions:
            nodes = [node for node in self._with_idle_cpus[partition] if self._has_cpus(node, job)]
            if names := _suitable(job, nodes, barred):
                return names
        return []

    def preemptible(self, job: QueueEntry, barred: Collection[str]) -> list[str]:
        """The same, once Slurm has removed the jobs that must give way to it."""
        freed = {node for victim in self._victims(job) for node in victim.nodes} - self._taken
        for partition in job.partitions if freed else ():
            nodes = self._in_partition[partition]
            nodes = [node for node in nodes if node.name in freed or self._has_cpus(node, job)]
            if names := _suitable(job, nodes, barred):
                return names
        return []

    def graced(self, job: QueueEntry) -> set[str]:
        """The nodes of the jobs that it may preempt, and that would then run on for a while."""
        policy = self._view.policy
        if not policy.longest_grace_s:
            return set()
        return {node for it in self._victims(job) if policy.has_grace(it) for node in it.nodes}

    def ever_open_to(self, job: QueueEntry, barred: Collection[str]) -> set[str]:
        """With those that are busy now, since any may be free by the time that Slurm starts it."""
        return self._suited_to(job).difference(barred)

    def may_use_any(self, job: QueueEntry, nodes: frozenset[str]) -> bool:
        return not self._suited_to(job).isdisjoint(nodes)

    def _suited_to(self, job: QueueEntry) -> set[str]:
        needs = job.partitions, job.excluded, job.gres, job.features
        if needs not in self._suited:
            nodes = (node for name in job.partitions for node in self._in_partition[name])
            self._suited[needs] = {node.name for node in nodes if _suits(job, node)}
        return self._suited[needs]

    def fewest(self, job: QueueEntry, nodes: list[str]) -> list[str]:
        """Of these, as few as have the CPUs that it needs."""
        ranked = sorted(nodes, key=lambda name: (name not in job.required, -self._idle_cpus[name]))
        cpus = list(accumulate(self._idle_cpus[name] for name in ranked))
        return ranked[: max(job.node_count, bisect_left(cpus, job.cpus) + 1)]

    def suffice(self, job: QueueEntry, nodes: Collection[str]) -> bool:
        """Whether it could start on the idle CPUs of these alone."""
        has_cpus = sum(self._idle_cpus[name] for name in nodes) >= job.cpus
        return has_cpus and len(nodes) >= job.node_count and job.required.issubset(nodes)

    def take(self, job: QueueEntry, nodes: Collection[str]) -> None:
        ends_at = self._view.now + job.limit_s
        self._taken.update(nodes)
        self._count(job, nodes)
        for name in nodes:
            left = 0 if job.exclusive else self._idle_cpus.get(name, 0) - _cpus_per_node(job)
            self._idle_cpus[name] = left
            self._free_at[name] = max(self._free_at.get(name, 0.0), ends_at)

    def keep_place(self, job: QueueEntry) -> NodeHold | None:
        """Set aside the nodes that time limits will have freed first, if they ever will."""
        barred = self.barred(job, self._view.now).union(*(place.nodes for place in self._places))
        places = []
        for partition in job.partitions:
            nodes = sorted(self._ever_free[partition], key=lambda node: self._free(node.name))
            if names := _suitable(job, nodes, barred)[: job.node_count]:
                places.append((max(map(self._free, names)), names))
        since, names = min(places, default=(math.inf, []))
        if math.isinf(since):
            return None
        self._places.append(NodeHold(frozenset(names), HoldSpan(since, since)))
        return self._places[-1]

    def _victims(self, job: QueueEntry) -> list[QueueEntry]:
        policy = self._view.policy
        if not (policy.preemptible_partitions or policy.preempts_qos):
            return []
        rank = policy.tier(job), job.qos
        if rank not in self._victims_of:
            self._victims_of[rank] = [x for x in self._view.jobs if policy.may_preempt(job, x)]
        return self._victims_of[rank]

    def _free(self, name: str) -> float:
        return max(self._free_at.get(name, 0.0), self._view.now)

    def _has_cpus(self, node: SlurmNode, job: QueueEntry) -> bool:
        needed = node.cpus if job.exclusive else min(_cpus_per_node(job), node.cpus)
        times = self._view.policy.sharing(job, node.partition)
        room = times * node.cpus - self._asked_cpus[node.name] if times > 1 else 0
        return max(self._idle_cpus[node.name], room) >= needed

    def _count(self, job: QueueEntry, nodes: Collection[str]) -> None:
        for name in nodes:
            self._asked_cpus[name] += math.inf if job.exclusive else _cpus_per_node(job)


def _cpus_per_node(job: QueueEntry) -> int:
    return max(1, job.cpus // job.node_count)


def _suitable(job: QueueEntry, nodes: list[SlurmNode], barred: Collection[str]) -> list[str]:
    names = [node.name for node in nodes if node.name not in barred and _suits(job, node)]
    if len(names) < job.node_count or not job.required.issubset(names):
        return []
    return sorted(names, key=lambda name: name not in job.required)


def _suits(job: QueueEntry, node: SlurmNode) -> bool:
    if not node.up or node.name in job.excluded:
        return False
    if node.hidden or not job.gres <= node.gres:
        return node.hidden
    if not job.features or "*" in job.features:  # With a count, only some nodes need the feature.
        return True
    has = [name in node.features for name in _FEATURE.findall(job.features)]
    return any(has) if "|" in job.features else all(has)
