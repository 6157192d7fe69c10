"""Which of a server's two relays pushes an order to it.

An order is as slow as its busiest relay, and cheap jobs tend to sit together. So a busy relay
leaves some of its own servers to their second relay.
"""

import numpy as np

from wattlease.control.arrays import Ints
from wattlease.control.servers.inventory import Inventory
from wattlease.model.spreading import spread_evenly

WORTH_SHARING = 100
"""Pushes at one relay, which take it about 5 ms with their answers."""
PASSES = 10
"""Each moves work one relay further."""


class Pushers:
    def __init__(self, inventory: Inventory) -> None:
        self._first, self._second = inventory.first_relay, inventory.second_relay
        self._helper = np.arange(len(inventory.site.relays))
        """By relay: the second relay of one of its servers, which stands for them all."""
        self._helper[self._first] = self._second
        self.relay: Ints = self._first.copy()
        """By server."""

    def share(self, servers: Ints) -> None:
        """Choose anew for these, which have just been given orders."""
        first, helper = self._first[servers], self._helper
        own = np.bincount(first, minlength=len(helper))
        if own.max() < WORTH_SHARING:
            self.relay[servers] = first
            return
        handed = np.zeros(len(own))
        for _ in range(PASSES):
            load = own - handed + np.bincount(helper, handed, len(own))
            handed = np.clip(handed + (load - load[helper]) / 3, 0, own)
        leaves = spread_evenly(servers) < (handed / np.maximum(own, 1))[first]
        self.relay[servers] = np.where(leaves, self._second[servers], first)

    def other(self, servers: Ints) -> Ints:
        return self._first[servers] + self._second[servers] - self.relay[servers]
