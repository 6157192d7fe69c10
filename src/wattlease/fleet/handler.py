"""A fleet's answers to clients. It serves the same event API as a site."""

from itertools import islice

from msgspec.structs import replace

from wattlease.fleet import entries
from wattlease.fleet.entries import FleetChange
from wattlease.fleet.leader import FleetLeader
from wattlease.fleet.ledger import FleetLedger
from wattlease.fleet.status import add_sites, logged_status, site_view
from wattlease.fleet.views import fleet_event_view, fleet_trace, share_views
from wattlease.ledger.entries import EventCancelled, Noted
from wattlease.ledger.event_views import find_events
from wattlease.ledger.records import EventRecord, State
from wattlease.ledger.refusals import RecentRefusals
from wattlease.ledger.seconds import page_of_seconds
from wattlease.ledger.statements import statement
from wattlease.model import api, views
from wattlease.model.api import Caller, ProblemError
from wattlease.model.calls import held_up_since
from wattlease.model.fleet_views import SiteView
from wattlease.model.names import stored_id
from wattlease.model.privacy import visible
from wattlease.model.timing import LeaseTime
from wattlease.replication.calls import RequestCopy
from wattlease.replication.handler import CommonHandler, Reaction, Tenure

MAX_SITES = 200
_OF_ONE_EVENT = (
    api.AmendEvent | api.CancelEvent | api.GetEvent | api.GetTrace | api.GetSeconds | api.GetSplit
)
_NEED_THE_LEADER = api.SubmitEvent | api.AmendEvent | api.PreviewEvent | api.GetOffer | api.GetPower


def _check_supported(request: api.Request) -> None:
    """To ignore a term would sell a megawatt twice, or refuse what may not be refused."""
    if isinstance(request, api.AboutSchedules):
        raise ProblemError("invalid", "a fleet takes no schedules: send events, or ask its sites")
    terms = request.event if isinstance(request, api.SubmitEvent | api.PreviewEvent) else request
    if isinstance(terms, api.EventRequest | api.GetOffer) and terms.programme:
        raise ProblemError(
            "invalid", "a fleet sells to one programme: name none, or ask one of its sites"
        )
    if isinstance(terms, api.EventRequest | api.GetOffer) and terms.rack:
        raise ProblemError("invalid", "a fleet has no racks: ask one of its sites")
    if isinstance(terms, api.EventRequest | api.GetOffer) and terms.scope:
        raise ProblemError("invalid", "a fleet has no feeds or rows: ask one of its sites")
    if isinstance(terms, api.EventRequest) and terms.mandatory:
        raise ProblemError("invalid", "a fleet takes no mandatory orders: send one to each site")


class FleetLedgerHandler(CommonHandler[FleetChange]):
    """The requests that the log alone can answer. It stands in for a leader that keeps failing."""

    def __init__(self, fleet: str, ledger: FleetLedger, tenure: Tenure[FleetChange]) -> None:
        super().__init__(tenure)
        self._fleet, self._ledger, self._state = fleet, ledger, ledger.state
        self._refusals = RecentRefusals()

    def _prepared(self, request: api.Request, caller: Caller) -> api.Request:
        _check_supported(request)
        events = self._state.events
        if isinstance(request, api.SubmitEvent | api.PreviewEvent):
            return replace(
                request, event=replace(request.event, id=stored_id(request.event.id, events))
            )
        if isinstance(request, _OF_ONE_EVENT):
            return replace(request, id=stored_id(request.id, events))
        return request

    def _visible(self, view: object, role: api.Role) -> object:
        return visible(view, role)

    def _change(self, request: api.Request, actor: str, now: LeaseTime) -> Reaction[FleetChange]:
        change: FleetChange | None
        match request:
            case api.CancelEvent():
                event = self._event(request.id)
                change = None if event.closed or event.cancelled_at else EventCancelled(request.id)
            case api.JoinSite():
                self._check_joining(request)
                change = entries.SiteJoined(request)
            case api.LeaveSite(name=name):
                if (site := self._state.sites.get(name)) is None:
                    raise ProblemError("not_found", f"there is no site {name!r} in this fleet")
                at_once = request.force or site.facts is None
                change = entries.SiteLeft(name) if at_once else entries.SiteLeaving(name)
            case api.DeliverKeys():  # The daemon passes the parcels on.
                change = Noted("keys rotated", request.done) if request.done else None
            case _:
                return super()._change(request, actor, now)
        return change, lambda: self._subject(request, now)

    def _subject(self, request: api.Request, now: LeaseTime) -> object:
        match request:
            case api.CancelEvent():
                return fleet_event_view(self._event(request.id), self._tenure.clock.calendar(now))
            case api.JoinSite(name=name):
                return (
                    self._site_view(name, now)
                    if name in self._state.sites
                    else SiteView(name, "leaving", False)
                )
            case api.LeaveSite():
                return [self._site_view(name, now) for name in self._state.sites]
            case api.DeliverKeys():
                return {}
        return super()._subject(request, now)

    def _read(self, request: api.Request, now: LeaseTime) -> object:
        at, splits = self._tenure.clock.calendar(now), self._state.splits
        match request:
            case api.GetStatus():
                return self._status(now)
            case api.GetEvent():
                return fleet_event_view(self._event(request.id), at)
            case api.ListEvents():
                found, total = find_events(self._state.events, request)
                return views.Page([fleet_event_view(it, at, listed=True) for it in found], total)
            case api.GetTrace():
                return fleet_trace(
                    self._fleet, self._event(request.id), splits.get(request.id, {}), at
                )
            case api.GetSeconds():
                return page_of_seconds(self._event(request.id), request.since_s)
            case api.GetSplit():
                return share_views(splits.get(self._event(request.id).request.id, {}))
            case api.GetStatement():
                state = self._state
                kept = State(
                    events=state.events, access=state.access, forgotten_until=state.forgotten_until
                )
                return statement(request, self._fleet, kept, at)
            case api.ListReserves() | api.ListStandingLimits():  # Adapters look wherever they run.
                return views.Page([], 0)
        return super()._read(request, now)

    def _unanswerable(self, request: api.Request) -> ProblemError:
        if isinstance(request, _NEED_THE_LEADER):
            return ProblemError("unavailable", "the leader cannot govern: see `wattlease status`")
        if isinstance(request, api.StandingRequest):
            return ProblemError(
                "invalid", "a fleet has no standing limits: book one at each of its sites instead"
            )
        return ProblemError(
            "invalid", "this is a fleet, which has only events: ask one of its sites"
        )

    def _event(self, name: str) -> EventRecord:
        if (event := self._state.events.get(name)) is None:
            raise ProblemError("not_found", f"there is no event {name!r}")
        return event

    def _site_view(self, name: str, now: LeaseTime) -> SiteView:
        return SiteView(name, self._state.sites[name].state, in_reach=False)

    def _status(self, now: LeaseTime) -> views.Status:
        tenure = self._tenure
        at = tenure.clock.calendar(now)
        status = logged_status(
            self._fleet, self._ledger, self._controllers(now), tenure.node.term, at
        )
        status.leader_fault = tenure.fault()
        status.refusals = self._refusals.view(self._state.audit, at)
        return status

    def _check_joining(self, new: api.JoinSite) -> None:
        """A site that joined under two names would be counted twice."""
        others = [site.credentials for name, site in self._state.sites.items() if name != new.name]
        if len(others) >= MAX_SITES:
            raise ProblemError("over_limit", f"a fleet has at most {MAX_SITES} sites")
        for other in others:
            if set(other.controllers) & set(new.controllers):
                raise ProblemError("conflict", f"that site has already joined, as {other.name}")


class FleetHandler(FleetLedgerHandler):
    def __init__(self, leader: FleetLeader, tenure: Tenure[FleetChange]) -> None:
        super().__init__(leader.sites.fleet, leader.sites.ledger, tenure)
        self._leader = leader

    def _handle(self, request: api.Request, copy: RequestCopy[FleetChange], now: LeaseTime) -> None:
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

    def _read(self, request: api.Request, now: LeaseTime) -> object:
        if isinstance(request, api.GetPower):
            if request.hall is not None or request.rack or request.scope:
                raise ProblemError("not_found", "a fleet has no halls")
            recent = self._leader.recorder.recent
            return list(islice(recent, max(len(recent) - max(request.seconds, 0), 0), None))
        return super()._read(request, now)

    def _event(self, name: str) -> EventRecord:
        if name not in self._state.events and self._leader.answers.is_deciding(name):
            raise ProblemError("unavailable", f"event {name!r} is being decided")
        return super()._event(name)

    def _site_view(self, name: str, now: LeaseTime) -> SiteView:
        return site_view(name, self._leader, now)

    def _status(self, now: LeaseTime) -> views.Status:
        status = super()._status(now)
        add_sites(status, self._leader, now)
        return status
