"""The root's answers to clients. What a site of several cells cannot do yet is refused here."""

from wattlease.ledger.entries import EventCancelled
from wattlease.ledger.event_views import find_events, sample_of
from wattlease.ledger.figures import figures_of
from wattlease.ledger.points import points_of
from wattlease.ledger.records import EventRecord
from wattlease.ledger.seconds import page_of_seconds
from wattlease.model import api, views
from wattlease.model.api import Caller, ProblemError, Reply
from wattlease.model.calls import held_up_since
from wattlease.model.privacy import visible
from wattlease.model.timing import LeaseTime
from wattlease.replication.calls import RequestCopy
from wattlease.replication.handler import CommonHandler, Reaction, Tenure
from wattlease.root.answers import event_view
from wattlease.root.errands import Errands, ForACell
from wattlease.root.leader import RootLeader
from wattlease.root.ledger import RootChange, RootLedger
from wattlease.root.status import status

_NEED_THE_LEADER = (
    api.SubmitEvent | api.AmendEvent | api.PreviewEvent | api.GetOffer | api.GetStatus
)


def _not_yet(what: str) -> ProblemError:
    return ProblemError("invalid", f"a site of several cells cannot take {what} yet")


class RootLedgerHandler(CommonHandler[RootChange]):
    """The requests that the log alone can answer. It stands in for a leader that keeps failing."""

    def __init__(self, site: str, ledger: RootLedger, tenure: Tenure[RootChange]) -> None:
        super().__init__(tenure)
        self._site, self._ledger = site, ledger

    def _prepared(self, request: api.Request, caller: Caller) -> api.Request:
        terms = (
            request.event if isinstance(request, api.SubmitEvent | api.PreviewEvent) else request
        )
        if isinstance(terms, api.EventRequest | api.GetOffer) and (terms.rack or terms.scope):
            raise _not_yet("an event on a feed, a row or a rack")
        if isinstance(terms, api.EventRequest) and terms.mandatory:
            raise _not_yet("a mandatory order")
        if caller.role in ("user", "fleet"):
            raise _not_yet(f"a {caller.role}'s token")
        return request

    def _visible(self, view: object, role: api.Role) -> object:
        return visible(view, role)

    def _change(self, request: api.Request, actor: str, now: LeaseTime) -> Reaction[RootChange]:
        if not isinstance(request, api.CancelEvent):
            return super()._change(request, actor, now)
        event = self._event(request.id)
        change = None if event.closed or event.cancelled_at else EventCancelled(request.id)
        return change, lambda: self._subject(request, now)

    def _subject(self, request: api.Request, now: LeaseTime) -> object:
        if isinstance(request, api.CancelEvent):
            return event_view(self._event(request.id), self._tenure.clock.calendar(now))
        return super()._subject(request, now)

    def _read(self, request: api.Request, now: LeaseTime) -> object:
        at = self._tenure.clock.calendar(now)
        match request:
            case api.GetEvent():
                return event_view(self._event(request.id), at)
            case api.ListEvents():
                found, count = find_events(self._ledger.state.events, request)
                return views.Page([event_view(each, at, listed=True) for each in found], count)
            case api.GetSeconds():
                return page_of_seconds(self._event(request.id), request.since_s)
            case api.GetTrace():
                points = points_of(event := self._event(request.id))
                samples = [sample_of(event, point) for point in points]
                figures = event.figures or figures_of(event, points, still_open=not event.judged)
                view = event_view(event, at)
                return views.Trace(view, samples, [], event.closed, False, self._site, figures)
        return super()._read(request, now)

    def _unanswerable(self, request: api.Request) -> ProblemError:
        if isinstance(request, _NEED_THE_LEADER):
            return ProblemError("unavailable", "the root cannot govern: see its log")
        return _not_yet(f"a request of the kind {type(request).__name__}")

    def _event(self, name: str) -> EventRecord:
        if (event := self._ledger.state.events.get(name)) is None:
            raise ProblemError("not_found", f"there is no event {name!r}")
        return event


class RootHandler(RootLedgerHandler):
    def __init__(self, leader: RootLeader, tenure: Tenure[RootChange]) -> None:
        super().__init__(leader.cells.site.name, leader.cells.ledger, tenure)
        self._leader, self._errands = leader, Errands(leader.cells, leader.homes, tenure.append)

    def handle(self, request: api.Request, caller: Caller, reply: Reply, now: LeaseTime) -> None:
        """A cell's own ledger remembers the calls that it has decided."""
        if not isinstance(request, ForACell):
            super().handle(request, caller, reply, now)
            return
        with self._errors_answered(request, reply):
            self._tokens.check(caller)
            self._prepared(request, caller)
            self._errands.send(request, caller, reply, now)
            self._leader.hurry(now)

    def _handle(self, request: api.Request, copy: RequestCopy[RootChange], now: LeaseTime) -> None:
        leader, actor, reply = self._leader, copy.caller.name, copy.reply
        sent = held_up_since(copy.caller.call, self._tenure.clock.seconds(now))
        match request:
            case api.SubmitEvent():
                leader.answers.submit(request.event, actor, reply, now, sent)
            case api.AmendEvent():
                leader.answers.amend(request, actor, reply, now, sent)
            case api.PreviewEvent():
                leader.offers.preview(request.event, reply, now)
            case api.GetOffer():
                leader.offers.offer(request, reply, now)
            case _:
                super()._handle(request, copy, now)
                return
        leader.cells.flush(now)
        leader.hurry(now)

    def _read(self, request: api.Request, now: LeaseTime) -> object:
        if isinstance(request, api.GetStatus):
            return status(self._leader, self._controllers(now), self._tenure.node.term, now)
        return super()._read(request, now)

    def _event(self, name: str) -> EventRecord:
        if name not in self._ledger.state.events and self._leader.answers.is_deciding(name):
            raise ProblemError("unavailable", f"event {name!r} is being decided")
        return super()._event(name)
