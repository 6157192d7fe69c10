"""Cover for more caps failing than their rated share.

A server's level already includes the mean cost of a failure. On a large site that is nearly the
whole of it. On a small one a single stuck cap is far more than the mean, so a sum needs this too.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from math import ceil, exp, sqrt
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.bounds.allowances import SIGMAS, chance_cover_w
from wattlease.control.bounds.sums import ScopeSums
from wattlease.control.frozen import derived
from wattlease.control.scopes import Scopes

COMMON = 0.01
"""A failure this likely is no rarity, though four deviations of it alone come to less than it."""
RARE = 1e-3
"""Cover in whole servers is for any number of failed caps that is likelier than this."""
MANY = 10.0
"""With this many failures expected, the deviations cover that by themselves."""


@dataclass(frozen=True, eq=False)
class CapRisk:
    """By server: what it would add if a cap failed, and how likely that is."""

    scopes: Scopes
    extra_w: Floats
    chance: Floats | float

    def among(self, servers: Mask) -> "CapRisk":
        return CapRisk(self.scopes, self.extra_w * servers, self.chance)

    def common(self, scope: int) -> Ints:
        """A scope's servers on which a failure is no rarity."""
        likely = (self.chance >= COMMON) & (self.extra_w > 0)
        return np.flatnonzero(likely & self.scopes.within(scope))

    @derived
    def expected_w(self) -> Floats:
        return self.extra_w * self.chance

    @derived
    def beyond_w(self) -> ScopeSums:
        """What a failure adds beyond the expected part, which the server's level has."""
        return ScopeSums(self.scopes, (self.extra_w - self.expected_w) * (self.chance > 0))

    @derived
    def variance(self) -> ScopeSums:
        return ScopeSums(self.scopes, self.beyond_w.values * self.expected_w)

    @derived
    def weighted_w(self) -> ScopeSums:
        """Divided by the variance, this is the size of a typical failure."""
        return ScopeSums(self.scopes, self.variance.values * self.beyond_w.values)


class RiskSums(NamedTuple):
    """A scope's totals of the three figures of `CapRisk` from which its cover is worked out."""

    beyond_w: float = 0.0
    variance: float = 0.0
    weighted_w: float = 0.0

    @classmethod
    def of(cls, risks: Sequence[CapRisk], scope: int) -> "RiskSums":
        return cls(
            sum(risk.beyond_w[scope] for risk in risks),
            sum(risk.variance[scope] for risk in risks),
            sum(risk.weighted_w[scope] for risk in risks),
        )

    def plus(self, extra_w: Floats, chance: float) -> "RiskSums":
        """With more servers, each of which adds `extra_w` if its cap fails."""
        beyond_w = extra_w * (1 - chance) * (chance > 0)
        variance = beyond_w * extra_w * chance
        more = beyond_w, variance, variance * beyond_w
        return RiskSums(*(was + float(x.sum()) for was, x in zip(self, more, strict=True)))

    @property
    def deviations_w(self) -> float:
        """Four standard deviations of the failures' sum."""
        return float(chance_cover_w(self.beyond_w, self.variance))

    @property
    def whole_failures_w(self) -> float:
        """The most failures of a typical size that are not rare."""
        if not self.variance:
            return 0.0
        one_w = self.weighted_w / self.variance
        return min(_most_failures(self.variance / one_w**2) * one_w, self.beyond_w)


def deviations_w(risks: Sequence[CapRisk], scope: int) -> float:
    """The commonest question, which needs only two of the sums."""
    plain_w = sum(risk.beyond_w[scope] for risk in risks)
    return RiskSums(plain_w, sum(risk.variance[scope] for risk in risks)).deviations_w


def likely_failures(mean: float) -> int:
    """The most failures that are not rare, where so many are expected."""
    return _most_failures(mean) if mean < MANY else ceil(mean + SIGMAS * sqrt(mean))


def _most_failures(mean: float) -> int:
    """The count that a Poisson variable only rarely passes."""
    count, chance = 0, exp(-mean)
    more = 1 - chance
    while more > RARE and mean < MANY:
        count += 1
        chance *= mean / count
        more -= chance
    return count
