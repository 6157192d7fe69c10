"""Telling a *sag*, in which the whole load falls for under a second, from a change in the jobs.

A dip in the voltage does that. It says nothing of what jobs want, so nothing may be learned from
its readings. They still count for bounds, verdicts and the ramp, which go by what was drawn.
"""

import numpy as np

from wattlease.control.arrays import LONG_AGO
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import DIPPING, Phase
from wattlease.model.seconds import READING_AGE_S

SHOWN_S = 2.5
"""Each server reports once a second, so a second's sag is gone from the readings by then."""
RARE_S = 30.0
"""A fall that comes again sooner than this is how the jobs behave."""
UNDER = 0.85
"""Of a job's trough under its order. No meter's error takes a reading so low."""
LEAST_SHARE, LEAST_SERVERS = 0.05, 3
"""So many of the running servers must read low, and not all in one job."""
SAMPLED = 500


class Sags:
    def __init__(self) -> None:
        self._began_at = self._low_at = LONG_AGO
        self.may_be_one = False
        """Readings have just fallen, and it is too soon to tell."""

    def watch(self, view: SiteSnapshot) -> float | None:
        """If readings have just shown a sag to be over: how long ago it may have begun."""
        was, low = self.may_be_one, _many_read_low(view)
        if low and view.now > self._low_at + RARE_S:
            self._began_at = view.now
        self._low_at = view.now if low else self._low_at
        shown_s = view.now - self._began_at
        self.may_be_one = low and shown_s < SHOWN_S
        return shown_s + READING_AGE_S if was and not low and shown_s < SHOWN_S else None


def _many_read_low(view: SiteSnapshot) -> bool:
    at = np.arange(0, view.inventory.count, 1 + view.inventory.count // SAMPLED)
    steady = view.measured[at] & view.verified[at] & view.envelope.metered[at] & view.run[at]
    at = at[steady & (view.phase[at] == Phase.RUNNING.value) & (view.flags[at] & DIPPING == 0)]
    draws, cap_w = view.likely[at], np.minimum(view.cap_w[at], view.envelope.standing.cap_w[at])
    low = at[view.estimate_w[at] < UNDER * (draws.running_w(cap_w) - draws.swing_w(cap_w))]
    many = len(low) >= max(LEAST_SHARE * len(at), LEAST_SERVERS)
    return many and bool(np.ptp(view.units.row[low]))
