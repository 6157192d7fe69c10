"""Every allowance for chance that turns servers' bounds into a bound on their sum."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, pick, sum_by
from wattlease.control.fleet.inventory import Inventory
from wattlease.model.timing import Ratings

SIGMAS = 4.0
"""Random effects are covered to this many standard deviations, or by their plain sum if less."""
METER_SIGMAS = 3.0
AVERAGED_READINGS = 9
"""A server's level rests on about this many readings, which thins its meter's noise."""
OVERHEAD_ERROR = 0.01
"""The overhead is a difference of two large readings, so it is off by this share of the load."""
COMMON = 0.01
"""Failures that are this likely come in twos and threes more often than a normal curve says."""
SKEW = (SIGMAS**2 - 1) / 6
"""Cornish and Fisher's term for that: so many more failures, whatever the size of the site."""


class Risks(NamedTuple):
    """Caps that may fail: one element for each, with what it would add and how likely that is."""

    servers: Ints
    extra_w: Floats
    chance: Floats
    top_w: Floats
    """What it would add at its worst instant. A swing or a slice takes that over its mean."""

    @classmethod
    def none(cls) -> "Risks":
        return cls(np.zeros(0, np.intp), np.zeros(0), np.zeros(0), np.zeros(0))

    @classmethod
    def of(cls, extra_w: Floats, chance: float, top_w: Floats) -> "Risks":
        """From one element a server."""
        servers = np.flatnonzero(extra_w > 0)
        chances = np.full(len(servers), chance)
        return cls(servers, pick(extra_w, servers), chances, pick(top_w, servers))

    @property
    def expected_w(self) -> Floats:
        return self.extra_w * self.chance

    def beside(self, other: "Risks") -> "Risks":
        if not len(other.servers):
            return self
        return Risks(*(np.append(*both) for both in zip(self, other, strict=True)))

    def among(self, chosen: Mask) -> "Risks":
        if chosen.all():
            return self
        kept = np.flatnonzero(pick(chosen, self.servers))
        return Risks(*(pick(each, kept) for each in self))

    def margin_w(self, inside: Mask) -> float:
        """Cover for more of them failing than their rated share, which matters on a small site."""
        moments = self.among(inside)._moments()
        return float(_failures_w(moments[0].max(initial=0), *(each.sum() for each in moments)))

    def margins_w(self, inventory: Inventory) -> Floats:
        """The same for each hall, and then for the site."""
        hall, moments = inventory.hall[self.servers], self._moments()
        one_w = np.zeros(inventory.halls)
        np.maximum.at(one_w, hall, moments[0])
        sums = (sum_by(hall, each, inventory.halls) for each in moments)
        return _failures_w(np.append(one_w, one_w.max()), *(np.append(x, x.sum()) for x in sums))

    def _moments(self) -> tuple[Floats, Floats, Floats]:
        """The most that each can be over its expected draw, and its second and third moments."""
        expected_w = self.expected_w.astype(np.float64, copy=False)
        beyond_w = (self.top_w - expected_w) * (expected_w > 0)
        variance = beyond_w * expected_w
        return beyond_w, variance, variance * beyond_w * (self.chance >= COMMON)


def _failures_w(one_w: Floats, plain_w: Floats, variance: Floats, third: Floats) -> Floats:
    """The third moment over the variance is the size of a failure, the large ones counting most."""
    skewed_w = SKEW * third / np.maximum(variance, 1e-9)
    return np.clip(SIGMAS * np.sqrt(variance) + skewed_w, one_w, plain_w)


def swing_margin_w(swings_w: Floats) -> float:
    """Cover for jobs that swing by these amounts, each in its own phase."""
    return min(float(swings_w.sum()), SIGMAS * float(np.sqrt((swings_w * swings_w).sum())))


def swing_margins_w(swings_w: Floats, hall: Ints, halls: int) -> Floats:
    """The same for each hall, and then for the site."""
    sums = (sum_by(hall, each, halls) for each in (swings_w, swings_w * swings_w))
    plain_w, variance = (np.append(each, each.sum()) for each in sums)
    return np.minimum(plain_w, SIGMAS * np.sqrt(variance))


def meter_deviation(ratings: Ratings, readings: int = AVERAGED_READINGS) -> float:
    """Of one meter's error, as a share of what it reads. Its bias is uniform."""
    return float(np.sqrt(ratings.meter_bias**2 / 3 + ratings.meter_noise**2 / readings))


def meter_margin_w(ratings: Ratings, level_w: Floats) -> float:
    size_w = np.sqrt((level_w * level_w).sum(dtype=np.float64))
    return float(METER_SIGMAS * meter_deviation(ratings) * size_w)


def overhead_margin_w(fallen_w: float) -> float:
    """Cover for an overhead that was measured when the servers drew this much more."""
    return OVERHEAD_ERROR * max(fallen_w, 0.0)
