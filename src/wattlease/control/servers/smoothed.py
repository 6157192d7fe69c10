"""The caps that keep large jobs' swings within the ramp limit, as a view has them."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.frozen import freeze


class SmoothedServers(NamedTuple):
    """One element for each server of a job that is smoothed, or swings by more than it declared."""

    servers: Ints
    token: Ints
    """The instance that the figures are of."""
    cap_w: Floats
    """The highest cap that it may have, even with no event."""
    trough_w: Floats
    """What its job draws at the bottom of its swing."""
    top_w: Floats
    """The most that its job has been seen to draw."""
    found: Mask
    """The trough has been seen. Otherwise it is only known to be no lower than `trough_w`."""

    def still_on(self, token: Ints) -> "SmoothedServers":
        """Without the servers whose instance has gone. `token` is by server, for them all."""
        if (same := token[self.servers] == self.token).all():
            return self
        return freeze(SmoothedServers._make(column[same] for column in self))

    def with_found(self, measured: Mask) -> Mask:
        """No agent sees a smoothed job uncapped, so it counts as measured once its trough is."""
        measured = measured.copy()
        measured[self.servers[self.found]] = True
        return measured


NONE_SMOOTHED = freeze(
    SmoothedServers._make(np.zeros(0, kind) for kind in (np.intp, np.uint32, *"fff", bool))
)
