"""What jobs' own swings add up to in a second, which the ramp must always leave room for."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats


class Swings(NamedTuple):
    """The steps that jobs take by themselves. Each field is a number, or has one for each claim."""

    total_w: Floats | float = 0.0
    widest_w: Floats | float = 0.0
    variance: Floats | float = 0.0
    """Of the rise that they make together in one second, in watts squared."""

    @classmethod
    def of(cls, steps_w: Floats, period_s: Floats) -> "Swings":
        variance = (steps_w * steps_w * chance_of_a_step(period_s)).sum()
        return cls(float(steps_w.sum()), float(steps_w.max(initial=0)), float(variance))

    @property
    def wild_w(self) -> Floats:
        """What they often add in a second. A slow swing has little variance, yet comes at once."""
        return np.minimum(np.maximum(self.widest_w, 2 * np.sqrt(self.variance)), self.total_w)

    @property
    def wildest_w(self) -> Floats:
        """The most that they add in a second: four deviations, or the widest step and two."""
        return np.minimum(self.wild_w + 2 * np.sqrt(self.variance), self.total_w)


def chance_of_a_step(period_s: Floats) -> Floats:
    """In any one second. A job steps twice in each period."""
    return np.minimum(2 / period_s, 1)
