"""The standing offer and previews, from the sum of the cells' quotes."""

from collections.abc import Callable
from datetime import timedelta
from functools import partial

from wattlease.ledger.programmes import OtherProgrammes
from wattlease.ledger.records import EventRecord
from wattlease.model import api, views
from wattlease.model.api import ProblemError, Reply
from wattlease.model.budgets import ScopeLoad, ShareSpan
from wattlease.model.timing import LeaseTime
from wattlease.replication.handler import encode
from wattlease.root.answers import RootAnswers
from wattlease.root.cells import Cells
from wattlease.root.deals import LONGEST_WAIT_S
from wattlease.root.inquiries import CellQuotes, Inquiry, unproved_w
from wattlease.root.promises import window_of

MOST_UNDER_WAY = 20


class RootOffers:
    def __init__(self, cells: Cells, answers: RootAnswers) -> None:
        self._cells, self._answers = cells, answers
        self._waiting: list[tuple[list[Inquiry], Callable[[list[CellQuotes]], object], Reply]] = []

    @property
    def busy(self) -> bool:
        return bool(self._waiting)

    def offer(self, request: api.GetOffer, reply: Reply, now: LeaseTime) -> None:
        at_s, hold_s = self._cells.clock.seconds(now), views.Offer(None, 0.0, []).hold_s
        windows = [
            ShareSpan(
                request.hall, at_s, at_s + each_s, at_s + each_s + hold_s, at_s, at_s + each_s
            )
            for each_s in views.OFFER_DEADLINES_S
        ]
        make = partial(self._offer, request, now)
        if request.indicative and request.hall is None:
            each = zip(windows, views.OFFER_DEADLINES_S, strict=True)
            reply(encode(make([CellQuotes.hinted(self._cells, *its, now) for its in each])))
        else:
            self._inquire(windows, make, reply, now)

    def preview(self, request: api.EventRequest, reply: Reply, now: LeaseTime) -> None:
        event, measure = self._answers.draft(request, "", now)
        window = window_of(event, event.due.timestamp(), event.end.timestamp(), False)
        self._inquire([window], lambda quotes: _preview(event, measure, *quotes), reply, now)

    def advance(self, now: LeaseTime) -> None:
        waiting, self._waiting = self._waiting, []
        for inquiries, make, reply in waiting:
            quotes = [each for inquiry in inquiries if (each := inquiry.quotes(now))]
            if len(quotes) < len(inquiries):
                self._waiting.append((inquiries, make, reply))
                continue
            try:
                reply(encode(make(quotes)))
            except ProblemError as error:
                reply(error.problem)

    def _inquire(
        self,
        windows: list[ShareSpan],
        make: Callable[[list[CellQuotes]], object],
        reply: Reply,
        now: LeaseTime,
    ) -> None:
        if len(self._waiting) >= MOST_UNDER_WAY:
            raise ProblemError("unavailable", f"{MOST_UNDER_WAY} offers are already being made")
        inquiries = [Inquiry(self._cells, each, LONGEST_WAIT_S, now) for each in windows]
        self._waiting.append((inquiries, make, reply))

    def _offer(
        self, request: api.GetOffer, now: LeaseTime, quoted: list[CellQuotes]
    ) -> views.Offer:
        load, at = quoted[0].load, self._cells.clock.calendar(now)
        offer = views.Offer(request.hall, load.baseline_w / 1e6, [])
        offer.baseline_range_mw = views.range_mw(load.doubt.range_w(load.baseline_w))
        load_w = load.baseline_w - load.fallen_w - unproved_w(load)
        for deadline_s, quotes in zip(views.OFFER_DEADLINES_S, quoted, strict=True):
            taken = api.EventRequest(
                "", deadline_s, offer.hold_s, 1.0, hall=request.hall, programme=request.programme
            )
            due = at + timedelta(seconds=deadline_s)
            others = OtherProgrammes(taken, self._answers.live_events())
            sold_w = others.most_w(due, due + timedelta(seconds=offer.hold_s))
            drop_w, floor = quotes.offer(load_w - sold_w)
            offer.firm.append(views.Firm(deadline_s, drop_w / 1e6, floor.limited_by))
        return offer


def _preview(
    event: EventRecord, measure: Callable[[ScopeLoad], None], quotes: CellQuotes
) -> views.Preview:
    """It does not yet say what the event would cost the jobs."""
    measure(quotes.load)
    drop_w, floor = quotes.offer(event.baseline_w - (event.fallen_w or 0.0) - event.stacked_w)
    accepted = min(floor.power_w, quotes.lowest().power_w) <= event.owed_w
    megawatts = event.baseline_w / 1e6, event.owed_w / 1e6, drop_w / 1e6
    preview = views.Preview(accepted, *megawatts, floor.limited_by, 0, 0, 0, 0, 0.0)
    preview.stacked_mw = event.stacked_w / 1e6
    return preview
