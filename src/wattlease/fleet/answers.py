"""Answering the grid: new events and amendments are held at the sites, and only then promised."""

from dataclasses import dataclass, field, replace
from datetime import datetime
from functools import partial

from wattlease.fleet.contact import ShareWindow
from wattlease.fleet.deals import Deal, Deals, agreed_split
from wattlease.fleet.entries import FleetChange, SplitAgreed
from wattlease.fleet.negotiation import Impasse, ShareTalks
from wattlease.fleet.offers import FleetOffers, check_length, feasible_w, window_of
from wattlease.fleet.rebalancing import RELAX_S
from wattlease.fleet.shares import ShareKeeper
from wattlease.fleet.sites import Sites
from wattlease.fleet.views import fleet_event_view
from wattlease.ledger.amending import amended, asks_more, is_repeat, refusal_of, was_overtaken
from wattlease.ledger.answering import OVER_MEANWHILE, answer_entry, check_times
from wattlease.ledger.entries import AmendmentRefused
from wattlease.ledger.records import EventRecord
from wattlease.model import api, views
from wattlease.model.api import ProblemError, Reply
from wattlease.model.shares import MAX_LIVE_HOLDS
from wattlease.model.spoken import spoken, watts
from wattlease.model.timing import LeaseTime
from wattlease.replication.handler import encode
from wattlease.replication.host import LogHost

MAX_LIVE_FLEET_EVENTS = MAX_LIVE_HOLDS // 2
"""While its shares move, an event has two holds at a site."""
MAX_UNDECIDED = 20
MAX_WAITING_CLIENTS = 100


@dataclass
class _Undecided:
    """A new event, or with a revision an amendment. It is refused if `event` has no target."""

    event: EventRecord
    talks: ShareTalks | None
    """None if it is refused at once, or if the holds that are logged already keep these terms."""
    attempt: str = ""
    replies: list[Reply] = field(default_factory=list)

    def wait(self, reply: Reply) -> None:
        self.replies = [*self.replies[-MAX_WAITING_CLIENTS:], reply]


class FleetAnswers:
    def __init__(
        self, sites: Sites, keeper: ShareKeeper, deals: Deals, offers: FleetOffers, host: LogHost
    ) -> None:
        self._sites, self._ledger, self._clock = sites, sites.ledger, sites.clock
        self._keeper, self._deals, self._offers, self._host = keeper, deals, offers, host
        self._undecided: dict[str, _Undecided] = {}

    def is_deciding(self, name: str) -> bool:
        return name in self._undecided

    def submit(
        self,
        request: api.EventRequest,
        actor: str,
        reply: Reply,
        now: LeaseTime,
        sent: datetime | None = None,
    ) -> None:
        logged, undecided = (
            self._ledger.state.events.get(request.id),
            self._undecided.get(request.id),
        )
        known = logged or (undecided.event if undecided else None)
        if known and request not in (known.request, known.first_request):
            raise ProblemError("conflict", f"event {request.id!r} exists with a different body")
        if logged:
            reply(encode(self._view(logged, now)))
        elif undecided:
            undecided.wait(reply)
        elif any(
            self._keeper.is_from_lost_log(request.id, it) for it in self._sites.contacts.values()
        ):
            raise ProblemError(
                "conflict",
                f"sites are keeping an event {request.id!r} from before this fleet's log was lost, "
                "and will keep it to its end: give a new event another id",
            )
        elif len(self._ledger.events.open.keys() | self._undecided.keys()) >= MAX_LIVE_FLEET_EVENTS:
            raise ProblemError("over_limit", f"{MAX_LIVE_FLEET_EVENTS} events are already booked")
        elif len(self._undecided) >= MAX_UNDECIDED:
            raise ProblemError("unavailable", f"{MAX_UNDECIDED} events are being decided")
        else:
            event, stakes = self._offers.draft(request, actor, now, sent)
            talks, why = None, self._offers.refusal(event, stakes, now)
            if why and (spared := self._offers.without_the_newly_unsure(event, stakes, now)):
                stakes, why = spared, None
            if why:
                event.target_w, event.feasible_w, event.reason = None, 0.0, why
            else:
                talks = self._deals.talks(request.id, stakes, window_of(event), event.owed_w, now)
            self._begin(_Undecided(event, talks, "", [reply]), actor, now)

    def amend(
        self,
        request: api.AmendEvent,
        actor: str,
        reply: Reply,
        now: LeaseTime,
        sent: datetime | None = None,
    ) -> None:
        old, undecided = self._ledger.state.events.get(request.id), self._undecided.get(request.id)
        if old and (refusal := refusal_of(request, old)):
            reply(
                encode(views.Amendment(False, refusal[0] / 1e6, refusal[1], self._view(old, now)))
            )
        elif undecided and undecided.event.revision and is_repeat(request, undecided.event):
            undecided.wait(reply)
        elif undecided or self._deals.is_logging(request.id):
            raise ProblemError("unavailable", f"event {request.id!r} is being decided")
        elif old is None:
            raise ProblemError("not_found", f"there is no event {request.id!r}")
        elif is_repeat(request, old) or was_overtaken(request, old):
            reply(encode(views.Amendment(True, None, None, self._view(old, now))))
        else:
            calendar = self._clock.calendar(now)
            event = amended(old, request, actor, calendar, sent=sent)
            check_length(event.request)
            check_times(event, calendar, now - self._sites.since, late=event.due != old.due)
            window, stakes = (
                _unheld(old, event, calendar.timestamp()),
                self._ledger.state.splits[request.id],
            )
            talks = (
                self._deals.talks(request.id, stakes, window, event.owed_w, now) if window else None
            )
            self._begin(_Undecided(event, talks, request.attempt, [reply]), actor, now)

    def _view(self, event: EventRecord, now: LeaseTime) -> views.EventView:
        return fleet_event_view(event, self._clock.calendar(now))

    def _begin(self, undecided: _Undecided, actor: str, now: LeaseTime) -> None:
        name = undecided.event.request.id
        self._undecided[name] = undecided
        deal = Deal(partial(self._decide, undecided), actor, partial(self._answer, undecided))
        self._deals.begin(name, deal, now)

    def _decide(self, undecided: _Undecided, now: LeaseTime) -> FleetChange | None:
        event, talks, split = undecided.event, undecided.talks, None
        logged = self._ledger.state.events.get(event.request.id)
        if logged and self._clock.calendar(now) >= logged.end:
            event.target_w, event.feasible_w, event.reason = None, 0.0, OVER_MEANWHILE
        elif talks and event.target_w is not None:
            if (outcome := talks.answer(now)) is None:
                return None
            if isinstance(outcome, Impasse):
                if not logged and (why := self._offers.refusal(event, talks.stakes, now)):
                    outcome = Impasse(None, why)
                left_s = talks.window.due_s - self._clock.seconds(now)
                _refuse(event, outcome, left_s, self._offers.fallen_since_w(event, talks.stakes))
            else:
                split = agreed_split(event, talks, outcome, self._clock.seconds(now))
                event.confirmed = not any(hold.safe_w for hold in outcome.values() if hold)
        terms = answer_entry(event, undecided.attempt)
        if split is None or isinstance(terms, AmendmentRefused):
            return terms
        return SplitAgreed(event.request.id, split, terms)

    def _answer(self, undecided: _Undecided, now: LeaseTime) -> None:
        event, name = undecided.event, undecided.event.request.id
        del self._undecided[name]
        logged = self._ledger.state.events.get(name, event)
        view = self._view(logged, now)
        if event.revision:
            accepted = logged.revision == event.revision
            reason = None if accepted else event.reason or OVER_MEANWHILE
            feasible_mw = None if accepted else (event.feasible_w or 0.0) / 1e6
            self._host.log("amendment answered", id=name, accepted=accepted, reason=reason)
            body = encode(views.Amendment(accepted, feasible_mw, reason, view))
        else:
            self._host.log("event answered", id=name, result=view.result, reason=view.reason)
            body = encode(view)
        for reply in undecided.replies:
            reply(body)


def _unheld(old: EventRecord, new: EventRecord, calendar_s: float) -> ShareWindow | None:
    """The part of an amended window for which new holds are needed, if any."""
    deeper = asks_more(old, new)
    # A limit's holds add to nothing that their sites have sold, so a drop needs its own.
    becomes_drop = bool(new.request.drop_mw and not old.request.drop_mw)
    becomes_drop &= calendar_s + 2 * RELAX_S < new.end.timestamp()
    if not (deeper or becomes_drop) and new.end <= old.end:
        return None
    if calendar_s < old.due.timestamp():
        return window_of(new)
    applies_s = new.steps[-1].until.timestamp() if new.steps else calendar_s
    due_s = applies_s if deeper else max(applies_s, calendar_s + RELAX_S)
    # The old holds end with the old window, whenever the new target is to apply.
    return replace(window_of(new), start_s=calendar_s, due_s=min(due_s, old.end.timestamp()))


def _refuse(event: EventRecord, impasse: Impasse, left_s: float, fallen_since_w: float) -> None:
    event.target_w, event.feasible_w, event.reason = (
        None,
        max(feasible_w(event, impasse) - fallen_since_w, 0.0),
        impasse.why,
    )
    if impasse.least_w is not None:
        firm = (
            f"power is firm down to {watts(impasse.least_w)}"
            if event.feasible_w
            else "no drop is firm"
        )
        event.reason = f"within {spoken(left_s)} {firm}: {impasse.why}"
