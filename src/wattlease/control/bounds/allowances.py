"""Every allowance for chance that turns servers' bounds into a bound on their sum."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, sum_by
from wattlease.control.servers.inventory import Inventory
from wattlease.control.units import Units
from wattlease.model.timing import Ratings

SIGMAS = 4.0
"""Random effects are covered to this many standard deviations, or by their plain sum if less."""
METER_SIGMAS = 3.0
AVERAGED_READINGS = 9
"""A server's level rests on about this many readings, which thins its meter's noise."""
OVERHEAD_ERROR = 0.01
"""The overhead is a difference of two large readings, so it is off by this share of the load."""
COMMON = 0.01
"""A failure this likely is no rarity, though four deviations of it alone come to less than it."""
RARE = 1e-3
"""A floor covers any number of failed caps that is likelier than this."""
MANY = 10.0
"""With this many failures expected, the deviations do that by themselves."""


class Risks(NamedTuple):
    """Caps that may fail: one element for each, with what it would add and how likely that is."""

    servers: Ints
    extra_w: Floats
    chance: Floats

    @classmethod
    def none(cls) -> "Risks":
        return cls(np.zeros(0, np.intp), np.zeros(0), np.zeros(0))

    @classmethod
    def of(cls, extra_w: Floats, chance: float) -> "Risks":
        """From one element a server."""
        servers = np.flatnonzero(extra_w > 0)
        return cls(servers, extra_w[servers], np.full(len(servers), chance))

    @property
    def expected_w(self) -> Floats:
        return self.extra_w * self.chance

    def beside(self, other: "Risks") -> "Risks":
        return Risks(
            np.append(self.servers, other.servers),
            np.append(self.extra_w, other.extra_w),
            np.append(self.chance, other.chance),
        )

    def among(self, chosen: Mask) -> "Risks":
        kept = chosen[self.servers]
        return Risks(self.servers[kept], self.extra_w[kept], self.chance[kept])

    def margin_w(self, inside: Mask) -> float:
        """Cover for more of them failing than their rated share, which matters on a small site."""
        return float(chance_cover_w(*(each.sum() for each in self.among(inside)._moments())))

    def promised_margin_w(self, inside: Mask) -> float:
        """The same in whole servers, since past a floor nothing is left to make up for one more."""
        beyond_w, variance = self.among(inside)._moments()
        if not (total := float(variance.sum())):
            return 0.0
        one_w, plain_w = float((variance * beyond_w).sum()) / total, float(beyond_w.sum())
        whole_w = min(_most_failures(total / one_w**2) * one_w, plain_w)
        return max(self.margin_w(inside), whole_w)

    def one_common_w(self, inside: Mask, in_slice_w: Floats) -> float:
        """The most that one cap that commonly fails would add, at the top of a slice too."""
        common = inside[self.servers] & (self.chance >= COMMON)
        most_w = np.maximum(self.extra_w, in_slice_w[self.servers] * (self.extra_w > 0))
        return float((most_w - self.expected_w)[common].max(initial=0))

    def margins_w(self, inventory: Inventory) -> Floats:
        """The same for each hall, and then for the site."""
        hall = inventory.hall[self.servers]
        sums = (sum_by(hall, each, inventory.halls) for each in self._moments())
        return chance_cover_w(*(np.append(each, each.sum()) for each in sums))

    def _moments(self) -> tuple[Floats, Floats]:
        beyond_w = self.extra_w * (1 - self.chance.astype(np.float64))
        return beyond_w * (self.chance > 0), beyond_w * self.expected_w


def chance_cover_w(plain_w: Floats, variance: Floats) -> Floats:
    """Cover for independent random rises: by their variance, but no more than all at once."""
    return np.minimum(plain_w, SIGMAS * np.sqrt(variance))


def _most_failures(mean: float) -> int:
    """The count that a Poisson variable only rarely passes."""
    count, chance = 0, float(np.exp(-mean))
    more = 1 - chance
    while more > RARE and mean < MANY:
        count += 1
        chance *= mean / count
        more -= chance
    return count


def swing_margin_w(swings_w: Floats) -> float:
    """Cover for jobs that swing by these amounts, each in its own phase."""
    return min(float(swings_w.sum()), SIGMAS * float(np.sqrt((swings_w * swings_w).sum())))


def swing_margins_w(swing_w: Floats, units: Units) -> Floats:
    """The same for each hall, and then for the site, from each server's swing."""
    swings_w, hall = units.sum_in_halls(swing_w)
    sums = (sum_by(hall, each, units.scopes.halls) for each in (swings_w, swings_w * swings_w))
    whole_w = swings_w if units.parts is units else units.sum(swing_w)
    return np.append(chance_cover_w(*sums), swing_margin_w(whole_w))


def meter_deviation(ratings: Ratings, readings: int = AVERAGED_READINGS) -> float:
    """Of one meter's error, as a share of what it reads. Its bias is uniform."""
    return float(np.sqrt(ratings.meter_bias**2 / 3 + ratings.meter_noise**2 / readings))


def meter_margin_w(ratings: Ratings, level_w: Floats) -> float:
    size_w = np.sqrt((level_w * level_w).sum(dtype=np.float64))
    return float(METER_SIGMAS * meter_deviation(ratings) * size_w)


def overhead_margin_w(fallen_w: float) -> float:
    """Cover for an overhead that was measured when the servers drew this much more."""
    return OVERHEAD_ERROR * max(fallen_w, 0.0)
