"""The quotes on which a fleet's offer rests. A site stands by each for only a few seconds."""

from collections.abc import Iterable
from functools import partial

from wattlease.fleet.contact import ShareWindow, SiteContact
from wattlease.fleet.shares import as_sent
from wattlease.fleet.sites import Sites
from wattlease.model import api
from wattlease.model.shares import ShareQuote
from wattlease.model.timing import LONG_AGO, LeaseTime

FRESH_S = 1.5
"""An older quote would have lapsed before anyone could take an offer that rests on it."""
RENEW_S = 0.7
"""One renewal can be lost, and the next still comes while the quote is fresh."""


class FreshQuotes:
    """Each site's newest quote for one window, renewed while an answer waits for other sites."""

    def __init__(self, sites: Sites, window: ShareWindow, is_new: bool, now: LeaseTime) -> None:
        self._sites, self._window, self._is_new = sites, window, is_new
        self._began_s = sites.clock.seconds(now)
        self._heard: dict[str, tuple[LeaseTime, ShareQuote]] = {}
        self._renewed_at: dict[str, LeaseTime] = {}
        self._owed_since: dict[str, LeaseTime] = {}

    def of(self, site: str, now: LeaseTime) -> ShareQuote | None:
        heard_at, quote = self._heard.get(site, (LONG_AGO, None))
        return quote if now - heard_at < FRESH_S else None

    def owed_s(self, site: str, now: LeaseTime) -> float:
        """For how long the site has answered no renewal."""
        return now - self._owed_since.get(site, now)

    def hear(self, contact: SiteContact, quote: ShareQuote, now: LeaseTime) -> None:
        contact.hear_quote(quote, self._window.due_s - self._began_s, now)
        self._heard[contact.name] = now, quote
        self._renewed_at.setdefault(contact.name, now)
        self._owed_since.pop(contact.name, None)

    def renew(self, contacts: Iterable[SiteContact], now: LeaseTime) -> None:
        calendar_s = self._sites.clock.seconds(now)
        for contact in contacts:
            if now - self._renewed_at.get(contact.name, LONG_AGO) >= RENEW_S:
                self._renewed_at[contact.name] = now
                self._owed_since.setdefault(contact.name, now)
                window = as_sent("quote", contact, 0.0, self._if_asked_at(calendar_s), calendar_s)
                request = api.QuoteShare(self._sites.fleet, contact.name, window)
                self._sites.ask(request, ShareQuote, partial(self.hear, contact), now)

    def _if_asked_at(self, calendar_s: float) -> ShareWindow:
        """A new event starts no sooner than it is asked for. An amendment's times are fixed."""
        window = self._window
        late_s = max(calendar_s - max(window.start_s, self._began_s), 0.0) if self._is_new else 0.0
        times_s = window.start_s + late_s, window.due_s + late_s, window.end_s + late_s
        return ShareWindow(*times_s, window.of_a_limit)
