"""How a job's speed follows its power under a cap, and learning that from jobs' own progress.

A *share* is a job's draw above idle, divided by what it wants above idle. Down to the knee, its
speed is `share ** slowdown`. Real GPUs lose speed faster under deeper caps, so below the knee a
second exponent takes over. Each is learned from the readings in its own range, so many shallow
events do not make a deep one's lesson fade. journal/deep-caps.md compares this with measured GPUs.
"""

from dataclasses import dataclass, replace
from math import log
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, sum_by
from wattlease.control.frozen import derived, freeze

KNEE = 0.45
LOG_KNEE = log(KNEE)
PRIOR_WEIGHT = 0.02
"""What was expected counts as much as one job seen at 87% of its power."""
MEMORY = 0.9
"""Each second's readings leave the earlier ones of their range this share of their weight."""
SLOWDOWN_RANGE = (0.01, 3.0)


class SpeedCurves(NamedTuple):
    slowdown: Floats
    deep_slowdown: Floats
    """The exponent below the knee. It is never the smaller of the two."""

    def of(self, rows: Ints) -> "SpeedCurves":
        return SpeedCurves(self.slowdown[rows], self.deep_slowdown[rows])

    @property
    def bend(self) -> bool:
        return bool((self.deep_slowdown > self.slowdown).any())

    def speed(self, share: Floats) -> Floats:
        return self._bent(share**self.slowdown, share)

    def speed_for_share(self, share: Floats) -> Floats:
        """Its speed divided by its share. With `exponent`, that makes the slope of its curve."""
        return self._bent(share ** (self.slowdown - 1), share)

    def exponent(self, share: Floats) -> Floats:
        return np.where(share < KNEE, self.deep_slowdown, self.slowdown)

    def _bent(self, straight: Floats, share: Floats) -> Floats:
        if not self.bend:
            return straight
        bent: Floats = np.minimum(share / KNEE, 1) ** (self.deep_slowdown - self.slowdown)
        return straight * bent

    def share(self, speed: Floats) -> Floats:
        """The share at which each has this speed."""
        slowdown, deep = (each.clip(SLOWDOWN_RANGE[0]) for each in self)
        share: Floats = speed ** (1 / slowdown)
        return np.maximum(share, KNEE * (share / KNEE) ** (slowdown / deep)) if self.bend else share


@dataclass(frozen=True, eq=False)
class SpeedFits:
    """Least squares on logarithms, with a column for each workload or job."""

    shallow: Floats
    """Two sums over the readings above the knee: of `x * x` and `x * y`, for share and speed."""
    deep: Floats
    """The same below it, and then those of `d * d`, `d * x` and `d * y`, for the depth under it."""

    @classmethod
    def none(cls, count: int) -> "SpeedFits":
        return freeze(cls(np.zeros((2, count)), np.zeros((5, count))))

    @derived
    def untried(self) -> Mask:
        return np.equal(self.shallow[0] + self.deep[0], 0)

    def rearranged(self, columns: Ints) -> "SpeedFits":
        """With these columns. -1 gives an empty one."""
        padded = (np.pad(sums, ((0, 0), (0, 1))) for sums in (self.shallow, self.deep))
        return freeze(SpeedFits(*(sums[:, columns] for sums in padded)))

    def after(self, column: Ints, share: Floats, speed: Floats) -> "SpeedFits":
        """With one second's readings, each of which counts in its `column`."""
        x, y, count, fits = np.log(share), np.log(speed), self.deep.shape[1], self
        depth = np.minimum(x - LOG_KNEE, 0)
        if (above := depth == 0).any():
            new = np.array([sum_by(column, each * above, count) for each in (x * x, x * y)])
            fits = replace(fits, shallow=MEMORY * self.shallow + new)
        if not above.all():
            products = x * x, x * y, depth * depth, depth * x, depth * y
            new = np.array([sum_by(column, each * ~above, count) for each in products])
            fits = replace(fits, deep=np.where(new[0] > 0, MEMORY, 1) * self.deep + new)
        return freeze(fits)

    def curves(self, expected: SpeedCurves) -> SpeedCurves:
        (squares, products), (deep_squares, deep_products, dd, dx, dy) = self.shallow, self.deep
        squares, products = squares + PRIOR_WEIGHT, products + PRIOR_WEIGHT * expected.slowdown
        slowdown, expected_bend = products / squares, expected.deep_slowdown - expected.slowdown
        bend = (dy - slowdown * dx + PRIOR_WEIGHT * expected_bend) / (dd + PRIOR_WEIGHT)
        # A job that bears deep caps better than expected has one exponent, from all its readings.
        slowdown = np.where(
            bend < 0, (products + deep_products) / (squares + deep_squares), slowdown
        )
        slowdown = slowdown.clip(*SLOWDOWN_RANGE)
        return freeze(SpeedCurves(slowdown, (slowdown + bend.clip(0)).clip(*SLOWDOWN_RANGE)))
