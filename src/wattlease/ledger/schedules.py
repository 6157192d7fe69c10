"""A schedule as the ledger keeps it. Its intervals are events, which it only names."""

from datetime import datetime

from msgspec import UNSET, Struct, UnsetType

from wattlease.model.schedule_views import IntervalAnswer
from wattlease.model.schedules import ScheduleRequest


class ScheduleAnswer(Struct, frozen=True):
    """How one revision was answered. It was accepted unless it has a reason."""

    id: str
    revision: int
    hall: str | None
    programme: str | None
    submitted_by: str
    intervals: list[IntervalAnswer]
    reason: str | None = None
    rack: str | UnsetType | None = UNSET
    scope: str | UnsetType | None = UNSET

    @property
    def request(self) -> ScheduleRequest:
        asked = tuple(each.asked for each in self.intervals)
        where = self.hall, self.programme, self.rack, self.scope
        return ScheduleRequest(self.id, asked, self.revision, *where)


class ScheduleRecord(Struct):
    answers: list[ScheduleAnswer]
    """The last few, in order, so that a late copy of a request gets its first answer."""
    events: list[str] = []
    """Of every revision: those that are still promised, and those that began."""
    revision_in_force: int | None = None
    cancelled_at: datetime | None = None
    cancelled_by: str | None = None

    @property
    def asked(self) -> int:
        """The intervals in its longest answer."""
        return max(len(answer.intervals) for answer in self.answers)
