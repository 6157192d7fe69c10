"""What the parts of one leader have in common."""

from dataclasses import dataclass
from random import Random

from wattlease.control.decisions import Decisions
from wattlease.control.outbox import Outbox
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.state import Ledger
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock


@dataclass(frozen=True, eq=False)
class TermParts:
    allocations: Allocations
    server_table: ServerTable
    grants: Grants
    decisions: Decisions
    outbox: Outbox
    clock: CalendarClock
    rng: Random

    @property
    def inventory(self) -> Inventory:
        return self.allocations.inventory

    @property
    def ledger(self) -> Ledger:
        return self.allocations.ledger

    @property
    def since(self) -> LeaseTime:
        """When the leader took office."""
        return self.server_table.since
