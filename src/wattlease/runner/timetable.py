"""When a sliced job runs, on the boot clock, though the calendar may step."""

from wattlease.model.slices import Pattern
from wattlease.model.timing import LeaseTime


class Timetable:
    """After a step the job runs in the old slices too, until it has had a whole new one.

    So a step makes no stall longer and no slice shorter. It costs two extra slices at most.
    """

    def __init__(self, pattern: Pattern, offset_s: float) -> None:
        self._pattern = pattern
        self._offset_s = offset_s
        self._former: dict[float, LeaseTime] = {}
        """Until when each earlier offset still counts."""

    def follow(self, offset_s: float, now: LeaseTime) -> None:
        self._former = {former: until for former, until in self._former.items() if until > now}
        if offset_s != self._offset_s:
            self._former[self._offset_s] = now + self._pattern.period_s + self._pattern.run_s
            self._offset_s = offset_s

    def runs_at(self, now: LeaseTime) -> bool:
        return any(position_s < self._pattern.run_s for position_s in self._positions(now))

    def next_edge_s(self, now: LeaseTime) -> float:
        """How long `runs_at` is sure to stay as it is."""
        run_s, period_s = self._pattern.run_s, self._pattern.period_s
        return min((run_s if at < run_s else period_s) - at for at in self._positions(now))

    def _positions(self, now: LeaseTime) -> list[float]:
        return [self._pattern.position_s(now + each) for each in (self._offset_s, *self._former)]
