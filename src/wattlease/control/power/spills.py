"""What the servers outside a hall or rack lose when it is lowered, since a job has one speed."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import NEVER, Floats
from wattlease.control.units import Units


class Spill(NamedTuple):
    """A curve from what a scope sheds to the most that its units then lose outside it."""

    shed_w: Floats
    lost_w: Floats

    @classmethod
    def of(cls, units: Units, busy_w: Floats, scope: int) -> "Spill":
        """`busy_w` is each server's draw over idle."""
        inside_w = units.sum_within(busy_w, scope)
        rows = np.flatnonzero(inside_w > 0)
        inside_w, outside_w = inside_w[rows], (units.sum(busy_w) - inside_w)[rows]
        worst_first = np.argsort(-outside_w / inside_w, kind="stable")
        return cls(*(np.append(0.0, np.cumsum(x[worst_first])) for x in (inside_w, outside_w)))

    def outside_w(self, inside_w: float) -> float:
        return float(np.interp(inside_w, self.shed_w, self.lost_w))

    def at_meter_w(self, inside_w: float) -> float:
        return inside_w + self.outside_w(inside_w)

    def inside_w(self, at_meter_w: float) -> float:
        """The most that the scope may shed, if the site's meter is to lose no more than this."""
        return at_meter_w - float(np.interp(at_meter_w, self.shed_w + self.lost_w, self.lost_w))

    def spilling_w(self, outside_w: float) -> float:
        """The most that the scope may shed, if the other servers are to lose no more than this."""
        if outside_w >= self.lost_w[-1]:
            return NEVER
        return float(np.interp(outside_w, self.lost_w, self.shed_w))


NO_SPILL = Spill(np.zeros(1), np.zeros(1))
