"""What the cluster answers about standing limits."""

from datetime import datetime
from typing import Literal

from msgspec import Struct

from wattlease.model.findings import Stretch, Verdict
from wattlease.model.standing import PlannedLimit, StandingLimitRequest

StandingState = Literal["refused", "booked", "standing", "ended", "cancelled"]


class LimitView(Struct):
    """One limit that a standing limit has taken."""

    number: int | None
    """The highest number that has been taken. None for a default that came before any limit."""
    limit_mw: float | None
    """None if it lifts the limit."""
    firm_mw: float | None
    """What is promised: the limit, or the floor if a mandatory limit is under that."""
    taken_at: datetime
    due: datetime
    """It is met by then, unless another takes its place first."""
    set_by: str
    by_default: bool = False
    """The sender fell silent, and this is the booking's `default_mw`."""
    by_plan: bool = False
    """The leader took it from the sender's plan."""


class LimitReceipt(Struct):
    id: str
    number: int
    result: Literal["accepted", "superseded"]
    """`superseded`: a later limit had already been taken, and this one changed nothing."""
    latest: LimitView


class LimitSpan(Struct):
    """How a standing limit fared over a span of time."""

    since: datetime
    until: datetime
    verdict: Verdict
    limited_s: int
    """The seconds in which a limit was owed. The next three are among them."""
    missed_s: int
    unknown_s: int
    short_s: int
    """The floor was held, but not a mandatory limit under it."""
    limit_mw: float | None
    """The mean of the limits that were owed."""
    lowest_limit_mw: float | None
    power_mw: float | None
    """The mean, by the best estimate. None if no second of the span was sampled."""
    worst_excess_mw: float | None
    """Of any one second over its limit. It is negative if every second was under."""
    work_share: float | None
    """The speed of the whole site's jobs, as a share of their full speed."""


class StandingLimitView(Struct):
    id: str
    request: StandingLimitRequest
    result: Literal["accepted", "refused"]
    state: StandingState
    feasible_floor_mw: float | None
    """If refused, or in a preview: the lowest floor that it could have. None if there is none."""
    reason: str | None
    submitted_by: str
    start: datetime
    end: datetime | None
    """When it ends or was cancelled. None while it has no end."""
    cancelled_by: str | None = None
    latest: LimitView | None = None
    owed_mw: float | None = None
    """The limit that applies now. A lower one that is not yet due is in `latest`."""
    default_at: datetime | None = None
    """When the default takes over, unless a new limit comes first."""
    reach_mw: float | None = None
    """The lowest power that is firm by the deadline, with today's jobs and faults. While it is
    over the floor, the standing limit is at risk."""
    taken: int = 0
    """How many limits it has taken."""
    late: int = 0
    """How many of those arrived too long after `sent_at` for their deadline to be promised."""
    verdict: Verdict = "none"
    """Of all its time so far, since it may never end."""
    final: bool = False
    """It is over, and its last second has been judged."""
    total: LimitSpan | None = None
    evidence: list[Stretch] = []
    """The newest stretches that were missed or are in doubt."""
    adapter: str | None = None
    """The program that sends its limits, if that has ever checked in."""
    adapter_silent: bool = False
    """It has stopped checking in, so the grid's limits may not be arriving."""
    turn: int | None = None
    """While it stands: how many limits have followed the latest number with none of their own."""
    plan_number: int | None = None
    plan: tuple[PlannedLimit, ...] = ()
    """The limits that are ordered for later. Only a read of this one standing limit has them."""


class LimitReport(Struct):
    site: str
    standing: StandingLimitView
    spans: list[LimitSpan]
    """Oldest first. Recent ones last a second, and older ones a minute, an hour or a day."""


class StatedLimit(Struct):
    """A standing limit in a month's statement."""

    id: str
    hall: str | None
    floor_mw: float
    month: LimitSpan
    rack: str | None = None
    scope: str | None = None
    """Set if it is for a feed or a row."""
