"""What the root knows of one cell, and what it wants of it."""

from collections import deque
from dataclasses import dataclass

from wattlease.model.api import Problem, Reply
from wattlease.model.budgets import (
    LEAST_RAMP,
    Ask,
    CellQuote,
    CellReport,
    CellSecond,
    Errand,
    FloorTerms,
    Hints,
    Share,
    ShareHeld,
    Supply,
)
from wattlease.model.cells import Cell, CellSize
from wattlease.model.timing import LONG_AGO, NEVER, LeaseTime

KEPT_SECONDS = 900


@dataclass
class PlannerBoot:
    """One boot of one of a cell's planners."""

    name: str
    report: CellReport
    heard_at: LeaseTime
    first_heard_at: LeaseTime
    snapshot_at: LeaseTime = LONG_AGO
    """When it was last sent the whole ledger."""


class CellContact:
    def __init__(self, cell: Cell, size: CellSize, seconds_from_s: int) -> None:
        self.cell, self.name = cell, cell.name
        self.servers, self.peak_w, self.most_in_a_hall = size
        self.processes: dict[int, PlannerBoot] = {}
        self.heard_at = LONG_AGO
        """From the process that is appointed, while it was in office."""
        self.shares: dict[str, Share] = {}
        self.version = 1
        self._changed_in: dict[str, int] = {}
        self.asks: dict[int, Ask] = {}
        self.errands: dict[int, tuple[Errand, Reply, LeaseTime]] = {}
        """Each with whom to answer, and until when."""
        self.handovers: dict[str, str] = {}
        self.ramp = LEAST_RAMP
        self.is_owed_news = False
        self._answered, self._held = 0, dict[str, ShareHeld]()
        self.quotes: dict[int, CellQuote] = {}
        self.supply: Supply | None = None
        self.supplied_at, self.supply_number = LONG_AGO, 0
        self.hints = Hints([], [])
        self.seconds: deque[CellSecond] = deque(maxlen=KEPT_SECONDS)
        self.seconds_from_s = seconds_from_s

    def put(self, share: Share) -> None:
        if self.shares.get(share.id) != share:
            self.shares[share.id] = share
            self._changed_in[share.id] = self.touch()

    def drop(self, name: str) -> None:
        if self.shares.pop(name, None):
            del self._changed_in[name]
            self.touch()

    def touch(self) -> int:
        self.version, self.is_owed_news = self.version + 1, True
        return self.version

    def held(self, name: str) -> ShareHeld | None:
        """Its answer to the share as that now stands."""
        return self._held.get(name) if self._answered >= self._changed_in[name] else None

    def hinted(self, left_s: float) -> FloorTerms | None:
        """The floor for the longest deadline that is no longer than this."""
        return next((x for within_s, x in reversed(self.hints.floors) if within_s <= left_s), None)

    def hear(self, report: CellReport, term: int, now: LeaseTime) -> bool:
        """From the process in office. True if a promise may be waiting for what it says."""
        answered = report.version[1] if report.version[0] == term else 0
        is_news = (answered, report.held) != (self._answered, self._held)
        self.heard_at, self._answered, self._held = now, answered, report.held
        if report.term != term:
            return is_news
        for number in report.quotes.keys() & self.asks.keys():
            self.quotes[number], is_news = report.quotes[number], True
            del self.asks[number]
        for number in sorted(report.answers.keys() & self.errands.keys()):
            self.errands.pop(number)[1](report.answers[number])
        if supply := report.supply:
            self.supply, self.supplied_at, self.supply_number = supply, now, supply.number
            self.hints = supply.hints or self.hints
        for second in report.seconds:
            if second.first_s >= self.seconds_from_s:
                self.seconds.append(second)
                self.seconds_from_s = second.first_s + 1
        return is_news

    def give_up_errands(self, by: LeaseTime) -> None:
        for number in [number for number, its in self.errands.items() if its[2] <= by]:
            self.errands.pop(number)[1](Problem("unavailable", f"cell {self.name} does not answer"))

    def begin_epoch(self) -> None:
        """Its new leader has said nothing yet. The last supply stands meanwhile."""
        self.give_up_errands(NEVER)
        self.heard_at, self._answered, self._held, self.supply_number = LONG_AGO, 0, {}, 0
