"""Following each site in and out of the fleet, and through a restore of its log."""

from collections.abc import Hashable
from math import isclose

from wattlease.fleet import entries
from wattlease.fleet.contact import SiteContact
from wattlease.fleet.shares import ShareKeeper
from wattlease.fleet.sites import Sites
from wattlease.model import api
from wattlease.model.fleet_views import TieView
from wattlease.model.shares import SiteFacts
from wattlease.model.timing import LONG_AGO, LeaseTime
from wattlease.replication.audit import THE_CLUSTER

FACTS_EVERY_S = 1.0
FACTS_DRIFT = 0.002
"""Of a site's baseline. Its facts are logged again once they have moved by this much."""


class SiteRoster:
    def __init__(self, sites: Sites, keeper: ShareKeeper, append: entries.FleetAppend) -> None:
        self._sites, self._ledger, self._keeper, self._append = sites, sites.ledger, keeper, append
        self._logging: set[Hashable] = set()
        self._facts_at = LONG_AGO

    def tick(self, now: LeaseTime) -> None:
        """Log what a successor would need to know of a site that it cannot reach."""
        if now < self._facts_at + FACTS_EVERY_S:
            return
        news = {
            name: contact.facts
            for name, contact in self._sites.contacts.items()
            if contact.facts and _has_moved(contact.record.facts, contact.facts)
        }
        if news:
            self._facts_at = now
            self._decide("facts", entries.SitesHeard(news))

    def review(self, contact: SiteContact, now: LeaseTime) -> None:
        """After each of a site's outlooks."""
        self._note_losses(contact, now)
        mending, record = self._keeper.mend(contact, now), contact.record
        if mending or any(contact.name in asked for asked in self._keeper.asked.values()):
            return
        if record.state == "leaving" and not self._has_events(contact):
            self._tie(contact, False, now)
        elif not (record.facts and contact.facts and record.facts.history == contact.facts.history):
            pass  # Only an entry made since a restore proves that this leader knows every share.
        elif not contact.tied:
            self._tie(contact, True, now)
        elif record.state == "joining":
            self._decide(contact.name, entries.SiteTied(contact.name))

    def _has_events(self, contact: SiteContact) -> bool:
        splits = self._ledger.state.splits
        return bool(self._keeper.asked) or any(
            contact.name in splits[it] for it in self._ledger.events.open
        )

    def _note_losses(self, contact: SiteContact, now: LeaseTime) -> None:
        for event in self._ledger.events.open:
            for hold in self._keeper.needed(event, contact.name, now):
                if contact.has_lost(event, hold, self._sites.clock.seconds(now)):
                    self._decide(hold.id, entries.HoldLost(event, contact.name, hold.id))

    def _tie(self, contact: SiteContact, tied: bool, now: LeaseTime) -> None:
        def answered(_: TieView, at: LeaseTime) -> None:
            if tied:
                self._sites.poll(contact, at)
            else:
                self._decide(contact.name, entries.SiteLeft(contact.name), THE_CLUSTER)

        history = contact.facts.history if contact.facts else 0
        request = api.TieSite(
            self._sites.fleet, contact.name, self._keeper.next_version(), history, tied
        )
        self._sites.ask(request, TieView, answered, now)

    def _decide(self, subject: Hashable, change: entries.FleetChange, actor: str = "") -> None:
        if subject not in self._logging and self._append(
            change, actor, lambda: self._logging.discard(subject)
        ):
            self._logging.add(subject)


def _has_moved(old: SiteFacts | None, new: SiteFacts) -> bool:
    if old is None or old.history != new.history:
        return True
    pairs = (old.baseline_w, new.baseline_w), (old.fallen_w, new.fallen_w), (old.peak_w, new.peak_w)
    return not all(isclose(*pair, abs_tol=FACTS_DRIFT * new.baseline_w) for pair in pairs)
