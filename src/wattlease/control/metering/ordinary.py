"""When a standing limit has held a hall down for so long that its baseline must move on.

A baseline leaves out the seconds in which a limit takes power. Under a limit that binds for months,
it would be of jobs that are long gone. So after a while those seconds count, as the hall's ordinary
state. A drop then counts from power that the grid's own meter has shown.
"""

import numpy as np

from wattlease.control.arrays import Mask
from wattlease.control.limits import REACHED, Limit
from wattlease.control.metering.history import History
from wattlease.control.power.commitments import Commitments
from wattlease.control.scopes import WHOLE_SITE, Scopes
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

STALE_S = 1800.0
"""The oldest that a standing limit by itself can make a baseline."""
RELEASED_S = 60.0
"""Once the limit has taken nothing for this long, its next spell holds the hall again."""


class OrdinaryHalls:
    def __init__(
        self, scopes: Scopes, history: History, commitments: Commitments, now: LeaseTime
    ) -> None:
        self._scopes = scopes
        self._history, self._commitments = history, commitments
        self._lowered_at = np.full(len(history.held), now)
        # A new leader cannot tell, and a baseline that is too low only makes the site give more.
        self.halls = self._long_under_a_limit(now)

    def follow(self, snapshot: SiteSnapshot, lowered: Mask) -> None:
        """Some limit is now taking power from the halls that are `lowered`."""
        now, free = snapshot.now, self._history.free
        self._lowered_at[lowered] = now
        stale = [spans.last_s < snapshot.calendar_s - STALE_S for spans in free[: len(lowered)]]
        lasting = (self.halls | stale) & (now < self._lowered_at + RELEASED_S)
        self.halls = lasting & self._long_under_a_limit(now)

    def at_their_limits(self, snapshot: SiteSnapshot) -> Mask:
        """While a limit keeps moving, raises never end. So this shows that a recovery is over."""
        standing = (x for x in self._commitments.begun(snapshot.now) if x.moving)
        return self.halls & covered([x for x in standing if _is_reached(x, snapshot)], self._scopes)

    def bound_unseen(self, snapshot: SiteSnapshot) -> Mask:
        """The held halls that a standing limit would still hold down, if no lease had lapsed.

        Within the usual fault budget, too few lapse to do a limit's work.
        """
        inventory, load_w = snapshot.inventory, self._history.load_w
        if np.count_nonzero(snapshot.silent) <= inventory.few:
            return np.zeros_like(self.halls)
        binding = [
            x
            for x in self._commitments.begun(snapshot.now)
            if x.moving
            and (not self._scopes.is_recorded(x.scope) or _reaches(load_w[x.scope], x, snapshot))
        ]
        lapsing = self._scopes.halls_with(snapshot.silent)
        return covered(binding, self._scopes) & self._history.held & lapsing & ~self.halls

    def _long_under_a_limit(self, now: LeaseTime) -> Mask:
        bands = self._commitments.moving.bands
        return covered([x.limit for x in bands if x.periods[0][0] < now - STALE_S], self._scopes)


def covered(limits: list[Limit], scopes: Scopes) -> Mask:
    """The halls to which any of these limits applies."""
    halls = scopes.halls_of({limit.scope for limit in limits})
    return np.array([hall in halls for hall in range(scopes.halls)])


def _is_reached(limit: Limit, snapshot: SiteSnapshot) -> bool:
    return _reaches(snapshot.inventory.total(snapshot.estimate_w, limit.scope), limit, snapshot)


def _reaches(power_w: float, limit: Limit, snapshot: SiteSnapshot) -> bool:
    """`power_w` is of its scope's servers."""
    return power_w + snapshot.overhead_w * (limit.scope == WHOLE_SITE) >= REACHED * limit.target_w
