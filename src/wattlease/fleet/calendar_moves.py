"""How far the fleet's own calendar has moved, so that older comparisons with a site's stay true.

It follows its controllers' median, which late messages can pull back for a moment.
"""

from wattlease.replication.clock import CalendarClock

DRIFT_S = 0.005
"""A smaller change between two looks is the lease clock's drift, which the calendar puts right."""


class CalendarMoves:
    def __init__(self, clock: CalendarClock) -> None:
        self._clock, self._offset_s, self._total_s = clock, clock.seconds(0), 0.0

    def look(self) -> float:
        """The sum of its moves ahead, in this term. Call it at least once in each tick."""
        moved_s, self._offset_s = self._clock.seconds(0) - self._offset_s, self._clock.seconds(0)
        self._total_s += moved_s * (abs(moved_s) > DRIFT_S)
        return self._total_s
