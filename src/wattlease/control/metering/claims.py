"""For each second on record, how much of each open event's drop other events claim."""

from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass
from itertools import groupby
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats
from wattlease.control.metering.history import History, Second
from wattlease.control.servers.inventory import Inventory
from wattlease.ledger.figures import counted_from_w
from wattlease.ledger.overlaps import DropClaim, credited
from wattlease.ledger.programmes import programme_of, sold_drops, sold_w
from wattlease.ledger.records import EventRecord
from wattlease.model.tree import Where

MOMENTS_S = np.linspace(-0.45, 0.45, 10)
"""About a sample's time. A window can open or close inside its second."""


class _ClaimedPart(NamedTuple):
    """Of a window. Times are on the calendar."""

    since_s: float
    until_s: float
    scope: int
    from_w: float
    free_w: float
    """What the scope drew with nothing held down. Only a firing may count from less."""
    owed_drop_w: float
    own_from_w: float
    """Of a firing: the level from which its own share counts. Otherwise infinite."""


@dataclass(eq=False)
class Claims:
    inventory: Inventory
    history: History

    def __post_init__(self) -> None:
        self._parts_of: dict[Hashable, list[_ClaimedPart]] = {}
        self._owners: list[EventRecord] = []
        self._parts: Floats = np.zeros((0, len(_ClaimedPart._fields)))
        self._shared_w: dict[float, dict[str, float]] = {}

    def among(self, events: list[EventRecord]) -> None:
        """The events that are being traced, in order of acceptance."""
        keys = [_version(event) for event in events] if len(events) > 1 else []
        if keys != list(self._parts_of):
            known = self._parts_of
            pairs = list(zip(keys, events, strict=False))
            self._parts_of = {key: known.get(key) or self._split(event) for key, event in pairs}
            self._owners = [event for key, event in pairs for _ in self._parts_of[key]]
            self._parts = np.array([part for each in self._parts_of.values() for part in each])
        seconds = self.history.seconds
        oldest_s = seconds[0].calendar_s if seconds and events else np.inf
        self._shared_w = {at_s: w for at_s, w in self._shared_w.items() if at_s >= oldest_s}

    def cost(self, second: Second) -> int:
        """How many claims `shared_w` would have to weigh."""
        return 0 if second.calendar_s in self._shared_w else len(self._owners)

    def shared_w(self, event: EventRecord, second: Second) -> float:
        if not self._owners:
            return 0.0
        if second.calendar_s not in self._shared_w:
            self._shared_w[second.calendar_s] = self._share(second)
        return self._shared_w[second.calendar_s].get(event.request.id, 0.0)

    def _share(self, second: Second) -> dict[str, float]:
        """Each event's mean over those moments of the second at which its window is open."""
        since_s, until_s, scope, from_w, free_w, owed_drop_w, own_from_w = self._parts.T
        at_s = second.calendar_s + MOMENTS_S[:, None]
        power_w = np.array(second.power_w)[scope.astype(int)]
        figures_w = np.transpose([free_w - power_w, owed_drop_w, own_from_w - power_w])
        sums_w: defaultdict[str, float] = defaultdict(float)
        moments: defaultdict[str, int] = defaultdict(int)
        for inside, alike in groupby((since_s <= at_s) & (at_s < until_s), np.ndarray.tobytes):
            rows, count = np.flatnonzero(np.frombuffer(inside, bool)), len(list(alike))
            events = [self._owners[row] for row in rows.tolist()]
            claims = list(map(_claim, events, figures_w[rows].tolist()))
            shares_w = np.maximum((from_w - power_w)[rows] - credited(claims), 0)
            for event, share_w in zip(events, shares_w.tolist(), strict=True):
                sums_w[event.request.id] += share_w * count
                moments[event.request.id] += count
        return {name: sum_w / moments[name] for name, sum_w in sums_w.items() if sum_w}

    def _split(self, event: EventRecord) -> list[_ClaimedPart]:
        scope, from_w = self.inventory.scope_of(event.request), counted_from_w(event)
        free_w, parts = from_w, []
        if event.reserve:
            free_w = max(from_w, self.history.baseline_w(scope, event.start.timestamp()) or 0.0)
        own_w = {drop.since: drop.drop_w for drop in sold_drops(event)}
        for since, until, owed_w in event.spans():
            drop_w = min(own_w.get(since, np.inf), from_w - owed_w)
            own_from_w = owed_w + drop_w if event.reserve else np.inf
            times_s = since.timestamp(), until.timestamp()
            parts.append(_ClaimedPart(*times_s, scope, from_w, free_w, drop_w, own_from_w))
        return parts


def _claim(event: EventRecord, figures_w: list[float]) -> DropClaim:
    drop_w, owed_w, most_w = figures_w
    programme = programme_of(event) if sold_w(event) else None
    return DropClaim(Where.of(event.request).name, drop_w, owed_w, programme, most_w, event.within)


def _version(event: EventRecord) -> Hashable:
    """It changes with the event's window, and with the load that it counts from."""
    loaded = event.start_load and event.start_load.start
    return event.request.id, event.revision, event.cancelled_at, event.fallen_w, loaded
