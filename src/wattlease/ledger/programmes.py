"""Drops of different programmes add up, so that no megawatt is sold twice.

Within one programme the deepest drop serves all the others. So a new drop is *stacked* on the most
that the other programmes are owed, together, at any moment of its window.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime, timedelta
from typing import NamedTuple

from wattlease.ledger.records import EventRecord
from wattlease.model.api import EventRequest
from wattlease.model.names import composed
from wattlease.model.shares import HOLD_PREFIX, LIMIT_SUFFIX, PADDING_S
from wattlease.model.tree import Position, ScopeDrop, Where, drops_added_up

UNNAMED = ""
FIRINGS = "\0"
"""Reserves' firings count as a programme of their own. No request can have this name."""
SHARES = "\1"
"""So do a fleet's shares, since its buyer is none of the site's own."""


class SoldDrop(NamedTuple):
    """A part of an event's window in which its buyer is owed one drop."""

    event: str
    programme: str
    scope: str | None
    """A feed or a hall, or None for the site."""
    from_w: float
    """The load that it counts from."""
    since: datetime
    until: datetime
    owed_w: float
    """The target, which also has what the drop is stacked on."""
    drop_w: float
    within: tuple[str, ...] = ()

    @classmethod
    def of(
        cls, event: EventRecord, since: datetime, until: datetime, owed_w: float, drop_w: float
    ) -> "SoldDrop":
        request, from_w = event.request, event.baseline_w - (event.fallen_w or 0.0)
        terms = request.id, programme_of(event), Where.of(request).name, from_w
        return cls(*terms, since, until, owed_w, drop_w, event.within)


def programme_of(event: EventRecord) -> str:
    return FIRINGS if event.reserve else _asked_for(event.request)


def _asked_for(request: EventRequest) -> str:
    return SHARES if request.id.startswith(HOLD_PREFIX) else composed(request.programme or UNNAMED)


def _is_share(request: EventRequest) -> bool:
    """Whether it is a hold for a fleet's drop."""
    is_hold = request.id.startswith(HOLD_PREFIX) and bool(request.limit_mw)
    return is_hold and not request.id.endswith(LIMIT_SUFFIX)


def unpadded(hold: EventRecord) -> tuple[datetime, datetime]:
    """The part of its window that is surely the fleet's, so that neighbours do not overlap it."""
    padding = min(timedelta(seconds=PADDING_S), (hold.end - hold.due) / 3)
    return hold.due + padding, hold.end - padding


def _window(event: EventRecord) -> tuple[datetime, datetime]:
    return unpadded(event) if _is_share(event.request) else (event.due, event.end)


def adds_up(request: EventRequest) -> bool:
    """No limit does, unless it is a fleet's share."""
    return bool(request.drop_mw) or _is_share(request)


def sold_w(event: EventRecord) -> float:
    """The drop that its own buyer is owed. A limit sells none, unless it is a fleet's share."""
    if _is_share(event.request):
        return max(event.baseline_w - (event.fallen_w or 0.0) - event.stacked_w - event.owed_w, 0.0)
    return (event.request.drop_mw or 0.0) * 1e6


def sold_drops(event: EventRecord) -> list[SoldDrop]:
    """One for each target that an accepted event has had, by the terms that set that target."""
    if event.target_w is None or not event.is_sold:
        return []
    fallen_w, drops = event.fallen_w or 0.0, []
    by_target_mw = {
        terms.target_w - fallen_w * bool(terms.request.drop_mw): terms.request.drop_mw or 0.0
        for terms in event.terms
    }
    for since, until, owed_w in event.spans():
        drop_mw = by_target_mw.get(owed_w, sold_w(event) / 1e6)
        if event.sold_mw:
            drop_mw = next((mw for at, mw in reversed(event.sold_mw) if at < until), 0.0)
        # Of a mandatory order, only the firm part is owed.
        if (drop_w := min(drop_mw * 1e6, event.baseline_w - fallen_w - owed_w)) > 0:
            drops.append(SoldDrop.of(event, since, until, owed_w, drop_w))
    return drops


def _to_stack_on(event: EventRecord) -> Iterator[SoldDrop]:
    """The newest terms for the whole window, and earlier ones for as long as they still apply."""
    if drop_w := sold_w(event):
        yield SoldDrop.of(event, *_window(event), event.owed_w, drop_w)
    if event.steps and not event.reserve:
        yield from (drop for drop in sold_drops(event) if drop.drop_w > drop_w)


def _is_sold_twice(request: EventRequest, position: Position | None, other: EventRecord) -> bool:
    """Whether both are sold, on some of the same servers. Either's feed may be the newer."""
    own, its = position or Position(), other.position or Position()
    if request.rack or not (own.is_sold and other.is_sold):
        return False
    name, its_name = Where.of(request).name, Where.of(other.request).name
    return name is None or its_name in (None, name, *own.meets) or name in its.meets


class OtherProgrammes:
    """The drops that have been sold outside one request's programme, on any of its servers."""

    def __init__(
        self, request: EventRequest, events: Iterable[EventRecord], position: Position | None = None
    ) -> None:
        own = _asked_for(request)
        # A request that names no programme keeps its plain target. A firing goes on top of it.
        shared = {own, FIRINGS} if own in (UNNAMED, SHARES) else {own}
        self._drops = [
            drop
            for event in events
            if programme_of(event) not in shared
            and event.target_w is not None
            and _is_sold_twice(request, position, event)
            for drop in _to_stack_on(event)
        ]

    def most_w(self, since: datetime, until: datetime) -> float:
        """The most that they are owed at any one moment of this span."""
        drops = [x for x in self._drops if max(x.since, since) < min(x.until, until)]
        rises = {max(drop.since, since) for drop in drops}
        return max(
            (together_w(x for x in drops if x.since <= at < x.until) for at in rises), default=0.0
        )

    def stack(self, event: EventRecord) -> None:
        """Give a new event its target."""
        event.stacked_w = self.most_w(*_window(event)) if adds_up(event.request) else 0.0
        event.target_w = event.request.target_w(event.baseline_w) - event.stacked_w

    def after_amendment_w(self, old: EventRecord, new: EventRecord, now: datetime) -> float:
        """What an amended drop is stacked on. Only what it newly asks for is looked at again.

        A drop that was sold after this one is stacked on it already. To stack this one on that in
        turn, when it is only being eased, would make its target deeper.
        """
        if not new.request.drop_mw:
            return 0.0
        if new.due != old.due or sold_w(new) > sold_w(old):
            return self.most_w(max(new.due, now), new.end)
        return max(old.stacked_w, self.most_w(old.end, new.end))


def sold_beside_shares(events: Iterable[EventRecord]) -> list[tuple[datetime, float]]:
    """From each time on: what a site owes to its own buyers and to reserves, together."""
    drops = [x for event in events if programme_of(event) != SHARES for x in sold_drops(event)]
    for place, drop in enumerate(drops):
        if drop.programme == FIRINGS:  # Firings add to each other too.
            drops[place] = drop._replace(programme=FIRINGS + drop.event)
    edges = sorted({at for drop in drops for at in (drop.since, drop.until)})
    return [(at, together_w(x for x in drops if x.since <= at < x.until)) for at in edges]


def together_w(drops: Iterable[SoldDrop]) -> float:
    """A programme is owed its deepest drop in a scope, or the sum of those inside it if more."""
    by_programme: defaultdict[str, list[ScopeDrop]] = defaultdict(list)
    for drop in drops:
        by_programme[drop.programme].append((drop.scope, drop.within, drop.drop_w))
    return sum(map(drops_added_up, by_programme.values()))
