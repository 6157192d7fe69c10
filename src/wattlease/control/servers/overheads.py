"""What the site meter will show beyond the servers, once they have risen.

Losses and fans follow the load, and the leader learns of that only seconds after a rise. No history
proves that an overhead is steady, since other load may have come on just as the servers fell.
"""

from collections import deque
from typing import NamedTuple

from wattlease.control.ramp_limit import MOST_OVERHEAD_PER_W
from wattlease.model.timing import LeaseTime

RECENT_S = 30.0
"""A rise counts from the lowest load of this long, since a meter that lags reads low in a climb."""


class OverheadCurve(NamedTuple):
    """An overhead, with the servers' power at which it was measured. All of it may follow that."""

    load_w: float
    overhead_w: float

    @property
    def most_per_w(self) -> float:
        """What it can grow by for each watt of the servers."""
        return min(max(self.overhead_w, 0.0) / self.load_w, MOST_OVERHEAD_PER_W)

    def at_total_w(self, total_w: float) -> float:
        """The overhead once the site meter has risen to `total_w`. 0 if that is no rise."""
        if (rise_w := total_w - self.load_w - self.overhead_w) <= 0:
            return 0.0
        return self.overhead_w + rise_w * self.most_per_w / (1 + self.most_per_w)


class Overheads:
    """The overheads that this leader has lately measured, one a second."""

    def __init__(self) -> None:
        self._seen: deque[tuple[LeaseTime, OverheadCurve]] = deque()
        self.curve: OverheadCurve | None = None
        """None on a site with no meter, and until one has been believed."""

    def note(self, load_w: float, overhead_w: float, now: LeaseTime) -> None:
        seen = self._seen
        if load_w <= 0 or (seen and now < seen[-1][0] + 1):
            return
        seen.append((now, OverheadCurve(load_w, overhead_w)))
        while seen[0][0] < now - RECENT_S:
            seen.popleft()
        self.curve = min(each for _, each in seen)
