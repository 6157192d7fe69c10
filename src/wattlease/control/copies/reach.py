"""Whether a leader that cannot reach the stores should make way for a controller that can.

If the stores themselves are down no leader will do, so it asks the others before it resigns.
"""

from collections.abc import Callable
from math import inf

from wattlease.control.copies.store_link import LIVE_S
from wattlease.model.copies import Sync, ToStore
from wattlease.model.site import Site
from wattlease.model.spread import Spread

ASK_AFTER_S = 15.0
"""Longer than stores take to restart, or a passing fault in the network to end."""
REST_S = 300.0
"""Between two resignations, in case the one that reaches the stores cannot lead."""


class StoreReach:
    """One for each controller, whoever leads."""

    def __init__(self, site: Site, send: Callable[[str, ToStore], None]) -> None:
        self._spread, self._send = Spread(site.stores), send
        self._heard_at = {store.name: -inf for store in site.stores}
        self._lacking_since = inf
        self._offered_at = self._resigned_at = -inf

    def watch(self, up: dict[str, bool] | None, now: float) -> None:
        """`up` is what this controller knows of the stores as leader; None if it does not lead."""
        lacking = up is not None and not self._spread.pair(name for name in up if up[name])
        self._lacking_since = min(self._lacking_since, now) if lacking else inf

    def asks(self, now: float) -> bool:
        return now - self._lacking_since > ASK_AFTER_S

    def probe(self, history: int) -> None:
        """No leader has term 0, so this tells a store nothing."""
        for store in self._heard_at:
            self._send(store, Sync(0, 0, history=history))

    def answered(self, store: str, now: float) -> None:
        if store in self._heard_at:
            self._heard_at[store] = now

    def reaches(self, now: float) -> bool:
        """Whether enough stores for a checkpoint have just answered this follower."""
        return bool(self._spread.pair(x for x, at in self._heard_at.items() if now - at < LIVE_S))

    def offered(self, now: float) -> None:
        self._offered_at = now

    def makes_way(self, now: float) -> bool:
        due = self.asks(now) and now - self._offered_at < LIVE_S
        if due := due and now - self._resigned_at > REST_S:
            self._resigned_at = now
        return due
