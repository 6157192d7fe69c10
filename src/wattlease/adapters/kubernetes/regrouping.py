"""Which nodes may be registered again while a promise stands.

A node's unit and `least_run` change only with a new registration, and it is not throttled between
the two. So each keeps what it has, unless the leader can do without it.
"""

from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from wattlease.adapters.common.grants import REFUSALS_PER_PASS, is_granted
from wattlease.adapters.common.ports import ClusterApi, LogPort
from wattlease.adapters.common.sharing import JobPart
from wattlease.model.api import ReserveStart
from wattlease.model.jobs import JobSpec
from wattlease.model.lever import LEAST_RUN
from wattlease.model.site import Site

REGROUP_S = 5.0
"""How often it is looked into. It takes as long as the rest of a pass."""


class NodeChange(NamedTuple):
    node: str
    old: JobSpec
    new: JobSpec


class Regrouping:
    def __init__(self, site: Site, cluster: ClusterApi, log: LogPort) -> None:
        self._site, self._cluster, self._log = site, cluster, log
        self._refused_at: dict[str | None, float] = {}
        self._looked_at = 0.0

    def is_due(self, now: float) -> bool:
        return not 0 <= now - self._looked_at < REGROUP_S

    def released(
        self, registered: Collection[JobPart], ideal: list[JobPart], is_near: bool, now: float
    ) -> set[str]:
        """The nodes that may now become what they would be with no promise, a unit at a time.

        Unless a promise `is_near`, there is time for that before it could fall due.
        """
        self._looked_at = now
        old = {server: part.spec for part in registered for server in part.servers}
        units = defaultdict(list)
        for (node,), new, _ in ideal:
            if node in old and not old[node].can_become(new):
                units[new.external].append(NodeChange(node, old[node], new))
        refused_at = self._refused_at = {x: self._refused_at.get(x, 0.0) for x in units}
        released, questions = set[str](), 0
        for unit in sorted(units, key=refused_at.__getitem__):
            changes = units[unit]
            gains = [self._gives(each.new) - self._gives(each.old) for each in changes]
            is_better = min(gains) >= 0 and (sum(gains) > 0 or len(changes) == 1)
            if is_near or not is_better:
                saves_a_pod = any(x.new.full_speed and not x.old.full_speed for x in changes)
                if questions >= REFUSALS_PER_PASS or not (sum(gains) > 0 or saves_a_pod):
                    continue
                questions += 1
                if not self._can_be_spared(changes):
                    refused_at[unit] = now
                    continue
            released.update(each.node for each in changes)
        return released

    def _gives(self, spec: JobSpec) -> float:
        """The share of its draw that the throttle takes. One with no caps either ranks below 0."""
        if spec.tenants and spec.pause == "slice":
            return (1 - spec.tenants.unsliced_share) * (1 - (spec.least_run or LEAST_RUN))
        return -float(spec.full_speed)

    def _can_be_spared(self, changes: list[NodeChange]) -> bool:
        workloads = (self._site.workload_named[each.new.workload] for each in changes)
        request = ReserveStart(
            max(workloads, key=lambda workload: workload.busy_w).name,
            len(changes),
            shares=True,
            full_speed=any(each.new.full_speed for each in changes),
            names=tuple(each.node for each in changes),
        )
        return is_granted("kubernetes", request, self._cluster, self._log)
