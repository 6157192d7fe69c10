"""When each server is really stopped: by an order or by its pattern, and after its queue."""

from collections.abc import Callable

import numpy as np

from wattlease.model.slices import Pattern
from wattlease_lab.plant.physics import Columns, Flags, Reals

OnEdges = Callable[[Columns, Flags, Reals], None]
"""Given distinct servers, whether each stopped or resumed, and when."""

PAST_EDGE_S = 1e-6
"""More than the rounding of a time."""


class Pauses:
    """Edges are given at their own times, and each server's in order, wherever steps fall."""

    def __init__(self, clock_error_s: Reals, on_edges: OnEdges) -> None:
        count = len(clock_error_s)
        self._clock_error_s, self._on_edges = clock_error_s, on_edges
        self._calendar_ahead_s = 0.0
        self._period_s, self._run_s = np.ones(count), np.zeros(count)
        self._phase_s, self._queue_s = np.zeros(count), np.zeros(count)
        self._shift_s, self._former_s, self._former_until = np.zeros((3, count))
        """After a shift it runs in its former slices too, as a real slicer has it do."""
        self._former_until[:] = -np.inf
        self._ordered = np.zeros(count, bool)
        """It has been told to stop, which may not have taken hold."""
        self._turn_at, self._hold_at = np.full(count, np.inf), np.full(count, np.inf)
        """Its pattern's next edge, and when its order takes hold."""
        self._quiet_until = np.inf
        self.asked: Flags = np.zeros(count, bool)
        """Its job is paused, as its agent sees it. Slices do not change that."""
        self.stopped: Flags = np.zeros(count, bool)

    def load(self, column: int, pattern: Pattern | None, queue_s: float) -> None:
        """A job with no pattern is frozen, which is a pattern with no slice."""
        self._queue_s[column], self._shift_s[column] = queue_s, 0.0
        self._former_until[column] = -np.inf
        self._run_s[column] = pattern.run_s if pattern else 0.0
        if pattern:
            self._period_s[column], self._phase_s[column] = pattern.period_s, pattern.phase_s

    def unload(self, column: int) -> None:
        self.asked[column] = self._ordered[column] = self.stopped[column] = False
        self._turn_at[column] = self._hold_at[column] = np.inf

    def set_calendar(self, ahead_s: float, at: float) -> None:
        """Patterns go by the calendar, which is this far ahead of the plant's clock."""
        if ahead_s != self._calendar_ahead_s:
            self._calendar_ahead_s = ahead_s
            columns = self.asked.nonzero()[0]
            self.order(columns, self.asked[columns], np.full(len(columns), at))

    def follow_shifts(self, shift_s: Reals, now: float) -> None:
        if len(columns := (shift_s != self._shift_s).nonzero()[0]):
            at = np.full(len(columns), now)
            self._catch_up(columns, at)
            self._former_s[columns], self._shift_s[columns] = (
                self._shift_s[columns],
                shift_s[columns],
            )
            self._former_until[columns] = now + self._period_s[columns] + self._run_s[columns]
            self.order(columns, self.asked[columns], at)

    def _place(self, columns: Columns, shift_s: Reals, at: Reals) -> tuple[Flags, Reals]:
        """Whether each is in a slice then, and when its next edge is."""
        period_s, run_s = self._period_s[columns], self._run_s[columns]
        own_s = self._calendar_ahead_s % period_s + at + self._clock_error_s[columns]
        position_s = (own_s - self._phase_s[columns] - shift_s[columns]) % period_s
        in_slice = position_s < run_s
        return in_slice, at - position_s + np.where(in_slice, run_s, period_s)

    def _place_in_both(self, columns: Columns, at: Reals) -> tuple[Flags, Reals]:
        in_slice, turn_at = self._place(columns, self._shift_s, at)
        if (both := at < (until := self._former_until[columns])).any():
            in_former, former_at = self._place(columns, self._former_s, at)
            in_slice |= in_former & both
            turn_at = np.where(both, np.minimum(turn_at, np.minimum(former_at, until)), turn_at)
        return in_slice, turn_at

    def order(self, columns: Columns, asked: Flags, at: Reals) -> None:
        self._catch_up(columns, at)
        period_s, run_s = self._period_s[columns], self._run_s[columns]
        in_slice, turn_at = self._place_in_both(columns, at)
        turns = asked & (run_s > 0) & (run_s < period_s)
        self.asked[columns] = asked
        self._turn_at[columns] = np.where(turns, turn_at, np.inf)
        self._tell(columns, asked & ~in_slice, at)
        self._quiet_until = -np.inf

    def run_to(self, now: float) -> None:
        if now >= self._quiet_until:
            due = (np.minimum(self._turn_at, self._hold_at) <= now).nonzero()[0]
            self._catch_up(due, np.full(len(due), now))
            self._quiet_until = min(
                self._turn_at.min(initial=np.inf), self._hold_at.min(initial=np.inf)
            )

    def _catch_up(self, columns: Columns, until: Reals) -> None:
        while True:
            turn_at, hold_at = self._turn_at[columns], self._hold_at[columns]
            due = np.minimum(turn_at, hold_at) <= until
            if not due.any():
                return
            holds = due & (hold_at < turn_at)
            self._hold_at[columns[holds]] = np.inf
            self._edges(columns[holds], True, hold_at[holds])
            self._turn(columns[due & ~holds], turn_at[due & ~holds])
            columns, until = columns[due], until[due]

    def _turn(self, columns: Columns, at: Reals) -> None:
        if len(columns):
            stop, run_s = ~self._ordered[columns], self._run_s[columns]
            self._turn_at[columns] = at + np.where(stop, self._period_s[columns] - run_s, run_s)
            if (both := at <= self._former_until[columns]).any():
                these = columns[both]
                in_slice, self._turn_at[these] = self._place_in_both(these, at[both] + PAST_EDGE_S)
                stop[both] = ~in_slice
            self._tell(columns, stop, at)

    def _tell(self, columns: Columns, stop: Flags, at: Reals) -> None:
        """A stop takes hold after the queue. A resume acts at once, and cancels one."""
        new = stop & ~self._ordered[columns]
        self._ordered[columns] = stop
        self._hold_at[columns[new]] = at[new] + self._queue_s[columns[new]]
        self._hold_at[columns[~stop]] = np.inf
        resumed = ~stop & self.stopped[columns]
        self._edges(columns[resumed], False, at[resumed])

    def _edges(self, columns: Columns, stopped: bool, at: Reals) -> None:
        if len(columns):
            self.stopped[columns] = stopped
            self._on_edges(columns, self.stopped[columns], at)
