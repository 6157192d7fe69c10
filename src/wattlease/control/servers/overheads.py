"""What the site meter will show beyond the servers, once they have risen.

Losses and fans follow the load, and the leader learns of that only seconds after a rise.
"""

from collections import deque
from typing import NamedTuple

from wattlease.control.ramp_limit import MOST_OVERHEAD_PER_W
from wattlease.model.timing import LeaseTime

SHOWN_S = 10.0
"""The overhead that comes with a load has been measured within this."""
RECENT_S = 30.0
"""A rise counts from the lowest load of this long, since a meter that lags reads low in a climb.
Nothing older shows that an overhead is steady: other load may have come on since servers fell."""
MOST_KEPT = 900
"""Of seconds. While the meter has failed, its last measurements count for this long."""


class Measured(NamedTuple):
    load_w: float
    """The servers' power."""
    overhead_w: float


class OverheadCurve(NamedTuple):
    """A line from `low` to `high`. Beyond that, all of the overhead may follow the load."""

    low: Measured
    high: Measured

    @property
    def most_per_w(self) -> float:
        """What it can grow by for each watt of the servers."""
        return min(max(self.high.overhead_w, 0.0) / self.high.load_w, MOST_OVERHEAD_PER_W)

    def at_total_w(self, total_w: float) -> float:
        """The overhead once the site meter has risen to `total_w`."""
        low_w, high_w = sum(self.low), sum(self.high)
        if total_w >= high_w:
            share = self.most_per_w / (1 + self.most_per_w)
            return self.high.overhead_w + share * (total_w - high_w)
        if total_w <= low_w:
            return 0.0  # That is no rise.
        way = (total_w - low_w) / (high_w - low_w)
        return self.low.overhead_w + way * (self.high.overhead_w - self.low.overhead_w)


class Overheads:
    """The overheads that this leader has lately measured, one a second, each with its load."""

    def __init__(self) -> None:
        self._seen: deque[tuple[LeaseTime, Measured]] = deque(maxlen=MOST_KEPT)
        self.curve: OverheadCurve | None = None
        """None on a site with no meter, and until one has been believed."""

    def note(self, measured: Measured, now: LeaseTime, fresh: bool = True) -> None:
        """Unless the meter is `fresh`, what it last showed is all that there is to go by."""
        seen = self._seen
        if measured.load_w <= 0 or (seen and now < seen[-1][0] + 1):
            return
        seen.append((now, measured))
        while fresh and seen[0][0] < now - RECENT_S:
            seen.popleft()
        low = min(each for at, each in seen if at > now - RECENT_S)
        load_w = max((each.load_w for at, each in seen if at < now - SHOWN_S), default=0.0)
        load_w = max(load_w, low.load_w)
        grown_w = OverheadCurve(low, low).most_per_w * (load_w - low.load_w)
        overhead_w = min(max(each.overhead_w for _, each in seen), low.overhead_w + grown_w)
        self.curve = OverheadCurve(low, Measured(load_w, overhead_w))
