"""A commitment on the leader's own clock."""

from dataclasses import dataclass, replace

from wattlease.control.budgets import PlainLimit
from wattlease.model.switching import PromiseKind
from wattlease.model.timing import LeaseTime, Ratings, Timing

BASELINE_S = 10.0
EARLY_S = 0.06
"""A meter that samples 20 times a second must see the target met by the deadline."""
LINGER_S = 0.25
"""A limit is kept this long past its window, for the difference between calendars."""
REACHED = 0.95
"""At this share of a lasting limit, power has come as far back from an event as it can."""


def lead_s(timing: Timing, ratings: Ratings) -> float:
    return timing.lead_s(ratings)


def most_unrecorded(servers: int) -> int:
    """In how many rows and racks a round can afford promises, and for how many their ratings.

    Each costs passes over all the servers. journal/electrical-tree.md has the figures.
    """
    return max(600_000 // (servers + 10_000), 10)


def title_of(kind: PromiseKind, name: str) -> str:
    return f"{kind} {name!r}"


@dataclass(frozen=True)
class Limit(PlainLimit):
    """One part of a commitment's window, with all that the gate must know of its terms."""

    standing: bool = False
    """It only stands for a reserve's or a standing limit's claim, and is not to be governed by."""
    ordered_w: float | None = None
    """A lower level that the site tries to reach. Only `target_w` is promised."""
    ordered_due: LeaseTime | None = None
    """When that level is to be reached, if later than `due`."""
    amended_s: float | None = None
    """If an amendment gave it its target or its deadline: how long before that deadline."""
    shed_w: float = 0.0
    """The part of its drop that the terms before it owe: an amendment's, or a standing limit's."""
    stacked_w: float = 0.0
    """The part of its drop that is owed to other programmes."""
    mandatory: bool = False
    adds_up: bool = False
    """It is a drop and no limit, so a reserve's firing comes on top of it."""
    firm: bool = True
    """False for a mandatory order with nothing promised, whose target is only its scope's peak."""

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
