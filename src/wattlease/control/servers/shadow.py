"""The leader's side of shadow mode: which servers it counts on, and taking more under control."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from wattlease.control.arrays import Mask
from wattlease.control.decisions import Decisions
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.drafts import draft_for
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.entries import InventoryChanged
from wattlease.ledger.state import Ledger
from wattlease.model import leases, packing
from wattlease.model.rollout import Rack, racks_in, rollout_of
from wattlease.model.site import Site
from wattlease.model.switching import MOST_NAMED, ControlView
from wattlease.model.timing import LeaseTime

TAKER = "wattlease"
"""Who begins to count on servers, in the audit record."""


def change_of(site: Site, ledger: Ledger, summary: str) -> InventoryChanged:
    return InventoryChanged(
        ledger.revision + 1, packing.pack(site), ledger.state.start_caps_w, summary, from_file=False
    )


@dataclass(eq=False)
class Takeover:
    """Each change of the inventory begins a term, and a term's leases bring the change with them.

    So a server that has answered in this term has heard, and will cap itself if it is cut off.
    """

    allocations: Allocations
    server_table: ServerTable
    decisions: Decisions
    calm: Callable[[LeaseTime], bool]
    """Whether a new term would cost no commitment any of its time."""

    def tick(self, snapshot: SiteSnapshot) -> None:
        inventory, ledger = snapshot.inventory, self.allocations.ledger
        site, control = inventory.site, inventory.site.control
        if control is None or control.told == control.counted or self in self.decisions:
            return
        if not self._unanswered(snapshot).any() and self.calm(snapshot.now):
            racks: set[Rack] = set(inventory.scopes.racks)
            told, _ = racks_in(control, racks)
            site = replace(site, control=rollout_of(told, told, racks))
            if not draft_for(site, self.allocations).unfinished:
                change = change_of(site, ledger, "servers are under control")
                self.decisions.decide(self, change, TAKER)

    def view(self, snapshot: SiteSnapshot) -> ControlView | None:
        inventory = snapshot.inventory
        if (control := inventory.site.control) is None:
            return None
        told = inventory.among(control.told)
        held = (
            self.server_table.readings["cap_w"] < inventory.peak_w - 1
        ) | snapshot.allocations.asleep
        held = (held & ~snapshot.allocations.dead) | (snapshot.current & ~snapshot.running)
        flags = self.server_table.readings["flags"]  # Of the same report as the cap.
        owed = ~told & snapshot.responsive & (flags & leases.OVER_CAP != 0)
        stuck = owed & (flags & leases.STUCK != 0)
        held |= owed & ~stuck
        unanswered = np.flatnonzero(self._unanswered(snapshot))[:MOST_NAMED].tolist()
        silent = np.flatnonzero(~told & snapshot.silent & ~snapshot.allocations.dead)
        ramping = int((held & ~told & (snapshot.responsive | snapshot.allocations.asleep)).sum())
        if not told.any():  # The daemons may be stopped next, and only they can bring these back.
            unstarted = snapshot.has_job & snapshot.responsive & ~(snapshot.current | held)
            ramping += self.allocations.parked_servers() + int(unstarted.sum())
        return ControlView(
            controlled=control.counted.names[:MOST_NAMED],
            shadow=int(inventory.shadow.sum()),
            joining=int((told & ~inventory.among(control.counted)).sum()),
            unanswered=[inventory.names[server] for server in unanswered],
            ramping=ramping,
            silent=[inventory.names[server] for server in silent[:MOST_NAMED].tolist()],
            stuck=[inventory.names[server] for server in np.flatnonzero(stuck)[:MOST_NAMED]],
        )

    def _unanswered(self, snapshot: SiteSnapshot) -> Mask:
        """One that is off runs nothing until it has had a lease."""
        inventory, control = snapshot.inventory, snapshot.inventory.site.control
        if control is None:
            return inventory.shadow
        joining = inventory.among(control.told) & ~inventory.among(control.counted)
        heard = self.server_table.readings["term"] == self.server_table.term
        unanswered: Mask = joining & ~(heard | snapshot.off | snapshot.allocations.dead)
        return unanswered
