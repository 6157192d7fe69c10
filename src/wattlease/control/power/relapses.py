"""Frozen jobs that were resumed under a limit, and soon had to be paused again.

At a target that only just has room for one, the meters' noise would have it do so over and over.
"""

from dataclasses import replace

import numpy as np

from wattlease.control.arrays import LONG_AGO, Ints, Mask
from wattlease.control.plan.raises import Raises
from wattlease.control.servers.snapshot import SiteSnapshot

SOON_S = 30.0
WARY_S = 60.0
MORE_ROOM = 1.25
"""For `WARY_S`, such a job is resumed only with room for this many times its rise."""


class Relapses:
    def __init__(self, servers: int) -> None:
        self._resumed_at, self._relapsed_at = np.full((2, servers), LONG_AGO)

    def note_raises(self, servers: Ints, snapshot: SiteSnapshot) -> None:
        frozen = ~snapshot.run[servers] & (snapshot.draws.duty[servers] == 0)
        self._resumed_at[servers[frozen]] = snapshot.now

    def note_pauses(self, paused: Mask, snapshot: SiteSnapshot) -> None:
        self._relapsed_at[paused & (self._resumed_at > snapshot.now - SOON_S)] = snapshot.now

    def wary(self, raises: Raises, snapshot: SiteSnapshot, first: Mask) -> Raises:
        """A job that comes `first` has a promise waiting for it."""
        at = raises.servers
        lately = (self._relapsed_at[at] > snapshot.now - WARY_S) & ~snapshot.run[at] & ~first[at]
        return replace(raises, level_w=np.where(lately, raises.level_w * MORE_ROOM, raises.level_w))
