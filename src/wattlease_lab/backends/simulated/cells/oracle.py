"""The rules on which a site of several cells rests, checked where each could first break."""

from typing import TYPE_CHECKING

import numpy as np

from wattlease.control.scopes import WHOLE_SITE
from wattlease.model.budgets import FloorTerms
from wattlease.root.floors import SiteFloor
from wattlease.root.promises import share_id
from wattlease_lab.backends.simulated.oracles import LogOracle
from wattlease_lab.backends.simulated.world import ViolationError

if TYPE_CHECKING:
    from wattlease_lab.backends.simulated.cells.cluster import CellCluster
    from wattlease_lab.backends.simulated.cells.processes import PlannerProcess

ROUNDING = 1 + 1e-6
FLOORS_EVERY_S = 1.3
DEADLINES_S = 1.0, 60.0


class RootLogOracle(LogOracle):
    """A lease's term is its cell's epoch, and it may count from any root's last quorum."""

    def confirmed_at(self, term: int) -> float:
        return max(map(super().confirmed_at, self.elected_at), default=-np.inf)


class CellOracle:
    def __init__(self, cluster: "CellCluster") -> None:
        self._cluster, self._world = cluster, cluster.world
        self._took_office_at: dict[str, dict[int, tuple[float, str]]] = {}
        """By cell and epoch: when, and which process."""
        self.floors_checked = 0
        self._world.after(FLOORS_EVERY_S, self._check_floors)

    def heard(self, planner: "PlannerProcess") -> None:
        """An epoch has one leader, whose leases all count from before its successor began."""
        if (leader := planner.core.leader) is None:
            return
        epochs = self._took_office_at.setdefault(planner.cell.name, {})
        own = planner.clock.true(leader.server_table.since), planner.name
        if epochs.setdefault(leader.term, own) != own:
            raise ViolationError("lease", f"{planner.cell.name} had two leaders in one epoch")
        vouched_at = planner.clock.true(leader.seat.quorum_sent_at)
        if any(epoch > leader.term and at < vouched_at for epoch, (at, _) in epochs.items()):
            raise ViolationError("lease", f"{planner.name} was renewed after it was replaced")

    def step(self) -> None:
        """The levels add up: in the log, and as the cells in office are governing by them."""
        root = self._cluster.leader()
        splits = root.core.state.splits if root else {}
        for name, split in ((name, x) for name, each in splits.items() for x in each):
            logged_w = {cell: stake.level_w for cell, stake in split.stakes.items()}
            if sum(logged_w.values()) > split.target_w * ROUNDING:
                raise ViolationError("target", f"{name}: its logged levels pass its target")
            for cell in logged_w:
                planner = self._cluster.in_office(cell)
                shares = planner.core.leader.shares if planner and planner.core.leader else {}
                share = shares.get(share_id(name, split.revision))
                if share and share.stage != "asked":
                    logged_w[cell] = share.aim_w
            if sum(logged_w.values()) > split.target_w * ROUNDING:
                raise ViolationError("target", f"{name}: the cells' levels pass its target")

    def _check_floors(self) -> None:
        """The sum of the cells' terms covers the site's worst servers, wherever they are."""
        cluster = self._cluster
        self._world.after(FLOORS_EVERY_S, self._check_floors)
        root, planners = cluster.leader(), [cluster.in_office(x) for x in cluster.genesis.parts]
        leaders = [x.core.leader for x in planners if x and x.core.leader and x.core.leader.ready]
        if not (root and root.core.leader) or len(leaders) < len(planners):
            return
        for left_s in DEADLINES_S:
            agendas = [leader.agendas.current(leader.view()) for leader in leaders]
            floors = [each.floor_cache.floor(WHOLE_SITE, True, left_s) for each in agendas]
            each = zip(leaders, floors, strict=True)
            terms: list[FloorTerms] = [x.supplier.terms(it, it.power_w, x.view()) for x, it in each]
            losses_w = np.sort(np.concatenate([floor.losses_w for floor in floors]))[::-1]
            whole_w = sum(x.base_w for x in terms) + losses_w[: cluster.site.silent_budget].sum()
            summed_w = SiteFloor(root.core.leader.cells, None, terms, left_s > 1).power_w
            if summed_w * ROUNDING < whole_w:
                short = f"{summed_w:.0f} W, and the whole site's floor is {whole_w:.0f} W"
                raise ViolationError("target", f"the cells' terms add up to {short}")
            self.floors_checked += 1
