"""All that the governor is told of the site's commitments: plain limits over time.

An event, a schedule, a reserve's firing, a standing limit, a glide and a fleet's share all arrive
in this form. The governor, the plan and the ramp see no other, and import-linter holds that.
"""

from collections.abc import Iterable
from dataclasses import dataclass, fields, replace
from operator import attrgetter
from typing import NamedTuple, TypeVar

from wattlease.model.timing import NEVER, LeaseTime, Ratings, Timing

MOST_GOVERNED = 4
LimitId = tuple[str, int, int]


def quick_s(timing: Timing, ratings: Ratings) -> float:
    return timing.quick_s(ratings)


def reread_s(timing: Timing, ratings: Ratings) -> float:
    """How long a leader may wait for a reading that shows a job to have left its server."""
    return timing.renew_s + ratings.meter_lag_s + timing.failover_s


@dataclass(frozen=True)
class PlainLimit:
    """One scope's power is to be under `target_w` from `due` until `end`."""

    id: str
    revision: int
    scope: int
    target_w: float
    baseline_w: float
    start: LeaseTime
    due: LeaseTime
    end: LeaseTime
    part: int = 0
    """Its place among the parts of its window, counted from the last."""
    slack_w: float | None = None
    """How far an instant may be over the target, from the first, if not by the usual share."""
    notice_s: float = 0.0
    """How long before its start it was asked for."""
    before_s: float = 0.0
    after_s: float = 0.0
    """How much of its window lies in the parts before it, and in those after it."""
    known_s: float = NEVER
    """For how long before its deadline the site has known that it must be this low by then."""
    promised: bool = True
    """False for a level that is only pursued, so that to miss it breaks no promise."""
    moving: bool = False
    """It may be replaced at any time, as those of a standing limit are. No event has its id."""
    rating: bool = False
    """It is of its scope's rating, and so was promised to nobody and never ends."""

    @property
    def identity(self) -> LimitId:
        """It stays the same when the calendar moves, and names the limit's running state."""
        return self.id, self.revision, self.part


AnyLimit = TypeVar("AnyLimit", bound=PlainLimit)
_plain_terms = attrgetter(*(field.name for field in fields(PlainLimit)))


def plain(limit: PlainLimit) -> PlainLimit:
    """Without whatever else its commitment has added to it."""
    return PlainLimit(*_plain_terms(limit))


class RoundBudget(NamedTuple):
    """The whole wanted state at one moment."""

    limits: list[PlainLimit]
    """Those for which shedding has begun, the first due first."""
    may_raise: bool
    load_is_sold: bool
    """More may be asked for at any moment, so no limit should take more than it needs."""

    @classmethod
    def of(cls, limits: Iterable[PlainLimit], may_raise: bool, load_is_sold: bool) -> "RoundBudget":
        return cls([*map(plain, limits)], may_raise, load_is_sold)


def binding(limits: list[AnyLimit], now: LeaseTime) -> list[AnyLimit]:
    """A few limits for each scope which, if they are kept, keep all of these. First due first."""
    by_scope: dict[int, list[AnyLimit]] = {}
    for limit in limits:
        by_scope.setdefault(limit.scope, []).append(limit)
    return [limit for each in by_scope.values() for limit in _deepening(each, now)]


def _deepening(limits: list[AnyLimit], now: LeaseTime) -> list[AnyLimit]:
    if len(limits) <= MOST_GOVERNED:
        return limits
    due = [limit for limit in limits if limit.due <= now]
    kept = [min(due, key=lambda limit: limit.target_w)] if due else []
    for limit in limits[len(due) :]:
        if kept and limit.target_w >= kept[-1].target_w and kept[-1].end >= limit.due:
            continue
        if len(kept) < MOST_GOVERNED:
            kept.append(limit)
        else:
            target_w, end = min(limit.target_w, kept[-1].target_w), max(limit.end, kept[-1].end)
            kept[-1] = replace(kept[-1], target_w=target_w, end=end)
    return kept
