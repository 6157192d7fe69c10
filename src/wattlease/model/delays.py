"""How long messages take to reach a peer, by which a raise may outlive its deadline.

A deadline crosses a link by quoting the receiver's last message, and so loses the time that this
message took. Over far links that would leave a raise no life at all.
"""

from wattlease.model.timing import Timing

GROWTH_S = 0.01
"""For each round trip. A link that has become slower is soon believed, and one late answer not."""


class Delay:
    """Half of the quickest recent round trip, but never more than half of `Timing.raise_s`."""

    __slots__ = ("_most_s", "one_way_s")

    def __init__(self, timing: Timing) -> None:
        self._most_s = timing.raise_s / 2
        self.one_way_s = 0.0

    def note(self, round_trip_s: float) -> None:
        self.one_way_s = min(round_trip_s / 2, self.one_way_s + GROWTH_S, self._most_s)
