"""What the fleet's leader has heard from one site in this term."""

from collections import deque
from dataclasses import dataclass

from wattlease.fleet.calendar_moves import CalendarMoves
from wattlease.fleet.state import ShareHold, SiteRecord
from wattlease.ledger.figures import BASELINE_ERROR
from wattlease.model.baselines import BaselineDoubt
from wattlease.model.shares import (
    MOST_SKEW_S,
    QUOTE_LIFE_S,
    LogPlace,
    ShareQuote,
    ShareState,
    SiteFacts,
    SiteOutlook,
    SiteTerms,
)
from wattlease.model.timing import LONG_AGO, LeaseTime
from wattlease.splitting.market import Bid

REACH_S = 3.0
"""A site that is silent for longer is out of reach. That allows for a poll and a failover."""
READING_STANDS_S = 1.5
"""A site is polled each second, so an older reading has missed a poll, and measures nothing."""
CHECKED_SKEW_S = 2 * MOST_SKEW_S
"""A poll that was so slow that the calendars could be further apart than this checks nothing."""
SKEW_SAMPLES = 8
QUOTE_STANDS_S = 2.5
NEARLY_S = 0.5
"""A floor is tried for a deadline that is up to this much shorter. The site decides."""
ENDING_S = 2.0
"""A site may stop listing a hold this long before it ends by the fleet's calendar."""
KEPT_REFUSALS = 2000
SLIP_S = 0.05
"""A site keeps a limit for longer than this on both sides of its window."""


@dataclass(frozen=True)
class ShareWindow:
    """When a split is to apply, in Unix times."""

    start_s: float
    due_s: float
    end_s: float
    of_a_limit: bool = False
    """The fleet was asked for a limit, and not for a drop."""


class SiteContact:
    def __init__(self, record: SiteRecord, moves: CalendarMoves, now: LeaseTime) -> None:
        self.record, self.name, self._moves = record, record.credentials.name, moves
        self.outlook: SiteOutlook | None = None
        self.heard_at, self._since = LONG_AGO, now
        self._read_at = self._unsure_since = LONG_AGO
        self.error: str | None = None
        """With which it turned the last poll away."""
        self.shut_out = False
        """It no longer takes this fleet's token, so it could withdraw its shares unseen."""
        self.shares: dict[str, ShareState] = {}
        self.refused: dict[str, ShareQuote] = {}
        """By hold."""
        self.digest = 0
        """Of the site's last list of shares, for as long as `shares` is exactly that list."""
        self._listed_at: LogPlace | None = None
        self._newest: LogPlace = 0, 0
        self._offsets_s: deque[tuple[float, float]] = deque(maxlen=SKEW_SAMPLES)
        """Bounds on `ahead_s`, as if the fleet's calendar had never moved."""
        self._quote: tuple[LeaseTime, float, ShareQuote] | None = None

    @property
    def facts(self) -> SiteFacts | None:
        return self.outlook.facts if self.outlook else self.record.facts

    def baseline_doubt(self, now: LeaseTime) -> BaselineDoubt:
        """The load of a site that is out of reach may since have become anything.

        That is no reason to refuse a drop: the site counts at its peak, so the others give it all.
        """
        if (facts := self.facts) is None:
            return BaselineDoubt()
        under_w, over_w = facts.baseline_w, max(facts.peak_w - facts.baseline_w, 0.0)
        if self.outlook is None or not self.in_reach(now):
            return BaselineDoubt(under_w, over_w, explained_w=under_w)
        return self.outlook.doubt or BaselineDoubt()

    @property
    def terms(self) -> SiteTerms:
        if self.outlook is None:
            raise RuntimeError(f"{self.name} has not been heard")
        return self.outlook.terms

    @property
    def tied(self) -> bool:
        outlook = self.outlook
        return outlook is not None and outlook.tied and outlook.place[0] == self._newest[0]

    @property
    def ahead_s(self) -> tuple[float, float]:
        """The least and the most by which its calendar is ahead of the fleet's."""
        (least_s, most_s), moved_s = self._offset_s, self._moves.look()
        return least_s - moved_s, most_s - moved_s

    @property
    def _offset_s(self) -> tuple[float, float]:
        return max(low for low, _ in self._offsets_s), min(high for _, high in self._offsets_s)

    @property
    def fault(self) -> str | None:
        skewed = f"its clock is over {MOST_SKEW_S} s from the fleet's" if self.is_skewed else None
        return self.error or skewed

    @property
    def is_skewed(self) -> bool:
        return bool(self._offsets_s) and max(self.ahead_s[0], -self.ahead_s[1]) > MOST_SKEW_S

    @property
    def checked_era(self) -> str:
        """The era of its calendar at the last poll, if that calendar was shown to be right."""
        if self.outlook is None or self.is_skewed:
            return ""
        return self.outlook.era if max(map(abs, self.ahead_s)) <= CHECKED_SKEW_S else ""

    def in_reach(self, now: LeaseTime) -> bool:
        return now - self.heard_at < REACH_S

    def estimated_w(self, likely_w: float, now: LeaseTime) -> float:
        """The part of its likely power that no meter has just shown."""
        is_fresh = now - self._read_at < READING_STANDS_S
        return min(self.outlook.estimated_w, likely_w) if self.outlook and is_fresh else likely_w

    def is_awaited(self, now: LeaseTime) -> bool:
        """It has not yet had the time to answer this leader."""
        return self.outlook is None and not self.error and now - self._since < REACH_S

    def is_newly_unsure(self, now: LeaseTime) -> bool:
        """Its baseline is in doubt, and an offer from before that was known may still stand."""
        is_unsure = self.outlook is not None and not self.outlook.sure
        return is_unsure and now - self._unsure_since < QUOTE_LIFE_S

    def takes_shares(self, now: LeaseTime) -> bool:
        return self.in_reach(now) and self.tied and self.fault is None

    def may_have_less_than(self, load_w: float) -> bool:
        """Whether its load is in doubt, or under this by more than two baselines of it differ."""
        if load_w and self.outlook and not self.outlook.sure:
            return True
        facts = self.facts
        return bool(facts and facts.baseline_w - facts.fallen_w < load_w * (1 - BASELINE_ERROR))

    def hear_outlook(
        self, outlook: SiteOutlook, sent_s: float, received_s: float, now: LeaseTime
    ) -> bool:
        """False if a newer one has overtaken it."""
        if not self._is_current(outlook.place) or (
            self.outlook and outlook.place < self.outlook.place
        ):
            return False
        if self.outlook and outlook.era != self.outlook.era:
            self._offsets_s.clear()
        if self.outlook is None or self.outlook.sure or now - self._read_at >= REACH_S:
            self._unsure_since = now
        self.outlook, self.error, self.shut_out, self._read_at = outlook, None, False, now
        read_s = outlook.calendar_s + self._moves.look()
        self._note_calendar(read_s - received_s, read_s - sent_s)
        if outlook.shares is not None:
            newer = {name: it for name, it in self.shares.items() if it.place > outlook.place}
            self.shares, self._listed_at = outlook.shares | newer, outlook.place
            self.digest = 0 if newer else outlook.digest
        return True

    def hear_share(self, event: str, share: ShareState) -> None:
        if not self._is_current(share.place):
            return
        self.refused |= share.refused
        while len(self.refused) > KEPT_REFUSALS:
            del self.refused[next(iter(self.refused))]
        known_at = self.shares[event].place if event in self.shares else self._listed_at
        if known_at is None or share.place >= known_at:
            self.shares[event], self.digest = share, 0

    def hear_quote(self, quote: ShareQuote, left_s: float, now: LeaseTime) -> None:
        """It is kept for a moment, since a refusal's offer is often taken at once."""
        self._quote = now, left_s, quote

    def forget_quote(self) -> None:
        """Its floors are newer."""
        self._quote = None

    def holds(self, event: str, hold: ShareHold) -> bool:
        return event in self.shares and hold.id in self.shares[event].held

    def lacks(self, event: str, hold: ShareHold, calendar_s: float) -> bool:
        """Whether the site has shown that it does not have a hold which is still to run."""
        listed = self._listed_at is not None and calendar_s < hold.end_s - ENDING_S
        return listed and not self.holds(event, hold)

    def has_lost(self, event: str, hold: ShareHold, calendar_s: float) -> bool:
        """For a hold in the fleet's log. A restored site, which is not tied, takes it back."""
        return (self.tied or hold.id in self.refused) and self.lacks(event, hold, calendar_s)

    def will_keep(self, hold: ShareHold, since_s: float, until_s: float) -> bool:
        """Whether a hold that it has logged can be counted on between two of the fleet's times.

        A site keeps a hold by its own calendar, which may have moved since the hold was made.
        """
        if self.shut_out or not self._offsets_s:
            return not self.shut_out
        (least_s, most_s), (opens_s, closes_s) = self.ahead_s, hold.window_at_site_s
        return opens_s - most_s <= since_s + SLIP_S and closes_s - least_s >= until_s - SLIP_S

    def safe_w(self, event: str, hold: ShareHold) -> float:
        """As in `ShareHold`, after any change to the site since.

        Once a site has shed, no loss of controllers can raise its power.
        """
        outlook = self.outlook
        reached = outlook and outlook.calendar_s > hold.due_s and outlook.power_w <= hold.limit_w
        confirmed = self.holds(event, hold) and self.shares[event].held[hold.id]
        if reached or confirmed or not hold.safe_w:
            return 0.0
        moved_w = abs(outlook.terms.safe_w - hold.safe_w) if outlook else 0.0
        return self.terms.safe_w if moved_w > BASELINE_ERROR * hold.safe_w else hold.safe_w

    def standing_quote(self, left_s: float, now: LeaseTime) -> ShareQuote | None:
        if self._quote:
            quoted_at, quoted_s, quote = self._quote
            if now - quoted_at < QUOTE_STANDS_S and abs(quoted_s - left_s) < NEARLY_S:
                return quote
        return None

    def hinted_floor(self, left_s: float, now: LeaseTime) -> ShareQuote:
        if quote := self.standing_quote(left_s, now):
            return quote
        floors = self.terms.floors
        in_time = [quote for deadline_s, quote in floors if deadline_s <= left_s + NEARLY_S]
        return in_time[-1] if in_time else floors[0][1]

    def gentle_floor_w(self, left_s: float) -> float:
        """The lowest limit that is no steep event there, if it is due so soon."""
        if (outlook := self.outlook) is None or (pace := outlook.terms.pace_w_per_s) is None:
            return 0.0
        return max(outlook.facts.baseline_w, outlook.power_w) - pace * max(left_s - NEARLY_S, 0.0)

    def start_s(self, window: ShareWindow) -> float:
        """A site that dies just before it would shed must still be safe by the deadline."""
        return min(window.start_s, window.due_s - self.terms.safe_s - NEARLY_S)

    def bid(self, window: ShareWindow, floor_w: float, peak_w: float, calendar_s: float) -> Bid:
        terms = self.terms
        urgent = window.due_s - calendar_s < terms.lead_s - NEARLY_S
        confirms = urgent and self.start_s(window) <= calendar_s + NEARLY_S
        prices = terms.prices
        if self.outlook and (own := self.outlook.own_limit) and own[1] >= window.end_s:
            prices = [(price, min(draw_w, own[0])) for price, draw_w in prices]
        return Bid(min(floor_w, peak_w), peak_w, 0.0 if confirms else terms.safe_w, prices)

    def _is_current(self, place: LogPlace) -> bool:
        """False for an answer from before a restore. The first from after one voids all we knew."""
        if place[0] > self._newest[0]:
            self.shares, self.refused, self._listed_at, self.digest = {}, {}, None, 0
        self._newest = max(self._newest, place)
        return place[0] == self._newest[0]

    def _note_calendar(self, least_s: float, most_s: float) -> None:
        if self._offsets_s and (least_s > self._offset_s[1] or most_s < self._offset_s[0]):
            self._offsets_s.clear()  # Its calendar has stepped.
        self._offsets_s.append((least_s, most_s))
