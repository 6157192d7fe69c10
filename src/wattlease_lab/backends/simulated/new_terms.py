"""Forces a change of leader every few seconds, so that whatever a leader forgets soon shows."""

from msgspec.structs import replace

from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.scenario.schema import FaultKind

TERM_S = (2.0, 7.0)
"""From before a new leader has checked any cap, to after it has begun to raise and move jobs."""
DOWN_S: dict[FaultKind, float] = {"kill": 0.3, "pause": 1.2}
"""A frozen leader wakes after its successor is elected, and still believes that it leads."""


def with_new_terms(plan: SimPlan) -> SimPlan:
    """So many failovers are past the fault budget: they excuse a target that is reached late."""
    return replace(plan, new_terms=True, standard="wild")


def schedule(cluster: SimCluster, faults: ScenarioFaults, until_s: float) -> None:
    rng = cluster.world.rng("new terms")

    def depose(kind: FaultKind) -> None:
        if leader := cluster.leader():
            faults.strike(kind, "controller", [leader.name], DOWN_S[kind])

    at_s = 0.0
    while (at_s := at_s + rng.uniform(*TERM_S)) < until_s:
        cluster.world.at(at_s, depose, rng.choice(list(DOWN_S)))
