"""The terms of a schedule: many intervals of limits or drops, which are answered as one."""

from datetime import timedelta
from itertools import pairwise
from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType

from wattlease.model.jobs import Name
from wattlease.model.reserves import ReserveName, Zoned
from wattlease.model.tree import check_one_scope, leave_out_unused

MAX_INTERVALS = 400
"""Enough for a week of half-hours, or a day of five minutes."""
JUDGING_S = 10.0
"""The longest that the leader takes over one. It judges a few intervals between its rounds."""
SHORTEST, LONGEST = timedelta(seconds=1), timedelta(days=7)

_Megawatts = Annotated[float, Meta(gt=0, le=1e5)]


class ScheduleInterval(Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """Be at the target from `start` until `end`."""

    start: Zoned
    end: Zoned
    drop_mw: _Megawatts | None = None
    limit_mw: _Megawatts | None = None
    baseline_mw: _Megawatts | None = None
    """The grid's own baseline for this interval, from which `drop_mw` then counts."""

    def __post_init__(self) -> None:
        if (self.drop_mw is None) == (self.limit_mw is None):
            raise ValueError("give exactly one of drop_mw and limit_mw")
        if not SHORTEST <= self.end - self.start <= LONGEST:
            raise ValueError("the end must be after the start, by a second to a week")
        if not 2000 <= self.start.year < 3000:
            raise ValueError("the start must lie in the years 2000 to 2999")


class ScheduleRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """Keep all of these intervals, or refuse them all. Between them the scope is free."""

    id: ReserveName
    intervals: Annotated[tuple[ScheduleInterval, ...], Meta(min_length=1, max_length=MAX_INTERVALS)]
    """In order of time, with none overlapping."""
    revision: Annotated[int, Meta(ge=0, lt=10**9)] = 0
    """To replace a schedule, one more than its last answer had, whether that accepted or not."""
    hall: Name | None = None
    programme: Name | None = None
    rack: Name | UnsetType | None = UNSET
    scope: Name | UnsetType | None = UNSET
    """A feed, hall, row or rack, by its name. A rack needs `hall` too if its name is not unique."""

    def __post_init__(self) -> None:
        check_one_scope(self)
        leave_out_unused(self, "rack", "scope")
        if self.rack and (self.programme or not self.hall):
            raise ValueError("a schedule on a rack needs its hall, and has no programme")
        for earlier, later in pairwise(self.intervals):
            if later.start < earlier.end:
                raise ValueError(
                    f"the interval from {later.start.isoformat()} starts before the end of the one "
                    f"before it, at {earlier.end.isoformat()}"
                )
