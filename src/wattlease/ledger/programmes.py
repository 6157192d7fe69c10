"""Drops of different programmes add up, so that no megawatt is sold twice.

Within one programme the deepest drop serves all the others. So a new drop is *stacked* on the most
that the other programmes are owed, together, at any moment of its window.
"""

from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from typing import NamedTuple

from wattlease.ledger.records import EventRecord
from wattlease.model.api import EventRequest
from wattlease.model.names import composed
from wattlease.model.shares import HOLD_PREFIX

UNNAMED = ""
FIRINGS = "\0"
"""Reserves' firings count as a programme of their own. No request can have this name."""


class _SoldDrop(NamedTuple):
    since: datetime
    until: datetime
    programme: str
    hall: str | None
    drop_w: float


def programme_of(event: EventRecord) -> str:
    return FIRINGS if event.reserve else composed(event.request.programme or UNNAMED)


def sold_w(event: EventRecord) -> float:
    """The drop that its own buyer is owed. A limit sells none, unless it is a fleet's share."""
    if event.request.id.startswith(HOLD_PREFIX) and event.request.limit_mw:
        return max(event.baseline_w - (event.fallen_w or 0.0) - event.owed_w, 0.0)
    return (event.request.drop_mw or 0.0) * 1e6


class OtherProgrammes:
    """The drops that have been sold outside one request's programme, on any of its servers."""

    def __init__(self, request: EventRequest, events: Iterable[EventRecord]) -> None:
        own = composed(request.programme or UNNAMED)
        # A reserve names no programme, so it shares one with the requests that name none.
        shared = {own, FIRINGS} if own == UNNAMED else {own}
        self._drops = [
            _SoldDrop(event.due, event.end, programme, event.request.hall, drop_w)
            for event in events
            if (programme := programme_of(event)) not in shared
            and event.target_w is not None
            and not (request.rack or event.request.rack)
            and (request.hall is None or event.request.hall in (None, request.hall))
            and (drop_w := sold_w(event))
        ]

    def most_w(self, since: datetime, until: datetime) -> float:
        """The most that they are owed at any one moment of this span."""
        drops = [x for x in self._drops if max(x.since, since) < min(x.until, until)]
        rises = {max(drop.since, since) for drop in drops}
        return max(
            (_together_w(x for x in drops if x.since <= at < x.until) for at in rises), default=0.0
        )

    def stack(self, event: EventRecord) -> None:
        """Give a new event its target. Limits never add up."""
        event.stacked_w = self.most_w(event.due, event.end) if event.request.drop_mw else 0.0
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


def _together_w(drops: Iterable[_SoldDrop]) -> float:
    """A programme is owed its deepest drop of the site, or the sum of its halls' if more."""
    deepest_w: defaultdict[str, dict[str | None, float]] = defaultdict(dict)
    for drop in drops:
        by_hall_w = deepest_w[drop.programme]
        by_hall_w[drop.hall] = max(drop.drop_w, by_hall_w.get(drop.hall, 0.0))
    return sum(max(each_w.pop(None, 0.0), sum(each_w.values())) for each_w in deepest_w.values())


def claiming_order(events: list[EventRecord]) -> list[int]:
    """The indexes of overlapping events, in the order in which they claim the energy delivered.

    Each programme's deepest drop goes first. Otherwise a second drop of an earlier programme, which
    made the site give no more, would take the energy that the next programme has bought.
    """
    deepest: dict[tuple[str, str | None], int] = {}
    for index in sorted(range(len(events)), key=lambda index: -sold_w(events[index])):
        if sold_w(event := events[index]):
            deepest.setdefault((programme_of(event), event.request.hall), index)
    first = set(deepest.values()) if len({name for name, _ in deepest}) > 1 else set()
    return sorted(range(len(events)), key=lambda index: index not in first)
