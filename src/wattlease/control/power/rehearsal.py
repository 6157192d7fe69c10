"""What the leader would do if every server were under control. None of it is a promise."""

from dataclasses import replace

from wattlease.control.power.agenda import Agenda
from wattlease.control.servers.inventory import Inventory


def has_shadow(inventory: Inventory, scope: int) -> bool:
    in_use = inventory.site.control is not None
    return in_use and bool((inventory.shadow & inventory.within(scope)).any())


def under_control(agenda: Agenda) -> Agenda:
    """From the same readings, so that it takes no pass over the jobs."""
    snapshot = agenda.floor_cache.snapshot
    shadow, allocations = snapshot.inventory.shadow, snapshot.allocations.under_control()
    inventory, units = snapshot.inventory.under_control(), allocations.units
    kept_on = agenda.floor_cache.kept_on
    return agenda.under(
        replace(
            agenda.floor_cache,
            snapshot=replace(snapshot, inventory=inventory, allocations=allocations, units=units),
            kept_on=None if kept_on is None else (kept_on & ~shadow) | allocations.drained,
        )
    )
