"""One process of a cell. It follows its cell's ledger, and plans while the root appoints it."""

from collections import deque
from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial
from random import Random
from traceback import format_exc

from wattlease.cell.errands import ErrandDesk
from wattlease.cell.host import CellHost
from wattlease.cell.leader import CellLeader
from wattlease.cell.seat import CellSeat
from wattlease.control.metering.handover import RecentPower, follow, for_followers
from wattlease.control.metering.history import History
from wattlease.control.outbox import StepEffects
from wattlease.control.plan.round import plan
from wattlease.control.replica import RULES
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.ledger import entries
from wattlease.ledger.records import State
from wattlease.ledger.state import Ledger, decode
from wattlease.model.budgets import EARLY_NEWS_S, REPORT_S, CellBudget, CellReport, LogPart
from wattlease.model.cells import Cell
from wattlease.model.copies import Fetched, Synced
from wattlease.model.leases import Digest
from wattlease.model.release import THIS
from wattlease.model.site import Site
from wattlease.model.timing import LONG_AGO, NEVER, LeaseTime
from wattlease.replication.clock import CalendarClock
from wattlease.replication.failures import LEADER_FAILED
from wattlease.replication.proposals import Proposals

ToCell = CellBudget | RecentPower | Digest | Synced | Fetched
CALENDAR_SAMPLES = 16
"""A report's trip makes the root's calendar seem ahead, so the least of so many counts."""


class CellCore:
    leader_type = CellLeader

    def __init__(
        self, part: Site, cell: Cell, budget: int, name: str, host: CellHost, rng: Random
    ) -> None:
        """`part` is the cell's part of the site, and `budget` the whole site's `silent_budget`."""
        self._cell, self._name, self._host, self._rng = cell, name, host, rng
        self.inventory = Inventory(part, has_switches=False, whole_budget=budget)
        self._history = History.of(self.inventory.scopes)
        self._clock = CalendarClock(datetime.fromtimestamp(0, UTC), 0.0)
        self._offsets_s: deque[float] = deque(maxlen=CALENDAR_SAMPLES)
        self._boot = rng.getrandbits(62) | 1
        self._root: str | None = None
        self._newest = CellBudget(0)
        self._allocations = Allocations(self.inventory, Ledger(State()))
        self._applied: int | None = None
        self._office: tuple[CellSeat, Proposals[entries.Change]] | None = None
        self.leader: CellLeader | None = None
        self._reported_at, self._report_at = LONG_AGO, NEVER
        self._reported_index = 0
        self._errands: ErrandDesk | None = None

    @property
    def ledger(self) -> Ledger:
        return self._allocations.ledger

    @property
    def wake_at(self) -> LeaseTime:
        return min(self._report_at, self.leader.wake_at if self.leader else NEVER)

    def tick(self, now: LeaseTime) -> None:
        if now >= self._report_at:
            self._report(now)
            self._lead(lambda leader: leader.supply_between_rounds(now), now)
        else:
            self._lead(lambda leader: leader.tick(now), now)

    def receive(self, sender: str, message: ToCell, now: LeaseTime) -> None:
        match message:
            case CellBudget():
                self._hear_root(sender, message, now)
            case RecentPower():
                if not self.leader:
                    follow(self._history, message)
            case Digest():
                self._lead(lambda leader: leader.on_digest(sender, message, now), now)
            case _:
                self._lead(lambda leader: leader.copy_manager.receive(sender, message, now), now)

    def link_closed(self, peer: str, now: LeaseTime) -> None:
        self._lead(lambda leader: leader.link_closed(peer), now)

    def _hear_root(self, sender: str, budget: CellBudget, now: LeaseTime) -> None:
        newest = self._newest
        if budget.term < newest.term:
            return
        if budget.term > newest.term:
            self._root, self._newest = sender, CellBudget(budget.term)
        if budget.boot != self._boot:
            self._hurry(now if not budget.boot else NEVER)
            return
        if budget.number <= self._newest.number:
            return
        self._newest = budget
        self._follow_calendar(budget)
        if self.leader and budget.epoch > self.leader.term:
            self._stand_down(now)
            return
        if self._office:
            self._office[0].renew(budget)
        if budget.log:
            self._follow_log(budget.log, now)
        if self.leader:
            self._lead(partial(self._take, budget, now), now)
        elif budget.appointed and budget.boot == self._boot and self._applied == budget.logged:
            self._take_office(budget, now)

    def _take(self, budget: CellBudget, now: LeaseTime, leader: CellLeader) -> None:
        leader.hear(budget, now)
        if self._errands and budget.appointed:
            self._errands.hear(budget, now)

    def _follow_calendar(self, budget: CellBudget) -> None:
        self._offsets_s.append(budget.calendar_s - budget.stamp)
        at_zero = datetime.fromtimestamp(min(self._offsets_s) + budget.stamp, UTC)
        self._clock.adjust(at_zero, (), budget.stamp)

    def _follow_log(self, part: LogPart, now: LeaseTime) -> None:
        if part.snapshot is not None and (self._applied is None or self._applied < part.after):
            if self.leader:
                self._stand_down(now)
            self._allocations = Allocations(self.inventory, Ledger(decode(part.snapshot)))
            self._applied = part.after
        if self._applied is None or self._applied < part.after:
            return
        for data in part.entries[self._applied - part.after :]:
            self._applied += 1
            self._apply(data, self._applied, now)

    def _apply(self, data: bytes, index: int, now: LeaseTime) -> None:
        change, jobs = self.ledger.apply(data)
        self._allocations.follow(change, jobs)
        if self._office:
            seat, proposals = self._office

            def applied(leader: CellLeader) -> None:
                seat.logged(data)
                leader.applied(change, jobs, now)
                proposals.applied(index)

            self._lead(applied, now)

    def _take_office(self, budget: CellBudget, now: LeaseTime) -> None:
        host, site, state = self._host, self.inventory.site, self.ledger.state
        seat = CellSeat(self._name, budget.epoch, budget.logged, site.timing.drift)
        seat.renew(budget)
        proposals = Proposals(seat, self._clock, host.log, RULES, THIS, lambda: state.format)
        parts = seat, self._allocations, self._history, self._clock, self._rng
        self._office, self._reported_index = (seat, proposals), budget.logged
        self.leader = self.leader_type(*parts, lambda: proposals.gated, host.stopwatch, now, budget)
        self._errands = ErrandDesk(self.leader, seat, proposals, host)
        host.log("appointed", epoch=budget.epoch)
        for relay in site.relays:
            if not host.connected(relay.name):
                self.leader.grants.link_closed(relay.name)
        self._hurry(now)

    def _stand_down(self, now: LeaseTime) -> None:
        """An epoch is for one boot, so that no leader is ever made twice in it."""
        self.leader = self._office = self._errands = None
        self._boot, self._newest = self._rng.getrandbits(62) | 1, CellBudget(self._newest.term)
        self._host.log("standing by")
        self._hurry(now)

    def _lead(self, step: Callable[[CellLeader], None], now: LeaseTime) -> None:
        """One step of the leader, if there is one, and all that the step asks for."""
        if not (self.leader and self._office):
            return
        leader, (seat, proposals) = self.leader, self._office
        try:
            step(leader)
            while True:
                if effects := leader.outbox.drain():
                    self._carry_out(effects, seat, proposals, now)
                elif request := leader.governor.take_request():
                    leader.planned(request.number, plan(request.given), now)
                else:
                    break
        except Exception:
            self._host.log(LEADER_FAILED, error=format_exc())
            self._stand_down(now)
            return
        if leader.gate.has_news or seat.last_index > self._reported_index:
            self._hurry(now)

    def _carry_out(
        self,
        effects: StepEffects,
        seat: CellSeat,
        proposals: Proposals[entries.Change],
        now: LeaseTime,
    ) -> None:
        host = self._host
        for to, message in effects.messages:
            host.send(to, message)
        for wanted in effects.decisions:
            if not proposals.append(wanted.change, wanted.actor, wanted.applied, now):
                wanted.dropped()
        for reply, outcome in effects.replies:
            reply(outcome)
        if effects.shares_recent_power:
            recent = for_followers(self._history, seat.term)
            for standby in (name for name in self._cell.planners if name != self._name):
                host.send(standby, recent)
        for event, fields in effects.notes:
            host.log(event, **fields)

    def _hurry(self, now: LeaseTime) -> None:
        self._report_at = min(self._report_at, max(now, self._reported_at + EARLY_NEWS_S))

    def _has_relays(self, now: LeaseTime) -> bool:
        if self.leader:
            return not self.leader.cut_off(now)
        relays = self.inventory.site.relays
        return 2 * sum(self._host.connected(relay.name) for relay in relays) >= len(relays)

    def _report(self, now: LeaseTime) -> None:
        self._reported_at, self._report_at = now, now + REPORT_S
        report = CellReport(self._cell.name, self._boot, now, 0, self._applied)
        report.has_relays = self._has_relays(now)
        if (leader := self.leader) and self._office:
            seat, told = self._office[0], self._newest
            self._reported_index, leader.gate.has_news = seat.last_index, False
            report.epoch, report.log = seat.term, seat.unlogged()
            report.version, report.held = leader.version, leader.held
            if told.boot and self._errands:
                report.answers = self._errands.answers(told.term)
                report.term, report.quotes = told.term, leader.quotes
                report.supply = leader.supplier.supply(told.supply_number)
                report.seconds = leader.supplier.seconds(told.seconds_from_s)
        if self._root:
            self._host.send(self._root, report)
