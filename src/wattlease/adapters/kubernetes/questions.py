"""What to ask the leader for some waiting pods: the worst that their start could do to the site."""

import heapq
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from functools import cached_property
from typing import NamedTuple

from wattlease.adapters.common.grants import asked_floor
from wattlease.adapters.common.rules import Rule, WorkloadChooser, highest_floor
from wattlease.adapters.common.sharing import pulses_w
from wattlease.adapters.kubernetes.tenants import PodFacts, Processors
from wattlease.control.ramp_limit import largest_pulse_w
from wattlease.kube.objects import KubeNode, NodeRequirement, NodeTerm, Pod
from wattlease.model.api import ReserveStart
from wattlease.model.lever import LEAST_RUN
from wattlease.model.site import Site

LEAST_SHARE = 0.001
NAME_FIELD = "metadata.name"

NodeChoice = tuple[tuple[NodeRequirement, ...], ...]
"""A pod can land only on a node that meets all the requirements of one of these."""


def _node_choice(pod: Pod) -> NodeChoice:
    """Only what lists the allowed values is read. The rest can but narrow the choice."""
    spec = pod.spec
    if spec.node_name:
        return ((NodeRequirement(NAME_FIELD, "In", (spec.node_name,)),),)
    selected = [NodeRequirement(key, "In", (x,)) for key, x in sorted(spec.node_selector.items())]
    required = spec.affinity.node_affinity.required_during_scheduling_ignored_during_execution
    return tuple(
        (*selected, *(x for x in term.match_expressions + term.match_fields if x.operator == "In"))
        for term in required.node_selector_terms or (NodeTerm(),)
    )


class PodShape(NamedTuple):
    """Pods of one shape fare alike, so they are asked for together."""

    namespace: str
    workload: str | None
    requested: Processors
    most: Processors
    choice: NodeChoice
    is_hurried: bool
    least_speed: float | None


class StartQuestions:
    """For one pass."""

    def __init__(
        self,
        site: Site,
        nodes: Mapping[str, KubeNode],
        started: list[PodFacts],
        hurried: Collection[str],
    ) -> None:
        """`started` have a node of the site, or a grant. `hurried` gangs must not be slowed."""
        self._site, self._nodes, self._started, self._hurried = site, nodes, started, hurried
        self._workloads = WorkloadChooser(site)
        self._reaches: dict[NodeChoice, list[str]] = {}
        self._worst: dict[PodShape, tuple[float, str, float] | None] = {}

    def shape(self, facts: PodFacts) -> PodShape:
        terms = facts.rule.workload, facts.requested, facts.most, _node_choice(facts.pod)
        speed = facts.gang in self._hurried, facts.rule.least_speed
        return PodShape(facts.pod.metadata.namespace, *terms, *speed)

    def request(self, gangs: list[list[PodFacts]]) -> ReserveStart | None:
        """Each pod counts as never sliced, on the kind of node where it would draw most.

        None if they can only run outside the site.
        """
        pods = [facts for gang in gangs for facts in (*gang, *self._thawed_by(gang))]
        shapes = list(map(self.shape, pods))
        if not (each := list(filter(None, map(self._at_worst, shapes)))):
            return None
        _, workload, _ = max(each)
        reach = self._reach_of(shapes)
        nodes = len(reach)
        if any(shape.is_hurried for shape in shapes):
            return ReserveStart(workload, min(len(pods), nodes), shares=True, full_speed=True)
        if least_speed := highest_floor(shape.least_speed for shape in shapes):
            # It binds all of a node, which has the hungriest of its pods' workloads.
            kinds = {self._kinds[name][0] for name in reach}
            may_have = [x for x in self._site.workloads if x.server_type in kinds]
            floor = asked_floor(self._site, may_have, "never", least_speed)
            return ReserveStart(servers=min(len(pods), nodes), shares=True, **floor._asdict())
        share = min(sum(share for *_, share in each), nodes) / len(pods)
        share = min(max(share, LEAST_SHARE), 1.0)
        return ReserveStart(workload, len(pods), shares=True, server_share=share)

    def _thawed_by(self, new: list[PodFacts]) -> list[PodFacts]:
        """The rest of their gang, if it could no longer be sliced with these in it."""
        peers = self._gangs.get(new[0].gang, [])
        if new[0].gang in self._hurried:
            return peers
        if not peers or any(x.objection for x in peers):
            return []
        rules, new_rules = ({facts.rule for facts in pods} for pods in (peers, new))
        is_gentler = _gentleness(rules | new_rules) != _gentleness(rules)
        outgrows = self._fits(peers, placed_only=True) and not self._fits(peers + new)
        return peers if is_gentler or outgrows or any(x.objection for x in new) else []

    def _fits(self, gang: list[PodFacts], placed_only: bool = False) -> bool:
        """Whether it is small enough to slice, however widely its other pods are spread."""
        taken = {facts.pod.spec.node_name for facts in gang} - {""}
        loose = [self.shape(x) for x in gang if not (placed_only or x.pod.spec.node_name)]
        others_w = (self._pulse_w[name] for name in self._reach_of(loose) - taken)
        most_w = sum(heapq.nlargest(len(loose), others_w))
        return most_w + sum(self._pulse_w[name] for name in taken) <= largest_pulse_w(self._site)

    @cached_property
    def _pulse_w(self) -> dict[str, float]:
        return pulses_w(self._site)

    @cached_property
    def _gangs(self) -> dict[str, list[PodFacts]]:
        gangs = defaultdict(list)
        for facts in self._started:
            gangs[facts.gang].append(facts)
        return gangs

    @cached_property
    def _kinds(self) -> dict[str, tuple[str, Processors]]:
        servers, index_of = self._site.servers, self._site.index_of
        return {
            name: (servers[index_of[name]].type, Processors.of(node.status.allocatable))
            for name, node in self._nodes.items()
            if name in index_of
        }

    def _reach_of(self, shapes: list[PodShape]) -> set[str]:
        return {name for choice in {x.choice for x in shapes} for name in self._reach(choice)}

    def _reach(self, choice: NodeChoice) -> list[str]:
        """Of the site's nodes. If none in the cluster matches, any may yet be given the labels."""

        def matches(node: KubeNode) -> bool:
            has = node.metadata.labels | {NAME_FIELD: node.metadata.name}
            return any(all(has.get(x.key) in x.values for x in term) for term in choice)

        if choice not in self._reaches:
            matching = [name for name, node in self._nodes.items() if matches(node)]
            self._reaches[choice] = [x for x in matching or self._nodes if x in self._kinds]
        return self._reaches[choice]

    def _at_worst(self, shape: PodShape) -> tuple[float, str, float] | None:
        if shape not in self._worst:
            self._worst[shape] = max(self._landings(shape), default=None)
        return self._worst[shape]

    def _landings(self, shape: PodShape) -> Iterator[tuple[float, str, float]]:
        """For each kind of node that it could get: its watts, workload and share there."""
        site = self._site
        for server_type, node in {self._kinds[name] for name in self._reach(shape.choice)}:
            workload = self._workloads.choose(server_type, shape.workload)
            if workload and (node.gpus or not shape.requested.gpus):
                share = shape.most.share_of(node)
                span_w = site.workload_named[workload].busy_w - site.type_named[server_type].idle_w
                yield share * span_w, workload, share


def _gentleness(rules: set[Rule]) -> float:
    return max(rule.least_run or LEAST_RUN for rule in rules)
