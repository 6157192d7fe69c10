"""What a firing goes on top of: the programmes' drops, and the firings that fall due before it.

A firing's baseline shows only what was being given in its ten seconds. Whatever else has been sold
is taken off that baseline for as long as it is owed, and the firing's own share counts from what
is left. So what adds up is delivered in full, in whatever order it was asked for.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime, timedelta

import numpy as np

from wattlease.control.events.owing import HallsBefore
from wattlease.control.limits import BASELINE_S
from wattlease.ledger.programmes import SoldDrop, sold_drops, together_w
from wattlease.ledger.records import EventRecord, State
from wattlease.ledger.reserves import ReserveRecord
from wattlease.model.tree import drops_added_up

BASELINE = timedelta(seconds=BASELINE_S)
HALL = "\0"
"""Goes before the name of a hall or a feed, where that stands among events' ids."""
HELD_BACK = HALL * 2
"""Stands there for what events were holding back in all the halls together."""


@dataclass(frozen=True)
class Beneath:
    drops: list[SoldDrop]
    reserves: list[ReserveRecord]
    """Each has a firing under way."""

    @classmethod
    def among(cls, events: Iterable[EventRecord], reserves: list[ReserveRecord]) -> "Beneath":
        drops = [drop for event in events if not event.reserve for drop in sold_drops(event)]
        return cls(drops, [reserve for reserve in reserves if reserve.firing])

    def before(self, due: datetime, own: ReserveRecord, state: State) -> "Beneath":
        """Of two firings, only the one that falls due later answers for their sum."""
        earlier = [
            other
            for other in self.reserves
            if other.firing
            and (state.events[other.firing.event].due, other.number) < (due, own.number)
        ]
        return Beneath(self.drops, earlier)

    def edges(self) -> set[datetime]:
        """The times at which `level_w` may change."""
        shares = (at for x in self.reserves if x.firing for at, _ in x.owed_mw(x.firing))
        return {*shares, *(at for drop in self.drops for at in (drop.since, drop.until))}

    def shown_w(self, at: datetime, halls: HallsBefore) -> dict[str, float]:
        """What a baseline that ends then shows of each firing, and of each hall.

        For a hall, that is the power that it would have drawn but for firings. A drop of the whole
        site needs no figure, since its target is a level.
        """
        shown_w = {x.firing.event: _mean_given_w(x, at) for x in self.reserves if x.firing}
        fired_w, halls_w = sum(shown_w.values()), halls.power_w
        shown_w[HELD_BACK] = max(halls.held_back_w - fired_w, 0.0)
        shown_w |= {HALL + hall: power_w + fired_w for hall, power_w in halls_w.items()}
        for drop in self.drops:
            owed = (min(drop.until, at) - max(drop.since, at - BASELINE)) / BASELINE
            if drop.scope in halls_w and owed > 0:
                most_w = drop.from_w - owed * (drop.from_w - drop.owed_w)
                shown_w[HALL + drop.scope] = min(shown_w[HALL + drop.scope], most_w)
        return shown_w

    def level_w(self, baseline_w: float, shown_w: dict[str, float], at: datetime) -> float:
        """The power from which a firing's own share counts at that time."""
        fired_w = {x.firing.event: _given_w(x, at) for x in self.reserves if x.firing}
        unshown_w = sum(max(w - shown_w.get(name, 0.0), 0.0) for name, w in fired_w.items())
        drops = [drop for drop in self.drops if drop.since <= at < drop.until]
        of_halls = [drop for drop in drops if drop.scope is not None]
        halls_w, lacking_w = together_w(of_halls), _lacking_w(of_halls, shown_w)
        # What one hall gave in the baseline is free for another's drop, once its own has ended.
        beyond_w = max(halls_w - shown_w.get(HELD_BACK, 0.0), 0.0)
        if not (of_site := [drop for drop in drops if drop.scope is None]):
            return baseline_w - unshown_w - min(lacking_w, beyond_w)
        # Load that has ended has met this much of the halls' drops, and the free load lacks it.
        ended_w = max(beyond_w - lacking_w, 0.0) * (HELD_BACK in shown_w)
        sold_w, free_w = together_w(drops), baseline_w + shown_w.get(HELD_BACK, 0.0)
        left_w = max(sold_w - ended_w, together_w(of_site))
        # A target may be stacked on this very firing, or on a drop that has ended.
        sold_to_w = min(
            max(
                x.from_w - sold_w, x.owed_w - halls_w, min(min(x.from_w, free_w) - left_w, x.owed_w)
            )
            for x in of_site
        )
        return min(baseline_w - unshown_w, sold_to_w - sum(fired_w.values()))


def _lacking_w(of_halls: list[SoldDrop], shown_w: dict[str, float]) -> float:
    """What halls and feeds owe beyond all that a baseline shows them to have given."""
    lacking = []
    for scope in sorted({drop.scope or "" for drop in of_halls}):
        its = [drop for drop in of_halls if drop.scope == scope]
        # A firing that has no figure for the hall is taken to show all of its drop.
        seen_w = max(drop.from_w for drop in its) - shown_w.get(HALL + scope, 0.0)
        lacking.append((scope, its[-1].within, together_w(its) - max(seen_w, 0.0)))
    return drops_added_up(lacking)


def _given_w(reserve: ReserveRecord, at: datetime) -> float:
    """By its firing: what that owes, less what it holds back."""
    firing = reserve.firings[-1]
    return max(reserve.owed_at_w(firing, at) - firing.spared_w, 0.0)


def _mean_given_w(reserve: ReserveRecord, at: datetime) -> float:
    """By its firing, over a baseline that ends then."""
    firing = reserve.firings[-1]
    parts = [(since, max(mw - firing.spared_w / 1e6, 0.0)) for since, mw in reserve.owed_mw(firing)]
    shares = np.clip([(at - since) / BASELINE for since, _ in parts], 0, 1)
    return float(np.diff([mw for _, mw in parts], prepend=0.0) @ shares) * 1e6
