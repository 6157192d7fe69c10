"""Passing requests about jobs and servers to the cells that have them."""

from collections import Counter
from collections.abc import Callable
from functools import partial

import msgspec
from msgspec.structs import replace

from wattlease.model import api, views
from wattlease.model.api import Caller, Outcome, Problem, ProblemError, Reply
from wattlease.model.budgets import Errand
from wattlease.model.timing import LeaseTime
from wattlease.replication.calls import BUSY
from wattlease.replication.entries import AppendCall
from wattlease.replication.handler import encode
from wattlease.root.cells import Cells
from wattlease.root.contact import CellContact
from wattlease.root.ledger import JobHomed, RootChange

_OfAJob = api.GetJob | api.GetLog | api.CancelJob | api.RestartJob | api.CheckpointJob | api.MoveJob
_OfAServer = api.GetNode | api.DrainNode | api.DeclareDead
_Listing = api.ListJobs | api.ListNodes
ForACell = _OfAJob | _OfAServer | _Listing | api.SubmitJob
PATIENCE_S = 3.0
MOST_UNDER_WAY = 100
"""For each cell."""
_decode_page = msgspec.json.Decoder(views.Page[msgspec.Raw]).decode


class Errands:
    def __init__(self, cells: Cells, append: AppendCall[RootChange]) -> None:
        self._cells, self._append = cells, append
        self._given: dict[str, tuple[int, Counter[str]]] = {}
        """By cell: the number of a supply, and the servers of each type asked of it since."""

    def send(self, request: ForACell, caller: Caller, reply: Reply, now: LeaseTime) -> None:
        cells, give = self._cells, partial(self._give, caller, now)
        if isinstance(request, _Listing):
            hall = request.hall if isinstance(request, api.ListNodes) else None
            self._list(request, cells.of(hall), views.Page([], 0), give, reply)
        elif isinstance(request, _OfAServer):
            if (row := cells.site.index_of.get(request.name)) is None:
                raise ProblemError("not_found", f"there is no server {request.name!r}")
            give(cells.of(cells.site.servers[row].hall)[0], request, reply)
        elif home := cells.ledger.home_of(request.id):
            cell = cells.named[home]
            if isinstance(request, api.MoveJob) and cell not in cells.of(request.hall):
                raise ProblemError("conflict", f"a job cannot leave its cell yet, which is {home}")
            give(cell, request, reply)
        elif isinstance(request, api.SubmitJob):
            again = partial(self.send, request, caller, reply, now)
            if not self._append(JobHomed(request.id, self._roomiest(request).name), "", again):
                reply(BUSY)
        else:
            raise ProblemError("not_found", f"there is no job {request.id!r}")

    def _give(
        self, caller: Caller, now: LeaseTime, cell: CellContact, request: api.Request, reply: Reply
    ) -> None:
        if len(cell.errands) >= MOST_UNDER_WAY:
            reply(BUSY)
            return
        errand = Errand(next(self._cells.numbers), request, caller.name, caller.role, caller.call)
        cell.errands[errand.number], cell.is_owed_news = (errand, reply, now + PATIENCE_S), True

    def _list(
        self,
        request: _Listing,
        cells: list[CellContact],
        page: views.Page[msgspec.Raw],
        give: Callable[[CellContact, api.Request, Reply], None],
        reply: Reply,
    ) -> None:
        """One cell after another, since where a page begins depends on the earlier ones."""
        if not cells:
            reply(encode(page))
            return

        def heard(outcome: Outcome) -> None:
            if isinstance(outcome, Problem):
                reply(outcome)
                return
            its = _decode_page(outcome)
            items = [*page.items, *its.items][: request.limit]
            self._list(request, cells[1:], views.Page(items, page.total + its.total), give, reply)

        offset, limit = request.offset - page.total, request.limit - len(page.items)
        give(cells[0], replace(request, offset=max(offset, 0), limit=max(limit, 1)), heard)

    def _roomiest(self, request: api.SubmitJob) -> CellContact:
        """A job stays in its cell for good. Any cell can refuse one that is not valid."""
        if request.spec.external or request.servers:
            raise ProblemError("invalid", "a site of several cells has no other scheduler yet")
        workload = self._cells.site.workload_named.get(request.spec.workload)
        kind, needed = workload.server_type if workload else "", request.spec.servers

        def room(cell: CellContact) -> tuple[bool, int]:
            free = cell.supply.free.get(kind, 0) if cell.supply else 0
            return cell.most_in_a_hall.get(kind, 0) >= needed, free - self._asked(cell)[kind]

        cell = max(self._cells, key=room)
        self._asked(cell)[kind] += needed
        return cell

    def _asked(self, cell: CellContact) -> Counter[str]:
        if cell.name not in self._given or self._given[cell.name][0] != cell.supply_number:
            self._given[cell.name] = cell.supply_number, Counter()
        return self._given[cell.name][1]
