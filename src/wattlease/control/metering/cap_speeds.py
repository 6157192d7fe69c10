"""How long caps are seen to take. Where that is plainly over their rating, it replaces it."""

from collections import defaultdict, deque

import numpy as np
from msgspec.structs import replace

from wattlease.control.arrays import LONG_AGO, Floats, Ints
from wattlease.control.fleet.inventory import Inventory
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.model.leases import Phase

LEAST_FALL, MOVED = 0.12, 0.04
"""Of the draw. A meter's error would hide the course of a smaller fall, or a smaller move."""
RESTED_S = 15.0
"""A cap's starting point is known only if the change before it came this much earlier."""
SETTLED = 0.2
"""With less of a fall than this still to come, the rest may be fans winding down."""
LEAST_SAMPLES, KEPT_SAMPLES = 6, 64
QUICKER = 0.25
"""Even this quantile must be slow: a cap that was ignored at first looks so too."""
SLOW = 1.25
"""Times the rating. Under that, the samples' own error could explain it."""


class CapSpeeds:
    def __init__(self, inventory: Inventory, settle_s: dict[str, float]) -> None:
        """`settle_s` is by server type, and is kept up to date."""
        self._inventory, self._settle_s = inventory, settle_s
        self._changed_at = np.full(inventory.count, LONG_AGO)
        self._heeded = np.zeros(inventory.count, bool)
        """It was answering at the last look."""
        self._due = np.zeros(inventory.count, bool)
        """Its cap was lowered after a rest, and that fall has not been sampled."""
        self._falls = np.zeros((3, inventory.count))
        """When that was, from where, and to where."""
        self._samples_s: defaultdict[int, deque[float]] = defaultdict(
            lambda: deque(maxlen=KEPT_SAMPLES)
        )
        for name, seen_s in settle_s.items():
            # An earlier leader's finding is not overturned by the first few falls of this one's.
            if name in inventory.type_index and self._is_slow(seen_s):
                self._samples_s[inventory.type_index[name]].extend([seen_s] * KEPT_SAMPLES)
        self._rate()

    def watch(self, snapshot: FleetSnapshot) -> None:
        servers, settle_s = self._sample(snapshot)
        kinds = self._inventory.type[servers]
        for kind in np.unique(kinds).tolist():
            (samples_s := self._samples_s[kind]).extend(settle_s[kinds == kind].tolist())
            if len(samples_s) >= LEAST_SAMPLES:
                name = self._inventory.site.server_types[kind].name
                quick_s, usual_s = np.quantile(samples_s, (QUICKER, 0.5)).tolist()
                self._settle_s[name] = usual_s if self._is_slow(quick_s) else quick_s
                self._rate()

    def _sample(self, snapshot: FleetSnapshot) -> tuple[Ints, Floats]:
        """By the first reading from past the middle of a rated fall that shows it under way."""
        envelope, ratings = snapshot.envelope, self._inventory.site.ratings
        self._follow(snapshot)
        if not len(at := np.flatnonzero(self._due)):
            return at, np.zeros(0)
        began_at, from_w, cap_w = self._falls[:, at]
        draw_w, elapsed_s = (
            envelope.fleet.readings["draw_w"][at],
            envelope.standing.heard[at] - began_at,
        )
        elapsed_s -= ratings.meter_lag_s
        was_w = np.minimum(from_w, snapshot.likely.low_w[at])
        telling = (cap_w < was_w * (1 - LEAST_FALL)) & (elapsed_s < RESTED_S)
        ripe = telling & (elapsed_s > ratings.cap_settle_s / 2) & (draw_w < was_w * (1 - MOVED))
        self._due[at] = telling & ~ripe
        left = (draw_w - cap_w)[ripe] / (from_w - cap_w)[ripe]
        return at[ripe], elapsed_s[ripe] / (1 - left) * (left > SETTLED)

    def _follow(self, snapshot: FleetSnapshot) -> None:
        """A fall is timed from its first order, through any trims.

        One that this leader did not see begin, as when a lease lapses, would look too quick.
        """
        envelope = snapshot.envelope
        changes, cap_w, fleet = envelope.changes, envelope.standing.cap_w, envelope.fleet
        new = np.flatnonzero(changes.at > np.maximum(self._changed_at, fleet.since) + RESTED_S)
        self._due[new] = self._heeded[new] & (fleet.cap_w[new] <= cap_w[new] + 1)
        self._changed_at, self._heeded = changes.at.copy(), snapshot.responsive
        self._falls[:, new] = changes.at[new], changes.from_w[new], cap_w[new]
        at_work = snapshot.running & (snapshot.phase == Phase.RUNNING)
        self._due &= snapshot.controlled & snapshot.measured & at_work
        self._due &= cap_w < self._falls[2] * (1 + MOVED)

    def _is_slow(self, settle_s: float) -> bool:
        return settle_s > SLOW * self._inventory.site.ratings.cap_settle_s

    def _rate(self) -> None:
        site = self._inventory.site
        seen_s = max((self._settle_s.get(kind.name, 0.0) for kind in site.server_types), default=0)
        slow = self._is_slow(seen_s)
        self._inventory.ratings = (
            replace(site.ratings, cap_settle_s=seen_s) if slow else site.ratings
        )
