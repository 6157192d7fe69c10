"""Answering the requests about jobs and servers that the root passes on."""

from collections.abc import Callable
from functools import partial
from typing import cast

from wattlease.cell.host import CellHost
from wattlease.cell.leader import CellLeader
from wattlease.cell.seat import CellSeat
from wattlease.control.requests.handler import RequestHandler
from wattlease.control.requests.ledger_handler import Office
from wattlease.control.requests.proposed_site import SiteReader
from wattlease.control.shares.era_watch import EraWatch
from wattlease.ledger import entries
from wattlease.model.api import Caller, Outcome
from wattlease.model.budgets import CellBudget
from wattlease.model.calls import Call
from wattlease.model.timing import LeaseTime
from wattlease.raft import Node
from wattlease.replication.calls import Calls
from wattlease.replication.host import LogHost
from wattlease.replication.proposals import Proposals


class ErrandDesk:
    def __init__(
        self,
        leader: CellLeader,
        seat: CellSeat,
        proposals: Proposals[entries.Change],
        host: CellHost,
    ) -> None:
        self._leader, self._proposals, self._now = leader, proposals, leader.server_table.since
        ledger, site, clock = leader.ledger, leader.inventory.site, leader.clock
        office = Office(
            # Only requests about members and tokens need more, and those stay at the root.
            cast(Node, seat),
            ledger.state,
            site.timing,
            clock,
            cast(LogHost, host),
            self._append,
            lambda: None,
            {},
            Calls(ledger.state, clock, self._append),
            lambda: seat.stored_index,
            ledger,
            site,
        )
        self._handler = RequestHandler(leader, office, EraWatch(clock, self._now), SiteReader())
        self._taken: dict[tuple[int, int], Outcome | None] = {}
        """By the root's term and the errand's number, for as long as the root repeats it."""

    def hear(self, budget: CellBudget, now: LeaseTime) -> None:
        """An errand that must wait is left for a later budget, which has it again."""
        self._now, listed = now, {(budget.term, each.number): each for each in budget.errands}
        self._taken = {key: outcome for key, outcome in self._taken.items() if key in listed}
        for key, errand in listed.items():
            is_free = self._leader.ready and not (self._proposals.gated or self._proposals.full)
            if is_free and key not in self._taken:
                self._taken[key] = None
                caller = Caller(errand.actor, errand.role, call=errand.call)
                self._handler.handle(errand.request, caller, partial(self._answer, key), now)

    def answers(self, term: int) -> dict[int, Outcome]:
        taken = self._taken.items()
        return {key[1]: outcome for key, outcome in taken if key[0] == term and outcome is not None}

    def _answer(self, key: tuple[int, int], outcome: Outcome) -> None:
        if key in self._taken:
            self._taken[key], self._leader.gate.has_news = outcome, True

    def _append(
        self,
        change: entries.Change,
        actor: str,
        applied: Callable[[], None],
        call: Call | None = None,
    ) -> bool:
        return self._proposals.append(change, actor, applied, self._now, call)
