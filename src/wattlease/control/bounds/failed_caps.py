"""Cover for more caps failing than their rated share.

A server's level already includes the mean cost of a failure. On a large site that is nearly the
whole of it. On a small one a single stuck cap is far more than the mean, so a sum needs this too.
"""

from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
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
MEAN_STEP = 1e-6
"""The precision of the expected numbers of failures at which one more must be covered."""


class FallibleCaps(NamedTuple):
    """Some caps that may fail: what each would add, and how likely that is."""

    extra_w: Floats
    chance: Floats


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

    def failures(self, scope: int) -> FallibleCaps:
        [servers] = ((self.expected_w > 0) & self.scopes.within(scope)).nonzero()
        chance = np.asarray(self.chance)
        chance = chance[servers] if chance.ndim else chance.repeat(len(servers))
        return FallibleCaps(self.extra_w[servers], chance)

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
    failures: tuple[FallibleCaps, ...] = ()
    """The caps themselves, unless `MANY` are expected to fail."""

    @classmethod
    def of(cls, risks: Sequence[CapRisk], scope: int) -> "RiskSums":
        sums = cls(
            sum(risk.beyond_w[scope] for risk in risks),
            sum(risk.variance[scope] for risk in risks),
            sum(risk.weighted_w[scope] for risk in risks),
        )
        if not sums._are_few:
            return sums
        return sums._replace(failures=tuple(risk.failures(scope) for risk in risks))

    def plus(self, extra_w: Floats, chance: float) -> "RiskSums":
        """With more servers, each of which adds `extra_w` if its cap fails."""
        beyond_w = extra_w * (1 - chance) * (chance > 0)
        variance = beyond_w * extra_w * chance
        return RiskSums(
            self.beyond_w + float(beyond_w.sum()),
            self.variance + float(variance.sum()),
            self.weighted_w + float((variance * beyond_w).sum()),
            (*self.failures, FallibleCaps(extra_w, np.full(len(extra_w), chance))),
        )

    @property
    def deviations_w(self) -> float:
        """Four standard deviations of the failures' sum."""
        return float(chance_cover_w(self.beyond_w, self.variance))

    @property
    def whole_failures_w(self) -> float:
        """The most failures that are not rare: of a typical size, or of their own if more."""
        if not self._are_few:
            return 0.0
        one_w = self.weighted_w / self.variance
        typical_w = _most_failures(self.variance / one_w**2) * one_w
        return min(max(typical_w, _largest_first_w(self.failures)), self.beyond_w)

    @property
    def _are_few(self) -> bool:
        """Whether some failures of a typical size are expected, but not `MANY`."""
        return self.variance > 0 and self.variance < MANY * (self.weighted_w / self.variance) ** 2


def deviations_w(risks: Sequence[CapRisk], scope: int) -> float:
    """The commonest question, which needs only two of the sums."""
    plain_w = sum(risk.beyond_w[scope] for risk in risks)
    return RiskSums(plain_w, sum(risk.variance[scope] for risk in risks)).deviations_w


def likely_failures(mean: float) -> int:
    """The most failures that are not rare, where so many are expected."""
    return _most_failures(mean) if mean < MANY else ceil(mean + SIGMAS * sqrt(mean))


def likely_failures_w(extra_w: Floats, chance: Floats) -> float:
    """What the failures that are not rare add beyond their mean, unless `MANY` are expected."""
    return _largest_first_w([FallibleCaps(extra_w, chance)]) if chance.sum() < MANY else 0.0


def _largest_first_w(failures: Sequence[FallibleCaps]) -> float:
    """Cover, for each size, for as many failures of at least that size as are not rare.

    Going down from the largest, a cap is counted whenever the chances so far call for one more.
    """
    extra_w, chance = (np.concatenate(each, dtype=float) for each in zip(*failures, strict=True))
    if chance.sum() < RARE:
        return 0.0
    order = (-extra_w).argsort(kind="stable")
    means = chance[order].cumsum()
    order = order[means < MANY]
    ranks = means.searchsorted(_least_means())
    earlier = np.arange(len(ranks))
    ranks = np.maximum.accumulate(ranks - earlier) + earlier  # No cap fails twice.
    counted = order[ranks[ranks < len(order)]]
    return float(extra_w[counted].sum() - (extra_w[order] * chance[order]).sum())


@cache
def _least_means() -> Floats:
    """How many failures must be expected for one not to be rare, for two, and so on."""
    steps = range(round(MANY / MEAN_STEP))

    def most(step: int) -> int:
        return _most_failures(step * MEAN_STEP)

    counts = range(1, most(steps[-1]) + 1)
    return MEAN_STEP * np.array([bisect_left(steps, count, key=most) for count in counts])


def _most_failures(mean: float) -> int:
    """The count that a Poisson variable only rarely passes."""
    count, chance = 0, exp(-mean)
    more = 1 - chance
    while more > RARE and mean < MANY:
        count += 1
        chance *= mean / count
        more -= chance
    return count
