"""The cover for servers that may be cut off, as a sum over cells.

The fault budget is the site's, and all of it may lie in one cell. For any threshold `t`, the `k`
largest losses come to at most `k * t`, plus every loss's excess over `t`. Each cell adds up its own
excess, so nobody needs all the losses. At the `k`th largest loss the bound is exact.
"""

from collections.abc import Iterable

import numpy as np

from wattlease.ledger.arithmetic import Floats
from wattlease.model.site import Site

STEPS = 256
"""Of the largest server's peak. A cover is then too high by at most one step for each server."""


class Thresholds:
    """The same for a site and for each of its cells, which all have the site's server types."""

    def __init__(self, site: Site) -> None:
        self._step_w = max(kind.peak_w for kind in site.server_types) / STEPS
        self.each_w: Floats = np.arange(STEPS + 1, dtype=np.float64) * self._step_w

    def excess(self, losses_w: Floats) -> bytes:
        """By how much these losses pass each threshold, packed for a message."""
        steps = np.minimum(losses_w / self._step_w, STEPS).astype(np.intp)
        counts, sums_w = (
            np.cumsum(np.bincount(steps, weights, STEPS + 1)[::-1])[::-1]
            for weights in (None, losses_w)
        )
        return np.maximum(sums_w - counts * self.each_w, 0).astype("<f8").tobytes()

    def cheapest(self, excesses: Iterable[bytes], count: int) -> float:
        """The threshold at which these cells cover for `count` servers with the least power."""
        total_w = sum((np.frombuffer(x, "<f8") for x in excesses if x), count * self.each_w)
        return float(self.each_w[total_w.argmin()])

    def excess_w(self, excess: bytes, threshold_w: float) -> float:
        place = round(threshold_w / self._step_w)
        return float(np.frombuffer(excess, "<f8")[place]) if excess else 0.0
