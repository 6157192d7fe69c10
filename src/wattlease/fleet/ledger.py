"""Applying a fleet's log. Every controller gets the same result from the same entries."""

import re
from datetime import timedelta

from msgspec.structs import replace

from wattlease.fleet import entries
from wattlease.fleet.entries import FleetChange, FleetRecord
from wattlease.fleet.state import FleetState, ShareHold, SiteRecord, Stake
from wattlease.ledger.bookings import BY_AGE_FROM_FORMAT
from wattlease.ledger.entries import EventAmended, EventWatched
from wattlease.ledger.event_book import EventBook
from wattlease.ledger.retention import latest
from wattlease.model.chronicle import KEPT_DAYS
from wattlease.model.formats import FIRST_ROLLING_FORMAT
from wattlease.model.views import AuditLine
from wattlease.replication.audit import THE_CLUSTER, AuditRecord, Stamp
from wattlease.replication.entries import CommonChange, apply_common, decides_call

KEPT_CANCELS = 100
"""So that booking and cancelling over and over cannot swell the snapshot."""


def _in_order(name: str) -> str:
    """So that `site-2` comes before `site-10`."""
    return re.sub(r"\d+", lambda digits: digits[0].zfill(20), name)


class FleetLedger:
    def __init__(self, state: FleetState) -> None:
        state.format = max(state.format, FIRST_ROLLING_FORMAT)
        self.state = state
        self._audit_record = AuditRecord(state.audit)
        self.events = EventBook(state.events, self._audit)

    @property
    def members(self) -> list[str]:
        """The sites that a new event is for."""
        return [name for name, site in self.state.sites.items() if site.state == "member"]

    def unended_holds(self, site: str, calendar_s: float) -> dict[str, list[ShareHold]]:
        """By event: the logged holds that a site still has, unless it has heard of a release."""
        found: dict[str, list[ShareHold]] = {}
        for name, split in self.state.splits.items():
            for hold in split[site].holds if site in split else ():
                if calendar_s < hold.end_s:
                    found.setdefault(name, []).append(hold)
        return found

    def apply(self, record: FleetRecord) -> FleetChange:
        state, change = self.state, record.change
        state.format = max(state.format, record.format)
        if not decides_call(state, change, record.call, record.at):
            pass
        elif isinstance(change, CommonChange):
            apply_common(state, change, record, self._audit)
        elif isinstance(change, entries.SiteChange):
            self._change_site(change, record)
        elif isinstance(change, entries.SplitAgreed):
            self._agree(change, record)
        elif isinstance(change, entries.HoldLost):
            self._lose(change, record)
        else:
            self.events.apply(change, record)
            if isinstance(change, EventWatched) and change.closed:
                self._forget_old_splits(record.at.timestamp())
                self._forget_old_events(record)
        return change

    def _audit(self, record: Stamp, action: str, subject: str) -> None:
        if record.actor:
            line = AuditLine(record.at, record.actor, action, subject)
            self._audit_record.add(line)

    def _agree(self, agreed: entries.SplitAgreed, record: FleetRecord) -> None:
        if agreed.terms:
            self.events.apply(agreed.terms, record)
        event = self.events.open.get(agreed.id)
        if event is None or event.cancelled_at:
            return
        if not isinstance(agreed.terms, EventAmended) or event.revision == agreed.terms.revision:
            old = self.state.splits.get(agreed.id, {})
            self.state.splits[agreed.id] = {
                site: self._still_true(site, stake, old.get(site))
                for site, stake in agreed.split.items()
            }

    def _still_true(self, site: str, stake: Stake, old: Stake | None) -> Stake:
        """While a split was being agreed, an old hold may have been lost, or the site removed."""
        if site not in self.state.sites:
            return replace(stake, holds=(), held_from_s=None)
        had = {hold.id for hold in old.holds} if old else set()
        return replace(
            stake, holds=tuple(it for it in stake.holds if it.until_s is None or it.id in had)
        )

    def _lose(self, lost: entries.HoldLost, record: FleetRecord) -> None:
        split = self.state.splits.get(lost.id, {})
        if stake := split.get(lost.site):
            kept = tuple(hold for hold in stake.holds if hold.id != lost.hold)
            split[lost.site] = replace(stake, holds=kept)
            own = replace(record, actor=THE_CLUSTER)
            self._audit(own, "share lost", f"{lost.id} at {lost.site}")

    def _forget_old_splits(self, calendar_s: float) -> None:
        """A cancelled event's is kept until its holds end, since a site may not have heard."""
        splits, kept = self.state.splits, {event.request.id for event in self.events.traced()}
        unended = [
            name
            for name, split in splits.items()
            if name not in kept
            and name in self.state.events
            and any(calendar_s < hold.end_s for stake in split.values() for hold in stake.holds)
        ]
        kept.update(unended[-KEPT_CANCELS:])
        self.state.splits = {name: it for name, it in splits.items() if name in kept}

    def _forget_old_events(self, record: FleetRecord) -> None:
        """Age counts from the oldest trace, so a calendar that jumps ahead makes nothing old."""
        if record.format >= BY_AGE_FROM_FORMAT and (traced := self.events.traced()):
            before = min(traced[0].end, record.at) - timedelta(days=KEPT_DAYS)
            gone = self.events.forget_ended(before, but=self.state.splits)
            self.state.forgotten_until = latest(self.state.forgotten_until, [x.end for x in gone])

    def _change_site(self, change: entries.SiteChange, record: FleetRecord) -> None:
        sites = self.state.sites
        match change:
            case entries.SiteJoined(credentials=credentials):
                site = sites.setdefault(credentials.name, SiteRecord(credentials))
                site.credentials = credentials
                if site.state == "leaving":
                    site.state = "joining"
                self.state.sites = {name: sites[name] for name in sorted(sites, key=_in_order)}
                self._audit(record, "site joined", credentials.name)
            case entries.SiteTied(site=name) if name in sites and sites[name].state == "joining":
                sites[name].state = "member"
            case entries.SiteLeaving(site=name) if name in sites:
                sites[name].state = "leaving"
                self._audit(record, "site leaving", name)
            case entries.SiteLeft(site=name) if name in sites:
                # The leader's own entry may land just after the site has been joined again.
                if record.actor != THE_CLUSTER or sites[name].state == "leaving":
                    self._remove(name, record)
            case entries.SitesHeard():
                for name in change.facts.keys() & sites.keys():
                    sites[name].facts = change.facts[name]

    def _remove(self, site: str, record: FleetRecord) -> None:
        del self.state.sites[site]
        for name in self.events.open:
            split = self.state.splits[name]
            if site in split:
                split[site] = replace(split[site], holds=(), held_from_s=None)
        self._audit(record, "site left", site)
