"""Answering grid events and their amendments. The cells shed first, and the log follows."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from functools import partial

from wattlease.ledger.amending import amended, asks_more, is_repeat, refusal_of, was_overtaken
from wattlease.ledger.answering import OVER_MEANWHILE, answer_entry, check_baseline, check_times
from wattlease.ledger.entries import AmendmentRefused
from wattlease.ledger.event_views import event_view_at
from wattlease.ledger.programmes import OtherProgrammes
from wattlease.ledger.records import EventRecord
from wattlease.model import api, views
from wattlease.model.api import MAX_LIVE_EVENTS, ProblemError, Reply
from wattlease.model.budgets import ScopeLoad
from wattlease.model.timing import LeaseTime
from wattlease.replication.entries import AppendCall
from wattlease.replication.handler import encode
from wattlease.root.cells import Cells
from wattlease.root.deals import CellDeal, NoDeal, eased
from wattlease.root.inquiries import unproved_w
from wattlease.root.ledger import RootChange, Split, SplitSet
from wattlease.root.promises import Promises

MOST_UNDER_WAY = 20
MOST_WAITING_CLIENTS = 100


@dataclass
class _Pending:
    deal: CellDeal
    actor: str
    replies: list[Reply]
    attempt: str = ""
    outcome: Split | NoDeal | None = None
    is_logging: bool = False


def event_view(event: EventRecord, at: datetime, listed: bool = False) -> views.EventView:
    return event_view_at(event, at, event.start <= at or event.confirmed, listed)


class RootAnswers:
    def __init__(self, cells: Cells, promises: Promises, append: AppendCall[RootChange]) -> None:
        self._cells, self._promises, self._append = cells, promises, append
        self._ledger, self._clock = cells.ledger, cells.clock
        self._pending: dict[str, _Pending] = {}

    @property
    def busy(self) -> bool:
        return bool(self._pending)

    def is_deciding(self, name: str) -> bool:
        return name in self._pending

    def live_events(self) -> list[EventRecord]:
        """Those that are open in the log, and the terms that are on their way into it."""
        asked = (each.deal.event for each in self._pending.values())
        return [*self._ledger.open_events.values(), *(x for x in asked if x.target_w is not None)]

    def draft(
        self, request: api.EventRequest, actor: str, now: LeaseTime, sent: datetime | None = None
    ) -> tuple[EventRecord, Callable[[ScopeLoad], None]]:
        """The event that a request asks for, and how to give it its baseline and its target."""
        self._cells.of(request.hall)
        calendar = self._clock.calendar(now)
        event = EventRecord(request, request.start or sent or calendar, 0.0, actor)
        event.asked_at = calendar
        check_times(event, calendar, now - self._cells.since)
        return event, partial(self._measure, event)

    def submit(
        self,
        request: api.EventRequest,
        actor: str,
        reply: Reply,
        now: LeaseTime,
        sent: datetime | None,
    ) -> None:
        logged, pending = self._ledger.state.events.get(request.id), self._pending.get(request.id)
        if known := logged or (pending and pending.deal.event):
            if request not in (known.request, known.first_request):
                raise ProblemError("conflict", f"event {request.id!r} exists with a different body")
            if logged:
                reply(encode(event_view(logged, self._clock.calendar(now))))
            elif pending:
                pending.replies = [*pending.replies[-MOST_WAITING_CLIENTS:], reply]
            return
        if len(self._ledger.open_events) + len(self._pending) >= MAX_LIVE_EVENTS:
            raise ProblemError("over_limit", f"{MAX_LIVE_EVENTS} events are already booked")
        self._require_room()
        deal = CellDeal(*self.draft(request, actor, now, sent), self._cells, self._promises, now)
        deal.begin(now)
        self._pending[request.id] = _Pending(deal, actor, [reply])

    def amend(
        self,
        request: api.AmendEvent,
        actor: str,
        reply: Reply,
        now: LeaseTime,
        sent: datetime | None,
    ) -> None:
        calendar = self._clock.calendar(now)
        old, pending = self._ledger.state.events.get(request.id), self._pending.get(request.id)
        if old and (refusal := refusal_of(request, old)):
            view = event_view(old, calendar)
            reply(encode(views.Amendment(False, refusal[0] / 1e6, refusal[1], view)))
        elif pending and pending.deal.event.revision and is_repeat(request, pending.deal.event):
            pending.replies = [*pending.replies[-MOST_WAITING_CLIENTS:], reply]
        elif pending or self._promises.is_moving(request.id):
            raise ProblemError("unavailable", f"event {request.id!r} is being decided")
        elif old is None:
            raise ProblemError("not_found", f"there is no event {request.id!r}")
        elif is_repeat(request, old) or was_overtaken(request, old):
            reply(encode(views.Amendment(True, None, None, event_view(old, calendar))))
        else:
            self._require_room()
            event = amended(old, request, actor, calendar, self.live_events(), sent)
            check_times(event, calendar, now - self._cells.since, late=event.due != old.due)
            deal = CellDeal(event, None, self._cells, self._promises, now)
            pending = _Pending(deal, actor, [reply], request.attempt)
            pending.outcome = self._begin_amending(old, deal, now)
            self._pending[request.id] = pending

    def advance(self, now: LeaseTime) -> None:
        for name, pending in list(self._pending.items()):
            if pending.is_logging:
                continue
            try:
                pending.outcome = pending.outcome or pending.deal.advance(now)
            except ProblemError as error:
                self._conclude(name, error.problem)
                continue
            if pending.outcome:
                self._log(name, pending, pending.outcome, now)

    def _require_room(self) -> None:
        if len(self._pending) >= MOST_UNDER_WAY:
            raise ProblemError("unavailable", f"{MOST_UNDER_WAY} events are being shed for")

    def _measure(self, event: EventRecord, load: ScopeLoad) -> None:
        request = event.request
        event.baseline_w, event.fallen_w = (request.baseline_mw or 0) * 1e6 or load.baseline_w, 0.0
        if request.baseline_mw:
            check_baseline(event.baseline_w, load.peak_w, "hall" if request.hall else "site")
        else:
            event.baseline_periods = load.periods
            event.baseline_range_w = load.doubt.range_w(load.baseline_w)
            in_doubt_w = unproved_w(load) if request.drop_mw else 0.0
            event.fallen_w = min(load.fallen_w + in_doubt_w, load.baseline_w)
        others = [each for each in self.live_events() if each is not event]
        OtherProgrammes(request, others).stack(event)

    def _begin_amending(self, old: EventRecord, deal: CellDeal, now: LeaseTime) -> Split | None:
        """Terms that ask for nothing more need no cell's word."""
        event = deal.event
        if asks_more(old, event):
            deal.begin(now)
            return None
        splits = self._ledger.state.splits[old.request.id]
        since = event.steps[-1].until if event.steps else event.due
        split = next(each for each in splits if each.target_w == old.owed_at_w(since))
        if event.end <= old.end:
            return eased(split, event)
        deal.carry_on(split, now)
        return None

    def _log(self, name: str, pending: _Pending, outcome: Split | NoDeal, now: LeaseTime) -> None:
        event, logged = pending.deal.event, self._ledger.state.events.get(name)
        if logged and self._clock.calendar(now) >= logged.end:
            outcome = NoDeal(0.0, OVER_MEANWHILE)
        if isinstance(outcome, NoDeal):
            event.target_w, (event.feasible_w, event.reason) = None, outcome
            pending.deal.withdraw()
        elif not event.revision:
            event.confirmed = outcome.confirmed
        entry = answer_entry(event, pending.attempt)
        change: RootChange = entry
        if isinstance(outcome, Split) and not isinstance(entry, AmendmentRefused):
            change = SplitSet(name, outcome, entry)
        pending.is_logging = self._append(change, pending.actor, partial(self._answer, name, now))

    def _answer(self, name: str, now: LeaseTime) -> None:
        event = self._pending[name].deal.event
        logged = self._ledger.state.events.get(name, event)
        view = event_view(logged, self._clock.calendar(now))
        if not event.revision:
            self._conclude(name, encode(view))
        elif logged.revision == event.revision:
            self._conclude(name, encode(views.Amendment(True, None, None, view)))
        else:
            feasible_mw, why = (event.feasible_w or 0.0) / 1e6, event.reason or OVER_MEANWHILE
            self._conclude(name, encode(views.Amendment(False, feasible_mw, why, view)))

    def _conclude(self, name: str, outcome: api.Outcome) -> None:
        pending = self._pending.pop(name)
        pending.deal.withdraw()
        for reply in pending.replies:
            reply(outcome)
