"""What the leader knows of each server's power switch."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints, Mask
from wattlease.control.frozen import unshare
from wattlease.control.servers.inventory import Inventory
from wattlease.model.timing import LeaseTime

WAKE_PATIENCE_S = 60.0
LATELY_S = 3.0
"""A switch in doubt is read every 2 s, and its answer stands for this long."""
READS_PER_S = 500
"""It stands for longer where so many are off that one turn through them takes a while."""


class SwitchStates:
    def __init__(self, inventory: Inventory) -> None:
        self._patience_s = 2 * inventory.boot_s + WAKE_PATIENCE_S
        self.off_at = np.full(inventory.count, LONG_AGO)
        """When it last read off. Nothing runs there until the server reports again."""
        self.on_at = np.full(inventory.count, LONG_AGO)
        """When it last read on."""
        self.any_read = False
        self.dark = np.zeros(inventory.count, bool)
        """It read off when last asked."""
        self.unreachable = np.zeros(inventory.count, bool)
        """It was out of reach when last asked."""
        self.waking_since: Floats = np.full(inventory.count, NEVER)

    def answered(self, server: int, reachable: bool) -> None:
        unshare(self, "unreachable")
        self.unreachable[server] = not reachable

    def read(self, server: int, on: bool, now: LeaseTime) -> None:
        unshare(self, "dark", "on_at" if on else "off_at")
        self.dark[server], self.any_read = not on, True
        (self.on_at if on else self.off_at)[server] = now

    def lately_on(self, servers: Ints, now: LeaseTime) -> Mask:
        return np.greater(self.on_at[servers], np.maximum(self.off_at[servers], now - LATELY_S))

    def lately_off(self, servers: Ints, vouched_at: Floats, now: LeaseTime) -> Mask:
        """Of all the servers that are thought to be off. One never read goes by `vouched_at`."""
        unread = np.maximum(self.off_at[servers], self.on_at[servers]) == LONG_AGO
        seen_at = np.where(unread, vouched_at, self.off_at[servers])
        lately = seen_at > now - LATELY_S - len(servers) / READS_PER_S
        return (self.dark[servers] | unread) & lately

    def lit(self, servers: Mask | int) -> None:
        """They have reported, or are being turned on."""
        if self.dark.any():
            unshare(self, "dark")
            self.dark[servers] = False

    def note_waking(self, waking: Mask, now: LeaseTime) -> None:
        self.waking_since = np.where(waking, np.minimum(self.waking_since, now), NEVER)

    def worth_waiting_for(self, now: LeaseTime) -> Mask:
        """A server may never boot."""
        return now - self.waking_since < self._patience_s
