"""The agenda that a leader would make if the site had another inventory."""

from collections.abc import Sequence
from dataclasses import replace
from typing import TypeVar

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Ints
from wattlease.control.limits import Limit
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.arrivals import Arrivals
from wattlease.control.power.bands import Band
from wattlease.control.power.floor_cache import FloorCache
from wattlease.control.power.load import Arrival
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.estimator import Measurements
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.observer import Observer
from wattlease.control.servers.smoothed import NONE_SMOOTHED, SmoothedServers
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.model.site import Site
from wattlease.replication.clock import CalendarClock

Scoped = TypeVar("Scoped", Limit, Band)
_CARRIED = ("cap_w", "run", "sequence", "owed_since")
_CARRIED_SWITCHES = ("off_at", "dark", "unreachable")
"""Of a `ServerTable`: what a successor would soon know too."""


def agenda_for(allocations: Allocations, present: Agenda, clock: CalendarClock) -> Agenda:
    """An added server counts as on and idle. The site must have every job's and event's names."""
    seen, rates = present.floor_cache.snapshot, present.floor_cache.rates
    site = allocations.inventory.site
    snapshot, old = _snapshot(allocations, seen, clock), seen.inventory.site
    quicker = ramp_limit.largest_step_w(site) / ramp_limit.largest_step_w(old)
    rates = rates._replace(
        storage_gb_per_s=rates.storage_gb_per_s * site.storage_gb_per_s / old.storage_gb_per_s,
        ramp_w_per_s=rates.ramp_w_per_s * quicker,
    )
    arrivals = Arrivals(allocations, seen.now)
    was = present.floor_cache
    let_in = list(_renumbered(was.arrivals(WHOLE_SITE), old, site))
    kept_on = snapshot.allocations.drained.copy()
    if was.kept_on is not None:
        kept_on |= np.append(was.kept_on, False)[_rows_in(old, site)]
    floor_cache = FloorCache(snapshot, rates, lambda _: let_in, arrivals.returning, kept_on=kept_on)
    limits = [_rescoped(x, seen.inventory, snapshot.inventory) for x in present.limits]
    bands = tuple(_rescoped(x, seen.inventory, snapshot.inventory) for x in present.standby.bands)
    return present.under(floor_cache).of(limits).standing(present.standby._replace(bands=bands))


def _snapshot(allocations: Allocations, seen: SiteSnapshot, clock: CalendarClock) -> SiteSnapshot:
    now, inventory, server_table = seen.now, allocations.inventory, seen.envelope.server_table
    changed = ServerTable(inventory, server_table.term, server_table.since)
    was_at = _rows_in(seen.inventory.site, inventory.site)
    kept = was_at >= 0
    for old, new, names in (
        (server_table, changed, _CARRIED),
        (server_table.readings, changed.readings, tuple(vars(changed.readings))),
        (server_table.switches, changed.switches, _CARRIED_SWITCHES),
    ):
        for name in names:
            getattr(new, name)[kept] = getattr(old, name)[was_at[kept]]
    grants = Grants(inventory, changed, lambda *_: None, lambda: now, lambda: True, now)
    observer = Observer(allocations, changed, grants, clock)
    # The change voids the findings if it is of the meters' lag, which was taken off each.
    stand = inventory.site.ratings.meter_lag_s == seen.inventory.site.ratings.meter_lag_s
    rated = inventory.with_throttles(allocations.ledger.state.throttles if stand else {})
    measured = rated, seen.overhead_w, seen.meter_fault, seen.stray_step_w
    snapshot = observer.observe(now, Measurements(*measured, _smoothed(seen, inventory.site)))
    return replace(snapshot, ends_at=np.where(kept, seen.ends_at[was_at], snapshot.ends_at))


def _smoothed(seen: SiteSnapshot, site: Site) -> SmoothedServers:
    """A successor that smooths too soon has the same caps, since the log has what they rest on."""
    if not site.smooth or not len(seen.smoothed.servers):
        return NONE_SMOOTHED
    servers = _rows_in(site, seen.inventory.site)[seen.smoothed.servers]
    return SmoothedServers._make(x[servers >= 0] for x in seen.smoothed._replace(servers=servers))


def _rows_in(old: Site, site: Site) -> Ints:
    """For each server: its row in the old site, or -1."""
    return np.array(site.rows_in(old))


def _renumbered(arrivals: Sequence[Arrival], old: Site, site: Site) -> list[Arrival]:
    """The ledger will ignore the placement of one that no longer fits."""
    rows = ([site.index_of.get(old.servers[n].name, -1) for n in x.servers] for x in arrivals)
    return [
        arrival._replace(servers=servers)
        for arrival, servers in zip(arrivals, rows, strict=True)
        if min(servers) >= 0 and arrival.spec.workload in site.workload_named
    ]


def _rescoped(promise: Scoped, old: Inventory, new: Inventory) -> Scoped:
    return replace(promise, scope=new.scopes.named(*old.scopes.names(promise.scope)))
