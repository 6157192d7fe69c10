"""A fleet's baseline, its standing offer, and previews of an event."""

from collections.abc import Callable, Container, Iterable, Iterator
from datetime import datetime
from functools import partial

from msgspec.structs import replace

from wattlease.fleet.contact import ShareWindow, SiteContact
from wattlease.fleet.deals import Deals
from wattlease.fleet.negotiation import SILENT_S, Impasse, ShareTalks
from wattlease.fleet.shares import LONGEST_HOLD_S
from wattlease.fleet.sites import ANSWER_S, Sites
from wattlease.fleet.split import SiteMarket
from wattlease.fleet.state import Split, Stake
from wattlease.ledger.answering import check_baseline, check_times
from wattlease.ledger.records import EventRecord
from wattlease.model import api, views
from wattlease.model.api import ProblemError, Reply
from wattlease.model.baselines import BaselineDoubt, together
from wattlease.model.offer_limits import ENDED, SLACK, Hindered, Hindrance, closed, ranked
from wattlease.model.timing import LeaseTime
from wattlease.replication.handler import encode

OFFER_SLACK = 0.003
"""Of the baseline, which moves a little between an offer and the request that takes it."""
MOST_UNDER_WAY = 100


def window_of(event: EventRecord) -> ShareWindow:
    times_s = event.start.timestamp(), event.due.timestamp(), event.end.timestamp()
    return ShareWindow(*times_s, of_a_limit=not event.request.drop_mw)


def check_length(request: api.EventRequest) -> None:
    """A hold is an event at a site, and is a little longer than the fleet's."""
    if request.hold_s > (most_s := LONGEST_HOLD_S - 2 * ANSWER_S - 1):
        raise ProblemError("invalid", f"at a fleet, hold_s is at most {most_s:.0f}")


def feasible_w(event: EventRecord, impasse: Impasse) -> float:
    """The drop that is on offer."""
    if impasse.least_w is None:
        return 0.0
    return max(
        event.baseline_w * (1 - OFFER_SLACK) - (event.fallen_w or 0.0) - impasse.least_w, 0.0
    )


def _hindered(event: EventRecord, impasse: Impasse) -> Iterator[Hindered]:
    if impasse.least_w is None:
        yield closed(impasse.why, event.baseline_w)
        return
    for site, floor_w in impasse.floors_w.items():
        yield Hindrance("site", f"the floor of {site}", "see that site's own offer"), floor_w
    cover = Hindrance("lost_site", "cover for the loss of one site", "add sites of a like size")
    yield cover, impasse.least_w - sum(impasse.floors_w.values())
    yield SLACK, event.baseline_w * OFFER_SLACK
    yield ENDED, event.fallen_w or 0.0


class FleetOffers:
    def __init__(self, sites: Sites, deals: Deals) -> None:
        self._sites, self._deals, self._clock = sites, deals, sites.clock
        self._waiting: list[tuple[Callable[[LeaseTime], object | None], Reply]] = []
        """Each makes its answer, or None while it waits for sites."""

    @property
    def busy(self) -> bool:
        return bool(self._waiting)

    def draft(
        self, request: api.EventRequest, actor: str, now: LeaseTime, sent: datetime | None = None
    ) -> tuple[EventRecord, Split]:
        """The event that a request asks for, and the sites that it is for."""
        if request.hall is not None:
            raise ProblemError("invalid", "a fleet has no halls: ask the site that has that one")
        contacts, calendar = self._sites.contacts, self._clock.calendar(now)
        facts = {site: it for site in self._sites.ledger.members if (it := contacts[site].facts)}
        if not facts:
            raise ProblemError("conflict", "no site has joined this fleet yet")
        baseline_w = (request.baseline_mw or 0) * 1e6 or sum(it.baseline_w for it in facts.values())
        event = EventRecord(
            request, request.start or sent or calendar, baseline_w, actor, asked_at=calendar
        )
        event.target_w = request.target_w(baseline_w)
        event.fallen_w = 0.0 if request.baseline_mw else sum(it.fallen_w for it in facts.values())
        if not request.baseline_mw:
            event.baseline_range_w = self._doubt(facts, now).range_w(baseline_w)
        check_baseline(baseline_w, sum(it.peak_w for it in facts.values()), "fleet")
        check_length(request)
        check_times(event, calendar, now - self._sites.since)
        stakes, counts_on_loads = {}, bool(request.drop_mw and not request.baseline_mw)
        for site, it in facts.items():
            unseen = counts_on_loads and not contacts[site].in_reach(now)
            unseen_w = (it.baseline_w - it.fallen_w) * unseen
            stakes[site] = Stake(it.baseline_w, it.peak_w, unseen_w=unseen_w)
        return event, stakes

    def refusal(self, event: EventRecord, stakes: Split, now: LeaseTime) -> str | None:
        """Why an event that has just been drafted cannot count a drop from its baseline."""
        if not event.request.drop_mw or event.baseline_range_w is None:
            return None
        if (why := self._doubt(stakes, now).objection(event.baseline_w)) is None:
            return None
        unsure = (it for it in stakes if self._doubt([it], now).objection(stakes[it].baseline_w))
        return f"at {', '.join(unsure)}, {why}"

    def without_the_newly_unsure(
        self, event: EventRecord, stakes: Split, now: LeaseTime
    ) -> Split | None:
        """The same sites, with each of those left at its peak, if that lifts the `refusal`.

        So an offer stands though a lost site comes back with a gap in its baseline.
        """
        unsure = {site for site in stakes if self._sites.contacts[site].is_newly_unsure(now)}
        if self._doubt((it for it in stakes if it not in unsure), now).objection(event.baseline_w):
            return None
        facts = {site: it for site in unsure if (it := self._sites.contacts[site].facts)}
        loads_w = {site: it.baseline_w - it.fallen_w for site, it in facts.items()}
        return stakes | {site: replace(stakes[site], unseen_w=w) for site, w in loads_w.items()}

    def _doubt(self, sites: Iterable[str], now: LeaseTime) -> BaselineDoubt:
        """Of those that are still in the fleet. One can be forced out while talks go on."""
        contacts = self._sites.contacts
        return together(contacts[site].baseline_doubt(now) for site in sites if site in contacts)

    def fallen_since_w(self, event: EventRecord, stakes: Split) -> float:
        """How much less load a drop would count from now, than when this event was drafted.

        Its talks can take seconds, and the offer in its refusal will be taken by a new request.
        """
        if event.request.baseline_mw or event.revision:
            return 0.0
        contacts = (self._sites.contacts[it] for it in self._sites.ledger.members if it in stakes)
        load_w = sum(it.facts.baseline_w - it.facts.fallen_w for it in contacts if it.facts)
        return max(event.baseline_w - (event.fallen_w or 0.0) - load_w, 0.0)

    def offer(self, request: api.GetOffer, reply: Reply, now: LeaseTime) -> None:
        hinted = self._standing(request.hall, now)
        if request.indicative:
            reply(encode(hinted))
            return
        asked = [contact for contact in self._sites.contacts.values() if contact.takes_shares(now)]
        awaited = {contact.name for contact in asked}

        def answer(at: LeaseTime) -> views.Offer | None:
            return None if awaited and at < now + SILENT_S else self._standing(None, at, awaited)

        def heard(contact: SiteContact) -> None:
            contact.forget_quote()
            awaited.discard(contact.name)

        self._wait(answer, reply)
        for contact in asked:
            self._sites.poll(contact, now, partial(heard, contact))

    def preview(self, request: api.EventRequest, reply: Reply, now: LeaseTime) -> None:
        event, stakes = self.draft(request, "", now)
        if why := self.refusal(event, stakes, now):
            megawatts = event.baseline_w / 1e6, event.owed_w / 1e6, 0.0
            reply(encode(views.Preview(False, *megawatts, why, 0, 0, 0, 0, 0.0)))
            return
        # No split meets a target under zero, so the sites are only asked for quotes.
        talks = self._deals.talks("", stakes, window_of(event), -1.0, now)
        self._wait(partial(self._previewed, event, talks), reply)
        self.advance(now)

    def advance(self, now: LeaseTime) -> None:
        waiting, self._waiting = self._waiting, []
        for make, reply in waiting:
            try:
                view = make(now)
            except ProblemError as error:
                reply(error.problem)
                continue
            if view is None:
                self._waiting.append((make, reply))
            else:
                reply(encode(view))

    def _wait(self, make: Callable[[LeaseTime], object | None], reply: Reply) -> None:
        if len(self._waiting) >= MOST_UNDER_WAY:
            raise ProblemError("unavailable", f"{MOST_UNDER_WAY} offers are already being made")
        self._waiting.append((make, reply))

    def _standing(
        self, hall: str | None, now: LeaseTime, silent: Container[str] = ()
    ) -> views.Offer:
        offer = views.Offer(None, 0.0, [])
        members = (self._sites.contacts[site] for site in self._sites.ledger.members)
        bounds_s = (it.terms.longest_s for it in members if it.takes_shares(now))
        offer.hold_s = min([offer.hold_s, *filter(None, bounds_s)])
        for deadline_s in views.OFFER_DEADLINES_S:
            request = api.EventRequest("", deadline_s, offer.hold_s, drop_mw=1.0, hall=hall)
            event, stakes = self.draft(request, "", now)
            talks = self._deals.talks("", stakes, window_of(event), 0.0, now)
            unsure = self.refusal(event, stakes, now)
            impasse = Impasse(None, unsure) if unsure else talks.impasse(now, silent)
            offer.baseline_range_mw = views.range_mw(event.baseline_range_w)
            offer.baseline_mw = event.baseline_w / 1e6
            firm = views.Firm(deadline_s, feasible_w(event, impasse) / 1e6, impasse.why)
            firm.limits = ranked(_hindered(event, impasse), event.baseline_w)
            offer.firm.append(firm)
        return offer

    def _previewed(
        self, event: EventRecord, talks: ShareTalks, now: LeaseTime
    ) -> views.Preview | None:
        if not isinstance(impasse := talks.answer(now), Impasse):
            return None
        bids = list(talks.firm_bids(now).values())
        market = None if impasse.least_w is None else SiteMarket(bids)
        limits_w = market.cheapest(event.owed_w) if market else None
        work = sum(it.terms.work for it in self._sites.contacts.values() if it.outlook)
        lost = min(market.cost(limits_w) / work, 1.0) if market and limits_w and work else 0.0
        drop_w = max(feasible_w(event, impasse) - self.fallen_since_w(event, talks.stakes), 0.0)
        megawatts = event.baseline_w / 1e6, event.owed_w / 1e6, drop_w / 1e6
        return views.Preview(limits_w is not None, *megawatts, impasse.why, 0, 0, 0, 0, lost)
