"""Dividing a target among sites, so that it costs the least work and covers for any one of them.

Each site has said what it would draw at each price of a watt. The cheapest split gives them all
one price. A site that loses its controllers before it has shed falls only to its safe level, so
the split must also leave *cover*: room for the largest such shortfall of any one site. Asking less
of a large site needs less cover, so several amounts of cover are tried.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from wattlease.ledger.arithmetic import Floats

MOST_PRICES = 128
COVERS_TRIED = 17
ROUNDING = 1e-9
"""A split leaves this share of the target unused, since limits travel as megawatts."""


class Bid(NamedTuple):
    """The limits that one site could be given. If only one, then `floor_w` equals `top_w`."""

    floor_w: float
    top_w: float
    safe_w: float = 0.0
    """What it may draw if it loses its controllers. 0 if it will have shed before it answers."""
    prices: Sequence[tuple[float, float]] = ()
    """As in `SiteTerms`."""


def covered_w(limits: Iterable[tuple[float, float]]) -> float:
    """The most that sites draw together, given each one's limit and its safe level."""
    total_w = cover_w = 0.0
    for limit_w, safe_w in limits:
        total_w, cover_w = total_w + limit_w, max(cover_w, safe_w - limit_w)
    return total_w + cover_w


def least_w(bids: Iterable[Bid]) -> float:
    """The lowest target that can be met. Raising one limit saves at most as much cover."""
    return covered_w((bid.floor_w, bid.safe_w) for bid in bids)


def worst_loss(
    bids: Mapping[str, Bid], kept: Mapping[str, Bid], peak_w: Callable[[str], float]
) -> tuple[str, float]:
    """The site whose silence costs the most, and the lowest target that could then be met.

    It counts at the hold that it has `kept`. With none, it counts at its peak, and no cover is due.
    """
    floors_w = sum(bid.floor_w for bid in bids.values())
    cover_w = max(0.0, *(bid.safe_w - bid.floor_w for bid in (*bids.values(), *kept.values())))
    lost_w = {
        site: (kept[site].floor_w + cover_w if site in kept else peak_w(site)) - bid.floor_w
        for site, bid in bids.items()
    }
    worst = max(lost_w, key=lost_w.__getitem__)
    return worst, floors_w + lost_w[worst]


class SiteMarket:
    """All the bids on one scale of prices: a row for each site, and a column for each price."""

    def __init__(self, bids: Sequence[Bid]) -> None:
        self._floor_w, self._top_w, self._safe_w = np.array([bid[:3] for bid in bids]).T
        prices = np.unique([price for bid in bids for price, _ in bid.prices] or [0.0])
        prices = prices[np.unique(np.linspace(0, len(prices) - 1, MOST_PRICES).astype(int))]
        draw_w = np.array([_draw_w(bid, prices) for bid in bids])
        # Going from the top down to the load is free, and the floor is reached at the last price.
        self._draw_w = np.column_stack([self._top_w, draw_w, self._floor_w])
        self._step_price = np.concatenate([[0.0], np.exp(prices[1:]), np.exp(prices[-1:])])

    def cheapest(self, target_w: float) -> list[float] | None:
        """Each site's limit, or None if no split meets the target."""
        most_cover_w = max(float((self._safe_w - self._floor_w).max()), 0.0)
        covers_w = np.linspace(0, most_cover_w, COVERS_TRIED if most_cover_w else 1)
        tried = (self._clear(target_w * (1 - ROUNDING), cover_w) for cover_w in covers_w)
        return min((limits for limits in tried if limits is not None), key=self.cost, default=None)

    def cost(self, limits_w: Sequence[float]) -> float:
        """The work that is lost each second under these limits."""
        given_w = -np.diff(np.maximum(self._draw_w, np.array(limits_w)[:, None]), axis=1)
        return float(given_w.sum(axis=0) @ self._step_price)

    def _clear(self, target_w: float, cover_w: float) -> list[float] | None:
        """The split at one price in which no site needs more cover than that, if it can help it."""
        lowest_w = np.clip(self._safe_w - cover_w, self._floor_w, self._top_w)
        room_w = target_w - max(float((self._safe_w - lowest_w).max()), 0.0)
        draw_w = np.maximum(self._draw_w, lowest_w[:, None])
        total_w = draw_w.sum(axis=0)
        if total_w[-1] > room_w:
            return None
        fits = int(np.argmax(total_w <= room_w))
        limits_w = draw_w[:, fits]
        if fits:
            back = (room_w - total_w[fits]) / (total_w[fits - 1] - total_w[fits])
            limits_w = limits_w + back * (draw_w[:, fits - 1] - limits_w)
        return [float(limit_w) for limit_w in limits_w]


def _draw_w(bid: Bid, prices: Floats) -> Floats:
    """A site that names no price has no work to lose."""
    own_prices, own_w = zip(*bid.prices or [(0.0, bid.floor_w)], strict=True)
    falling_w = np.minimum.accumulate(np.interp(prices, own_prices, own_w))
    draw_w: Floats = np.clip(falling_w, bid.floor_w, bid.top_w)
    return draw_w
