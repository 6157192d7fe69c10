"""Servers as clients see them."""

from functools import cached_property
from typing import get_args

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model import leases, views
from wattlease.model.leases import Phase

STATES: tuple[views.ServerState, ...] = get_args(views.ServerState)


def caps_in_force_w(snapshot: SiteSnapshot, servers: Ints) -> Floats:
    """A silent server whose lease has run out is at its safe cap, whatever it last reported."""
    cap_w, safe_cap_w = snapshot.cap_w[servers], snapshot.safe_cap_w[servers]
    lapsed = snapshot.silent[servers] & (snapshot.lapse_at[servers] < snapshot.now)
    return np.where(lapsed, np.minimum(cap_w, safe_cap_w), cap_w)


class ServerViews:
    def __init__(self, allocations: Allocations, snapshot: SiteSnapshot) -> None:
        self._allocations, self._server_table = allocations, snapshot.envelope.server_table
        self._inventory = snapshot.inventory
        self.snapshot = snapshot

    @cached_property
    def states(self) -> Ints:
        """Each server's index into `STATES`."""
        snapshot = self.snapshot
        cap_w = self._server_table.readings["cap_w"]
        tests = {
            "off": snapshot.off | (self.snapshot.allocations.asleep & ~snapshot.responsive),
            "silent": snapshot.silent,
            "stuck": snapshot.flags & leases.STUCK != 0,
            "paused": snapshot.current
            & ~snapshot.running
            & (snapshot.phase > Phase.READY)
            & (snapshot.phase < Phase.DONE),
            "capped": (snapshot.flags & leases.LEASED == 0)
            | (snapshot.running & (cap_w < 0.99 * snapshot.likely.high_w)),
        }
        codes = [STATES.index(name) for name in tests]
        return np.select(list(tests.values()), codes, STATES.index("leased"))

    def counts(self, group: Ints, groups: int) -> list[views.ServerCounts]:
        flat = np.bincount(group * len(STATES) + self.states, minlength=groups * len(STATES))
        return [views.ServerCounts(*row) for row in flat.reshape(groups, len(STATES)).tolist()]

    def racks(self, hall: str | None) -> list[views.RackView]:
        inventory = self._inventory
        inventory.scopes.named(hall)
        counts = self.counts(inventory.scopes.rack, len(inventory.scopes.racks))
        power_w: Floats = np.bincount(inventory.scopes.rack, self.snapshot.estimate_w).astype(float)
        return [
            views.RackView(rack, its_hall, rack_w / 1e3, servers)
            for (its_hall, rack), rack_w, servers in zip(
                inventory.scopes.racks, power_w.tolist(), counts, strict=True
            )
            if hall in (None, its_hall)
        ]

    def node(self, index: int) -> views.NodeView:
        server, reading = self._inventory.site.servers[index], self._server_table.readings.of(index)
        job, known = self._allocations.job_on(index), reading["heard"] > LONG_AGO
        cap_w = reading["cap_w"]
        if self.snapshot.silent[index]:
            (cap_w,) = caps_in_force_w(self.snapshot, np.array([index]))
        return views.NodeView(
            name=server.name,
            type=server.type,
            hall=server.hall,
            rack=server.rack,
            shadow=bool(self._inventory.shadow[index]),
            state=STATES[self.states[index]],
            service=self._allocations.ledger.state.service.get(server.name) or "in service",
            job=job.id if job else None,
            cap_w=float(cap_w) if known else None,
            draw_w=float(reading["draw_w"]) if known else None,
            heard_s=max(self.snapshot.now - float(reading["heard"]), 0.0) if known else None,
            unheard_s=None if known else self.snapshot.now - self._server_table.since,
        )
