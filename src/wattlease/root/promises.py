"""The logged events as divisions: one for each target that an event's window has yet to hold."""

from collections.abc import Callable, Iterator
from functools import partial

from wattlease.ledger.records import EventRecord
from wattlease.model.budgets import ShareSpan
from wattlease.model.timing import NEVER, LeaseTime
from wattlease.replication.entries import AppendCall
from wattlease.root.cells import Cells
from wattlease.root.division import Division
from wattlease.root.ledger import RootChange, Split, SplitSet

LINGER_S = 1.0
"""A share stays in the budget this long past its window. The cell ends it by itself."""


def share_id(event: str, revision: int) -> str:
    return f"{event}#{revision}"


def window_of(event: EventRecord, since_s: float, until_s: float, at_once: bool) -> ShareSpan:
    """One that is shed for `at_once` does not wait for its start."""
    due_s, asked = event.due.timestamp(), event.asked_at or event.start
    if since_s > due_s and event.terms:
        asked = event.terms[-1].changed_at or asked
    start_s = event.start.timestamp() if since_s <= due_s else since_s
    start_s = min(start_s, asked.timestamp()) if at_once else start_s
    return ShareSpan(event.request.hall, start_s, since_s, until_s, asked.timestamp(), due_s)


class Promises:
    def __init__(self, cells: Cells, append: AppendCall[RootChange], now: LeaseTime) -> None:
        self._cells, self._ledger, self._append = cells, cells.ledger, append
        self._lead_s = cells.site.timing.lead_s(cells.site.ratings)
        self._divisions: dict[str, dict[int, Division]] = {}
        """By event and revision."""
        self.asked: dict[str, Division] = {}
        """By event: terms that are not yet logged."""
        self._near: list[tuple[str, Division]] = []
        self._near_until_s = -NEVER
        for name in self._ledger.open_events:
            self.changed(name, now)

    def is_moving(self, event: str) -> bool:
        """Whether new levels are on their way into the log."""
        return any(each.is_logging for each in self._divisions.get(event, {}).values())

    def at_risk(self) -> list[str]:
        return [event for event, division in self._near if division.is_short]

    def changed(self, name: str, now: LeaseTime) -> None:
        """Bring an event's shares into line with the ledger."""
        old, new = self._divisions.pop(name, {}), dict[int, Division]()
        for window, split in self._owed(name, now):
            division = old.pop(split.revision, None)
            asked = self.asked.get(name)
            if division is None and asked and asked.split.revision == split.revision:
                division = self.asked.pop(name)
            identity = share_id(name, split.revision)
            new[split.revision] = division or Division(identity, window, split, self._cells, now)
            new[split.revision].logged(window, split, now)
        for division in old.values():
            division.withdraw()
        if new:
            self._divisions[name] = new
        self._near_until_s = -NEVER
        self.pin_threshold()

    def pin_threshold(self) -> None:
        """It is free again once every booking has been confirmed."""
        logged = (x for divisions in self._divisions.values() for x in divisions.values())
        splits = (each.split for each in (*self.asked.values(), *logged))
        pinned_w = (x.threshold_w for x in splits if not x.confirmed and x.threshold_w is not None)
        self._cells.pin_threshold(next(pinned_w, None))

    def tick(self, is_amending: Callable[[str], bool], now: LeaseTime) -> None:
        """An amendment starts from the logged levels, so those stand while it is decided."""
        calendar_s = self._cells.clock.seconds(now)
        for name in {x for x, it in self._near if it.window.end_s + LINGER_S < calendar_s}:
            self.changed(name, now)
        if calendar_s > self._near_until_s - self._lead_s:
            self._near_until_s = calendar_s + 2 * self._lead_s
            every = ((x, it) for x, its in self._divisions.items() for it in its.values())
            self._near = [its for its in every if its[1].window.due_s < self._near_until_s]
        for name, division in self._near:
            if calendar_s < division.window.end_s:
                division.follow(now)
                if not is_amending(name):
                    self._move(name, division, now)

    def _move(self, name: str, division: Division, now: LeaseTime) -> None:
        if split := division.next_split(now):
            done = partial(setattr, division, "is_logging", False)
            division.is_logging = self._append(SplitSet(name, split), "", done)

    def _owed(self, name: str, now: LeaseTime) -> Iterator[tuple[ShareSpan, Split]]:
        event = self._ledger.open_events.get(name)
        if event is None or event.cancelled_at:
            return
        splits = {split.target_w: split for split in self._ledger.state.splits[name]}
        ended_s = self._cells.clock.seconds(now) - LINGER_S
        spans = {owed_w: (since, until) for since, until, owed_w in event.spans()}
        for owed_w, (since, until) in spans.items():
            if until.timestamp() > ended_s:
                split = splits[owed_w]
                at_once = split.confirmed and split.threshold_w is None
                yield window_of(event, since.timestamp(), until.timestamp(), at_once), split
