"""Holds the leader's book of rises to the plant's true power, at every step.

The ramp check asks only whether power rose faster than the limit, which needs a busy moment. This
asks whether it rose by more than the book had claims for, so a rise that skips the book shows even
on a quiet site.
"""

from collections import deque
from collections.abc import Sequence

import numpy as np

from wattlease.control.ramp.book import RampBook
from wattlease.model.site import Site
from wattlease_lab.checks.findings import Finding, Gap
from wattlease_lab.checks.ramp import FIRST_BEATS_S
from wattlease_lab.plant.plant import Plant

SECOND_STEPS = 21
"""The first and the last of this many steps are just under a second apart."""
NEWS_STEPS = 10
"""A standing claim is renewed once a round, so it may be this much behind the plant."""


class RampOracle:
    def __init__(self, site: Site, plant: Plant, rated: bool) -> None:
        """The book's claims are hard only on hardware that is as `rated`."""
        self._plant, self._rated = plant, rated
        self._idle_w = np.array([site.type_named[each.type].idle_w for each in site.servers])
        self._power_w: deque[float] = deque(maxlen=SECOND_STEPS)
        self._standing_w: deque[float] = deque(maxlen=SECOND_STEPS + NEWS_STEPS)
        self._breaches: list[tuple[float, float, float]] = []
        """When, the true rise, and what the book had."""
        self._draws_w = plant.draws().copy()
        self._outside = np.zeros(len(site.servers), bool)
        self._owed_w = 0.0

    def step(self, t_s: float, book: RampBook | None, now: float, crashed: Sequence[int]) -> None:
        """`book` is the leader's, if there is one that is governing, and `now` is by its clock."""
        self._power_w.append(self._owed_power_w(crashed))
        if book is None or not self._rated:
            self._power_w.clear()
            return
        self._standing_w.append(book.most_unordered_w)
        rise_w = self._power_w[-1] - min(self._power_w)
        if rise_w > (claimed_w := max(self._standing_w)):
            claimed_w += book.most_ordered_w(now)
            if rise_w > claimed_w:
                self._breaches.append((t_s, rise_w, claimed_w))

    def findings(self, gaps: Sequence[Gap]) -> list[Finding]:
        """The first breach. As in the ramp check, the first beats of a gap are excused."""
        for t_s, rise_w, claimed_w in self._breaches:
            pulses_w = {x.server: x.pulse_w for x in gaps if 0 <= t_s - x.t_s <= FIRST_BEATS_S}
            if rise_w > claimed_w + sum(pulses_w.values()):
                powers = f"power rose by {rise_w:.0f} W, and it had claims for {claimed_w:.0f} W"
                return [Finding("ramp book", f"the book was wrong at {t_s:.2f} s: {powers}")]
        return []

    def _owed_power_w(self, crashed: Sequence[int]) -> float:
        """The site's power, less the changes that are not the controller's.

        Those are the boots of servers that get their power back, and load of no known job while
        it is under its cap.
        """
        plant, was_w, was_outside = self._plant, self._draws_w, self._outside
        self._draws_w, self._outside = plant.draws().copy(), np.zeros_like(was_outside)
        self._outside[list(crashed)] = True
        self._owed_w += float((self._draws_w - was_w)[~(self._outside | was_outside)].sum())
        return self._owed_w
