"""A commitment on the leader's own clock."""

from dataclasses import dataclass, replace

from wattlease.model.switching import PromiseKind
from wattlease.model.timing import NEVER, LeaseTime, Ratings, Timing

BASELINE_S = 10.0
MOST_GOVERNED = 4
EARLY_S = 0.06
"""A meter that samples 20 times a second must see the target met by the deadline."""
LINGER_S = 0.25
"""A limit is kept this long past its window, for the difference between calendars."""
REACHED = 0.95
"""At this share of a lasting limit, power has come as far back from an event as it can."""
LimitId = tuple[str, int, int]


def lead_s(timing: Timing, ratings: Ratings) -> float:
    """How early shedding begins: enough for failovers, and then for silent servers to cap."""
    return 4 * timing.failover_s + timing.reach_s + timing.self_cap_s(ratings)


def quick_s(timing: Timing, ratings: Ratings) -> float:
    """How long caps take to be ordered and to settle."""
    return timing.reach_s + ratings.cap_settle_s


def reread_s(timing: Timing, ratings: Ratings) -> float:
    """How long a leader may wait for a reading that shows a job to have left its server."""
    return timing.renew_s + ratings.meter_lag_s + timing.failover_s


def most_unrecorded(servers: int) -> int:
    """In how many rows and racks a round can afford promises, and for how many their ratings.

    Each costs passes over all the servers. journal/electrical-tree.md has the figures.
    """
    return max(600_000 // (servers + 10_000), 10)


def title_of(kind: PromiseKind, name: str) -> str:
    return f"{kind} {name!r}"


@dataclass(frozen=True)
class Limit:
    """One part of an event's window, with one target."""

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
    """For a reserve's firing: how far an instant may be over the target, from the first."""
    standing: bool = False
    """It only stands for a reserve's or a standing limit's claim, and is not to be governed by."""
    notice_s: float = 0.0
    """How long before its start it was asked for."""
    before_s: float = 0.0
    after_s: float = 0.0
    """How much of its window lies in the parts before it, and in those after it."""
    ordered_w: float | None = None
    """A lower level that the site tries to reach. Only `target_w` is promised."""
    ordered_due: LeaseTime | None = None
    """When that level is to be reached, if later than `due`."""
    promised: bool = True
    """False for the copy through which the governor pursues `ordered_w`."""
    moving: bool = False
    """It is of a standing limit, so no event has its id, and it may be replaced at any time."""
    amended_s: float | None = None
    """If an amendment gave it its target or its deadline: how long before that deadline."""
    shed_w: float = 0.0
    """The part of its drop that the terms before it owe: an amendment's, or a standing limit's."""
    stacked_w: float = 0.0
    """The part of its drop that is owed to other programmes."""
    mandatory: bool = False
    known_s: float = NEVER
    """For how long before its deadline the site has known that it must be this low by then."""
    adds_up: bool = False
    """It is a drop and no limit, so a reserve's firing comes on top of it."""
    firm: bool = True
    """False for a mandatory order with nothing promised, whose target is only its scope's peak."""
    rating: bool = False
    """It is of its scope's rating, and so was promised to nobody and never ends."""

    @property
    def kind(self) -> PromiseKind:
        return "standing limit" if self.moving else "reserve" if self.standing else "event"

    @property
    def lowest_due(self) -> LeaseTime:
        return self.due if self.ordered_due is None else max(self.ordered_due, self.due)

    @property
    def lowest_w(self) -> float:
        """How far down the scope may be taken for it."""
        return self.target_w if self.ordered_w is None else min(self.ordered_w, self.target_w)

    @property
    def lowers(self) -> bool:
        """Whether any job may be held back for it."""
        return self.firm or self.lowest_w < self.target_w

    @property
    def title(self) -> str:
        return title_of(self.kind, self.id)

    @property
    def label(self) -> str:
        """For a job that it holds back."""
        return f"the {self.id}" if self.rating else f"{self.kind} {self.id}"

    @property
    def key(self) -> tuple[str, float]:
        """The same in two agendas, for the same part of an event."""
        return self.id, round(self.due, 1)

    @property
    def identity(self) -> LimitId:
        """It stays the same when the calendar moves, and names the limit's running state."""
        return self.id, self.revision, self.part


def with_pursuits(limits: list[Limit]) -> list[Limit]:
    """What the governor works to: each promise, and after it any lower level that was ordered."""
    governed = []
    for limit in limits:
        governed.append(limit)
        if limit.lowest_w < limit.target_w:
            governed.append(
                replace(
                    limit,
                    target_w=limit.lowest_w,
                    due=limit.lowest_due,
                    part=~limit.part,
                    promised=False,
                )
            )
    return sorted(governed, key=lambda each: each.due) if len(governed) > len(limits) else limits


def binding(limits: list[Limit], now: LeaseTime) -> list[Limit]:
    """A few limits for each scope which, if they are kept, keep all of these. First due first."""
    by_scope: dict[int, list[Limit]] = {}
    for limit in limits:
        by_scope.setdefault(limit.scope, []).append(limit)
    return [limit for each in by_scope.values() for limit in _deepening(each, now)]


def _deepening(limits: list[Limit], now: LeaseTime) -> list[Limit]:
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
