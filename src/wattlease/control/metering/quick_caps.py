"""Whether a server type's caps all move at one speed that is much quicker than their rating.

A server is read about once a second, so one fall shows only one point of its course. Many servers'
points together show the whole course, since each is read at another moment. Caps that jump after a
random delay give points on no single line, and so get no finding: their rises could bunch.
"""

from collections import defaultdict, deque
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask

EARLY = 0.05, 0.55
"""Times the rating. A reading from this stretch of a fall can tell the quick speeds apart."""
TIMES = np.linspace(0, 0.75, 7)
"""The times that are tried for a whole fall, as shares of the rating."""
INSTANT, BRISK = 0.0, 0.5
"""A finding is the nearer of these two, so that the log has few."""
TOLERANCE = 0.2
"""Of a fall. A reading may lie this far off the line, for its meter's error and for fans."""
MOST_MISFITS = 1 / 8
"""Of the readings. A few in a hundred are of commands that were ignored."""
LEAST_READINGS, KEPT_READINGS = 5, 64
"""The first is about what one probe gives."""


class FallReadings(NamedTuple):
    """One element for each server whose cap has been lowered."""

    elapsed: Floats
    """From the order to the reading, as a share of the rated time."""
    draw_w: Floats
    was_w: Floats
    """The least that its job drew before."""
    from_w: Floats
    to_w: Floats
    """Where the cap began, and where it ends."""

    def fit(self) -> Mask:
        """By reading, and by each of `TIMES`: a straight fall of that length would explain it."""
        elapsed, draw_w, was_w, from_w, to_w = (each[:, None] for each in self)
        cap_w = to_w + (from_w - to_w) * (1 - elapsed / TIMES.clip(1e-3)).clip(0)
        off_w = TOLERANCE * (was_w - to_w)
        fits: Mask = (np.minimum(cap_w, was_w) - off_w < draw_w) & (draw_w < cap_w + off_w)
        return fits


class QuickCaps:
    def __init__(self, logged: Mapping[int, float | None]) -> None:
        """`logged` has earlier leaders' findings, which stand until there are enough readings."""
        self.findings = dict(logged)
        """By type: `INSTANT`, `BRISK` or None."""
        self._fits: defaultdict[int, deque[Mask]] = defaultdict(lambda: deque(maxlen=KEPT_READINGS))

    def note(self, kinds: Ints, readings: FallReadings) -> None:
        fits = readings.fit()
        for kind in np.unique(kinds).tolist():
            self._fits[kind].extend(fits[kinds == kind])
            if len(self._fits[kind]) >= LEAST_READINGS:
                self.findings[kind] = self._finding(kind)

    def is_unsure(self, kind: int) -> bool:
        """Its first readings look quick, but are too few for a finding."""
        few = 0 < len(self._fits[kind]) < LEAST_READINGS and self.findings.get(kind) is None
        return few and self._finding(kind) is not None

    def _finding(self, kind: int) -> float | None:
        misfits = 1 - np.mean(self._fits[kind], axis=0)
        nearest = np.where(TIMES < BRISK / 2, INSTANT, BRISK)
        possible = nearest[misfits <= MOST_MISFITS].tolist()
        if (standing := self.findings.get(kind)) in possible:
            return standing
        return float(nearest[misfits.argmin()]) if possible else None
