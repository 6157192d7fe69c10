"""Bringing smoothed jobs down to their caps at the pace that `ramp_mw_per_min` allows."""

from collections.abc import Callable

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, NEVER, Floats, excess
from wattlease.control.servers.smoothed import SmoothedServers
from wattlease.control.servers.snapshot import SiteSnapshot

STEP_S = 2.0
"""By then the last step has been ordered, so the room that is left allows for it."""


class SinkingCaps:
    def __init__(self, room_w: Callable[[], float]) -> None:
        """`room_w` says how far the site may fall now."""
        self._room_w, self._sunk_at = room_w, LONG_AGO
        self._last_w: Floats | None = None
        """By server: the cap that it was last given."""

    def paced(self, wanted: SmoothedServers, snapshot: SiteSnapshot) -> SmoothedServers:
        """The same, with each cap only as far down toward its own as there has been room for."""
        at, site = wanted.servers, snapshot.inventory.site
        if not (len(at) and ramp_limit.has_minute_limit(site)):
            self._last_w = None
            return wanted
        top_w = np.maximum(snapshot.likely.high_w[at], wanted.top_w)
        from_w = np.minimum(snapshot.cap_w[at], top_w)
        if self._last_w is not None:
            from_w = np.minimum(from_w, self._last_w[at])
        cap_w = np.maximum(from_w, wanted.cap_w)
        if snapshot.now >= self._sunk_at + STEP_S and (above := cap_w > wanted.cap_w).any():
            self._sunk_at, end_w = snapshot.now, wanted.cap_w[above]
            draws, running = snapshot.likely[at[above]], snapshot.run[at[above]]
            fall_w = excess(draws.running_w(cap_w[above]) - draws.running_w(end_w)) * running
            step_w = min(self._room_w(), ramp_limit.usual_move_w(site))
            share = min(step_w / max(float(fall_w.sum()), 1.0), 1.0)
            cap_w[above] = np.floor(cap_w[above] - share * (cap_w[above] - end_w))
        self._last_w = np.full(snapshot.inventory.count, NEVER, np.float32)
        self._last_w[at] = cap_w
        return wanted._replace(cap_w=cap_w)
