"""How far each sliced server's phase has been shifted from the one that it was placed with.

A shift lasts until the job is resumed, and for a while the job runs in its former slices too. Every
report tells of both, so a new leader needs a record only for silent servers: see `ceilings.py`.
"""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask
from wattlease.control.frozen import unshare
from wattlease.model.slices import PERIOD_S
from wattlease.model.tasks import Shifted
from wattlease.model.timing import LeaseTime, Timing

LAST_SLICE_S = PERIOD_S
"""The draw of a job's last former slice has died away within this."""


class Shifts:
    def __init__(self, servers: int, timing: Timing) -> None:
        self._timing = timing
        self._told_s, self._ordered_s, self.former_s = np.zeros((3, servers), np.float32)
        self._told_at, self._ordered_at, self._former_until = np.full((3, servers), LONG_AGO)
        self._told_any = False
        self._until = LONG_AGO
        """After this there are no former slices, and no order awaits its answer."""

    def hear(self, server: int, reply: Shifted, heard: LeaseTime) -> None:
        """`heard` is the time of the server's newest report."""
        unshare(self, "_told_s", "_told_at")
        self._told_s[server], self._told_at[server] = reply.shift_s, heard
        self._told_any = True
        # Another leader ordered it, or a resume has sent the job back to where it came from.
        is_news = self._former_until[server] < heard or self.former_s[server] == reply.shift_s
        if reply.former_for_s and is_news:
            unshare(self, "former_s", "_former_until")
            until = heard + reply.former_for_s + LAST_SLICE_S
            self.former_s[server], self._former_until[server] = reply.former_s, until
            self._until = max(self._until, until)

    def order(self, servers: Ints, from_s: Floats, to_s: Floats, both_s: float, now: float) -> None:
        """`both_s` is for how long a job that takes this order runs in both slices."""
        unshare(self, "former_s", "_ordered_s", "_ordered_at", "_former_until")
        self.former_s[servers], self._ordered_s[servers] = from_s, to_s
        self._ordered_at[servers] = now
        self._former_until[servers] = until = now + self._timing.reach_s + both_s
        self._until = max(self._until, until)

    def shift_s(self, heard: Floats, now: LeaseTime) -> Floats:
        """By server, once the orders already given have landed."""
        if self._until == LONG_AGO and not self._told_any:
            return self._ordered_s
        told_s = self._told_s * (self._told_at >= heard)
        if now >= self._until:
            return told_s
        return np.where(now < self._ordered_at + self._timing.reach_s, self._ordered_s, told_s)

    def unconfirmed(self, now: LeaseTime) -> bool:
        if now >= self._until:
            return False
        awaited = now < self._ordered_at + self._timing.reach_s
        return bool((awaited & (self._told_s != self._ordered_s)).any())

    def under_way(self, heard: Floats) -> Mask:
        """The servers that have not reported since their last shift would have been over."""
        return np.greater(self._former_until, heard)

    def tripled_by_a_resume(self, now: LeaseTime) -> Mask | None:
        """The servers that run in two phases, of which neither is the one that a resume restores.

        Paused again at once, such a job would have three slices, and its reports name only two.
        """
        return None if (doubled := self.doubled(now)) is None else doubled & (self.former_s != 0)

    def doubled(self, now: LeaseTime) -> Mask | None:
        """The servers that may still run in their former slices. None if there are none."""
        return None if now >= self._until else self._former_until > now
