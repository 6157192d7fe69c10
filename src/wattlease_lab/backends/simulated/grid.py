"""The grid's client: it takes offers, amends, cancels and resubmits, and notes what it saw."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from wattlease.model import api
from wattlease.model.api import Outcome, Problem, Request
from wattlease.model.views import Amendment, EventView, JobView, Offer, Page, Preview
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.commitments import Commitment
from wattlease_lab.backends.simulated.offers import Quote, RefusedOffer
from wattlease_lab.backends.simulated.plan import Amend, EventOptions, Resubmit
from wattlease_lab.backends.simulated.world import ViolationError
from wattlease_lab.checks.findings import offer_id
from wattlease_lab.record import EventAnswer, EventCancelSent, EventSent
from wattlease_lab.scenario.schema import ScenarioEvent

View = TypeVar("View")
Ask = Callable[[Request, Callable[[Outcome], None]], None]

PLAIN = EventOptions()
RESUBMIT_EVERY_S = (0.03, 0.2)
LEAST_NOTICE_S = 0.5
"""Less than this before its start, a request could arrive after it."""


@dataclass
class Negotiation:
    """One event of the scenario, with every request that is made for it."""

    event: ScenarioEvent
    options: EventOptions
    start: datetime
    offers_left: int
    amendments: list[Amend]
    resubmitted: int = 0
    waiting: int = 0
    """How many jobs were queued before the last resubmission."""


class Grid:
    def __init__(self, cluster: SimCluster, ask: Ask, on_accept: Callable[[str], None]) -> None:
        self._cluster, self._world, self._ask = cluster, cluster.world, ask
        self._rng = cluster.world.rng("grid")
        self._on_accept = on_accept
        self.commitments: list[Commitment] = []
        self.acceptances_s: list[tuple[float, float]] = []
        """When each accepted event or amendment was sent, and when it was answered."""
        self.refused_offers: list[RefusedOffer] = []
        self.turned_down: dict[str, Problem] = {}
        """Events that got an error in place of an answer."""

    def begin(self, event: ScenarioEvent, options: EventOptions = PLAIN) -> None:
        start, offers = self._world.calendar(event.notice_s), event.take_offer + options.retakes
        negotiation = Negotiation(event, options, start, offers, list(options.amendments))
        request = api.EventRequest(
            event.id,
            event.deadline_s,
            event.hold_s,
            event.drop_mw,
            event.limit_mw,
            start,
            None if event.hall is None else str(event.hall),
            options.baseline_mw,
        )
        if options.quote == "refusal":
            self._submit(negotiation, request)
            return
        previews = options.quote == "preview"
        question = api.PreviewEvent(request) if previews else api.GetOffer(request.hall)
        self._ask(question, partial(self._quoted, negotiation, request, self._world.t_s))

    def read_verdicts(self) -> bool:
        """Ask after each event that is over and has no verdict yet. False if there is none."""

        def keep(commitment: Commitment, outcome: Outcome) -> None:
            commitment.last_view = view_of(outcome, EventView)

        over = (each for each in self.commitments if each.end_s <= self._world.t_s)
        unjudged = [x for x in over if x.last_view is None or x.last_view.verdict == "pending"]
        for each in unjudged:
            self._ask(api.GetEvent(each.sent.id), partial(keep, each))
        return bool(unjudged)

    def _quoted(
        self, negotiation: Negotiation, request: api.EventRequest, asked_s: float, outcome: Outcome
    ) -> None:
        if isinstance(outcome, Problem):
            self._turn_down(request.id, outcome)
            return
        if negotiation.options.quote == "preview":
            offer_mw = view_of(outcome, Preview).feasible_mw
        else:
            firm = view_of(outcome, Offer).firm
            offer_mw = next(x.firm_mw for x in firm if x.deadline_s == request.deadline_s)
        self._take(negotiation, request, Quote(negotiation.options.quote, asked_s, offer_mw))

    def _take(self, negotiation: Negotiation, request: api.EventRequest, quote: Quote) -> None:
        if quote.offer_mw <= 0:
            return
        negotiation.offers_left -= 1
        start = self._world.calendar(negotiation.event.notice_s)
        if negotiation.options.keeps_start:
            start = max(negotiation.start, self._world.calendar())
        taken = replace(request, drop_mw=quote.offer_mw, limit_mw=None, start=start)
        self._submit(negotiation, taken, quote)

    def _submit(
        self, negotiation: Negotiation, request: api.EventRequest, quote: Quote | None = None
    ) -> None:
        t_s, now = self._world.t_s, self._world.calendar()
        start_s = t_s + ((request.start or now) - now).total_seconds()
        terms = request.deadline_s, request.hold_s, negotiation.event.hall
        sent = EventSent(t_s, request.id, start_s, *terms, request.drop_mw, request.limit_mw)
        self._cluster.record(sent)
        self._ask(
            api.SubmitEvent(request), partial(self._answered, negotiation, request, sent, quote)
        )

    def _turn_down(self, name: str, problem: Problem) -> None:
        self._world.note("client", "turned down", id=name, problem=problem)
        self.turned_down[name] = problem

    def _answered(
        self,
        negotiation: Negotiation,
        request: api.EventRequest,
        sent: EventSent,
        quote: Quote | None,
        outcome: Outcome,
    ) -> None:
        if isinstance(outcome, Problem):
            self._turn_down(sent.id, outcome)
            return
        view, t_s = view_of(outcome, EventView), self._world.t_s
        figures = view.baseline_mw, view.target_mw, view.feasible_mw, view.reason
        self._cluster.record(answer := EventAnswer(t_s, view.id, view.result, *figures))
        if view.result == "refused" or not negotiation.options.amendments:
            again = api.SubmitEvent(request), partial(_check_same, view)
            self._world.after(self._rng.uniform(1, 30), self._ask, *again)
        if view.result == "accepted":
            self._accepted(negotiation, Commitment.of(sent, view))
            return
        if quote:
            self.refused_offers.append(RefusedOffer(quote, sent, answer))
        if negotiation.offers_left and not negotiation.resubmitted:
            offer = Quote("refusal", sent.t_s, view.feasible_mw or 0.0)
            self._take(negotiation, replace(request, id=offer_id(request.id)), offer)

    def _accepted(self, negotiation: Negotiation, commitment: Commitment) -> None:
        world, event, resubmit = self._world, negotiation.event, negotiation.options.resubmit
        self.commitments.append(commitment)
        self.acceptances_s.append((commitment.sent.t_s, world.t_s))
        world.at(commitment.start_s, self._note_floor, commitment)
        if event.cancel_s is not None:
            world.at(event.cancel_s, self._cancel, commitment, lambda: None)
        if not negotiation.resubmitted:
            self._on_accept(event.id)
            self._amend_next(negotiation, commitment)
        if resubmit and negotiation.resubmitted < resubmit.times:
            at_s = max(resubmit.at_s, world.t_s + self._rng.uniform(*RESUBMIT_EVERY_S))
            then = partial(self._resubmit, negotiation, commitment, resubmit)
            world.at(at_s, self._ask, api.ListJobs(limit=1, state="queued"), then)

    def _note_floor(self, commitment: Commitment) -> None:
        commitment.floor_mw = self._cluster.sure_floor_w(commitment.sent.hall) / 1e6

    def _cancel(self, commitment: Commitment, then: Callable[[], None]) -> None:
        name, t_s = commitment.sent.id, self._world.t_s

        def answered(outcome: Outcome) -> None:
            if isinstance(outcome, Problem) and outcome.code == "not_found":
                raise ViolationError("reads", f"{name} was accepted, and then unknown to a cancel")
            then()

        if t_s < commitment.cancelled_s:
            commitment.cancelled_s = t_s
            self._cluster.record(EventCancelSent(t_s, name))
            self._ask(api.CancelEvent(name), answered)

    def _resubmit(
        self, negotiation: Negotiation, commitment: Commitment, plan: Resubmit, queue: Outcome
    ) -> None:
        """Once a waiting job has started, the booking is left to stand."""

        def submit() -> None:
            negotiation.resubmitted += 1
            request = replace(
                commitment.answer.request,
                id=f"{negotiation.event.id}-again{negotiation.resubmitted}",
                drop_mw=None,
                limit_mw=commitment.answer.target_mw,
                baseline_mw=None,
                start=max(negotiation.start, self._world.calendar()),
            )
            self._submit(negotiation, request)

        waited, negotiation.waiting = negotiation.waiting, view_of(queue, Page[JobView]).total
        if negotiation.waiting >= waited and self._world.t_s < commitment.start_s:
            self._cancel(commitment, partial(self._world.after, plan.gap_s, submit))

    def _amend_next(self, negotiation: Negotiation, commitment: Commitment) -> None:
        if negotiation.amendments:
            amend = negotiation.amendments.pop(0)
            self._world.at(amend.at_s, self._amend, negotiation, commitment, amend)

    def _amend(self, negotiation: Negotiation, commitment: Commitment, amend: Amend) -> None:
        t_s, first = self._world.t_s, commitment.answer
        if t_s >= commitment.end_s:
            return
        drop_mw = start = None
        if amend.depth is not None and first.baseline_mw > (first.target_mw or 0.0):
            drop_mw = amend.depth * (first.baseline_mw - (first.target_mw or 0.0))
        if amend.later_s is not None:
            notice_s = max(commitment.start_s + amend.later_s - t_s, LEAST_NOTICE_S)
            start = self._world.calendar(notice_s)
        request = api.AmendEvent(
            first.id,
            commitment.revision + 1,
            amend.hold_s,
            drop_mw,
            within_s=amend.within_s,
            start=start,
            deadline_s=amend.deadline_s,
        )
        self._world.note("client", repr(request))
        self._ask(request, partial(self._amended, negotiation, commitment, request, t_s))

    def _amended(
        self,
        negotiation: Negotiation,
        commitment: Commitment,
        request: api.AmendEvent,
        sent_s: float,
        outcome: Outcome,
    ) -> None:
        """An error is a fair answer: the window may have opened or closed."""
        answer = outcome if isinstance(outcome, Problem) else view_of(outcome, Amendment)
        self._world.note("client", "amendment answered", id=request.id, answer=answer)
        if isinstance(answer, Amendment) and answer.accepted:
            self.acceptances_s.append((sent_s, self._world.t_s))
            self._apply(commitment, request, sent_s)
        self._amend_next(negotiation, commitment)

    def _apply(self, commitment: Commitment, request: api.AmendEvent, sent_s: float) -> None:
        t_s = self._world.t_s
        commitment.revision = request.revision
        commitment.hold_s = request.hold_s or commitment.hold_s
        commitment.deadline_s = request.deadline_s or commitment.deadline_s
        if request.start is not None:
            commitment.start_s = t_s + (request.start - self._world.calendar()).total_seconds()
        if request.drop_mw is not None:
            target_mw = commitment.answer.baseline_mw - request.drop_mw
            commitment.retarget(target_mw, sent_s, t_s, request.within_s or commitment.deadline_s)


def view_of(outcome: Outcome, kind: type[View]) -> View:
    if isinstance(outcome, Problem):
        raise ViolationError("process", f"a valid request was answered with {outcome}")
    return msgspec.json.decode(outcome, type=kind)


def _check_same(first: EventView, outcome: Outcome) -> None:
    again = None if isinstance(outcome, Problem) else view_of(outcome, EventView)
    answer = first.result, first.baseline_mw, first.target_mw, first.feasible_mw
    if not again or answer != (again.result, again.baseline_mw, again.target_mw, again.feasible_mw):
        raise ViolationError("reads", f"{first.id} was sent again, and got another answer")
