"""Finding the trough of one job's swing from its meters, and following it as it moves.

A smoothed job is capped a little above its trough. The rest of its swing, which the ramp limit has
room for, keeps the trough in sight. A trough that lies above the cap cannot be seen, and to lift
the cap would free the whole swing. So a few of the job's servers, its *scouts*, are given all of
that room, and the others follow once the scouts' meters have shown the way.

All watts here are for one server.
"""

from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from wattlease.model.timing import LeaseTime

AT_THE_CAP = 0.95
"""Hardware may hold a job a little under its cap. Below this share of it, no cap is at work."""
EXTREME = 0.2
"""Noise nearly always takes the lowest of some readings this share of its whole range too low."""
FEW_METERS = 4
"""Fewer than this can all be read in one phase of a fast swing, for many renewals on end."""
LOST_S = 45.0
"""A trough that has been out of sight for this long has moved up, and scouts look for it again."""
STOOD_S = 10.0
"""A slow swing need not be watched for its whole period, once its lowest reading is this old."""
LONGEST_GAP = 0.25
"""Of the period. A longer gap between readings could hide a trough."""
EDGE_S = 1.5
"""One rise takes up to this long to show in every server's reading."""
LEVEL_S = 2 * EDGE_S
"""Readings that stay level for this long are not of an edge, even if one report was lost."""
REPEATS_S = 120.0
"""A rise is remembered for this much longer than two periods, in case it comes again."""
MEMORY_S = 900.0
"""A step that was not declared is remembered for this long after the job was last seen to swing."""


class GangReading(NamedTuple):
    """Of those of a job's servers that have its highest cap, and have settled at it."""

    low_w: float
    top_w: float
    """Both are their mean draw, unless the job swings too fast for a mean to follow."""
    cap_w: float
    noise_w: float
    """The most by which meters' noise alone can make two such means differ."""
    peak_w: float
    spread_of: int = 0
    """If the two are quantiles of a fast swing: the number of meters that they were read from."""

    @property
    def outlier_w(self) -> float:
        """What to add to the lowest of some such readings. A quantile gets the benefit of none."""
        return 0.0 if self.spread_of else EXTREME * self.noise_w

    @property
    def patience(self) -> float:
        """How many times as long as usual such readings need, to be sure of showing a trough."""
        return max(FEW_METERS / self.spread_of, 1.0) if self.spread_of else 1.0


@dataclass
class SwingStretch:
    """The readings of a stretch of time under one cap."""

    cap_w: float
    since: LeaseTime
    low_w: float
    top_w: float
    low_at: LeaseTime
    last_at: LeaseTime
    narrow_at: LeaseTime
    """The last time at which its range was within what the job may swing by."""
    rise_w: float = 0.0

    @classmethod
    def begun(cls, reading: GangReading, now: LeaseTime) -> "SwingStretch":
        return cls(reading.cap_w, now, reading.low_w, reading.top_w, now, now, now)

    def add(self, reading: GangReading, now: LeaseTime) -> None:
        if reading.low_w < self.low_w - reading.noise_w:
            self.low_at = now
        self.low_w, self.top_w = min(self.low_w, reading.low_w), max(self.top_w, reading.top_w)
        self.last_at = now

    @property
    def range_w(self) -> float:
        return self.top_w - self.low_w

    def trough_w(self, outlier_w: float) -> float:
        """Meters may read high, so the trough is also at least the range under the cap."""
        return min(self.low_w + outlier_w, self.cap_w - self.range_w + 2 * outlier_w)


class JobSwing:
    def __init__(
        self, period_s: float, trough_w: float, step_w: float | None, now: LeaseTime
    ) -> None:
        """A trough is sure to show within `period_s`. With no `step_w`, none has been seen yet."""
        self._period_s = period_s
        self.trough_w = trough_w
        self.found = step_w is not None
        """The trough has been seen. Otherwise it is only taken to be no lower than `trough_w`."""
        self.scouting = not self.found
        self.began_capped = False
        """It was first seen under a cap, so that nothing is known of how it swings without one."""
        self.step_w = step_w or 0.0
        """The largest rise that it has been seen to take by itself."""
        self.watched_since = self._swung_at = now
        self._stretch: SwingStretch | None = None
        self._rises: deque[tuple[LeaseTime, float]] = deque()
        self._unseen_s, self._settled_w = 0.0, trough_w

    def note(self, reading: GangReading, allowed_w: float, now: LeaseTime) -> None:
        """Take in a reading. The job may swing by `allowed_w`."""
        stretch = self._extended(reading, now)
        self._note_step(stretch, reading, now)
        too_wide = stretch.range_w > allowed_w + reading.noise_w
        # A draw that only sinks towards a new cap, as it does while fans slow down, is no swing.
        if too_wide and stretch.low_w < stretch.cap_w - allowed_w:
            self.trough_w = min(self.trough_w, stretch.trough_w(reading.outlier_w))
        if not too_wide:
            stretch.narrow_at = now
        # Half way up an edge, the readings show only a part of the step.
        stood = now > max(stretch.low_at + STOOD_S, stretch.narrow_at + EDGE_S)
        # So do those that began on an edge. Such a stretch has to last for its whole period.
        stood &= stretch.narrow_at >= stretch.since + LEVEL_S
        if now >= stretch.since + self._period_s * reading.patience or (self.scouting and stood):
            self._conclude(stretch, reading, allowed_w, now)
            self._stretch = SwingStretch.begun(reading, now)

    def _note_step(self, stretch: SwingStretch, reading: GangReading, now: LeaseTime) -> None:
        """A rise is a swing only once it has come twice: a job also rises as it begins its work.

        First scouts have no time for that, and may see only a fall.
        """
        rise_w = reading.top_w - stretch.low_w - reading.noise_w
        while self._rises and self._rises[0][0] < now - REPEATS_S - 2 * self._period_s:
            self._rises.popleft()
        if rise_w > stretch.rise_w:
            stretch.rise_w = rise_w
            self._rises.append((now, rise_w))
        step_w = min(
            rise_w, max((w for at, w in self._rises if at < stretch.low_at - EDGE_S), default=0.0)
        )
        if self.began_capped and not self.found:
            step_w = stretch.range_w - reading.noise_w
        if step_w > self.step_w / 2:
            self.step_w, self._swung_at = max(self.step_w, step_w), now

    def _extended(self, reading: GangReading, now: LeaseTime) -> SwingStretch:
        stretch = self._stretch
        if (
            stretch is None
            or abs(reading.cap_w - stretch.cap_w) > 1
            or now > stretch.last_at + LONGEST_GAP * self._period_s
        ):
            stretch = self._stretch = SwingStretch.begun(reading, now)
        stretch.add(reading, now)
        return stretch

    def _conclude(
        self, stretch: SwingStretch, reading: GangReading, allowed_w: float, now: LeaseTime
    ) -> None:
        """Learn from a stretch that was long enough to show any trough under its cap."""
        held = stretch.top_w >= AT_THE_CAP * stretch.cap_w and stretch.cap_w < reading.peak_w - 1
        swung = stretch.range_w > reading.noise_w
        if not held or (swung and self.scouting and self._is_clear(stretch, allowed_w)):
            if held and not self.found:  # Even its scouts did not reach its top.
                self.step_w = reading.peak_w - stretch.low_w
            self._settle(stretch.trough_w(reading.outlier_w), max(allowed_w / 2, reading.noise_w))
            self.step_w *= held or now < self._swung_at + MEMORY_S
        elif stretch.cap_w >= self.trough_w:  # Otherwise a lower cap, such as an event's, hides it.
            if self.scouting or not swung or stretch.range_w < allowed_w / 2:
                self.trough_w = max(self.trough_w, stretch.cap_w - stretch.range_w)
            in_sight = swung and self._is_clear(stretch, allowed_w)
            self._unseen_s = 0.0 if in_sight else self._unseen_s + now - stretch.since
            dipped = self.trough_w < self._settled_w - 2 * max(allowed_w, reading.noise_w)
            self.scouting |= self._unseen_s > (0 if dipped else LOST_S)

    @staticmethod
    def _is_clear(stretch: SwingStretch, allowed_w: float) -> bool:
        """Whether the job went far enough under its cap for that to be its trough."""
        return min(stretch.range_w, stretch.cap_w - stretch.low_w) >= allowed_w / 2

    def _settle(self, trough_w: float, slight_w: float) -> None:
        """A change of under `slight_w` is not worth new orders."""
        if self.scouting or abs(trough_w - self.trough_w) > slight_w:
            self.trough_w = trough_w
        self.found, self.scouting, self._unseen_s = True, False, 0.0
        self._settled_w = self.trough_w
