"""What one stop gave, worked out from a server's readings.

Readings are cut off at a level that no cap can hold the job under. So the result is the same
whether the cap has settled, is still settling, or has failed.
"""

from collections.abc import Sequence
from itertools import pairwise
from statistics import fmean
from typing import NamedTuple

from msgspec import Struct

from wattlease.model.slices import PERIOD_S, Pattern

READ_EVERY_S = 0.05
"""So a fall is placed to within this."""
FALLEN = 0.9
"""A fall counts as over once this share of it has come."""
TROUGH_S = 0.3
"""The stopped level is the lowest mean over this long, which is several readings of any meter."""
LEAST_WATCH_S = 2.0
MOST_WATCH_S = 10.0
"""A frozen job is watched until its draw has fallen, within these bounds."""
AT_WORK = 0.8
"""Readings above this share of the job's draw show it at work, and those below show a fall."""
AS_RATED_S = 0.15
"""A meter that refreshes four times a second can seem this far off its rating by chance."""


class StopMeasure(Struct, frozen=True, array_like=True, gc=False):
    """All zeros is a stop that does what the site file says."""

    lag_s: float = 0.0
    """It drew as if running for this long after the stop, before the rated fall began."""
    left: float = 0.0
    """The share of its draw above idle, with no cap, that was still there after the fall."""
    overrun_s: float = 0.0
    """How much longer than its length a slice drew. Noise can make it negative."""

    @property
    def values(self) -> tuple[float, float, float]:
        return self.lag_s, self.left, self.overrun_s

    @property
    def plausible(self) -> bool:
        """Whether it could have come from a working agent."""
        in_time = 0 <= self.lag_s <= 2 * MOST_WATCH_S and abs(self.overrun_s) <= PERIOD_S
        return in_time and 0 <= self.left <= 1

    def after(self, earlier: "StopMeasure") -> "StopMeasure":
        """What counts once a job that was measured before has been seen in an event's slices.

        Fans have wound down by then, which they will not have at a deadline. And a lag that has
        shrunk by more than two readings can differ by chance is one that varies, and may come back.
        """
        varies = earlier.lag_s - self.lag_s > 2 * AS_RATED_S
        overrun_s = max(self.overrun_s, earlier.overrun_s) if varies else self.overrun_s
        lag_s = earlier.lag_s if varies else self.lag_s
        return StopMeasure(lag_s, max(self.left, earlier.left), overrun_s)


NO_FALL = StopMeasure(PERIOD_S, 0.0, PERIOD_S)
"""Slices take nothing from it."""


class StopReading(NamedTuple):
    after_s: float
    """From the stop to the moment that the meter shows, going by its rated lag."""
    share: float
    """0 is idle, and 1 the job's draw with no cap."""


def measure_stop(
    readings: Sequence[StopReading],
    top: float,
    settle_s: float,
    pattern: Pattern | None,
    misread: float = 0.0,
) -> StopMeasure | None:
    """None if the job was not at work. `top` is the least share that it draws while it is.

    Under a pattern, the readings begin at the end of a slice and run to a period after it.
    A level within `misread` of idle is taken to be idle, and a lag under one reading to be none.
    """
    readings = [StopReading(after_s, min(share, top)) for after_s, share in readings]
    if max(share for _, share in readings) < AT_WORK * top:
        return None
    trough_s, left = _trough(readings)
    if left >= AT_WORK * top:
        return NO_FALL if pattern else StopMeasure(left=1.0)
    left = left if left > misread else 0.0
    fallen_s = _crossing_s(readings, left + (1 - FALLEN) * (top - left), trough_s)
    rated_s = settle_s * (1 - (1 - FALLEN) * (top - left) / (1 - left))
    lag_s = fallen_s - rated_s
    if pattern is None:
        return StopMeasure(_told(lag_s), left)
    # Cut off at `top`, a rated rise is over early, and a rated fall begins late.
    widened_s = settle_s * (1 - top) / (1 - left)
    drawn_s = (_mean(readings, pattern.period_s) - left) / (top - left) * pattern.period_s
    overrun_s = drawn_s - widened_s - pattern.run_s
    seen_twice = fallen_s - pattern.period_s >= readings[0].after_s - READ_EVERY_S
    if seen_twice and lag_s - overrun_s > pattern.period_s / 2:
        # A meter that is much quicker than rated shows the end of the next slice too. A job that
        # really fell this late would also have drawn for that much longer.
        lag_s -= pattern.period_s
    # A meter that is quicker than rated hides a late fall, but cannot narrow a slice.
    lag_s = max(lag_s, overrun_s)
    return StopMeasure(_told(lag_s), left, overrun_s)


def extra_lag_s(
    readings: Sequence[StopReading], top: float, settle_s: float, pattern: Pattern
) -> float | None:
    """How much later than rated the meter showed a slice begin. None if it showed none begin.

    Queued work can put off a slice's end, but not its beginning, so this is the meter's own doing.
    """
    # The first reading is from before the stop, and bears no exact time.
    if (began_s := rise_began_s(readings[1:], top, settle_s)) is None:
        return None
    period_s = pattern.period_s
    extra_s = (began_s + pattern.run_s + period_s / 2) % period_s - period_s / 2
    return extra_s if abs(extra_s) > AS_RATED_S else 0.0


def rise_began_s(readings: Sequence[StopReading], top: float, settle_s: float) -> float | None:
    """When the last rise began, going by when it was half done. None if the readings show none."""
    left = min(share for _, share in readings)
    if left >= AT_WORK * top:
        return None
    level = (top + left) / 2
    rated_s = settle_s * (level - left) / (1 - left)
    for (to_s, high), (from_s, low) in pairwise(readings[::-1]):
        if low < level <= high:
            return from_s + (to_s - from_s) * (level - low) / (high - low) - rated_s
    return None


def _told(lag_s: float) -> float:
    return lag_s if lag_s > READ_EVERY_S else 0.0


def has_fallen(readings: Sequence[StopReading], top: float) -> bool:
    """Whether the last readings lie level, well under the job's draw."""
    last = [share for after_s, share in readings if after_s > readings[-1].after_s - 2 * TROUGH_S]
    return max(last) < AT_WORK * top and last[0] - last[-1] < (1 - FALLEN) * top / 2


def _trough(readings: Sequence[StopReading]) -> tuple[float, float]:
    """When the lowest stretch ends, and its level."""
    level, end_s = min(
        (fmean(share for at_s, share in readings if 0 <= end_s - at_s <= TROUGH_S), end_s)
        for end_s, _ in readings
        if end_s >= min(readings[0].after_s + TROUGH_S, readings[-1].after_s)
    )
    return end_s, level


def _crossing_s(readings: Sequence[StopReading], level: float, before_s: float) -> float:
    """The last time that the readings came down through this level."""
    crossed_s = readings[0].after_s
    for (from_s, high), (to_s, low) in pairwise(readings):
        if to_s <= before_s and high > level >= low:
            crossed_s = from_s + (to_s - from_s) * (high - level) / (high - low)
    return crossed_s


def _mean(readings: Sequence[StopReading], period_s: float) -> float:
    """Over the last whole period, however unevenly it was read."""
    since_s, area = readings[-1].after_s - period_s, 0.0
    for (from_s, first), (to_s, second) in pairwise(readings):
        area += (first + second) / 2 * max(to_s - max(from_s, since_s), 0.0)
    return area / period_s
