"""Where a paused job is in its stop or its pattern, so that a meter reading can be understood."""

from wattlease.model.ports import Calendar, Rank
from wattlease.model.slices import SLOT_S, Pattern
from wattlease.model.timing import LeaseTime, Ratings

NO_EDGE = -1.0
CALENDAR_STEP_S = SLOT_S
"""A calendar that moves by this much against the lease clock, between two looks, has stepped."""


class StopWatch:
    __slots__ = ("_extra_lag_s", "_offset_s", "_paused_since", "_runner", "_stopped_at", "pattern")

    def __init__(self, runner: Calendar) -> None:
        self._runner = runner
        self._offset_s = 0.0
        self._extra_lag_s = 0.0
        """How much the meter was seen to lag beyond its rating. It is negative for a quick one."""
        self._paused_since: LeaseTime | None = None
        """No edge before this is known to have happened."""
        self._stopped_at: LeaseTime | None = None
        """When the pause began, if this agent saw it. Any other is undated."""
        self.pattern: Pattern | None = None
        """The one that is running."""

    def paused(self, rank: Rank | None, now: LeaseTime) -> None:
        """This agent has just paused it."""
        self.follow(rank, now)
        if not (rank and rank.former_for_s):
            self._stopped_at = self._paused_since

    def follow(self, rank: Rank | None, now: LeaseTime) -> None:
        if rank is None or not rank.paused or rank.exit_code is not None:
            self._paused_since = self._stopped_at = self.pattern = None
            return
        was, self.pattern = self.pattern, rank.pattern
        if self._paused_since is None or rank.pausing:
            self._paused_since = now
        if rank.pausing:
            self._stopped_at = now
        if rank.pattern is not None:
            offset_s = self._runner.calendar() - now
            stepped, self._offset_s = abs(offset_s - self._offset_s) > CALENDAR_STEP_S, offset_s
            moved = was is not None and (stepped or rank.pattern.phase_s != was.phase_s)
            # Until it has had a whole new slice, it runs in its former ones too.
            if both_s := rank.pattern.doubled_for_s(0.0) if moved else rank.former_for_s:
                self._paused_since, self._stopped_at = max(self._paused_since, now + both_s), None

    def note_lag(self, extra_lag_s: float | None) -> None:
        """None leaves the last finding as it is."""
        if extra_lag_s is not None:
            self._extra_lag_s = extra_lag_s

    def stopped_s(self, now: LeaseTime) -> float:
        """The time to report with a reading. Less the rated lag, it gives the reading's place.

        So under slices, it is moved by as much as the meter is known to be off that rating.
        """
        since_s = self.since_edge_s(now)
        if self._extra_lag_s and self.pattern is not None and since_s >= 0 and self.is_whole(now):
            return (since_s - self._extra_lag_s) % self.pattern.period_s
        return since_s

    def since_edge_s(self, now: LeaseTime) -> float:
        """The time since the last edge at which the job really stopped."""
        since_pause_s = NO_EDGE if self._stopped_at is None else now - self._stopped_at
        pattern = self.pattern
        if pattern is None or self._paused_since is None:
            return since_pause_s
        if pattern.run_s >= pattern.period_s:
            return NO_EDGE
        position_s = pattern.position_s(now + self._offset_s)
        since_slice_s = (position_s - pattern.run_s) % pattern.period_s
        if now - since_slice_s >= self._paused_since:
            return since_slice_s
        # The first gap is a short one, so a time from its start would not show that it is over.
        return NO_EDGE if position_s < pattern.run_s else since_pause_s

    def is_whole(self, now: LeaseTime) -> bool:
        """Whether the last stop lasts its full time. A pattern's first gap is a short one."""
        pattern = self.pattern
        if pattern is None:
            return True
        since_slice_s = (
            pattern.position_s(now + self._offset_s) - pattern.run_s
        ) % pattern.period_s
        return abs(since_slice_s - self.since_edge_s(now)) < SLOT_S

    def shows_top(self, ratings: Ratings, now: LeaseTime) -> bool:
        """Whether the meter now shows the job at its full draw, as far as slices go."""
        if self.pattern is None:
            return True
        period_s, flat_s = self.pattern.period_s, _flat_s(self.pattern, ratings)
        wait_s = self.next_top(ratings, now) - now
        return min(wait_s, period_s - wait_s) <= max(flat_s / 2, SLOT_S)

    def next_top(self, ratings: Ratings, after: LeaseTime) -> LeaseTime:
        """When the meter next shows the middle of a slice's flat top. Without slices, `after`."""
        pattern = self.pattern
        if pattern is None:
            return after
        lag_s = ratings.meter_lag_s + self._extra_lag_s
        shown_s = pattern.position_s(after + self._offset_s - lag_s)
        return after + (pattern.run_s - _flat_s(pattern, ratings) / 2 - shown_s) % pattern.period_s


def _flat_s(pattern: Pattern, ratings: Ratings) -> float:
    return max(0.0, pattern.run_s - ratings.pause_settle_s)
