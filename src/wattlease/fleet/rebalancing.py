"""Splitting a live event again: to mend it, to give cover back, or to lose less work."""

from dataclasses import dataclass, replace
from functools import partial

from wattlease.fleet.deals import Deal, Deals, agreed_split
from wattlease.fleet.entries import SplitAgreed
from wattlease.fleet.negotiation import CLOSE_ENOUGH, Choice, Impasse, ShareTalks
from wattlease.fleet.offers import window_of
from wattlease.fleet.shortfalls import short_until_s
from wattlease.fleet.sites import Sites
from wattlease.fleet.state import Stake
from wattlease.ledger.records import EventRecord
from wattlease.model.timing import LONG_AGO, LeaseTime
from wattlease.replication.host import LogHost
from wattlease.splitting.market import SiteMarket, covered_w, least_w

RELAX_S = 3.0
"""A split that only eases takes over this soon."""
MOVE_S = 10.0
"""One that asks more of some site leaves it this long to shed. The others relax only then."""
WORTH_S = 5.0
"""No split is made for less of a window than this."""
WORTH_SHARE = 0.05
"""Of the work that an event costs: a smaller saving moves no share."""
WORTH_WORK = 0.001
"""Nor does a saving of under this share of all the fleet's work."""
SPARE_SHARE = 0.02
"""Of the drop: more than this is given back as soon as it is not needed."""
SHEDDING_S = 20.0
"""So long before a window opens, sites are shedding for it, and are left alone."""
PRICES_HOLD_S = 900.0
"""Today's prices say nothing of a window that is further off."""
FIRST_REST_S, LONGEST_REST_S = 2.0, 120.0
"""Each new split doubles the rest before the next, until something about the event changes."""
LOOK_S = 0.5
LOOKS_A_TICK = 2
NEEDLESS = "it holds more than it needs"


@dataclass
class _Pace:
    situation: object = None
    looked_at: LeaseTime = LONG_AGO
    split_at: LeaseTime = LONG_AGO
    rest_s: float = FIRST_REST_S


class Rebalancer:
    def __init__(self, sites: Sites, deals: Deals, host: LogHost) -> None:
        self._sites, self._ledger, self._clock = sites, sites.ledger, sites.clock
        self._deals, self._host = deals, host
        self._paces: dict[str, _Pace] = {}
        self.short: set[str] = set()
        """The live events whose holds no longer meet their targets."""

    def tick(self, now: LeaseTime) -> None:
        calendar = self._clock.calendar(now)
        live = {name: it for name, it in self._ledger.events.open.items() if calendar < it.end}
        self._paces = paces = {name: self._paces.get(name) or _Pace() for name in live}
        self.short &= live.keys()
        if any(contact.is_awaited(now) for contact in self._sites.contacts.values()):
            return
        due = [
            name
            for name in live
            if now >= paces[name].looked_at + LOOK_S and name not in self._deals.under_way
        ]
        due.sort(key=lambda name: (calendar < live[name].due, paces[name].looked_at))
        for name in due[:LOOKS_A_TICK]:
            paces[name].looked_at = now
            self._look(live[name], paces[name], now)

    def _look(self, event: EventRecord, pace: _Pace, now: LeaseTime) -> None:
        name, talks = event.request.id, self._talks(event, MOVE_S, now)
        calendar_s = self._clock.seconds(now)
        short_s = short_until_s(event, talks, self._sites, calendar_s)
        if short_s and short_s > calendar_s + MOVE_S:
            # The newest target is the deepest, so to meet it early meets those before it too.
            sooner = replace(talks.window, due_s=max(calendar_s + MOVE_S, event.due.timestamp()))
            talks = self._deals.talks(name, talks.stakes, sooner, talks.target_w, now)
        standing = talks.standing(now)
        talks.may_be_steep = is_short = talks.total_w(standing) > talks.target_w
        (self.short.add if is_short or short_s else self.short.discard)(name)
        able = [site for site, it in self._sites.contacts.items() if it.takes_shares(now)]
        needs_cover = any(hold.safe_w for hold in standing.values() if hold)
        if (situation := (event.revision, is_short, needs_cover, able)) != pace.situation:
            pace.situation, pace.rest_s = situation, FIRST_REST_S
        if now < pace.split_at + pace.rest_s or talks.window.due_s >= talks.window.end_s:
            return
        found = (
            self._mending(talks, standing, now)
            if is_short
            else self._bettering(event, talks, standing, able, now)
        )
        if found:
            pace.split_at, pace.rest_s = now, min(2 * pace.rest_s, LONGEST_REST_S)
            self._host.log("splitting again", id=name, why=found[0])
            self._deals.begin(
                name, Deal(partial(self._decide, event, found[1], talks.total_w(standing))), now
            )

    def _talks(
        self, event: EventRecord, within_s: float, now: LeaseTime, waits_for_holds: bool = True
    ) -> ShareTalks:
        """For the rest of the window, from when the newest split applies or `within_s` from now."""
        name, calendar_s = event.request.id, self._clock.seconds(now)
        stakes, end_s = self._ledger.state.splits[name], event.end.timestamp()
        times_s = [hold.due_s for it in stakes.values() if waits_for_holds and (hold := it.lasting)]
        times_s += [at.timestamp() for at in (event.due, *(step.until for step in event.steps))]
        window = replace(window_of(event), due_s=min(max(calendar_s + within_s, *times_s), end_s))
        talks = self._deals.talks(name, stakes, window, event.owed_w, now)
        talks.may_be_steep = False
        return talks

    def _mending(
        self, talks: ShareTalks, standing: Choice, now: LeaseTime
    ) -> tuple[str, ShareTalks] | None:
        """If the target and its cover are out of reach, the sites give all that they can."""
        if least_w(bids := talks.bids(now)) * (1 + WORTH_WORK) > talks.target_w:
            lowest_w = sum(bid.floor_w for bid in bids) * (1 + WORTH_WORK)
            if lowest_w > max(talks.target_w, talks.total_w(standing) * (1 - SPARE_SHARE)):
                return None
            talks.target_w, talks.waives_cover = lowest_w, True
        return "its holds do not meet its target", talks

    def _bettering(
        self,
        event: EventRecord,
        talks: ShareTalks,
        standing: Choice,
        able: list[str],
        now: LeaseTime,
    ) -> tuple[str, ShareTalks] | None:
        calendar_s, window = self._clock.seconds(now), talks.window
        opens_in_s = event.due.timestamp() - calendar_s
        holds = [hold for stake in talks.stakes.values() for hold in stake.holds]
        handing_over = any((hold.until_s or 0.0) > calendar_s for hold in holds)
        if 0 < opens_in_s < SHEDDING_S:
            return None
        if handing_over:
            return self._overtaking(event, able, now)
        if window.end_s - window.due_s < WORTH_S:
            return None
        if any(
            hold and hold.end_s > window.end_s and site in able for site, hold in standing.items()
        ):
            return "it has been shortened", self._talks(event, RELAX_S, now)
        levels, market = talks.levels(standing), SiteMarket(talks.bids(now))
        if (limits_w := market.cheapest(talks.target_w)) is None:
            return None
        if covered_w(levels) > talks.target_w:
            return "it lacks cover, and can now have it", talks
        cost = market.cost([limit_w for limit_w, _ in levels])
        work = sum(self._sites.contacts[site].terms.work for site in able)
        saving, spare_w = cost - market.cost(limits_w), talks.target_w - covered_w(levels)
        worth_w = SPARE_SHARE * abs(event.baseline_w - talks.target_w)
        if saving <= WORTH_WORK * work:
            # Sites' prices say nothing of jobs that are parked or queued, which may be waiting.
            freed_w = min(spare_w, sum(limits_w) - talks.total_w(standing))
            is_spare = freed_w > max(worth_w, 2 * CLOSE_ENOUGH * talks.target_w)
            return (NEEDLESS, self._talks(event, RELAX_S, now)) if is_spare else None
        only_eases = all(new_w >= old_w for new_w, (old_w, _) in zip(limits_w, levels, strict=True))
        if only_eases or spare_w > worth_w:
            return NEEDLESS, self._talks(event, RELAX_S, now)
        is_back = any(standing.get(site, ...) is None for site in able)
        if saving > WORTH_SHARE * cost and (opens_in_s < PRICES_HOLD_S or is_back):
            return "another split loses less work", talks
        return None

    def _overtaking(
        self, event: EventRecord, able: list[str], now: LeaseTime
    ) -> tuple[str, ShareTalks] | None:
        """An easing can drop the deeper step for which the newest split is waiting."""
        talks = self._talks(event, MOVE_S, now, waits_for_holds=False)
        holds = (stake.lasting for site, stake in talks.stakes.items() if site in able)
        waits = any(hold and hold.due_s > talks.window.due_s for hold in holds)
        if waits and talks.window.end_s - talks.window.due_s >= WORTH_S:
            return "its holds wait for a step that it no longer has", talks
        return None

    def _decide(
        self, event: EventRecord, talks: ShareTalks, before_w: float, now: LeaseTime
    ) -> SplitAgreed | Impasse | None:
        if event.cancelled_at:
            return Impasse(None, "it was cancelled")
        outcome = talks.advance(now)
        if outcome is None or isinstance(outcome, Impasse):
            return outcome
        if talks.total_w(outcome) > max(event.owed_w, before_w):
            raise RuntimeError(f"a new split of {talks.event!r} would be further from its target")
        split = agreed_split(event, talks, outcome, self._clock.seconds(now))
        # A site that counts at its peak keeps any holds that it has: they may yet count again.
        for site, stake in talks.stakes.items():
            if outcome[site] is None and self._may_still_hold(talks.event, site, stake, now):
                split[site] = stake
        return SplitAgreed(talks.event, split)

    def _may_still_hold(self, event: str, site: str, stake: Stake, now: LeaseTime) -> bool:
        contact, hold = self._sites.contacts.get(site), stake.lasting
        if contact is None or hold is None:
            return False
        return not contact.has_lost(event, hold, self._clock.seconds(now))
