"""One trace and one verdict for each event, from the sum of its cells' seconds."""

from collections.abc import Iterable
from itertools import takewhile
from math import ceil, floor

import numpy as np
from msgspec.structs import replace

from wattlease.judging.judge import Judge
from wattlease.judging.sums import summed_points
from wattlease.ledger.arithmetic import RECOVERED_SHARE
from wattlease.ledger.entries import EventWatched
from wattlease.ledger.records import EventRecord, Point
from wattlease.model.budgets import CellSecond
from wattlease.model.seconds import SAMPLE_S, UNWATCHED_S, SecondsRun
from wattlease.model.timing import LONG_AGO, NEVER, LeaseTime
from wattlease.replication.entries import AppendCall
from wattlease.root.answers import RootAnswers
from wattlease.root.cells import Cells
from wattlease.root.contact import CellContact
from wattlease.root.ledger import RootChange

LOG_EVERY_S = 4.0
BEFORE_S = 25
"""A trace begins this long before its window, or before its start if that is later."""
AFTER_S = 3
"""By this long after a window, the last sample that speaks of it is complete."""
PATIENCE_S = 20.0
"""The sum waits this long for a silent cell's seconds. It then counts at its peak."""
LONGEST_RECOVERY_S = 600.0
SECONDS_AN_ENTRY = 300
MARGIN_S = ceil(UNWATCHED_S) + 1
"""A short gap is bridged from the seconds on either side."""


def next_second(event: EventRecord) -> int:
    """The first that its trace lacks."""
    if event.points:
        return floor(event.origin.timestamp() + event.points[-1].offset_s) + 1
    return floor(event.due.timestamp()) - BEFORE_S


def first_wanted_s(events: Iterable[EventRecord], calendar_s: float) -> int:
    """From which second a new root needs the cells' power."""
    return min([floor(calendar_s) - BEFORE_S, *map(next_second, events)]) - MARGIN_S


class Recorder:
    def __init__(self, cells: Cells, answers: RootAnswers, append: AppendCall[RootChange]) -> None:
        self._cells, self._answers, self._append = cells, answers, append
        self._logged_at: dict[str, LeaseTime] = {}
        self._logging: set[str] = set()

    def tick(self, now: LeaseTime) -> None:
        """It sees to one trace at most."""
        calendar_s, events = self._cells.clock.seconds(now), self._cells.ledger.open_events
        due = [
            (logged_at, name)
            for name, event in events.items()
            if event.cancelled_at or event.due.timestamp() < calendar_s + BEFORE_S
            if now
            >= (logged_at := self._logged_at.get(name, LONG_AGO)) + _period_s(event, calendar_s)
            # An entry that landed behind an amendment would judge the window by its old terms.
            if name not in self._logging and not self._answers.is_deciding(name)
        ]
        if not due:
            return
        name = min(due)[1]
        self._logged_at = {x: at for x, at in self._logged_at.items() if x in events} | {name: now}
        watched = self._watch(events[name], calendar_s, len(due))
        if watched and self._append(watched, "", lambda: self._logging.discard(name)):
            self._logging.add(name)

    def _watch(self, event: EventRecord, calendar_s: float, traces: int) -> EventWatched | None:
        name, end_s = event.request.id, event.end.timestamp()
        if event.end <= event.due and not event.points:
            return EventWatched(name, [], {}, 0.0, False, closed=True)
        cells, since_s = self._cells.of(event.request.hall), next_second(event)
        runs = [_runs(cell, event.request.hall, since_s - MARGIN_S) for cell in cells]
        known_s = min(_settled_s(its) for its, _ in runs)
        until_s = floor(min(max(known_s, calendar_s - PATIENCE_S), since_s + SECONDS_AN_ENTRY))
        if until_s <= since_s:
            return None
        peaks_w = [cell.peak_w for cell in cells]
        points = summed_points(
            [its for its, _ in runs], event.origin, since_s, until_s, peaks_w, [x for _, x in runs]
        )
        points = self._with_work(points, since_s)
        is_over, recovery_s = until_s >= end_s + AFTER_S, _recovery_s(event, points)
        is_back = all(cell.supply and not cell.supply.held_down for cell in cells)
        return EventWatched(
            name,
            points,
            {},
            SAMPLE_S / 2,
            site_meter=False,
            closed=is_over and (is_back or until_s > end_s + LONGEST_RECOVERY_S),
            origin=event.origin,
            recovery_s=recovery_s,
            judgement=Judge(event).weigh(points, last=is_over),
            traces=traces,
        )

    def _with_work(self, points: list[Point], since_s: int) -> list[Point]:
        """Each cell's share of its work counts by how much work it has."""
        at_s, done, work = since_s + np.arange(len(points)), np.zeros(len(points)), 0.0
        for cell in self._cells:
            if cell.supply and (seconds := _since(cell, since_s - MARGIN_S)):
                shares = np.interp(
                    at_s, [x.first_s for x in seconds], [x.work_share for x in seconds]
                )
                done, work = done + cell.supply.work * shares, work + cell.supply.work
        shares = done / work if work else done + 1
        return [replace(x, work_share=s) for x, s in zip(points, shares.tolist(), strict=True)]


def _period_s(event: EventRecord, calendar_s: float) -> float:
    awaits_verdict = not event.judged and calendar_s > event.end.timestamp() + AFTER_S
    return SAMPLE_S if awaits_verdict else LOG_EVERY_S


def _since(cell: CellContact, since_s: int) -> list[CellSecond]:
    return list(takewhile(lambda x: x.first_s >= since_s, reversed(cell.seconds)))[::-1]


def _runs(
    cell: CellContact, hall: str | None, since_s: int
) -> tuple[list[SecondsRun], dict[int, float]]:
    """Its seconds, and how much of each was only estimated."""
    seconds, at = _since(cell, since_s), -1
    if hall is not None and cell.supply:
        at = [each.name for each in cell.supply.halls].index(hall)
    runs = [
        SecondsRun(x.first_s, 1, x.least_w[at], x.likely_w[at], _bounded(x.most_w[at]))
        for x in seconds
    ]
    return runs, {x.first_s: x.estimated_w[at] for x in seconds}


def _bounded(most_w: float) -> float | None:
    return most_w if most_w < NEVER else None


def _settled_s(runs: list[SecondsRun]) -> float:
    """Up to here no later second changes anything. The end of a short gap would bridge it."""
    if not runs:
        return -NEVER
    bounded_s = next((run.first_s + 1 for run in reversed(runs) if run.high_w is not None), 0)
    next_s = runs[-1].first_s + 1
    return bounded_s if next_s - bounded_s <= UNWATCHED_S else next_s


def _recovery_s(event: EventRecord, points: list[Point]) -> float | None:
    end_s = event.offset_s(event.end)
    back = (x.offset_s for x in points if x.offset_s > end_s and x.work_share >= RECOVERED_SHARE)
    return next((offset_s - end_s for offset_s in back), None)
