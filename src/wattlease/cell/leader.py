"""A cell's leader: the round of a whole site's leader, under a budget in place of commitments."""

from collections.abc import Callable
from functools import partial
from random import Random

from wattlease.cell.commitments import ShareCommitments
from wattlease.cell.gate import ShareGate
from wattlease.cell.seat import CellSeat
from wattlease.cell.supply import Supplier
from wattlease.control.bounds.cover import SharedCover
from wattlease.control.host import Lap
from wattlease.control.leader import Leader
from wattlease.control.metering.history import History
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.entries import JobHandedOver
from wattlease.model.budgets import (
    LEAST_RAMP,
    Ask,
    CellBudget,
    CellQuote,
    Share,
    ShareHeld,
    Version,
)
from wattlease.model.timing import LONG_AGO, LeaseTime
from wattlease.replication.clock import CalendarClock


class CellLeader(Leader):
    """Its ledger has jobs and no promise, so the desks that it inherits have nothing to do."""

    def __init__(
        self,
        seat: CellSeat,
        allocations: Allocations,
        history: History,
        clock: CalendarClock,
        rng: Random,
        gated: Callable[[], bool],
        stopwatch: Callable[[], Lap],
        now: LeaseTime,
        first: CellBudget,
    ) -> None:
        self._waiting: CellBudget | None = first
        """The newest shares, until they have been taken."""
        self.version: Version = 0, 0
        """Of those that have been."""
        self._asks: list[Ask] = []
        self.quotes: dict[int, CellQuote] = {}
        self._asked_term, self._ramp = 0, first.ramp
        self.seat, self._first = seat, first
        super().__init__(seat, allocations, history, clock, rng, gated, stopwatch, now)
        self.supplier = Supplier(self, self._shares)

    def _commitments(self, now: LeaseTime) -> ShareCommitments:
        promised = (share for share in self._first.shares or () if share.stage != "asked")
        parts = self.inventory, self.ledger, self.memory, self.clock
        self._shares = ShareCommitments(*parts, now, promised)
        self._share_cover(self._first)
        return self._shares

    def _awaiting(self) -> ShareGate:
        self.gate = ShareGate(self.inventory, self._shares, self.agendas)
        return self.gate

    @property
    def shares(self) -> dict[str, Share]:
        return self._shares.shares

    @property
    def held(self) -> dict[str, ShareHeld]:
        return self.gate.held

    @property
    def wake_at(self) -> LeaseTime:
        return LONG_AGO if self._has_errands else super().wake_at

    @property
    def _has_looked(self) -> bool:
        return self.ready and self.latest is not None

    @property
    def _has_errands(self) -> bool:
        return self._has_looked and bool(self._asks or self._can_take)

    @property
    def _can_take(self) -> bool:
        """A share is judged only with every earlier change applied, and so not without a root."""
        if self._waiting is None:
            return False
        judges = any(share.gated and share.stage == "asked" for share in self._waiting.shares or ())
        return not (judges and self._awaits_gated())

    def may_raise(self, now: LeaseTime) -> bool:
        """The root counts on what has been confirmed of a share, until it has logged its level."""
        return super().may_raise(now) and not (self.gate.accepting or self._waiting)

    def hear(self, budget: CellBudget, now: LeaseTime) -> None:
        waiting = self._waiting
        newest = (waiting.term, waiting.version) if waiting else self.version
        if budget.shares is not None and (budget.term, budget.version) > newest:
            self._waiting = budget
        if not budget.appointed:
            return
        for name, cell in budget.handovers.items():
            if (job := self.ledger.job_named.get(name)) and not job.token:
                self.decisions.decide(job.number, JobHandedOver(job.number, cell))
        if budget.held_elsewhere is not None:
            self.history.held_elsewhere = budget.held_elsewhere
        self._ramp = budget.ramp
        self._follow_ramp(now)
        if budget.term != self._asked_term:
            self._asked_term, self.quotes = budget.term, {}
        asked = {ask.number for ask in budget.asks}
        self.quotes = {number: quote for number, quote in self.quotes.items() if number in asked}
        self._asks = [ask for ask in budget.asks if ask.number not in self.quotes]
        if self._has_looked and self._can_take:
            self._take(now)

    def tick(self, now: LeaseTime) -> None:
        self._follow_ramp(now)
        if self._has_looked and self._can_take:
            self._take(now)
        elif now >= super().wake_at:
            super().tick(now)
        elif self._has_errands:
            ask = self._asks.pop(0)
            self.quotes[ask.number] = self.supplier.quote(ask.window, now)
            self.gate.has_news |= not self._asks

    def supply_between_rounds(self, now: LeaseTime) -> None:
        if self._has_looked and not self.gate.accepting:
            self.supplier.renew(now)

    def _follow_ramp(self, now: LeaseTime) -> None:
        """Saves and restores need no raise, so they too must stop using a loan that has run out."""
        self.ramp.book.scale_to(self._ramp if self._has_quorum(now) else LEAST_RAMP)

    def _take(self, now: LeaseTime) -> None:
        budget, self._waiting = self._waiting, None
        if budget is None or budget.shares is None:
            return
        self.version = budget.term, budget.version
        self._share_cover(budget)
        if self.gate.is_news(budget.shares):
            self._answer(partial(self._judge, budget), now)

    def _judge(self, budget: CellBudget, snapshot: SiteSnapshot) -> None:
        self.gate.take(budget.shares or [], snapshot)
        self.events.time_shedding(snapshot)
        self.gate.settle(snapshot)

    def _share_cover(self, budget: CellBudget) -> None:
        site, threshold_w = self.inventory.site, budget.threshold_w
        servers = site.fault_budget_share * self.inventory.count
        self._shares.cover = None if threshold_w is None else SharedCover(threshold_w, servers)
