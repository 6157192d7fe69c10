"""The claims of the starts that another scheduler has been granted.

It may begin such a job at any moment of the grant's life, so the job has room in every window until
then. That would let in only a second's worth of jobs every ten seconds. So a claim ends early once
the meters show that much new load on servers that were free. Nothing says which grant that load
belongs to. It is set against the oldest, which leaves the claims that last longest.
"""

from collections import deque
from dataclasses import replace

import numpy as np

from wattlease.control.arrays import Mask
from wattlease.control.ramp.book import RampBook
from wattlease.control.ramp.claims import Cause, Course, RiseClaims
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.memory import GRANTED_S
from wattlease.model.api import GRANT_LIFE_S
from wattlease.model.timing import LeaseTime

VIEW_AGE_S = 0.5
"""A grant is timed by the last view, which may be a round old."""


class StartClaims:
    def __init__(self, book: RampBook, servers: int) -> None:
        self._book = book
        self._unseen: deque[RiseClaims] = deque()
        """The part of each claim that no meter has shown yet, oldest first."""
        self._watched = np.zeros(servers, bool)
        """It has been free while a claim was open, and has had no order to stop or wait since."""
        self._shown_w = np.zeros(servers, np.float32)
        """What has been set against claims for each. Load that comes and goes counts only once."""

    def claim(self, rise_w: float, snapshot: SiteSnapshot) -> bool:
        """Whether a start of this size has room in the ramp. If so, it is booked."""
        claims = _as_claims(rise_w, snapshot.now)
        if not self._book.grant(claims, snapshot.now):
            return False
        if not self._unseen:
            self._watched, self._shown_w[:] = _free(snapshot), 0
        self._unseen.append(claims)
        return True

    def inherit(self, rise_w: float, granted_at: LeaseTime) -> None:
        """Book a start that an earlier leader granted. Nothing shows whether it has come."""
        if self._book.since < granted_at + GRANTED_S:
            self._unseen.append(_as_claims(rise_w, min(granted_at, self._book.since)))
            self._book.enter(self._unseen[-1])

    def watch(self, snapshot: SiteSnapshot) -> None:
        """End as much of the claims as the meters have newly shown."""
        unseen, now = self._unseen, snapshot.now
        new_w = self._newly_shown_w(snapshot) if unseen else 0.0
        while unseen and new_w > 0:
            oldest = unseen.popleft()
            if (claimed_w := float(oldest.watts.sum())) > new_w:
                unseen.appendleft(replace(oldest, watts=oldest.watts * (1 - new_w / claimed_w)))
                oldest = replace(oldest, watts=oldest.watts * (new_w / claimed_w))
            self._book.narrow(oldest, np.array([now]))
            new_w -= claimed_w
        while unseen and unseen[0].earliest + GRANTED_S < now:
            unseen.popleft()

    def _newly_shown_w(self, snapshot: SiteSnapshot) -> float:
        """A start claims its draw under the lowest cap, so no server counts for more."""
        inventory = snapshot.inventory
        # Our own launches and resumes have claims of their own, and wait for them with `run` off.
        self._watched = _free(snapshot) | (self._watched & (snapshot.run | ~snapshot.has_job))
        at = np.flatnonzero(self._watched & (snapshot.hot | snapshot.has_job))
        draw_w = snapshot.envelope.server_table.readings["draw_w"][at]
        shown_w = np.minimum(draw_w, inventory.min_cap_w[at]) - inventory.idle_w[at]
        more_w = np.maximum(shown_w - self._shown_w[at], 0)
        self._shown_w[at] += more_w
        return float(more_w.sum())


def _free(snapshot: SiteSnapshot) -> Mask:
    return snapshot.responsive & ~snapshot.has_job & ~snapshot.hot


def _as_claims(rise_w: float, granted_at: LeaseTime) -> RiseClaims:
    times = granted_at, granted_at + GRANT_LIFE_S + VIEW_AGE_S
    each_w = np.array([rise_w])
    return RiseClaims.steps(Cause.OTHER_SCHEDULER, each_w, *times, course=Course.UNORDERED_STEP)
