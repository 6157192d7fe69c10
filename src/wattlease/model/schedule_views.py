"""What the cluster answers about a schedule."""

from datetime import datetime
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from wattlease.model.schedules import ScheduleInterval
from wattlease.model.views import EventState, Verdict

IntervalOutcome = Literal["feasible", "infeasible", "unchanged", "passed"]
ScheduleState = Literal["refused", "booked", "running", "ended", "cancelled"]


class IntervalAnswer(Struct, frozen=True, gc=False):
    """How one interval of a request was judged."""

    asked: ScheduleInterval
    outcome: IntervalOutcome
    """`unchanged`: it was booked already. `passed`: it ends before the request can take effect."""
    baseline_mw: float | None = None
    feasible_mw: float | None = None
    """The drop that is on offer in it, beside the earlier intervals."""
    feasible_limit_mw: float | None = None
    """The same as a limit. None if no drop is on offer."""
    reason: str | None = None
    """Why it is infeasible."""
    since: datetime | None = None
    """When it would begin to rule, if the request takes effect only after its start."""


class BookedInterval(Struct):
    """An interval that was promised. It is an event, with a trace and a report of its own."""

    event: str
    since: datetime
    until: datetime
    baseline_mw: float
    target_mw: float
    state: EventState
    verdict: Verdict
    mean_mw: float | None = None
    delivered_mwh: float | None = None
    """This and `mean_mw` come once its trace is complete."""


class ScheduleView(Struct):
    id: str
    revision: int
    result: Literal["accepted", "refused"]
    """Of that revision. A refusal leaves the schedule as it was."""
    reason: str | None
    hall: str | None
    programme: str | None
    submitted_by: str
    state: ScheduleState
    revision_in_force: int | None = None
    cancelled_by: str | None = None
    verdict: Verdict = "none"
    """The worst of its intervals'."""
    since: datetime | None = None
    until: datetime | None = None
    """With `since`: the span of all that has been promised."""
    intervals: list[IntervalAnswer] = []
    """One for each that `revision` asked for. A list of schedules leaves out these and `booked`."""
    booked: list[BookedInterval] = []
    """What has been promised under any revision and not taken back: the last 1,000, in order."""
    earlier: int = 0
    """How many more there are, before the first of `booked`."""
    rack: str | None = None
    scope: str | None = None
    """Set if it is for a feed or a row."""

    def joined(self, page: "ScheduleView") -> "ScheduleView":
        """With the intervals of the answer that was asked for `before` the first of these."""
        return replace(self, booked=[*page.booked, *self.booked], earlier=page.earlier)
