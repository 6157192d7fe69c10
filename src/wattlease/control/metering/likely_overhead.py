"""The best estimate of what the site's meter shows beyond the servers: cooling, and losses.

Promises rest on an overhead that errs high. It rises with any reading over the servers' sum,
even if the meter has only seen a step in their load before they could report it. A baseline must
not err that way. So this estimate waits until the servers have reported the moment of a reading,
and moves only as far as no difference in timing can explain.
"""

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from wattlease.model.timing import LeaseTime

RECALLED_S = 10.0
"""A meter's fault can pass for a moving load for this long before it is found."""


class Servers(NamedTuple):
    """What the servers' own meters said of the site at one moment."""

    at: LeaseTime
    least_w: float
    power_w: float
    most_w: float
    unread_w: float
    """The part of `power_w` that servers which give no readings may not be drawing."""


class _Comparison(NamedTuple):
    """A reading of the site's meter, and the range of the servers' power around it."""

    at: LeaseTime
    reading_w: float
    least_w: float
    most_w: float

    def widened(self, servers: Servers) -> "_Comparison":
        return self._replace(
            least_w=min(self.least_w, servers.power_w - servers.unread_w),
            most_w=max(self.most_w, servers.power_w),
        )


class LikelyOverhead:
    def __init__(self, overhead_w: float, lead_s: float) -> None:
        """`lead_s` is how long the servers may take to report what the meter has shown."""
        self.overhead_w, self._lead_s = overhead_w, lead_s
        self._open: deque[_Comparison] = deque()
        self._earlier: deque[tuple[LeaseTime, float]] = deque()

    def read(self, reading_w: float, lately: Sequence[Servers]) -> None:
        """Of a quick meter's readings, it takes one for each look at the servers."""
        last = lately[-1]
        if self._open and self._open[-1].at == last.at:
            return
        comparison = _Comparison(last.at, reading_w, last.power_w, last.power_w)
        for servers in lately:
            comparison = comparison.widened(servers)
        self._open.append(comparison)

    def compare_with(self, servers: Servers) -> None:
        self._open = deque(each.widened(servers) for each in self._open)
        while self._open and self._open[0].at < servers.at - self._lead_s:
            _, reading_w, least_w, most_w = self._open.popleft()
            self._earlier.append((servers.at, self.overhead_w))
            self.overhead_w = min(max(self.overhead_w, reading_w - most_w), reading_w - least_w)
        while self._earlier and self._earlier[0][0] < servers.at - RECALLED_S:
            self._earlier.popleft()

    def retract(self) -> None:
        """The meter has been found wrong, so undo what its last readings have taken away."""
        self.overhead_w = max([self.overhead_w, *(each_w for _, each_w in self._earlier)])
        self._open.clear()
