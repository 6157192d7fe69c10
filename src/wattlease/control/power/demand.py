"""What jobs draw at each price of a watt, and the price at which that meets an aim.

Prices are logs. Finding one takes a pass over the jobs for each try, so this is in single
precision, and on a large site it drops the jobs that the tries have settled.
"""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import SHORT, Floats, Ints, pick, select, sum_by

BISECTIONS = 22
SIFT_EVERY = 4
"""Tries. Each halves the prices in doubt, and to sift the jobs costs about three tries."""


class Demand(NamedTuple):
    """One element a job."""

    full_price: Floats
    """Under this it runs at its whole power."""
    elasticity: Floats
    least: Floats
    most: Floats
    """With `least`: the shares of its power between which it can be held."""
    cappable_w: Floats
    stuck_w: Floats
    stopped_w: Floats
    pause_price: Floats

    @classmethod
    def of(cls, *columns: Floats) -> "Demand":
        return cls(*(each.astype(np.float32) for each in columns))

    def share(self, price: Floats | float) -> Floats:
        wanted = np.exp(((self.full_price - price) * self.elasticity).clip(-30, 0))
        share: Floats = np.minimum(np.maximum(wanted, self.least), self.most)
        return share

    def jobs_w(self, price: Floats | float) -> Floats:
        running_w = self.cappable_w * self.share(price) + self.stuck_w
        return select(price <= self.pause_price, running_w, self.stopped_w)

    def prices(self, group: Ints, aim_w: Floats, lowest: float, highest: float) -> Floats:
        """By group: the lowest price at which its jobs keep within its aim, or else `highest`."""
        low, high = (np.full(len(aim_w), each, np.float32) for each in (lowest, highest))
        for _ in range(BISECTIONS):
            middle = (low + high) / 2
            fits = sum_by(group, self.jobs_w(pick(middle, group)), len(aim_w)) <= aim_w
            low, high = np.where(fits, low, middle), np.where(fits, middle, high)
        return high

    def price(self, aim_w: float, low: float, high: float) -> float:
        """The same for all jobs together."""
        demand, low, high = self, _single(low), _single(high)
        for tries in range(1, BISECTIONS + 1):
            middle = _single((low + high) / 2)
            if demand.jobs_w(middle).sum() <= aim_w:
                high = middle
            else:
                low = middle
            if tries % SIFT_EVERY == 0 and len(demand.most) > SHORT:
                demand, settled_w = demand.sifted(low, high)
                aim_w -= settled_w
        return high

    def sifted(self, low: float, high: float) -> tuple["Demand", float]:
        """The jobs whose draw differs between these prices, and what the others draw."""
        low_w = self.jobs_w(low)
        differs = low_w != self.jobs_w(high)
        at = np.flatnonzero(differs)
        return Demand(*(pick(each, at) for each in self)), float(
            (low_w * ~differs).sum(dtype=float)
        )

    def held_to(self, price: Floats) -> "Demand":
        """With each job paying at least this much."""
        stopped = price > self.pause_price
        share = self.share(price)
        return self._replace(most=share, pause_price=select(stopped, -np.inf, self.pause_price))


def _single(price: float) -> float:
    return float(np.float32(price))
