"""Switching servers off and on. An agent shuts its own server down; a controller only reads
switches and turns them on, since a switch checks no token."""

from collections.abc import Callable

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Ints, Mask
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.office import Office
from wattlease.control.power.arrivals import OFFER_LIFE_S
from wattlease.ledger.entries import SleepChanged
from wattlease.ledger.records import Sleep as SleepState
from wattlease.model.tasks import ShutDown
from wattlease.model.timing import LeaseTime

ASK_AGAIN_S = 2.0
MOST_READS = 200
"""Switch reads in flight."""
TRY_EVERY_S = 300.0
TRIES_A_ROUND = 10
BOOT_SHARE = 0.005
"""The share of the site that may be turned on in one round."""
MOST_A_ROUND = 2000


class SleepManager:
    def __init__(self, office: Office, switched_off: Callable[[int], None]) -> None:
        self._office = office
        self._switched_off = switched_off
        count = office.inventory.count
        self._reading: dict[int, tuple[LeaseTime, int]] = {}
        self._read_at = np.full(count, LONG_AGO)
        self._reached_at = np.full(count, LONG_AGO)
        self._told_at = np.full(count, LONG_AGO)

    def tick(self, snapshot: FleetSnapshot, sleepy: Mask, may_raise: bool) -> None:
        office, now = self._office, snapshot.now
        allocations, fleet = office.allocations, office.fleet
        self._read_switches(snapshot)
        if not (sleepy.any() or allocations.asleep.any()):
            return
        empty = snapshot.responsive & ~snapshot.has_job & (fleet.readings["token"] == 0)
        stopping = allocations.asleep & ~allocations.confirmed_off & ~allocations.waking
        needed = sleepy.copy()
        for scope in office.schedule(snapshot).kept_down:
            needed |= office.inventory.within(scope)
        fleet.waking_since = np.where(
            allocations.waking, np.minimum(fleet.waking_since, now), NEVER
        )
        # An order to shut down can still arrive for as long as a lease lasts.
        awake = allocations.waking & snapshot.responsive
        awake &= fleet.readings["heard"] > fleet.waking_since + office.inventory.site.timing.lease_s
        # Someone else may have turned one on.
        lit = fleet.readings["heard"] > np.maximum(fleet.off_at, fleet.since) + ASK_AGAIN_S
        self._log(
            (empty & sleepy & ~allocations.asleep) | (allocations.confirmed_off & lit), "stopping"
        )
        self._log((stopping | allocations.waking) & fleet.dark & snapshot.off & needed, "off")
        self._log(allocations.asleep & ~allocations.waking & ~needed, "waking")
        self._log(awake, None)
        # Only a server whose switch has just answered can be counted on to come back.
        reachable = self._reached_at > now - 2 * ASK_AGAIN_S
        idle = stopping & empty & ~snapshot.hot
        for server in self._untold(idle & needed & reachable, now).tolist():
            self._told_at[server] = now
            office.grants.give(server, ShutDown(int(fleet.readings["version"][server])))
        if may_raise:
            # An offer made before they were to wake counted on their being off.
            due = fleet.waking_since + OFFER_LIFE_S <= now
            self._turn_on(self._untold(due & fleet.dark & ~needed, now), now)

    def switch_read(self, server: int, on: bool | None, now: LeaseTime) -> None:
        asked = self._reading.pop(server, None)
        fleet = self._office.fleet
        fleet.unswitched[server] = on is None
        if asked is None or on is None:
            return
        self._reached_at[server] = now
        asked_at, token = asked
        # The reading may be as old as the question.
        since = max(fleet.readings["heard"][server], self._told_at[server])
        if since > asked_at or self._office.allocations.token[server] != token:
            return
        fleet.dark[server] = not on
        if not on:
            fleet.off_at[server] = now
            self._switched_off(server)

    def _untold(self, servers: Mask, now: LeaseTime) -> Ints:
        return np.flatnonzero(servers & (self._told_at < now - ASK_AGAIN_S))

    def _log(self, servers: Mask, sleep: SleepState | None) -> None:
        chosen = np.flatnonzero(servers)[:MOST_A_ROUND].tolist()
        if chosen:
            names = [self._office.inventory.names[server] for server in chosen]
            self._office.decide(("sleep", sleep), SleepChanged(names, sleep))

    def _read_switches(self, snapshot: FleetSnapshot) -> None:
        office, now = self._office, snapshot.now
        office.fleet.dark &= ~snapshot.responsive
        overdue = office.fleet.readings["heard"] < now - 1.5 * office.inventory.site.timing.renew_s
        unsure = overdue | ~snapshot.responsive | office.allocations.asleep
        unsure = (unsure | office.fleet.unswitched) & ~office.allocations.confirmed_off
        servers = np.flatnonzero(unsure & (self._read_at < now - ASK_AGAIN_S))
        servers = servers[np.argsort(self._read_at[servers], kind="stable")]
        if office.inventory.may_sleep:
            # Offers count on switches, so each is tried now and then.
            untried = np.flatnonzero(~unsure & (self._read_at < now - TRY_EVERY_S))
            untried = untried[np.argsort(self._read_at[untried], kind="stable")[:TRIES_A_ROUND]]
            servers = np.append(servers, untried)
        for server in servers[: max(MOST_READS - len(self._reading), 0)].tolist():
            if server not in self._reading:
                self._read_at[server] = now
                self._reading[server] = now, int(office.allocations.token[server])
                office.host.read_switch(office.inventory.names[server])

    def _turn_on(self, servers: Ints, now: LeaseTime) -> None:
        office = self._office
        inventory = office.inventory
        servers = servers[: max(4, int(BOOT_SHARE * inventory.count))]
        rise_w = inventory.idle_w[servers] - inventory.off_w[servers]
        for server in servers[: office.governor.claim(servers, rise_w, now)].tolist():
            self._told_at[server], office.fleet.dark[server] = now, False
            office.host.turn_on(inventory.names[server])
