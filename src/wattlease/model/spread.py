"""Which stores may hold a shard's two copies, and which had better."""

from collections.abc import Iterable
from itertools import combinations

from wattlease.model import addresses
from wattlease.model.site import Store


class Spread:
    """A store's machine is the host in its address. A site of one machine has both copies."""

    def __init__(self, stores: tuple[Store, ...]) -> None:
        hosts = {x.name: addresses.split(x.address)[0].lower() for x in stores if x.address}
        self._machines = hosts if len(set(hosts.values())) > 1 else {}
        self._halls = {store.name: store.hall for store in stores if store.hall is not None}
        self.shares_machines = len(set(self._machines.values())) < len(self._machines)

    def machine(self, store: str) -> str:
        return self._machines.get(store, store)

    def pair(self, stores: Iterable[str]) -> tuple[str, str] | None:
        """The first two that are on different machines."""
        pairs = combinations(stores, 2)
        return next(((a, b) for a, b in pairs if self.machine(a) != self.machine(b)), None)

    def partners(self, holder: str | None, stores: Iterable[str]) -> list[str]:
        """Those that may take the other copy, in their order, but with other halls first."""
        if holder is None:
            return list(stores)
        apart = (store for store in stores if self.machine(store) != self.machine(holder))
        return sorted(apart, key=lambda store: self.share_hall(store, holder))

    def share_hall(self, store: str, other: str) -> bool:
        return store in self._halls and self._halls[store] == self._halls.get(other)
