"""The fleet's leader, which is made anew for each term."""

from collections.abc import Iterator

from wattlease.fleet import entries
from wattlease.fleet.answers import FleetAnswers
from wattlease.fleet.deals import Deals
from wattlease.fleet.ledger import FleetLedger
from wattlease.fleet.membership import SiteRoster
from wattlease.fleet.offers import FleetOffers
from wattlease.fleet.rebalancing import Rebalancer
from wattlease.fleet.recorder import FleetRecorder
from wattlease.fleet.shares import ShareKeeper
from wattlease.fleet.sites import FleetHost, Sites
from wattlease.ledger.entries import EventCancelled
from wattlease.model.api import Outcome
from wattlease.model.timing import LeaseTime
from wattlease.replication.handler import Tenure

TICK_S = 0.1
HURRIED_S = 0.02
"""While a client waits for sites."""
ROLL_CALL_S = 0.5
"""A new leader waits this long for every site to answer, before it serves without some."""


class FleetLeader:
    keeper_type = ShareKeeper
    deals_type = Deals

    def __init__(
        self,
        fleet: str,
        ledger: FleetLedger,
        tenure: Tenure[entries.FleetChange],
        host: FleetHost,
        numbers: Iterator[int],
        now: LeaseTime,
    ) -> None:
        self.sites = sites = Sites(fleet, ledger, tenure.clock, host, numbers, now)
        self.keeper = self.keeper_type(sites, tenure.node.term)
        self._deals = deals = self.deals_type(sites, self.keeper, tenure.append)
        self._roster = SiteRoster(sites, self.keeper, tenure.append)
        self.offers = FleetOffers(sites, deals)
        self.answers = FleetAnswers(sites, self.keeper, deals, self.offers, host)
        self.rebalancer = Rebalancer(sites, deals, host)
        self.recorder = FleetRecorder(sites, deals, tenure.append)
        self.wake_at = now
        self.ready = False

    def tick(self, now: LeaseTime) -> None:
        self._advance(now)
        self.sites.tick(now)
        self._roster.tick(now)
        if self.ready:
            self.rebalancer.tick(now)
            self.recorder.tick(now)
        self.wake_at = now + (HURRIED_S if self._deals.under_way or self.offers.busy else TICK_S)

    def site_answered(self, number: int, outcome: Outcome, now: LeaseTime) -> None:
        """Answers come in bursts, so they are only noted here, and one tick acts on them all."""
        self.sites.answered(number, outcome, now)
        for contact in self.sites.take_polled():
            self._roster.review(contact, now)
        if self._deals.under_way or self.offers.busy or not self.ready:
            self.wake_at = now

    def applied(self, change: entries.FleetChange, now: LeaseTime) -> None:
        if isinstance(change, entries.SiteJoined):
            self.sites.follow(now, joined=change.credentials.name)
        elif isinstance(change, entries.SiteLeft):
            self.sites.follow(now)
        elif isinstance(change, EventCancelled):
            self.keeper.changed(change.id, now)
        self.wake_at = now

    def _advance(self, now: LeaseTime) -> None:
        awaited = any(contact.is_awaited(now) for contact in self.sites.contacts.values())
        self.ready |= not awaited or now >= self.sites.since + ROLL_CALL_S
        self._deals.advance(now)
        self.offers.advance(now)
