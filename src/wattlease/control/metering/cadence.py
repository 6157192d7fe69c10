"""Which rounds take a sample of power.

Servers report once a second, so while power is level, five samples a second would weigh the same
readings five times. One near the middle of each second has them all.
"""

from math import floor

import numpy as np

from wattlease.control.arrays import NEVER, Floats
from wattlease.control.servers.snapshot import SiteSnapshot

FROM_S = 0.4
"""A second's own sample is the first this far into it. With five rounds a second, it is at 0.5."""
MOVED = 0.02
"""A scope whose power has changed by this share since the last sample is sampled at once."""


class SampleCadence:
    def __init__(self) -> None:
        self._second, self._power_w = -NEVER, np.zeros(1)
        self._asked_at = -NEVER

    def takes(self, snapshot: SiteSnapshot, anyway: bool) -> bool:
        """Whether to sample this snapshot. If so, it counts as sampled."""
        second = floor(snapshot.calendar_s - FROM_S)
        power_w: Floats = snapshot.inventory.by_scope(snapshot.estimate_w)
        moved = (np.abs(power_w - self._power_w) > MOVED * power_w).any()
        # Where rounds are this far apart, to skip one could leave a second with no sample.
        sparse, self._asked_at = snapshot.now - self._asked_at > 1 - FROM_S, snapshot.now
        if takes := bool(anyway or sparse or moved or second != self._second):
            self._second, self._power_w = second, power_w
        return takes
