"""Passing requests about jobs and servers to the cells that have them."""

from collections.abc import Callable
from functools import partial

import msgspec
from msgspec.structs import replace

from wattlease.model import api, views
from wattlease.model.api import Caller, Outcome, Problem, ProblemError, Reply
from wattlease.model.timing import LeaseTime
from wattlease.replication.calls import BUSY
from wattlease.replication.entries import AppendCall
from wattlease.replication.handler import encode
from wattlease.root.cells import Cells
from wattlease.root.contact import CellContact
from wattlease.root.job_homes import JobHomes
from wattlease.root.ledger import JobHomed, RootChange

_OfAJob = api.GetJob | api.GetLog | api.CancelJob | api.RestartJob | api.CheckpointJob | api.MoveJob
_OfAServer = api.GetNode | api.DrainNode | api.DeclareDead
_Listing = api.ListJobs | api.ListNodes
ForACell = _OfAJob | _OfAServer | _Listing | api.SubmitJob
_decode_page = msgspec.json.Decoder(views.Page[msgspec.Raw]).decode


def _unless_gone(reply: Reply, outcome: Outcome) -> None:
    """A job that the cell had, and no longer has, may be in another by the next try."""
    reply(BUSY if isinstance(outcome, Problem) and outcome.code == "not_found" else outcome)


class Errands:
    def __init__(self, cells: Cells, homes: JobHomes, append: AppendCall[RootChange]) -> None:
        self._cells, self._homes, self._append = cells, homes, append

    def send(self, request: ForACell, caller: Caller, reply: Reply, now: LeaseTime) -> None:
        cells = self._cells

        def give(cell: CellContact, asked: api.Request, answer: Reply) -> None:
            cells.give(cell, asked, caller, answer, now)

        if isinstance(request, _Listing):
            hall = request.hall if isinstance(request, api.ListNodes) else None
            self._list(request, cells.of(hall), views.Page([], 0), give, reply)
        elif isinstance(request, _OfAServer):
            if (row := cells.site.index_of.get(request.name)) is None:
                raise ProblemError("not_found", f"there is no server {request.name!r}")
            give(cells.of(cells.site.servers[row].hall)[0], request, reply)
        elif request.id in cells.ledger.state.adrift:
            raise ProblemError("unavailable", f"job {request.id!r} is going to another cell")
        elif home := cells.ledger.home_of(request.id):
            cell, job = cells.named[home], cells.ledger.cells[home].ledger.job_named.get(request.id)
            if isinstance(request, api.SubmitJob) and job and job.spec == request.spec:
                # The cell may hand the job over meanwhile, and must not then take it again.
                request = api.GetJob(request.id) if request.team in (None, job.team) else request
            if isinstance(request, api.MoveJob) and cell not in cells.of(request.hall):
                raise ProblemError("conflict", f"a job cannot leave its cell yet, which is {home}")
            give(cell, request, partial(_unless_gone, reply) if job else reply)
        elif isinstance(request, api.SubmitJob):
            again = partial(self.send, request, caller, reply, now)
            if not self._append(
                JobHomed(request.id, self._homes.roomiest(request).name), "", again
            ):
                reply(BUSY)
        else:
            raise ProblemError("not_found", f"there is no job {request.id!r}")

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
