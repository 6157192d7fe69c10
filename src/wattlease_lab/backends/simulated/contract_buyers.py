"""Clients with schedules, programmes and mandatory orders. Each keeps what it sent and was told."""

from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.model import api
from wattlease.model.api import Problem
from wattlease.model.schedule_views import IntervalAnswer, ScheduleView
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest
from wattlease.model.tree import Where
from wattlease.model.views import EventView, Offer
from wattlease_lab.backends.simulated.clients import ApiClients, view_of
from wattlease_lab.backends.simulated.plan import Contracts, SaleTerms, ScheduleTerms

PREFIX = "contract-"
"""Of their ids. A drill's record has no lines for these requests, so its checks leave them out."""
READ_EVERY_S = 0.5
PAUSING_S = 10.0
"""An offer with this deadline is all that caps and pauses give, and counts on no parking."""


@dataclass
class Sale:
    terms: SaleTerms
    answer: EventView
    floor_mw: float
    """What caps and pauses firmly gave, by an offer of just before."""
    answered_s: float
    cancelled_s: float = inf
    last_view: EventView | None = None

    @property
    def due_s(self) -> float:
        return self.terms.at_s + self.terms.deadline_s

    @property
    def end_s(self) -> float:
        return min(self.due_s + self.terms.hold_s, self.cancelled_s)


class ScheduleExchange(NamedTuple):
    sent_s: float
    answered_s: float
    view: ScheduleView


@dataclass
class BoughtSchedule:
    id: str
    terms: ScheduleTerms
    accepted: list[ScheduleExchange] = field(default_factory=list)
    reads: list[ScheduleExchange] = field(default_factory=list)
    cancelled_s: float = inf
    cancel_answered_s: float = inf
    next_revision: int = 0


class ContractBuyers:
    def __init__(self, contracts: Contracts, clients: ApiClients) -> None:
        self.contracts, self._clients, self.time = contracts, clients, clients.time
        self._hall = None if contracts.hall is None else str(contracts.hall)
        self.sales: list[Sale] = []
        self.schedules = [
            BoughtSchedule(f"{PREFIX}s{n}", x) for n, x in enumerate(contracts.schedules)
        ]
        self.errors: list[str] = []
        self.acceptances_s: list[tuple[float, float]] = []
        """When each accepted request was sent, and when it was answered."""

    def start(self) -> None:
        for number, terms in enumerate(self.contracts.sales):
            self.time.spawn(self._sell(f"{PREFIX}e{number}", terms))
        for schedule in self.schedules:
            for task in (self._revise, self._cancel, self._read):
                self.time.spawn(task(schedule))

    @property
    def await_verdicts(self) -> bool:
        views = [sale.last_view or sale.answer for sale in self.sales]
        verdicts = [view.verdict for view in views]
        verdicts += [read.view.verdict for each in self.schedules for read in each.reads[-1:]]
        return "pending" in verdicts

    async def _sell(self, name: str, terms: SaleTerms) -> None:
        call, (hall, rack, scope) = self._clients.call, terms.where or Where(self._hall)
        await self.time.until(terms.at_s - 0.5)
        offer = view_of(await call(api.GetOffer(hall, True, rack=rack, scope=scope)), Offer)
        firm_mw = next(firm.firm_mw for firm in offer.firm if firm.deadline_s == PAUSING_S)
        await self.time.until(terms.at_s)
        window = terms.deadline_s, terms.hold_s, terms.drop_mw, terms.limit_mw
        request = api.EventRequest(name, *window, self.time.calendar(terms.at_s), hall, rack=rack)
        request = replace(
            request, scope=scope, programme=terms.programme, mandatory=terms.mandatory
        )
        if isinstance(outcome := await call(api.SubmitEvent(request)), Problem):
            self.errors.append(f"{name} got an error: {outcome.message}")
            return
        floor_mw = offer.baseline_mw - firm_mw if firm_mw else inf
        self.sales.append(
            sale := Sale(terms, view_of(outcome, EventView), floor_mw, self.time.now_s())
        )
        if sale.answer.result == "accepted":
            self.acceptances_s.append((terms.at_s, self.time.now_s()))
        if terms.cancel_s is not None:
            await self.time.until(terms.cancel_s)
            sale.cancelled_s = self.time.now_s()
            await call(api.CancelEvent(name))
        await self.time.until(sale.end_s)
        while sale.last_view is None or sale.last_view.verdict == "pending":
            await self.time.sleep(READ_EVERY_S)
            sale.last_view = view_of(await call(api.GetEvent(name)), EventView)

    async def _revise(self, schedule: BoughtSchedule) -> None:
        """A revision that is refused is sent again at once, with what was on offer."""
        calendar, of_drops = self.time.calendar, schedule.terms.of_drops
        for revision in schedule.terms.revisions:
            await self.time.until(revision.at_s)
            asked = tuple(
                ScheduleInterval(
                    calendar(since_s),
                    calendar(until_s),
                    mw if of_drops else None,
                    None if of_drops else mw,
                )
                for since_s, until_s, mw in revision.intervals
            )
            view = await self._submit(schedule, asked)
            if (
                view
                and view.reason
                and (offered := tuple(filter(None, map(_offered, view.intervals))))
            ):
                await self._submit(schedule, offered)

    async def _submit(
        self, schedule: BoughtSchedule, asked: tuple[ScheduleInterval, ...]
    ) -> ScheduleView | None:
        sent_s, programme = self.time.now_s(), schedule.terms.programme
        request = ScheduleRequest(schedule.id, asked, schedule.next_revision, self._hall, programme)
        if isinstance(outcome := await self._clients.call(api.SubmitSchedule(request)), Problem):
            if schedule.cancelled_s == inf and "every interval is over" not in outcome.message:
                self.errors.append(f"{schedule.id} got an error: {outcome.message}")
            return None
        schedule.next_revision += 1
        if (view := view_of(outcome, ScheduleView)).result == "accepted":
            self.acceptances_s.append((sent_s, self.time.now_s()))
            schedule.accepted.append(ScheduleExchange(sent_s, self.time.now_s(), view))
        return view

    async def _cancel(self, schedule: BoughtSchedule) -> None:
        """One that finds nothing booked changes nothing, and later revisions go on."""
        if schedule.terms.cancel_s is not None:
            await self.time.until(schedule.terms.cancel_s)
            schedule.cancelled_s = self.time.now_s()
            outcome = await self._clients.call(api.CancelSchedule(schedule.id))
            if isinstance(outcome, Problem) or view_of(outcome, ScheduleView).state != "cancelled":
                schedule.cancelled_s = inf
            else:
                schedule.cancel_answered_s = self.time.now_s()

    async def _read(self, schedule: BoughtSchedule) -> None:
        while True:
            await self.time.sleep(READ_EVERY_S)
            if schedule.accepted:
                sent_s = self.time.now_s()
                view = view_of(await self._clients.call(api.GetSchedule(schedule.id)), ScheduleView)
                schedule.reads.append(ScheduleExchange(sent_s, self.time.now_s(), view))


def _offered(answer: IntervalAnswer) -> ScheduleInterval | None:
    asked = answer.asked
    if answer.outcome != "infeasible":
        return asked
    if not answer.feasible_mw:
        return None
    if asked.drop_mw:
        return replace(asked, drop_mw=answer.feasible_mw)
    return replace(asked, limit_mw=answer.feasible_limit_mw)
