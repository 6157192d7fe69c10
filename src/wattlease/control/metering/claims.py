"""For each second on record, how much of each open event's drop other events claim."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.fleet.inventory import Inventory
from wattlease.control.metering.history import History, Second
from wattlease.ledger import overlaps
from wattlease.ledger.figures import counted_from_w
from wattlease.ledger.records import EventRecord

MOMENTS_S = np.linspace(-0.45, 0.45, 10)
"""About a sample's time. A window can open or close inside its second."""


@dataclass(eq=False)
class Claims:
    inventory: Inventory
    history: History

    def __post_init__(self) -> None:
        self._events: list[EventRecord] = []
        self._shared_w: dict[float, dict[str, float]] = {}

    def among(self, events: list[EventRecord]) -> None:
        """The events that are being traced, in order of acceptance."""
        self._events = events
        seconds = self.history.seconds
        oldest_s = seconds[0].calendar_s if seconds and events else np.inf
        self._shared_w = {at_s: w for at_s, w in self._shared_w.items() if at_s >= oldest_s}

    def shared_w(self, event: EventRecord, second: Second) -> float:
        if len(self._events) < 2:
            return 0.0
        if second.calendar_s not in self._shared_w:
            self._shared_w[second.calendar_s] = self._share(second)
        return self._shared_w[second.calendar_s].get(event.request.id, 0.0)

    def _share(self, second: Second) -> dict[str, float]:
        everyone = {event.request.id: self._claimant(event, second) for event in self._events}
        present = {name: x for name, x in everyone.items() if np.isfinite(x.owed_drop).any()}
        shares = zip(present.items(), overlaps.shared(list(present.values())), strict=True)
        return {name: float(w[np.isfinite(x.owed_drop)].mean()) for (name, x), w in shares}

    def _claimant(self, event: EventRecord, second: Second) -> overlaps.Claimant:
        hall, from_w, at_s = (
            event.request.hall,
            counted_from_w(event),
            second.calendar_s + MOMENTS_S,
        )
        owed_drop_w = np.full_like(at_s, np.nan)
        for since, until, owed_w in event.spans():
            owed_drop_w[(since.timestamp() <= at_s) & (at_s < until.timestamp())] = from_w - owed_w
        drop_w = from_w - second.power_w[self.inventory.scope(hall)]
        return overlaps.Claimant(hall, np.full_like(at_s, drop_w), owed_drop_w)
