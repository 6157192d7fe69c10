"""Lets gated and held pods through, a whole gang at a time, as the leader grants them."""

from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from wattlease.adapters.common.grants import REFUSALS_PER_PASS, is_granted
from wattlease.adapters.common.ports import ClusterApi, LogPort
from wattlease.adapters.common.rules import WorkloadChooser
from wattlease.adapters.kubernetes.gate import GATE, PodGate, is_gated
from wattlease.adapters.kubernetes.tenants import PodFacts, Processors
from wattlease.kube.objects import Pod
from wattlease.model.api import GRANT_LIFE_S, ReserveStart
from wattlease.model.site import Site

PODS_PER_PASS = 200
LEAST_SHARE = 0.001
TO_BIND_S = GRANT_LIFE_S + 2.0
"""A granted pod that has no node by now is held again. The scheduler tries at least every 10 s."""


class PodShape(NamedTuple):
    """Pods of one shape fare alike, so they are asked for together."""

    namespace: str
    workload: str | None
    requested: Processors
    most: Processors

    @classmethod
    def of(cls, facts: PodFacts) -> "PodShape":
        return cls(facts.pod.metadata.namespace, facts.rule.workload, facts.requested, facts.most)


class PodStarts:
    def __init__(self, site: Site, gate: PodGate, cluster: ClusterApi, log: LogPort) -> None:
        self._site, self._gate, self._cluster, self._log = site, gate, cluster, log
        self._workloads = WorkloadChooser(site)
        self._batches: dict[frozenset[PodShape], int] = {}
        """How many gangs of these shapes to ask for at once. It doubles with each grant."""
        self._granted_at: dict[str, float] = {}

    def held(self, unplaced: list[PodFacts], now: float) -> list[PodFacts]:
        """Those that are past the gate with no grant, and could start whenever a node had room."""
        self._granted_at = {x: at for x, at in self._granted_at.items() if now < at + TO_BIND_S}
        loose = (facts for facts in unplaced if facts.opted_in and not is_gated(facts.pod))
        return [facts for facts in loose if facts.pod.metadata.uid not in self._granted_at]

    def admit(
        self,
        waiting: list[PodFacts],
        pods: list[PodFacts],
        nodes: Mapping[str, Processors],
        holding: bool,
        now: float,
    ) -> None:
        """`waiting` are those of all `pods` that need only a grant, oldest first.

        `holding`: some commitment needs the gate.
        """
        queues = _queues(waiting, [x for x in pods if not x.pod.spec.node_name], holding)
        servers, index_of = self._site.servers, self._site.index_of
        kinds = {(servers[index_of[name]].type, node) for name, node in nodes.items()}
        self._batches = {x: size for x, size in self._batches.items() if x in queues}
        # Each queue that is asked for goes to the back, so that refusals starve no other.
        order = [*(x for x in queues if x not in self._batches), *self._batches]
        room, refusals = PODS_PER_PASS, 0
        for shapes in order:
            if room <= 0 or refusals >= REFUSALS_PER_PASS:
                return
            queue, size = queues[shapes], self._batches.pop(shapes, 1)
            while queue and room > 0:
                batch = [facts for gang in queue[:size] for facts in gang]
                if not self._is_granted(batch + _thawed_by(batch, pods), kinds):
                    size, refusals = max(size // 2, 1), refusals + 1
                    break
                for facts in batch:
                    self._let_through(facts.pod, now)
                self._log("let_through", pods=len(batch), first=batch[0].gang)
                room -= len(batch)
                queue, size = queue[size:], min(2 * min(size, len(queue)), PODS_PER_PASS)
                if holding:  # The next pass shows whether the scheduler has found nodes for them.
                    break
            self._batches[shapes] = size

    def _let_through(self, pod: Pod, now: float) -> None:
        self._granted_at[pod.metadata.uid] = now
        if is_gated(pod):
            self._gate.let_through(pod)

    def _is_granted(self, pods: list[PodFacts], kinds: set[tuple[str, Processors]]) -> bool:
        """They are asked for as if each landed on the kind of node where it would draw most."""
        site, options = self._site, []
        for shape in set(map(PodShape.of, pods)):
            for server_type, node in kinds:
                workload = self._workloads.choose(server_type, shape.workload)
                if workload and shape.most.gpus <= node.gpus:
                    share = max(shape.most.share_of(node), LEAST_SHARE)
                    span_w = (
                        site.workload_named[workload].busy_w - site.type_named[server_type].idle_w
                    )
                    options.append((share * span_w, workload, share))
        if not options:  # It can only run outside the site.
            return True
        _, workload, share = max(options)
        request = ReserveStart(workload, len(pods), shares=True, server_share=share)
        return is_granted(request, self._cluster, self._log)


def waiting_only_for_us(unplaced: list[PodFacts], held: list[PodFacts]) -> list[PodFacts]:
    """A grant would lapse unused with no node free, or behind another gate such as Kueue's."""
    refused = [x for x in held if not (x.pod.spec.scheduling_gates or _is_unschedulable(x))]
    return refused + [facts for facts in unplaced if facts.pod.spec.scheduling_gates == (GATE,)]


def _thawed_by(batch: list[PodFacts], pods: list[PodFacts]) -> list[PodFacts]:
    """A pod that allows no slices ends those of its whole gang, so the room must be there too."""
    gangs = {facts.gang for facts in batch if facts.objection}
    peers = [x for x in pods if x.gang in gangs and x.pod.spec.node_name] if gangs else []
    never_sliced = {facts.gang for facts in peers if facts.objection}
    return [facts for facts in peers if facts.gang not in never_sliced]


def _queues(
    waiting: list[PodFacts], unplaced: list[PodFacts], holding: bool
) -> dict[frozenset[PodShape], list[list[PodFacts]]]:
    """The gangs that are worth asking for, by the shapes of their pods.

    While a pod finds no node, others like it would find none either. So they stay at the gate,
    unless they are of its gang.
    """
    stuck = [facts for facts in unplaced if holding and _is_unschedulable(facts)]
    stuck_shapes, stuck_gangs = set(map(PodShape.of, stuck)), {facts.gang for facts in stuck}
    gangs = defaultdict(list)
    for facts in waiting:
        gangs[facts.gang].append(facts)
    queues = defaultdict(list)
    for name, gang in gangs.items():
        shapes = frozenset(map(PodShape.of, gang))
        has_found_a_node = not is_gated(gang[0].pod)
        if has_found_a_node or name in stuck_gangs or stuck_shapes.isdisjoint(shapes):
            queues[shapes].append(gang)
    return queues


def _is_unschedulable(facts: PodFacts) -> bool:
    return any(each.reason == "Unschedulable" for each in facts.pod.status.conditions)
