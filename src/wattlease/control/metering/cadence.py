"""Which rounds take a sample of power.

Servers report once a second, so while power is level, five samples a second would weigh the same
readings five times. One near the middle of each second has them all.
"""

from math import floor

import numpy as np

from wattlease.control.arrays import NEVER, Floats
from wattlease.control.bounds.readings import freshly_heard
from wattlease.control.servers.snapshot import SiteSnapshot

FROM_S = 0.4
"""A second's own sample is the first this far into it. With five rounds a second, it is at 0.5."""
MOVED = 0.02
"""A sample is taken at once if a scope's power has changed by this share since the last, or the
number of its servers that are being heard. No sample may vouch for a second that goes blind."""


class SampleCadence:
    def __init__(self) -> None:
        self._second = self._asked_at = -NEVER
        self._seen: Floats = np.zeros(1)

    def takes(self, snapshot: SiteSnapshot, anyway: bool) -> bool:
        """Whether to sample this snapshot. If so, it counts as sampled."""
        second = floor(snapshot.calendar_s - FROM_S)
        by_scope = snapshot.inventory.by_scope
        seen = np.append(by_scope(snapshot.estimate_w), by_scope(freshly_heard(snapshot)))
        moved = (np.abs(seen - self._seen) > MOVED * seen).any()
        # Where rounds are this far apart, to skip one could leave a second with no sample.
        sparse, self._asked_at = snapshot.now - self._asked_at > 1 - FROM_S, snapshot.now
        if takes := bool(anyway or sparse or moved or second != self._second):
            self._second, self._seen = second, seen
        return takes
