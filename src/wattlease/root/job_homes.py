"""Choosing a cell for each new job, and another for one that waits where there is no room."""

from collections import Counter

from wattlease.model import api
from wattlease.model.api import Caller, ProblemError
from wattlease.model.timing import LeaseTime
from wattlease.root.cells import Cells
from wattlease.root.contact import CellContact

EVERY_S = 1.0


class JobHomes:
    """A job that has once run stays in its cell, whose stores have its checkpoints."""

    def __init__(self, cells: Cells, now: LeaseTime) -> None:
        self._cells, self._due_at = cells, now
        self._given: dict[str, tuple[int, Counter[str]]] = {}
        """By cell: the number of a supply, and the servers of each type asked of it since."""

    def roomiest(self, request: api.SubmitJob) -> CellContact:
        """Any cell can refuse a job that is not valid."""
        if request.spec.external or request.servers:
            raise ProblemError("invalid", "a site of several cells has no other scheduler yet")
        workload = self._cells.site.workload_named.get(request.spec.workload)
        kind, needed = workload.server_type if workload else "", request.spec.servers
        cell = max(
            self._cells,
            key=lambda x: (x.most_in_a_hall.get(kind, 0) >= needed, self._free(x, kind)),
        )
        self._asked(cell)[kind] += needed
        return cell

    def tick(self, now: LeaseTime) -> None:
        if now < self._due_at:
            return
        self._due_at, cells = now + EVERY_S, self._cells
        for adrift in cells.ledger.state.adrift.values():
            caller = Caller(adrift.actor, "operator")
            cells.give(cells.named[adrift.cell], adrift.request, caller, lambda _: None, now)
        live = [cell for cell in cells if cells.is_live(cell, now)]
        for cell in live:
            cell.handovers = {}
            for job, kind, needed in cell.supply.stranded if cell.supply else ():
                other = max(live, key=lambda each: self._free(each, kind))
                if other is not cell and self._free(other, kind) >= needed:
                    cell.handovers[job] = other.name
                    self._asked(other)[kind] += needed

    def _free(self, cell: CellContact, kind: str) -> int:
        return (cell.supply.free.get(kind, 0) if cell.supply else 0) - self._asked(cell)[kind]

    def _asked(self, cell: CellContact) -> Counter[str]:
        if cell.name not in self._given or self._given[cell.name][0] != cell.supply_number:
            self._given[cell.name] = cell.supply_number, Counter()
        return self._given[cell.name][1]
