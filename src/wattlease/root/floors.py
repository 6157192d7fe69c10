"""Adding the cells' floors up, and dividing a target among them at one price."""

from collections.abc import Iterable, Sequence

from wattlease.model.budgets import FloorTerms
from wattlease.root.cells import Cells
from wattlease.root.contact import CellContact
from wattlease.splitting.market import Bid, SiteMarket

SLACK_KEPT = 1.0, 0.3, 0.0
"""The shares of the cells' slack that a split tries to leave them, in turn."""


def market(
    cells: Sequence[CellContact], floors_w: Iterable[float], tops_w: Iterable[float]
) -> SiteMarket:
    each = zip(cells, floors_w, tops_w, strict=True)
    return SiteMarket(
        [Bid(min(low_w, top_w), top_w, 0.0, x.hints.prices) for x, low_w, top_w in each]
    )


class SiteFloor:
    """The floor of the site or of a hall, for one window, from each cell's terms."""

    def __init__(
        self, site: Cells, hall: str | None, terms: Sequence[FloorTerms], is_booking: bool
    ) -> None:
        """Open bookings all have one threshold, since each cell guards its own term at that."""
        self.terms, self._cells = terms, site.of(hall)
        self.threshold_w: float | None = None
        self._covers_w = [each.cover_w for each in terms]
        """By cell. A hall's has the whole budget in it already."""
        self._beyond_w = 0.0
        if hall is None:
            self._share_the_budget(site, site.threshold_w if is_booking else None)

    def _share_the_budget(self, site: Cells, pinned_w: float | None) -> None:
        thresholds, share = site.thresholds, site.site.fault_budget_share
        halls = (hall for cell in site if cell.supply for hall in cell.supply.halls)
        silent, budget = sum(hall.servers.silent for hall in halls), site.site.silent_budget
        if (threshold_w := pinned_w) is None:
            threshold_w = thresholds.cheapest((x.excess for x in self.terms), max(silent, budget))
        self.threshold_w = threshold_w
        self._covers_w = [
            share * cell.servers * threshold_w + thresholds.excess_w(terms.excess, threshold_w)
            for cell, terms in zip(self._cells, self.terms, strict=True)
        ]
        self._beyond_w = max(silent - budget, 0) * threshold_w

    @property
    def power_w(self) -> float:
        return sum(each.base_w for each in self.terms) + self.cover_w

    @property
    def cover_w(self) -> float:
        return sum(self._covers_w) + self._beyond_w

    @property
    def slack_w(self) -> float:
        return sum(each.slack_w for each in self.terms)

    @property
    def limited_by(self) -> str:
        cell, terms = max(zip(self._cells, self.terms, strict=True), key=lambda its: its[1].base_w)
        return f"in cell {cell.name}, {terms.limited_by}"

    def firm_w(self, target_w: float, tops_w: Sequence[float]) -> list[float] | None:
        """For a booking: levels that each cell's gate can guard, whichever servers are lost."""
        floors_w = [x.base_w + w for x, w in zip(self.terms, self._covers_w, strict=True)]
        return self._cheapest(target_w - self._beyond_w, floors_w, tops_w)

    def levels_w(self, target_w: float, tops_w: Sequence[float]) -> list[float] | None:
        """For shedding now. Each cell gets room for cover of its own, if there is that much."""
        if self.power_w > target_w:
            return None
        covered_w = [x.base_w + max(x.cover_w, x.silent_w) for x in self.terms]
        return self._cheapest(target_w, covered_w, tops_w) or self._cheapest(
            target_w, [x.base_w + x.silent_w for x in self.terms], tops_w
        )

    def _cheapest(
        self, target_w: float, floors_w: list[float], tops_w: Sequence[float]
    ) -> list[float] | None:
        for kept in SLACK_KEPT:
            lowest_w = [w + kept * x.slack_w for w, x in zip(floors_w, self.terms, strict=True)]
            if sum(map(min, lowest_w, tops_w)) < target_w:
                return market(self._cells, lowest_w, tops_w).cheapest(target_w)
        return None
