"""A whole site of several cells in one process, over the same plant, relays, agents and stores."""

from collections.abc import Iterator

from wattlease.cell.core import CellCore
from wattlease.ledger.records import State
from wattlease.model.site import Site
from wattlease.raft import Stored
from wattlease.root.replica import RootReplica
from wattlease_lab.backends.simulated.cells.oracle import CellOracle, RootLogOracle
from wattlease_lab.backends.simulated.cells.processes import PlannerProcess, RootProcess
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.world import SimProcess
from wattlease_lab.scenario.cells import CellGenesis


class CellCluster(SimCluster):
    root_type = RootReplica
    cell_type = CellCore
    log_oracle_type = RootLogOracle
    genesis: CellGenesis
    controllers: list[RootProcess]  # type: ignore[assignment]

    def leader(self) -> RootProcess | None:  # type: ignore[override]
        return super().leader()  # type: ignore[return-value]

    def in_office(self, cell: str) -> PlannerProcess | None:
        """The live process with the newest epoch."""
        own = (x for x in self.planners if x.cell.name == cell and x.alive)
        epochs = {leader.term: x for x in own if (leader := x.core.leader)}
        return epochs[max(epochs)] if epochs else None

    def relays_site(self, name: str) -> Site:
        return next(part for part in self.genesis.parts.values() if name in part.relay_named)

    def ramp_room_w(self) -> float | None:
        planners = [self.in_office(cell) for cell in self.genesis.parts]
        rooms_w = [x.core.leader.ramp.book.room_w for x in planners if x and x.core.leader]
        return sum(rooms_w) if len(rooms_w) == len(planners) else None

    def job_states(self) -> Iterator[State]:
        alive = (each.core.state for each in self.controllers if each.alive)
        return (record.state for state in alive for record in state.cells.values())

    def _make_controllers(self, disk: Stored) -> list[SimProcess]:
        self.controllers = [RootProcess(self, x.name, disk.copy()) for x in self.site.controllers]
        cells = self.genesis.cells
        self.planners = [PlannerProcess(self, x, name) for x in cells for name in x.planners]
        self.cell_oracle = CellOracle(self)
        return [*self.controllers, *self.planners]

    def _check_leaders(self) -> None:
        self.cell_oracle.step()
