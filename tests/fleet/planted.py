"""The protocol with one rule weakened at a time. Each is given to `FleetRun` or `LiveFleet`."""

from itertools import count

from msgspec.structs import replace

from wattlease.control.replica import Replica
from wattlease.fleet.deals import Deals
from wattlease.fleet.leader import FleetLeader
from wattlease.fleet.negotiation import ShareTalks
from wattlease.fleet.replica import FleetReplica
from wattlease.fleet.shares import ShareKeeper
from wattlease.fleet.state import ShareHold
from wattlease.ledger.entries import EventCancelled
from wattlease.model import api
from wattlease.model.shares import HOLD_PREFIX
from wattlease_lab.backends.simulated.parts import Parts

DOUBT_S = 5.0
TIMEOUT_S = 0.05


class ExpiringSite(Replica):
    """Drops its holds when it has not heard from its fleet for a while."""

    heard_at = None

    def _handle(self, request, caller, reply, now):
        if caller.role == "fleet":
            self.heard_at = now
        super()._handle(request, caller, reply, now)

    def _review(self, leader, now):
        super()._review(leader, now)
        if self.heard_at and now > self.heard_at + DOUBT_S:
            self.heard_at = None
            for name in [it for it in self.ledger.open_events if it.startswith(HOLD_PREFIX)]:
                self._append(EventCancelled(name), "", lambda: None)


class VersionlessSite(Replica):
    """Takes whichever share comes last for the newest."""

    arrivals = count(1)

    def _handle(self, request, caller, reply, now):
        if isinstance(request, api.SetShare):
            request = replace(request, version=(0, 0, next(self.arrivals)))
        super()._handle(request, caller, reply, now)


class ImpatientDeals(Deals):
    """Takes an entry that is slow to commit for a refusal, and releases its holds."""

    def advance(self, now):
        super().advance(now)
        for event, deal in self.under_way.items():
            if deal.logging and now > vars(deal).setdefault("since", now) + TIMEOUT_S:
                self._keeper.concluded(event, now)


class HastyKeeper(ShareKeeper):
    """Sends the new split in place of the old one, and not beside it."""

    def wanted(self, event, site, now):
        return self.asked.get(event, {}).get(site) or super().wanted(event, site, now)


class TrustingTalks(ShareTalks):
    """Counts on a hold that it has only seen listed, and does not make one in its own term."""

    def _held(self, site, now):
        contact, holds = self._sites.contacts.get(site), super()._held(site, now)
        if contact is None or self.event not in contact.shares:
            return holds
        # A real list has only ids, so this looks the rest up at the simulated site.
        leader = self._sites._host._cluster.sites[site].leader()
        events = leader.core.state.events if leader else {}
        for event in filter(None, map(events.get, contact.shares[self.event].held)):
            window = self.window
            if event.due.timestamp() <= window.due_s and event.end.timestamp() >= window.end_s:
                holds.append(ShareHold(event.request, window.due_s, window.end_s, 0.0))
        return holds

    def advance(self, now):
        is_new = self.event not in self._sites.ledger.state.events and not self._tried
        if is_new and self.meets(standing := self.standing(now), True, now):
            return standing
        return super().advance(now)


def fleet_with(**types):
    leader = type("PlantedLeader", (FleetLeader,), types)
    return {"replica": type("PlantedReplica", (FleetReplica,), {"leader_type": leader})}


WEAKENED = {
    "a hold expires while in doubt": {"parts": Parts(replica=ExpiringSite)},
    "release on a timeout": fleet_with(deals_type=ImpatientDeals),
    "shares have no version": {"parts": Parts(replica=VersionlessSite)},
    "loosen before the commit": fleet_with(keeper_type=HastyKeeper),
    "trust what a site lists": fleet_with(
        deals_type=type("TrustingDeals", (Deals,), {"talks_type": TrustingTalks})
    ),
}
