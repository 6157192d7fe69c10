"""What the leader knows of each server's power switch."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Mask
from wattlease.control.fleet.inventory import Inventory
from wattlease.model.timing import LeaseTime

WAKE_PATIENCE_S = 60.0


class SwitchStates:
    def __init__(self, inventory: Inventory) -> None:
        self._patience_s = 2 * inventory.boot_s + WAKE_PATIENCE_S
        self.off_at = np.full(inventory.count, LONG_AGO)
        """When it last read off. Nothing runs there until the server reports again."""
        self.dark = np.zeros(inventory.count, bool)
        """It read off when last asked."""
        self.unreachable = np.zeros(inventory.count, bool)
        """It was out of reach when last asked."""
        self.waking_since: Floats = np.full(inventory.count, NEVER)

    def answered(self, server: int, reachable: bool) -> None:
        self.unreachable[server] = not reachable

    def read(self, server: int, on: bool, now: LeaseTime) -> None:
        self.dark[server] = not on
        if not on:
            self.off_at[server] = now

    def lit(self, servers: Mask | int) -> None:
        """They have reported, or are being turned on."""
        self.dark[servers] = False

    def note_waking(self, waking: Mask, now: LeaseTime) -> None:
        self.waking_since = np.where(waking, np.minimum(self.waking_since, now), NEVER)

    def worth_waiting_for(self, now: LeaseTime) -> Mask:
        """A server may never boot."""
        return now - self.waking_since < self._patience_s
