"""Pods as the tenants of shared servers."""

import math
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.adapters.common.ports import LogPort
from wattlease.adapters.common.rules import Rule
from wattlease.adapters.common.sharing import JobPart, SharedServers, Tenant
from wattlease.adapters.kubernetes.settings import KubernetesSettings, read_annotations
from wattlease.kube import pods
from wattlease.kube.objects import Pod, quantity
from wattlease.model.api import GRANT_LIFE_S
from wattlease.model.jobs import Tenants
from wattlease.model.lever import LEAST_RUN
from wattlease.model.site import Site

CPUS_PART = 0.2
"""Of a GPU server's draw above idle."""


def _gpu_part(resource: str) -> float:
    """How much of a GPU one of this resource is. A MIG device has so many sevenths of one."""
    if found := re.search(r"/mig-(?:\dc\.)?(\d)g\.", resource):
        return int(found[1]) / 7
    return float("gpu" in resource)


class Processors(NamedTuple):
    cpus: float
    gpus: float

    @classmethod
    def of(cls, resources: Mapping[str, str], cpus_if_unsaid: float = 0.0) -> "Processors":
        gpus = (part * quantity(x) for name, x in resources.items() if (part := _gpu_part(name)))
        return cls(quantity(resources["cpu"]) if "cpu" in resources else cpus_if_unsaid, sum(gpus))

    @classmethod
    def total(cls, parts: Iterable["Processors"]) -> "Processors":
        return cls(*map(sum, zip(cls(0.0, 0.0), *parts, strict=True)))

    def share_of(self, node: "Processors") -> float:
        """Of the node's draw above idle."""
        cpus = min(self.cpus / node.cpus, 1.0) if node.cpus else 1.0
        if not node.gpus:
            return cpus
        return CPUS_PART * cpus + (1 - CPUS_PART) * min(self.gpus / node.gpus, 1.0)


UNKNOWN_NODE = Processors(0.0, 0.0)


class PodFacts(NamedTuple):
    """What follows from one version of a pod."""

    pod: Pod
    gang: str
    rule: Rule
    system: bool
    gated: bool
    """While the gate is closed, it starts only with a grant."""
    objection: str | None
    has_begun: bool
    requested: Processors
    most: Processors
    """With no limit on CPUs, it can take all that its sliced neighbours leave."""


class PodReader:
    """Works each pod's facts out once for each change to it."""

    def __init__(self, site: Site, settings: KubernetesSettings, log: LogPort) -> None:
        self._site, self._settings, self._log = site, settings, log
        self._rules = {x: settings.default.under(rule) for x, rule in settings.namespaces.items()}
        self._known: dict[str, PodFacts] = {}

    def read(self, live: list[Pod]) -> list[PodFacts]:
        """Oldest first."""
        known, self._known = self._known, {}
        for pod in sorted(
            live, key=lambda x: (x.metadata.creation_timestamp or "", x.metadata.uid)
        ):
            facts = known.get(pod.metadata.uid)
            if facts is None or facts.pod is not pod:
                facts = self._work_out(pod, is_new=facts is None)
            self._known[pod.metadata.uid] = facts
        return list(self._known.values())

    def _work_out(self, pod: Pod, is_new: bool) -> PodFacts:
        system = pods.is_system_pod(pod)
        opted_in = pod.metadata.namespace in self._rules and not system
        rule, why = self._rule(pod) if opted_in else (Rule(), "it has not opted in")
        if why and opted_in and is_new and rule.pause != "never":
            self._log("only_capped", pod=f"{pod.metadata.namespace}/{pod.metadata.name}", why=why)
        resources = [container.resources for container, _ in pod.lasting]
        requested = Processors.total(Processors.of(x.requests) for x in resources)
        limited = Processors.total(Processors.of(x.limits, math.inf) for x in resources)
        if pod.spec.resource_claims:  # They do not show how many of a node's devices they take.
            limited = Processors(math.inf, math.inf)
        sizes = requested, requested if system else limited
        gang, begun = pods.gang_of(pod), pods.has_begun(pod)
        gated = self._settings.gates(pod.metadata.namespace) and not system
        return PodFacts(pod, gang, rule, system, gated, why, begun, *sizes)

    def _rule(self, pod: Pod) -> tuple[Rule, str | None]:
        """With the reason why it may not be sliced, if there is one."""
        rule = self._rules[pod.metadata.namespace]
        if rule.pause == "never":
            return rule, "its namespace says never"
        try:
            wish = read_annotations(pod.metadata.annotations, self._site)
        except ValueError as error:
            wish = Rule()
            self._log("annotations_ignored", pod=pod.metadata.name, why=str(error))
        rule = rule.under_owners(wish, self._settings.max_annotation_weight)
        return rule, pods.objection(
            pod, rule.least_run or LEAST_RUN, self._settings.kubelet_grace_s
        )


class NodeTenants:
    """Says what each node is registered as.

    Nodes work out by themselves which pods allow no slices. So a lone pod that comes and goes
    changes no registration.
    """

    def __init__(self, site: Site, settings: KubernetesSettings) -> None:
        self._turnover, self._kubelet_grace_s = settings.turnover, settings.kubelet_grace_s
        rules = {x: settings.default.under(rule) for x, rule in settings.namespaces.items()}
        self._namespaces = tuple(sorted(x for x, rule in rules.items() if rule.pause != "never"))
        self._shared = SharedServers(site, pods.PREFIX, self._name)
        self._starting_since: dict[str, float] = {}
        self._willing: set[str] = set()
        """The pods that their nodes would slice unless they are told not to."""
        self._from_before: set[str] | None = None
        """The gangs that were running at our first pass, with deadlines that no policy had seen."""

    def parts(
        self,
        placed: list[PodFacts],
        nodes: Mapping[str, Processors],
        hurried: Collection[str],
        registered: Collection[JobPart],
        kept: Collection[str],
        now: float,
    ) -> list[JobPart]:
        """`hurried` gangs run against a clock that cannot be put back, and so must not be slowed.

        The nodes in `kept` are thawed only for such a gang that was gated, and so had a grant.
        """
        self._note_starting(placed, now)
        if self._from_before is None:
            begun = (facts for facts in placed if facts.has_begun)
            self._from_before = {x.gang for x in begun if pods.has_bare_deadline(x.pod)}
        elif self._from_before:
            self._from_before &= {facts.gang for facts in placed}
        sliced = {x: it.spec for it in registered if it.spec.pause == "slice" for x in it.servers}
        freed = {x for it in registered if it.spec.full_speed for x in it.servers}
        self._willing = {x.pod.metadata.uid for x in placed if x.objection is None}
        tenants = []
        for facts, weight in zip(placed, _weights(placed, nodes), strict=True):
            uid, node, gang = facts.pod.metadata.uid, facts.pod.spec.node_name, facts.gang
            sliceable = facts.objection is None and gang not in hurried
            is_new = now < self._starting_since.get(uid, -math.inf) + GRANT_LIFE_S
            if sliceable and is_new and node not in sliced:
                continue  # A stop that was measured now would show nothing. Its grant covers it.
            shares = {node: facts.most.share_of(nodes.get(node, UNKNOWN_NODE))}
            team = "" if facts.system else facts.pod.metadata.namespace
            was_granted = facts.gated and gang not in self._from_before
            full_speed = gang in hurried and (was_granted or node not in kept or node in freed)
            terms = facts.rule, weight, sliceable, full_speed, team, facts.most.gpus > 0
            tenants.append(Tenant(uid, gang, shares, *terms))
        return self._shared.parts(tenants, {x: spec for x, spec in sliced.items() if x in kept})

    def _note_starting(self, placed: list[PodFacts], now: float) -> None:
        starting = (facts.pod.metadata.uid for facts in placed if not facts.has_begun)
        self._starting_since = {uid: self._starting_since.get(uid, now) for uid in starting}

    def _name(self, sliced: list[Tenant], others: list[Tenant]) -> Tenants:
        left_alone = {tenant.gang for tenant in others if tenant.id in self._willing}
        named = Tenants(self._namespaces, tuple(sorted(left_alone)), self._turnover)
        return replace(named, kubelet_grace_s=self._kubelet_grace_s)


def _weights(placed: list[PodFacts], nodes: Mapping[str, Processors]) -> list[float]:
    """Each pod's part of its node's weight, which is the mean of its pods' by what they request."""
    names = [facts.pod.spec.node_name for facts in placed]
    sizes = [
        max(facts.requested.share_of(nodes.get(name, UNKNOWN_NODE)), 0.01)
        for facts, name in zip(placed, names, strict=True)
    ]
    totals: dict[str, float] = defaultdict(float)
    for name, size in zip(names, sizes, strict=True):
        totals[name] += size
    each = zip(placed, names, sizes, strict=True)
    return [(facts.rule.weight or 1.0) * size / totals[name] for facts, name, size in each]
