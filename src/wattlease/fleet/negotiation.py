"""Getting sites to log holds that meet one target in one window.

Accepting an event, amending it, giving cover back and moving shares are all this one exchange:

1. Split the target by what the sites last said, and ask each for its hold.
2. Agree as soon as the holds that sites have *logged* meet the target. Hints count for nothing.
3. If a site refuses or is slow, split again without it.
4. If no split fits, ask the sites for fresh floors. If none fits those, use up the slack that
   they keep in their offers, as a site does when its own offer is taken. Then give up.

A client that is refused gets an offer, and takes it with a new request. So an offer counts only
what that request would find: the sites that it would be for, their fresh quotes, and logged holds.
Any one site may be lost before then, so an offer leaves out the site that gives the most.
"""

from collections.abc import Container, Mapping
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from wattlease.fleet.contact import ShareWindow, SiteContact
from wattlease.fleet.quotes import FreshQuotes
from wattlease.fleet.shares import ShareKeeper, as_sent
from wattlease.fleet.sites import Sites
from wattlease.fleet.split import Bid, SiteMarket, covered_w, least_w, worst_loss
from wattlease.fleet.state import ShareHold, Split
from wattlease.model import api
from wattlease.model.shares import LIMIT_SUFFIX, ShareQuote
from wattlease.model.spoken import watts
from wattlease.model.timing import NEVER, LeaseTime

SILENT_S = 1.2
"""A site that says nothing for this long is left out. One that lives answers a poll sooner."""
SLOW_S = 5.0
"""So is one that answers polls, but not what it was asked."""
PROMPT_S = 0.6
SPARING_COST = 0.02
"""A site that took longer to answer is not asked again, if that loses only this share more work."""
LONGEST_S = 8.0
"""The answer comes before a client's usual 10 s are over."""
ASK_AGAIN_S = 0.5
MOST_SPLITS = 6
STRETCHES = 0.3, 0.9
"""The shares of the sites' slack that are tried, in turn."""
CLOSE_ENOUGH = 0.003
"""A site keeps a hold that is within this share under the limit that it would now be given."""
NAMED_SITES = 5

Choice = dict[str, ShareHold | None]
"""By site: the hold on which the promise rests, or None if the site counts at its peak."""


@dataclass(frozen=True)
class Impasse:
    least_w: float | None
    """The lowest target that is on offer, if there is still time for any."""
    why: str
    floors_w: Mapping[str, float] = field(default_factory=dict)
    """By site. The rest of `least_w` is cover for the loss of one."""


class ShareTalks:
    def __init__(
        self,
        event: str,
        stakes: Split,
        window: ShareWindow,
        target_w: float,
        sites: Sites,
        keeper: ShareKeeper,
        now: LeaseTime,
    ) -> None:
        self.event, self.stakes, self.window, self.target_w = event, dict(stakes), window, target_w
        self._sites, self._keeper, self._clock = sites, keeper, sites.clock
        self.waives_cover = False
        """Only for mending an event whose holds already fall short."""
        self.may_be_steep = True
        """Only the grid's target may make a site fall faster than its `ramp_mw_per_min` allows."""
        self._began_at = self._asked_again_at = now
        self._left_s = window.due_s - self._clock.seconds(now)
        self._tried: list[tuple[Choice, bool]] = []
        """Each split that has been asked for, and whether it has cover."""
        self._asked: dict[str, list[ShareHold]] = {}
        self._asked_at: dict[str, LeaseTime] = {}
        self._slow: set[str] = set()
        self._quotes: dict[str, ShareQuote | None] | None = None
        """By site, once they have been asked for. None for one that is still to come."""
        self._is_new = event not in sites.ledger.state.events
        self._fresh = FreshQuotes(sites, window, self._is_new, now)
        self._offered = {it.name: it.standing_quote(self._left_s, now) for it in self._contacts()}
        """What an offer rested on. A later quote can be higher, by starts that wait for this."""

    def answer(self, now: LeaseTime) -> Choice | Impasse | None:
        """As `advance`, but for a client: an impasse is an offer that can be taken."""
        outcome = self.advance(now)
        if isinstance(outcome, dict) or (outcome and outcome.least_w is None):
            return outcome
        if outcome is None and self._quotes is None and now < self._began_at + SLOW_S:
            return None  # No refusal is in sight, and a quote would hold job starts back.
        able = self._able(now)
        self._fresh.renew(able, now)
        if outcome is None or any(self._awaits_renewal(it.name, now) for it in able):
            return None
        return self._impasse(self.firm_bids(now), now)

    def advance(self, now: LeaseTime) -> Choice | Impasse | None:
        """Call it after every answer, and as time passes. None means that it goes on."""
        if (late_s := self._clock.seconds(now) - self.window.due_s) >= 0:
            passed = f"the deadline passed {late_s:.1f} s ago"
            return Impasse(None, "too few sites answered in time" if self._asked_at else passed)
        for asked, has_cover in self._tried:
            if (choice := self._agreed(asked, has_cover, now)) is not None:
                return choice
        self._ask_again(now)
        long_asked = (site for site, at in self._asked_at.items() if now - at > PROMPT_S)
        self._slow.update(filter(self._owes_answer, long_asked))
        in_time = now < self._began_at + LONGEST_S
        if in_time and any(self._is_awaited(site, now) for site in self._asked_at):
            return None
        if in_time and (self._try_a_split(now) or self._ask_for_quotes(now)):
            return self.advance(now)
        if in_time and any(self._try_a_split(now, stretch) for stretch in STRETCHES):
            return self.advance(now)
        if in_time and any(self._may_yet_help(contact, now) for contact in self._contacts()):
            return None
        return self.impasse(now)

    def impasse(self, now: LeaseTime, silent: Container[str] = ()) -> Impasse:
        """How far the sites could go, by what is known of them now."""
        bids = zip(self.stakes, self.bids(now), strict=True)
        heard = {site: self._fixed(site, None) if site in silent else bid for site, bid in bids}
        return self._impasse(heard, now, silent)

    def _impasse(
        self, bids: dict[str, Bid], now: LeaseTime, silent: Container[str] = ()
    ) -> Impasse:
        if not bids:
            return Impasse(None, "every site has left the fleet")
        lowest_w, why = least_w(bids.values()), self._limited_by(bids, now)
        floors_w = {site: bid.floor_w for site, bid in bids.items()}
        if any(it.name in silent or self._is_lost(it, now) for it in self._contacts()):
            return Impasse(lowest_w, why, floors_w)  # That is the one loss that the budget allows.
        kept = {site: _as_held(hold) for site in bids if (hold := self._logged(site, now))}
        lost, offered_w = worst_loss(bids, kept, self.peak_w)
        if offered_w > lowest_w:
            why = (
                f"{lost} may be cut off before an offer is taken, though the sites can now go down "
                f"to {watts(lowest_w)}; {why}"
            )
        return Impasse(max(offered_w, lowest_w), why, floors_w)

    def firm_bids(self, now: LeaseTime) -> dict[str, Bid]:
        """What a new request would find. The holds that were made here will be released by then."""
        sites = set(self._sites.ledger.members if self._is_new else self.stakes)
        return {site: self._firm_bid(site, now) for site in self.stakes if site in sites}

    def bids(self, now: LeaseTime, stretch: float = 0.0) -> list[Bid]:
        bids = [self._bid(site, now, stretch) for site in self.stakes]
        return bids if self.may_be_steep else self._gentle(bids, now)

    def _gentle(self, bids: list[Bid], now: LeaseTime) -> list[Bid]:
        """With no limit that is steep for its site, unless the site is held that low already."""
        due_s, gentle = self.window.due_s, []
        for (site, stake), bid in zip(self.stakes.items(), bids, strict=True):
            contact, floor_w = self._sites.contacts.get(site), 0.0
            if contact:
                floor_w = contact.gentle_floor_w(due_s - self._clock.seconds(now))
                in_force = (it for it in stake.holds if it.due_s <= due_s < (it.until_s or NEVER))
                held_w = (it.limit_w for it in in_force if contact.holds(self.event, it))
                floor_w = min([floor_w, bid.top_w, *held_w])
            gentle.append(bid._replace(floor_w=max(bid.floor_w, floor_w)))
        return gentle

    def standing(self, now: LeaseTime) -> Choice:
        """The best that is held so far."""
        return {site: self._best(site, now) for site in self.stakes}

    def levels(self, choice: Choice) -> list[tuple[float, float]]:
        """Each site's limit and safe level."""
        return [
            (hold.limit_w, hold.safe_w) if hold else (self.peak_w(site), 0.0)
            for site, hold in choice.items()
        ]

    def meets(self, choice: Choice, needs_cover: bool, now: LeaseTime) -> bool:
        """A site that is lost and counts at its peak is the one loss that the budget allows."""
        if needs_cover or not self._budget_is_spent(choice, now):
            return covered_w(self.levels(choice)) <= self.target_w
        return self.total_w(choice) <= self.target_w

    def total_w(self, choice: Choice) -> float:
        """With no cover."""
        return sum(limit_w for limit_w, _ in self.levels(choice))

    def _budget_is_spent(self, choice: Choice, now: LeaseTime) -> bool:
        return self.waives_cover or any(
            choice[contact.name] is None and self._is_lost(contact, now)
            for contact in self._contacts()
        )

    def _is_lost(self, contact: SiteContact, now: LeaseTime) -> bool:
        """For a new event, so is one that has come back, and cannot yet take a share."""
        is_unfit = not contact.tied or contact.may_have_less_than(
            self.stakes[contact.name].unseen_w
        )
        is_silent = not contact.in_reach(now) or self._owes_answer(contact.name)
        return is_silent or (is_unfit and self._is_new)

    def _contacts(self) -> list[SiteContact]:
        """A site that was forced out of the fleet has none."""
        return [self._sites.contacts[site] for site in self.stakes if site in self._sites.contacts]

    def peak_w(self, site: str) -> float:
        contact = self._sites.contacts.get(site)
        return ((contact and contact.facts) or self.stakes[site]).peak_w

    def _held(self, site: str, now: LeaseTime) -> list[ShareHold]:
        """The holds that the site has logged for the whole window, and that no leader may release.

        A deposed leader releases what *its* log does not need. So beside the holds made here, only
        one that the log has needed all along, and will need to the window's end, can be relied on.
        """
        if (contact := self._sites.contacts.get(site)) is None:
            return []
        holds = [hold for hold in self._asked.get(site, ()) if contact.holds(self.event, hold)]
        old, logged = self.stakes[site].lasting, self._sites.ledger.events.open.get(self.event)
        if old and old.id.endswith(LIMIT_SUFFIX) and self._turns_a_limit_into_a_drop:
            old = None
        if old and logged and not contact.has_lost(self.event, old, self._clock.seconds(now)):
            end_s = min(old.end_s, logged.end.timestamp())
            if old.due_s <= self.window.due_s and end_s >= self.window.end_s:
                holds.append(old)
        return [
            replace(hold, safe_w=contact.safe_w(self.event, hold))
            for hold in holds
            if contact.will_keep(hold, self.window.due_s, self.window.end_s)
        ]

    @property
    def _turns_a_limit_into_a_drop(self) -> bool:
        logged = self._sites.ledger.events.open.get(self.event)
        return bool(logged and not (logged.request.drop_mw or self.window.of_a_limit))

    def _best(self, site: str, now: LeaseTime) -> ShareHold | None:
        return min(self._held(site, now), key=lambda hold: hold.limit_w, default=None)

    def _is_open(self, site: str, hold: ShareHold) -> bool:
        """Whether it has been asked for here, and not yet answered."""
        contact = self._sites.contacts.get(site)
        if contact is None or all(hold.id != own.id for own in self._asked.get(site, ())):
            return False
        return not contact.holds(self.event, hold) and hold.id not in contact.refused

    def _owes_quote(self, site: str) -> bool:
        return self._quotes is not None and self._quotes.get(site, ...) is None

    def _owes_answer(self, site: str) -> bool:
        newest = self._asked.get(site, [])[-1:]
        return self._owes_quote(site) or any(self._is_open(site, hold) for hold in newest)

    def _is_awaited(self, site: str, now: LeaseTime) -> bool:
        if site not in self._sites.contacts or not self._owes_answer(site):
            return False
        asked_at, heard_at = self._asked_at[site], self._sites.contacts[site].heard_at
        silent = now - max(asked_at, heard_at) > SILENT_S
        return not silent and not self._is_overdue(site, now)

    def _is_overdue(self, site: str, now: LeaseTime) -> bool:
        """A short deadline must leave time for another split."""
        return now - self._asked_at[site] >= min(SLOW_S, self._left_s / 2)

    def _may_yet_help(self, contact: SiteContact, now: LeaseTime) -> bool:
        """A very large site may answer nothing, not even polls, for the seconds that it sheds."""
        return contact.is_awaited(now) or (
            self._owes_answer(contact.name)
            and (contact.in_reach(now) or not self._is_overdue(contact.name, now))
        )

    def _agreed(self, asked: Choice, has_cover: bool, now: LeaseTime) -> Choice | None:
        if any(
            hold and self._is_open(site, hold) and self._is_awaited(site, now)
            for site, hold in asked.items()
        ):
            return None
        choice: Choice = {}
        for site, hold in asked.items():
            granted = (it for it in self._held(site, now) if hold and it.id == hold.id)
            choice[site] = next(granted, None) or self._best(site, now)
        return choice if self.meets(choice, has_cover, now) else None

    def _floor(self, contact: SiteContact, now: LeaseTime) -> ShareQuote:
        """The best that is known: a refusal, or else a quote, or else a hint."""
        quote = (self._quotes or {}).get(contact.name) or contact.hinted_floor(self._left_s, now)
        if (offered := self._offered.get(contact.name)) and offered.floor_w < quote.floor_w:
            quote = offered
        for hold in self._asked.get(contact.name, ()):
            if refusal := contact.refused.get(hold.id):
                quote = replace(
                    refusal, floor_w=max(refusal.floor_w, hold.limit_w * (1 + CLOSE_ENOUGH))
                )
        return quote

    def _bid(self, site: str, now: LeaseTime, stretch: float) -> Bid:
        best = self._best(site, now)
        fixed = self._fixed(site, best)
        if (contact := self._bidder(site, now)) is None:
            return fixed
        quote, has_refused = self._floor(contact, now), self._has_refused(contact)
        floor_w = quote.floor_w - (0.0 if has_refused else stretch * quote.slack_w)
        if floor_w >= fixed.floor_w and (has_refused or best is None):
            return fixed
        return self._down_to(min(floor_w, fixed.floor_w), contact, now)

    def _logged(self, site: str, now: LeaseTime) -> ShareHold | None:
        """The hold that the site keeps if these talks fail."""
        made_here = {hold.id for hold in self._asked.get(site, ())}
        return next((it for it in self._held(site, now) if it.id not in made_here), None)

    def _firm_bid(self, site: str, now: LeaseTime) -> Bid:
        logged = self._logged(site, now)
        fixed, quote = self._fixed(site, logged), self._fresh.of(site, now)
        if quote is None or (contact := self._bidder(site, now)) is None:
            return fixed
        floor_w = max(quote.floor_w, self._floor(contact, now).floor_w)
        if floor_w >= fixed.floor_w and (self._has_refused(contact) or logged is None):
            return fixed
        return self._down_to(min(floor_w, fixed.floor_w), contact, now)

    def _has_refused(self, contact: SiteContact) -> bool:
        return any(hold.id in contact.refused for hold in self._asked.get(contact.name, ()))

    def _fixed(self, site: str, hold: ShareHold | None) -> Bid:
        return _as_held(hold) if hold else Bid(self.peak_w(site), self.peak_w(site))

    def _bidder(self, site: str, now: LeaseTime) -> SiteContact | None:
        """The site's contact, if it could be asked for another hold."""
        contact = self._sites.contacts.get(site)
        if contact is None or not contact.takes_shares(now) or self._owes_answer(site):
            return None
        if self._keeper.is_withdrawn(self.event, contact):
            return None
        # Its load may have gone before the drop was asked for, and would then pass for a share.
        if contact.may_have_less_than(self.stakes[site].unseen_w):
            return None
        return None if self._keeper.is_from_lost_log(self.event, contact) else contact

    def _down_to(self, floor_w: float, contact: SiteContact, now: LeaseTime) -> Bid:
        asked, peak_w = self._asked.get(contact.name, ()), self.peak_w(contact.name)
        bid = contact.bid(self.window, floor_w, peak_w, self._clock.seconds(now))
        # It was expected to shed before it answered, and has not.
        unconfirmed_w = (
            contact.safe_w(self.event, it) for it in asked if contact.holds(self.event, it)
        )
        return bid._replace(safe_w=max([bid.safe_w, *unconfirmed_w]))

    def _try_a_split(self, now: LeaseTime, stretch: float = 0.0) -> bool:
        if len(self._tried) >= MOST_SPLITS:
            return False
        bids = self.bids(now, stretch)
        has_cover = least_w(bids) < self.target_w or not self._budget_is_spent(
            self.standing(now), now
        )
        if (limits_w := _market(bids, has_cover).cheapest(self.target_w)) is None:
            return False
        if (gentle := self._gentle(bids, now)) != bids and (
            gentle_w := _market(gentle, has_cover).cheapest(self.target_w)
        ):
            bids, limits_w = gentle, gentle_w
        if (sparing := self._sparing_the_slow(bids, now)) != bids:
            cost = SiteMarket(bids).cost
            spared_w = _market(sparing, has_cover).cheapest(self.target_w)
            if spared_w and cost(spared_w) <= cost(limits_w) * (1 + SPARING_COST):
                bids, limits_w = sparing, spared_w
        each = zip(self.stakes, bids, limits_w, strict=True)
        self._tried.append(
            (
                {site: self._hold_for(site, bid, limit_w, now) for site, bid, limit_w in each},
                has_cover,
            )
        )
        return True

    def _sparing_the_slow(self, bids: list[Bid], now: LeaseTime) -> list[Bid]:
        """With each site that was slow to answer left at what it already holds."""
        held = (self._best(site, now) if site in self._slow else None for site in self.stakes)
        return [_as_held(hold) if hold else bid for hold, bid in zip(held, bids, strict=True)]

    def _hold_for(self, site: str, bid: Bid, limit_w: float, now: LeaseTime) -> ShareHold | None:
        if bid.floor_w == bid.top_w:
            return self._best(site, now)
        for hold in self._held(site, now):
            fits = limit_w * (1 - CLOSE_ENOUGH) <= hold.limit_w <= limit_w
            if (
                fits
                and not self._clock.seconds(now) < hold.due_s < self.window.due_s  # It was put off.
                and hold.end_s == self.window.end_s
                and hold.safe_w <= max(bid.safe_w, hold.limit_w)
            ):
                return hold
        hold = self._keeper.ask(self.event, self._sites.contacts[site], limit_w, self.window, now)
        self._asked.setdefault(site, []).append(hold)
        self._asked_at[site] = now
        return hold

    def _able(self, now: LeaseTime) -> list[SiteContact]:
        return [
            it for it in self._contacts() if it.takes_shares(now) and not self._owes_answer(it.name)
        ]

    def _awaits_renewal(self, site: str, now: LeaseTime) -> bool:
        """The wait takes at most half of the time that was left."""
        if self._fresh.of(site, now) or now >= self._began_at + LONGEST_S:
            return False
        left_s = self.window.due_s - self._clock.seconds(now)
        return self._fresh.owed_s(site, now) < min(SILENT_S, left_s)

    def _ask_for_quotes(self, now: LeaseTime) -> bool:
        if self._quotes is not None:
            return False
        able = self._able(now)
        self._quotes = {contact.name: None for contact in able}
        for contact in able:
            self._asked_at[contact.name] = now
            self._ask_for_quote(contact, now)
        return True

    def _ask_for_quote(self, contact: SiteContact, now: LeaseTime) -> None:
        window = as_sent("quote", contact, 0.0, self.window, self._clock.seconds(now))
        request = api.QuoteShare(self._sites.fleet, contact.name, window)
        self._sites.ask(request, ShareQuote, partial(self._quoted, contact), now)

    def _quoted(self, contact: SiteContact, quote: ShareQuote, now: LeaseTime) -> None:
        self._fresh.hear(contact, quote, now)
        self._quotes = (self._quotes or {}) | {contact.name: quote}

    def _ask_again(self, now: LeaseTime) -> None:
        if now < self._asked_again_at + ASK_AGAIN_S:
            return
        self._asked_again_at = now
        for contact in self._contacts():
            if self._owes_quote(contact.name) and contact.outlook:
                self._ask_for_quote(contact, now)
            elif self._owes_answer(contact.name):
                self._keeper.send(self.event, contact, now)

    def _limited_by(self, by_site: dict[str, Bid], now: LeaseTime) -> str:
        causes = []
        if at_peak := [site for site, bid in by_site.items() if bid.floor_w >= self.peak_w(site)]:
            more = f" and {len(at_peak) - NAMED_SITES} more" if len(at_peak) > NAMED_SITES else ""
            named = ", ".join(at_peak[:NAMED_SITES])
            causes.append(
                f"sites that are silent or take no share count at their peak: {named}{more}"
            )
        exposed = max(by_site, key=lambda site: by_site[site].safe_w - by_site[site].floor_w)
        if by_site[exposed].safe_w > by_site[exposed].floor_w:
            causes.append(f"the others cover for {exposed} losing its controllers")
        able = [it for it in self._contacts() if it.name in by_site and it.takes_shares(now)]
        if largest := max(able, key=lambda it: self.peak_w(it.name), default=None):
            causes.append(f"at {largest.name}, {self._floor(largest, now).limited_by}")
        return "; ".join(causes)


def _as_held(hold: ShareHold) -> Bid:
    return Bid(hold.limit_w, hold.limit_w, hold.safe_w)


def _market(bids: list[Bid], has_cover: bool) -> SiteMarket:
    return SiteMarket(bids if has_cover else [bid._replace(safe_w=0.0) for bid in bids])
