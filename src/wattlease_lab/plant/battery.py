"""What one battery block gives and holds. Watts are above 0 while it discharges."""

from math import inf

from msgspec import Struct

SLEW_S = 0.2
EFFICIENCY = 0.95
"""Each way."""
_S_PER_H = 3600


class BlockRating(Struct, frozen=True):
    feed: int
    most_w: float
    capacity_wh: float
    charge: float
    """The share of its capacity that it holds at the beginning."""


class BatteryBlock:
    def __init__(self, rating: BlockRating, now: float) -> None:
        self.rating, self.now = rating, now
        self.stored_wh = rating.capacity_wh * rating.charge
        self.goal_w = self._from_w = 0.0
        self._moved_at = -inf

    @property
    def output_w(self) -> float:
        """It gives nothing once it is empty, and takes nothing once it is full."""
        done = min(1.0, (self.now - self._moved_at) / SLEW_S)
        output_w = self._from_w + (self.goal_w - self._from_w) * done
        able = self.stored_wh > 0 if output_w > 0 else self.stored_wh < self.rating.capacity_wh
        return output_w if able else 0.0

    def run_to(self, now: float) -> None:
        for until in (min(now, self._moved_at + SLEW_S), now):
            if until > self.now:
                before_w, span_s, self.now = self.output_w, until - self.now, until
                given_wh = (before_w + self.output_w) / 2 * span_s / _S_PER_H
                left_wh = self.stored_wh - given_wh * EFFICIENCY ** (-1 if given_wh > 0 else 1)
                self.stored_wh = min(self.rating.capacity_wh, max(0.0, left_wh))

    def move_to(self, setpoint_w: float) -> None:
        goal_w = min(self.rating.most_w, max(-self.rating.most_w, setpoint_w))
        if goal_w != self.goal_w:
            self._from_w, self.goal_w, self._moved_at = self.output_w, goal_w, self.now

    def trip(self) -> None:
        self.goal_w = self._from_w = 0.0
