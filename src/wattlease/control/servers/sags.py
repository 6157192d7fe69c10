"""Telling a *sag*, in which the whole load falls for under a second, from a change in the jobs.

A dip in the voltage does that. It says nothing of what jobs want, so nothing may be learned from
its readings. They still count for bounds, verdicts and the ramp, which go by what was drawn.
"""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import DIPPING, Phase
from wattlease.model.seconds import READING_AGE_S

SHOWN_S = 2.5
"""Each server reports once a second, so a second's sag is gone from the readings by then."""
RARE_S = 30.0
"""A fall that comes again sooner than this is how the jobs behave."""
UNDER = 0.85
"""Of a job's trough under its order, and of its last reading. No meter errs by so much."""
LEAST_SHARE, LEAST_SERVERS = 0.05, 3
"""So many of the running servers must read low, and not all in one job."""
SAMPLED = 500


class Sags:
    def __init__(self, servers: int) -> None:
        self._at = np.arange(0, servers, 1 + servers // SAMPLED)
        self._usual_w: Floats = np.zeros(len(self._at))
        """What each drew before it read low. One that has yet to follow a raise has not fallen."""
        self._began_at = self._low_at = LONG_AGO
        self.may_be_one = False
        """Readings have just fallen, and it is too soon to tell."""

    def watch(self, view: SiteSnapshot) -> float | None:
        """If readings have just shown a sag to be over: how long ago it may have begun."""
        was, low = self.may_be_one, self._many_have_fallen(view)
        if low and view.now > self._low_at + RARE_S:
            self._began_at = view.now
        self._low_at = view.now if low else self._low_at
        shown_s = view.now - self._began_at
        self.may_be_one = low and shown_s < SHOWN_S
        return shown_s + READING_AGE_S if was and not low and shown_s < SHOWN_S else None

    def _many_have_fallen(self, view: SiteSnapshot) -> bool:
        at, draw_w = self._at, view.estimate_w[self._at]
        steady = view.measured[at] & view.verified[at] & view.envelope.metered[at] & view.run[at]
        steady &= (view.phase[at] == Phase.RUNNING.value) & (view.flags[at] & DIPPING == 0)
        draws, cap_w = view.likely[at], np.minimum(view.cap_w[at], view.envelope.standing.cap_w[at])
        trough_w = draws.running_w(cap_w) - draws.swing_w(cap_w)
        low = steady & (draw_w < UNDER * np.minimum(trough_w, self._usual_w))
        self._usual_w = np.where(low, self._usual_w, draw_w * steady)
        many = low.sum() >= max(LEAST_SHARE * steady.sum(), LEAST_SERVERS)
        return bool(many and np.ptp(view.units.row[at[low]]))
