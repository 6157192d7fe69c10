"""Timing a throttle by the server's own meter. The leader pools the results by server type."""

from math import inf

from wattlease.model.lever import TIMED_SHARE, is_worth_timing, shallow_error
from wattlease.model.site import ServerType
from wattlease.model.timing import LeaseTime, Ratings

SETTLED, STILL, UNDER_WAY = 0.03, 0.02, 0.6
"""Of the fall. It is over once less than the first is left, or once it has gained less than the
second in `STILL_S`, with less than the third left."""
BEGUN = 0.9
"""With less than this left, the meter has begun to show the fall."""
EARLY_POLL_S, POLL_S, STILL_S = 0.13, 0.05, 0.19
LATE_S = 0.1
"""A first reading that comes later than this cannot tell a slow throttle from one as rated."""
LONGEST_S = 3.0
SHALLOW_MARGIN = 1.5
"""A shallow throttle is said to leave this many deviations more, which is 3.7 of a mean of six."""
TOLD_FOR_S = 5.0
"""A result is in the reports for this long."""


class ThrottleTimer:
    """It reads the meter as the throttle should have bitten, and again once the cap has too.

    A meter that is quicker than rated would hide a slow throttle's lag. So it also looks a few
    times before the meter should show anything, and counts from the first look that shows a fall.
    """

    __slots__ = (
        "_began_at",
        "_check_s",
        "_end_at",
        "_first_left",
        "_from_w",
        "_gained_at",
        "_goal",
        "_kind",
        "_lag_s",
        "_last",
        "_margin",
        "_result",
        "_share",
        "_took_s",
        "_watches_start",
        "read_at",
    )

    def __init__(self) -> None:
        self.read_at = inf
        self._result = -1.0, 0.0, -inf
        self._took_s: float | None = None

    def result(self, now: LeaseTime) -> tuple[float, float]:
        """As `Report.throttle_s` and `throttle_left`."""
        took_s, left, at = self._result
        return (took_s, left) if now < at + TOLD_FOR_S else (-1.0, 0.0)

    def begin(
        self,
        kind: ServerType,
        ratings: Ratings,
        from_w: float,
        share: float,
        goal: float,
        now: LeaseTime,
    ) -> None:
        """The throttle has just been set to `share`, and will stay at `goal`."""
        shallow = goal > TIMED_SHARE + 0.01
        held = abs(from_w - kind.min_cap_w) < ratings.meter_tolerance * kind.min_cap_w
        if (shallow and not held) or not is_worth_timing(from_w, kind.idle_w, ratings):
            return
        error = shallow_error(goal, kind.min_cap_w, kind.idle_w, ratings)
        self._margin = SHALLOW_MARGIN * error * shallow
        self._kind, self._from_w, self._share, self._goal = kind, from_w, share, goal
        self._began_at, self._lag_s, self._took_s = now, ratings.meter_lag_s, None
        self._last: tuple[float, float] | None = None
        """The time and the share left, at the last reading that showed a gain."""
        self._check_s = ratings.throttle_check_s - self._lag_s
        self._watch_start(1.0, now)
        self._end_at = now + ratings.cap_check_s if share >= goal else inf

    def give_up(self) -> None:
        self.read_at, self._took_s = inf, None

    def await_end(self, ratings: Ratings, now: LeaseTime) -> None:
        """The throttle has returned from its dip."""
        self._end_at = now + ratings.throttle_check_s
        if self._took_s is not None:
            self.read_at = self._end_at

    def read(self, draw_w: float, now: LeaseTime) -> None:
        idle_w, span_w = self._kind.idle_w, self._from_w - self._kind.idle_w
        first = self._took_s is None and not self._last and not self._watches_start
        if not draw_w or (first and now > self.read_at + LATE_S):
            self.give_up()
        elif self._took_s is None:
            left = ((draw_w - idle_w) / span_w - self._share) / (1 - self._share)
            (self._watch_start if self._watches_start else self._follow_fall)(left, now)
        else:
            capped_w = min(span_w, self._kind.min_cap_w - idle_w)
            left = (draw_w - idle_w - self._goal * capped_w) / ((1 - self._goal) * span_w)
            self._conclude(self._took_s, max(left, self._first_left), now)

    def _watch_start(self, left: float, now: LeaseTime) -> None:
        elapsed_s = now - self._began_at
        if left < BEGUN:
            self._lag_s = min(self._lag_s, elapsed_s)
        self._watches_start = elapsed_s + EARLY_POLL_S < self._lag_s
        shown_at = self._began_at + self._lag_s + self._check_s
        self.read_at = now + EARLY_POLL_S if self._watches_start else shown_at

    def _follow_fall(self, left: float, now: LeaseTime) -> None:
        last = self._last
        shown_s = now - self._began_at - self._lag_s if last else 0.0
        if left < SETTLED:
            self._took_s, self._first_left = shown_s, left
        elif shown_s > LONGEST_S:
            self._conclude(LONGEST_S, 1.0, now)
            return
        elif not last or left < last[1] - STILL:
            self._last, self._gained_at = (shown_s, left), now
        elif left < UNDER_WAY and now > self._gained_at + STILL_S:
            self._took_s, self._first_left = last[0], (left + last[1]) / 2
        self.read_at = now + POLL_S if self._took_s is None else max(self._end_at, now + POLL_S)

    def _conclude(self, took_s: float, left: float, now: LeaseTime) -> None:
        self._result = took_s, min(left + self._margin, 1.0), now
        self.give_up()
