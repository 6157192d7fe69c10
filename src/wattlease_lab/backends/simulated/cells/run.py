"""One simulated run on a site of several cells. The checks of its record are those of any other."""

from collections import Counter

from wattlease_lab.backends.simulated.cells.cluster import CellCluster
from wattlease_lab.backends.simulated.parts import Parts
from wattlease_lab.backends.simulated.plan import CellFault, SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.cells import CellGenesis


class CellRun(Run):
    cluster_type = CellCluster
    cluster: CellCluster

    def _make_cluster(self, plan: SimPlan, parts: Parts) -> CellCluster:
        genesis = CellGenesis(plan.scenario, plan.cells, plan.teams)
        return self.cluster_type(self.world, genesis, parts, plan.standard != "drill")

    def _watch_the_leader(self) -> None:
        for fault in self._plan.cell_faults:
            self.world.at(fault.at_s, self._strike, fault)

    def _strike(self, fault: CellFault) -> None:
        cluster, world = self.cluster, self.world
        cell = cluster.genesis.cells[fault.cell]
        appointed = cluster.in_office(cell.name)
        names = list(cell.planners) if fault.whole or appointed is None else [appointed.name]
        if fault.kind != "deaf":
            self._faults.strike(fault.kind, "controller", names, fault.for_s)
            return
        # It goes on hearing all the others, and believes that it still plans.
        peers = cluster.relays if fault.from_relays else cluster.controllers
        links = Counter((peer.name, name) for peer in peers for name in names)
        links += Counter((name, peer) for peer, name in links)
        cluster.network.blocked += links

        def mend() -> None:
            cluster.network.blocked -= links

        world.note("fault", "deaf", planners=names, from_relays=fault.from_relays)
        world.after(fault.for_s, mend)
