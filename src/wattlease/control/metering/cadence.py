"""Which rounds take a sample of power.

Servers report once a second, so while power is level, five samples a second would weigh the same
readings five times. One near the middle of each second has them all.

A read's baseline ends at the last sample. While a step in power lies within its ten seconds, it
changes from round to round although power is level, so each of those rounds takes a sample too.
"""

from math import floor

import numpy as np

from wattlease.control.arrays import NEVER, Floats
from wattlease.control.bounds.readings import freshly_heard
from wattlease.control.limits import BASELINE_S
from wattlease.control.servers.snapshot import SiteSnapshot

FROM_S = 0.4
"""A second's own sample is the first this far into it. With five rounds a second, it is at 0.5."""
MOVED = 0.02
"""A sample is taken at once if a scope's power has changed by this share since the last, or the
number of its servers that are being heard. No sample may vouch for a second that goes blind."""


class SampleCadence:
    def __init__(self) -> None:
        self._second = self._asked_at = self._moved_at = -NEVER
        self._seen: Floats = np.zeros(1)

    def takes(self, snapshot: SiteSnapshot, anyway: bool, any_free: bool) -> bool:
        """Whether to sample this snapshot. If so, it counts as sampled.

        `any_free` says that the sample would go into some scope's baseline.
        """
        second = floor(snapshot.calendar_s - FROM_S)
        by_scope = snapshot.inventory.by_scope
        seen = np.append(by_scope(snapshot.estimate_w), by_scope(freshly_heard(snapshot)))
        if (np.abs(seen - self._seen) > MOVED * seen).any():
            self._moved_at = snapshot.now
        moved = snapshot.now <= self._moved_at + BASELINE_S * any_free
        # Where rounds are this far apart, to skip one could leave a second with no sample.
        sparse, self._asked_at = snapshot.now - self._asked_at > 1 - FROM_S, snapshot.now
        if takes := bool(anyway or sparse or moved or second != self._second):
            self._second, self._seen = second, seen
        return takes
