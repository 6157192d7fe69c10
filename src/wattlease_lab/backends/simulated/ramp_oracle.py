"""Holds the leader's book of rises to the plant's true power, at every step.

The ramp check asks only whether power rose faster than the limit, which needs a busy moment. This
asks whether it rose by more than the book had claims for, so a rise that skips the book shows even
on a quiet site.
"""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from wattlease_lab.backends.simulated.controllers import ControllerProcess
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.ramp import POWER_BACK_S
from wattlease_lab.plant.record import MeterSample
from wattlease_lab.record import DrillRecord, FaultLine

SECOND_STEPS = 21
"""The first and the last of this many steps are just under a second apart."""
NEWS_STEPS = 5
"""Standing claims are renewed once a round, so they may be this much ahead of the plant."""


class _Breach(NamedTuple):
    sample: MeterSample
    rise_w: float
    claimed_w: float


class RampOracle:
    def __init__(self, cap_s: float) -> None:
        self._cap_s = cap_s
        """What caps truly take. The book has cases for six speeds, and this may lie between two."""
        self._power_w: deque[float] = deque(maxlen=SECOND_STEPS)
        self._standing_w: deque[float] = deque(maxlen=SECOND_STEPS + NEWS_STEPS)
        self._breaches: list[_Breach] = []

    def step(self, sample: MeterSample, controller: ControllerProcess | None) -> None:
        """`controller` is the one that leads. With none there is no book, only the ramp check."""
        if controller is None or controller.core.leader is None:
            self._power_w.clear()
            return
        book = controller.core.leader.ramp.book
        self._power_w.append(sample.site_w)
        self._standing_w.append(book.most_unordered_w)
        rise_w = sample.site_w - min(self._power_w)
        if rise_w > (claimed_w := max(self._standing_w)):
            now = controller.clock.read()
            claimed_w += max(book.most_ordered_w(now), book.most_between_speeds_w(now, self._cap_s))
            if rise_w > claimed_w:
                self._breaches.append(_Breach(sample, rise_w, claimed_w))

    def check(self, record: DrillRecord, boot_w: float) -> Iterator[Finding]:
        """The first breach. Like the ramp check, it excuses crashes' boots."""
        boots = [x for x in record.lines(FaultLine) if (x.kind, x.phase) == ("crash", "end")]
        for sample, rise_w, claimed_w in self._breaches:
            t_s = sample.t_s
            booted = sum(len(x.names) for x in boots if 0 <= t_s - x.t_s <= POWER_BACK_S)
            if rise_w > claimed_w + booted * boot_w:
                powers = f"power rose by {rise_w:.0f} W, and it had claims for {claimed_w:.0f} W"
                yield Finding("ramp book", f"the book was wrong at {t_s:.2f} s: {powers}")
                return
