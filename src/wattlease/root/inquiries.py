"""Asking the cells for fresh quotes. They all work at once, so it takes as long as one does."""

from wattlease.model.baselines import BaselineDoubt, together
from wattlease.model.budgets import Ask, CellQuote, FloorTerms, ScopeLoad, ShareSpan
from wattlease.model.timing import LeaseTime
from wattlease.root.cells import STALE_S, Cells
from wattlease.root.contact import CellContact
from wattlease.root.floors import SiteFloor


def supplied_load(cell: CellContact, now: LeaseTime) -> ScopeLoad:
    """With no fresh supply, the cell may have drawn anything."""
    if cell.supply and now < cell.supplied_at + STALE_S:
        return cell.supply.load
    guess_w = cell.supply.load.baseline_w if cell.supply else cell.peak_w
    doubt = BaselineDoubt(guess_w, cell.peak_w - guess_w, 0.0, guess_w)
    return ScopeLoad(guess_w, 0.0, doubt, cell.peak_w)


def total(loads: list[ScopeLoad]) -> ScopeLoad:
    return ScopeLoad(
        sum(each.baseline_w for each in loads),
        sum(each.fallen_w for each in loads),
        together(each.doubt for each in loads),
        sum(each.peak_w for each in loads),
        max(loads, key=lambda each: each.baseline_w).periods,
    )


def unproved_w(load: ScopeLoad) -> float:
    """With too much in doubt, a drop counts from the low end of the baseline's range."""
    return load.doubt.under_w if load.doubt.objection(load.baseline_w) else 0.0


def is_booking(site: Cells, window: ShareSpan, now: LeaseTime) -> bool:
    """Whether it is so far off that nothing is shed for it yet."""
    return window.due_s - site.clock.seconds(now) > site.site.timing.lead_s(site.site.ratings)


class CellQuotes:
    """One from each cell in a window's scope."""

    def __init__(
        self, site: Cells, window: ShareSpan, quotes: list[CellQuote], now: LeaseTime
    ) -> None:
        self.each, self.load = quotes, total([quote.load for quote in quotes])
        self.is_booking = is_booking(site, window, now)
        self._site, self._hall = site, window.hall

    @classmethod
    def hinted(cls, site: Cells, window: ShareSpan, left_s: float, now: LeaseTime) -> "CellQuotes":
        """From the supplies, with no message. They are only of whole cells."""
        waits = left_s > site.site.timing.quick_s(site.site.ratings) + site.site.timing.failover_s
        quotes = []
        for cell in site:
            terms = cell.hinted(left_s) if waits or site.is_live(cell, now) else None
            terms = terms or _nothing(cell)
            quotes.append(CellQuote(supplied_load(cell, now), terms, terms))
        return cls(site, window, quotes, now)

    def offered(self) -> SiteFloor:
        return SiteFloor(self._site, self._hall, [x.offered for x in self.each], self.is_booking)

    def lowest(self) -> SiteFloor:
        return SiteFloor(self._site, self._hall, [x.lowest for x in self.each], self.is_booking)

    def offer(self, load_w: float) -> tuple[float, SiteFloor]:
        """The firm drop from this load."""
        floor = self.offered()
        return max(load_w - floor.power_w - floor.slack_w, 0.0), floor


class Inquiry:
    def __init__(self, site: Cells, window: ShareSpan, wait_s: float, now: LeaseTime) -> None:
        """A cell that has not answered within `wait_s` counts at its peak."""
        self._site, self._window, self._until = site, window, now + wait_s
        self._cells, self._number = site.of(window.hall), next(site.numbers)
        self._quotes: CellQuotes | None = None
        for cell in self._cells:
            cell.asks[self._number], cell.is_owed_news = Ask(self._number, window), True

    def quotes(self, now: LeaseTime) -> CellQuotes | None:
        """None while it waits."""
        answered = all(self._number in cell.quotes for cell in self._cells)
        if self._quotes is None and (answered or now >= self._until):
            quotes = [self._take(cell, now) for cell in self._cells]
            self._quotes = CellQuotes(self._site, self._window, quotes, now)
        return self._quotes

    def _take(self, cell: CellContact, now: LeaseTime) -> CellQuote:
        cell.asks.pop(self._number, None)
        if quote := cell.quotes.pop(self._number, None):
            return quote
        load = supplied_load(cell, now)
        if self._window.hall is not None:
            load = ScopeLoad(
                0.0, 0.0, BaselineDoubt(0.0, cell.peak_w, 0.0, cell.peak_w), cell.peak_w
            )
        return CellQuote(load, _nothing(cell), _nothing(cell))


def _nothing(cell: CellContact) -> FloorTerms:
    return FloorTerms(
        cell.peak_w, limited_by="no planner answers, so its servers count at their peak"
    )
