"""The silent servers whose swings are held down by the caps that they have set themselves."""

from math import ceil, sqrt

import numpy as np

from wattlease.control.arrays import Ints
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.draws import failed_cap_chance

MOST_SUSPECTS = 3
"""This many of them are always taken to have failed caps."""
STUCK_SIGMAS = 3.0


def surely_capped(snapshot: SiteSnapshot) -> Ints:
    """Those whose leases have lapsed, less as many of the widest as may have failed caps.

    A new leader has read none of them, so it goes by what other servers show of their workloads.
    """
    ratings, profiles, at = snapshot.ratings, snapshot.profiles, np.flatnonzero(snapshot.silent)
    if len(at) <= MOST_SUSPECTS:
        return at[:0]
    shown = (profiles.busy_w != profiles.declared_w)[snapshot.allocations.workload[at]]
    lapsed = snapshot.lapse_at[at] + ratings.cap_settle_s < snapshot.now
    at = at[lapsed & (shown | snapshot.measured[at]) & ~snapshot.draws.capless[at]]
    expected = len(at) * float(failed_cap_chance(ratings, 0.0))
    failed = max(ceil(expected + STUCK_SIGMAS * sqrt(expected)), MOST_SUSPECTS)
    return at[np.argsort(-snapshot.step_w[at], kind="stable")[failed:]]
