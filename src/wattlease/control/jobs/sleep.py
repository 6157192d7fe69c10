"""Switching servers off and on. An agent shuts its own server down; a controller only reads
switches and turns them on, since a switch checks no token."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from itertools import islice

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Ints, Mask
from wattlease.control.decisions import Decisions
from wattlease.control.outbox import Outbox
from wattlease.control.power import gate
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.agendas import AgendaSource
from wattlease.control.ramp.claims import Cause
from wattlease.control.ramp.desk import RampDesk
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.entries import SleepChanged
from wattlease.ledger.memory import FailedShutdown
from wattlease.ledger.records import Sleep as SleepState
from wattlease.model.api import ProblemError
from wattlease.model.tasks import ShutDown
from wattlease.model.timing import LeaseTime

ASK_AGAIN_S = 2.0
MOST_READS = 200
"""Switch reads in flight."""
MOST_RETRIES = 64
"""Of those, to switches that last failed, each of which may take its whole timeout."""
TRY_EVERY_S = 300.0
TRIES_A_ROUND = 10
BOOT_SHARE = 0.005
"""The share of the site that may be turned on in one round."""
MOST_A_ROUND = 2000
MOST_NAMED = 100
MOST_CAUSE = 200
UNHEARD = 0
"""The session of a server that has not reported to this leader."""
OVERDUE_S = 5 * ASK_AGAIN_S
"""An order can be lost, or be for a version that has passed, a few times over."""


def check_drain(server: int, agenda: Agenda) -> None:
    """A drained server is never switched off, so no commitment may be counting on that."""
    snapshot = agenda.floor_cache.snapshot
    kept_on = np.arange(snapshot.inventory.count) == server
    if (already := agenda.floor_cache.kept_on) is not None:
        kept_on |= already
    proposed = agenda.under(replace(agenda.floor_cache, kept_on=kept_on))
    if limit := gate.objection(agenda, proposed):
        name = snapshot.inventory.names[server]
        raise ProblemError(
            "conflict",
            f"event {limit.id!r} needs {name} to be switched off: drain it once that is over",
        )


@dataclass(eq=False)
class SleepManager:
    inventory: Inventory
    allocations: Allocations
    server_table: ServerTable
    grants: Grants
    agendas: AgendaSource
    ramp: RampDesk
    decisions: Decisions
    outbox: Outbox
    switched_off: Callable[[int], None]

    def __post_init__(self) -> None:
        count = self.inventory.count
        self._reading: dict[int, tuple[LeaseTime, int]] = {}
        self._read_at = np.full(count, LONG_AGO)
        self._reached_at = np.full(count, LONG_AGO)
        self._first_off_at = np.full(count, NEVER)
        self._told_at = np.full(count, LONG_AGO)
        self._ordered_at = np.full(count, NEVER)
        """When it was first told to shut down, until it is seen off or is back in use."""
        self._booted = np.zeros(count, bool)
        """It has been seen off since then, so no shutdown can still be under way."""
        self._failed = self.agendas.commitments.memory.failed_off

    def tick(self, snapshot: SiteSnapshot, sleepy: Mask, may_raise: bool) -> None:
        now = snapshot.now
        allocations, server_table = self.allocations, self.server_table
        self._read_switches(snapshot)
        self._forgive(snapshot)
        if not (sleepy.any() or allocations.asleep.any()):
            return
        empty = snapshot.responsive & ~snapshot.has_job & (server_table.readings["token"] == 0)
        stopping = allocations.asleep & ~allocations.confirmed_off & ~allocations.waking
        sleepy = sleepy & ~allocations.drained
        needed = sleepy.copy()
        agenda = self.agendas.current(snapshot)
        for scope in agenda.kept_down:
            needed |= self.inventory.within(scope)
        # A near commitment counts on what is off, and a drained one could not be put off again.
        for scope in {limit.scope for limit in agenda.near}:
            needed |= self.inventory.within(scope) & allocations.drained
        needed &= ~allocations.drained | allocations.confirmed_off
        self.server_table.switches.note_waking(allocations.waking, now)
        self._watch_shutdowns(snapshot, stopping)
        # An order can still arrive for as long as a lease lasts, and a job would die with it.
        site = self.inventory.site
        doubt_s = site.timing.lease_s + site.power_off_s * ~self._booted
        awake = allocations.waking & snapshot.responsive
        awake &= server_table.readings["heard"] > self.server_table.switches.waking_since + doubt_s
        # Someone else may have turned one on.
        lit = (
            server_table.readings["heard"]
            > np.maximum(self.server_table.switches.off_at, server_table.since) + ASK_AGAIN_S
        )
        self._log(
            (empty & sleepy & ~allocations.asleep) | (allocations.confirmed_off & lit), "stopping"
        )
        self._log(
            (stopping | allocations.waking)
            & self.server_table.switches.dark
            & snapshot.off
            & needed,
            "off",
        )
        self._log(allocations.asleep & ~allocations.waking & ~needed, "waking")
        self._log(awake, None)
        # Only a server whose switch has just answered can be counted on to come back.
        reachable = self._reached_at > now - 2 * ASK_AGAIN_S
        idle = stopping & empty & ~snapshot.hot
        for server in self._untold(idle & needed & reachable, now).tolist():
            self._told_at[server] = now
            self._ordered_at[server] = min(self._ordered_at[server], now)
            self.grants.give(server, ShutDown(int(server_table.readings["version"][server])))
        if may_raise:
            # An offer made before they were to wake counted on their being off.
            due = self.agendas.arrivals.is_outwaited(server_table.switches.waking_since, now)
            self._turn_on(self._untold(due & self.server_table.switches.dark & ~needed, now), now)

    def failed(self) -> list[str]:
        """Some of the servers that did not power off, each with the cause."""
        failed = islice(self._failed.items(), MOST_NAMED)
        return [f"{self.inventory.names[server]}: {each.cause}" for server, each in failed]

    def shutdown_failed(self, server: int, cause: str) -> None:
        """It is told again, but the agenda looks elsewhere for its watts."""
        if server not in self._failed:
            self.outbox.log("shutdown failed", server=self.inventory.names[server], why=cause)
        session = int(self.server_table.readings["session"][server])
        self._failed[server] = FailedShutdown(session, cause[:MOST_CAUSE])

    def _watch_shutdowns(self, snapshot: SiteSnapshot, stopping: Mask) -> None:
        """A shutdown can hang with its agent gone, so the switch has the last word."""
        off, power_off_s = (
            snapshot.off & self.server_table.switches.dark,
            self.inventory.site.power_off_s,
        )
        self._booted = off | (self._booted & ~stopping)
        self._ordered_at[~stopping | off] = NEVER
        overdue = self._reached_at > self._ordered_at + power_off_s + OVERDUE_S
        for server in np.flatnonzero(overdue).tolist():
            if server not in self._failed:
                self.shutdown_failed(server, f"still on after power_off_s, {power_off_s:g} s")

    def _forgive(self, snapshot: SiteSnapshot) -> None:
        """One that has gone off after all, or whose agent has restarted, is counted on again."""
        sessions = self.server_table.readings["session"]
        for server, failed in list(self._failed.items()):
            if snapshot.off[server] or sessions[server] not in (UNHEARD, failed.session):
                del self._failed[server]
                self._ordered_at[server] = NEVER

    def switch_read(self, server: int, on: bool | None, now: LeaseTime) -> None:
        asked = self._reading.pop(server, None)
        server_table = self.server_table
        self.server_table.switches.answered(server, on is not None)
        if asked is None or on is None:
            return
        self._reached_at[server] = now
        asked_at, token = asked
        # The reading may be as old as the question.
        since = max(server_table.readings["heard"][server], self._told_at[server])
        if since > asked_at or self.allocations.token[server] != token:
            return
        may_have_job = token or self.allocations.ledger.state.roll_call
        if not on and may_have_job and not self._confirms_off(server, now):
            return
        self._first_off_at[server] = NEVER
        self.server_table.switches.read(server, on, now)
        if not on:
            self.switched_off(server)

    def _confirms_off(self, server: int, now: LeaseTime) -> bool:
        """A BMC can give a wrong `Off`. To end a job takes two, from a server that is silent."""
        heard = self.server_table.readings["heard"][server]
        if not heard < self._first_off_at[server] < now:
            self._first_off_at[server] = now
        confirmed = self._first_off_at[server] < now or self.server_table.switches.dark[server]
        return bool(confirmed and heard < now - self.inventory.site.timing.silent_s)

    def _untold(self, servers: Mask, now: LeaseTime) -> Ints:
        return np.flatnonzero(servers & (self._told_at < now - ASK_AGAIN_S))

    def _log(self, servers: Mask, sleep: SleepState | None) -> None:
        chosen = np.flatnonzero(servers)[:MOST_A_ROUND].tolist()
        if chosen:
            names = [self.inventory.names[server] for server in chosen]
            self.decisions.decide(("sleep", sleep), SleepChanged(names, sleep))

    def _read_switches(self, snapshot: SiteSnapshot) -> None:
        now = snapshot.now
        self.server_table.switches.lit(snapshot.responsive)
        overdue = (
            self.server_table.readings["heard"] < now - 1.5 * self.inventory.site.timing.renew_s
        )
        unsure = overdue | ~snapshot.responsive | self.allocations.asleep
        # Those that are kept off too: a server boots by itself when its power comes back.
        unsure |= self.server_table.switches.unreachable
        servers = np.flatnonzero(unsure & (self._read_at < now - ASK_AGAIN_S))
        servers = servers[np.argsort(self._read_at[servers], kind="stable")]
        failing = self.server_table.switches.unreachable
        room = MOST_RETRIES - int(failing[list(self._reading)].sum())
        servers = np.append(servers[~failing[servers]], servers[failing[servers]][: max(room, 0)])
        if self.inventory.may_sleep:
            # Offers count on switches, so each is tried now and then.
            untried = np.flatnonzero(~unsure & (self._read_at < now - TRY_EVERY_S))
            untried = untried[np.argsort(self._read_at[untried], kind="stable")[:TRIES_A_ROUND]]
            servers = np.append(servers, untried)
        for server in servers[: max(MOST_READS - len(self._reading), 0)].tolist():
            if server not in self._reading:
                self._read_at[server] = now
                self._reading[server] = now, int(self.allocations.token[server])
                self.outbox.read_switch(self.inventory.names[server])

    def _turn_on(self, servers: Ints, now: LeaseTime) -> None:
        inventory = self.inventory
        servers = servers[: max(4, int(BOOT_SHARE * inventory.count))]
        rise_w = inventory.idle_w[servers] - inventory.off_w[servers]
        for server in servers[: self.ramp.claim(Cause.BOOT, servers, rise_w, now)].tolist():
            self._told_at[server] = now
            self.server_table.switches.lit(server)
            self.outbox.turn_on(inventory.names[server])
