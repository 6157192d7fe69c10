"""The time that each server gets on top of its lease, to ride through or to wait its turn."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Mask
from wattlease.control.frozen import freeze
from wattlease.control.servers.ceilings import Ceilings
from wattlease.model.timing import LONG_AGO, LeaseTime


class Graces(NamedTuple):
    """By server. The first two are `Path.hold_s` and `Path.slope_s`."""

    extra_s: Floats
    taper_s: Floats
    former_until: Floats
    """The latest time that an earlier grace of ours reaches, counted from when it was replaced."""
    longest_s: float
    held_s: Floats
    """For estimates: the grace of the last lease that it is known to have had."""
    ceilings: Ceilings | None
    """On earlier leaders' graces. With none, any server may have been given the longest."""
    since: LeaseTime
    """When this leader took over."""
    chosen: bool = False
    """Until this leader has chosen any, it sends none, and servers keep the leases they have."""

    @classmethod
    def inherited(
        cls, count: int, longest_s: float, ceilings: Ceilings | None, now: LeaseTime
    ) -> "Graces":
        none_s, never = freeze(np.zeros(count)), freeze(np.full(count, LONG_AGO))
        return cls(none_s, none_s, never, longest_s, none_s, ceilings, now)

    def inherited_until(self, renewed_by: Floats) -> Floats:
        """The latest time that an earlier leader's grace reaches."""
        if (ceilings := self.ceilings) is None:
            return np.minimum(renewed_by, self.since) + self.longest_s
        return np.minimum(renewed_by + ceilings.unheard_s, self.since) + ceilings.grace_s

    def replaced_by(self, new: "Graces", now: LeaseTime) -> "Graces":
        """A server may never hear of a shorter grace, so each lease still counts to its end."""
        if new.extra_s.max(initial=0) > self.longest_s:
            raise ValueError("a grace is longer than the log allows")
        until = np.maximum(
            self.former_until, np.where(new.extra_s < self.extra_s, now + self.extra_s, 0)
        )
        return freeze(new._replace(former_until=until, chosen=True))

    def put_off(self, renewed_by: Floats, ours: Mask) -> Floats:
        """From when a lease with no grace would count, to end as late as these servers' can.

        Those that are `ours` have no earlier leader's grace left.
        """
        known = np.maximum(renewed_by + self.extra_s, self.former_until)
        known = np.where(ours, known, np.maximum(known, self.inherited_until(renewed_by)))
        return np.minimum(known, renewed_by + self.longest_s)
