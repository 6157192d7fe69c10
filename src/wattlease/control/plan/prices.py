"""Finding the price of a watt in each limited scope.

At a given price each unit runs at the power where its last watt just earns that price, or pauses if
that earns more. A scope's price is the lowest at which it keeps within its aim. A watt costs the
highest price of the scopes that it is drawn in, as long as those lie one inside the other. Where
limited scopes overlap only in part, as two feeds do, it costs the sum of their prices instead. A
unit that lies in several places pays the mean over its watts.

All prices here are logarithms, and rows are the parts of units.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, pick, sum_by
from wattlease.control.servers.speed_curves import LOG_KNEE
from wattlease.control.units import Units

FREE = -1e3
"""The price where no limit binds."""
BISECTIONS = 22
"""They narrow a price to a hundred-thousandth, which moves no cap by a watt."""
MOST_SWEEPS = 30
"""Scopes that interact move each other's prices, so each is priced up to this many times."""
MOST_PRICINGS = 120
"""Of all scopes together, so that a round stays short. Stopping early costs work, and no aim."""
SAME_PRICE = 1e-3
"""Sweeps stop sooner once no price moves by more than this."""
TIPPING = 8.0
"""A price this far under another adds less than a two-thousandth to it."""


class Curves(NamedTuple):
    """How each part follows its unit's price, as the share of its full power at which it runs."""

    full_price: Floats
    """Up to this price it runs at full power."""
    elasticity: Floats
    """Past that, the logarithm of its share falls this many times as fast as the price rises."""
    log_least: Floats
    log_most: Floats
    deep: tuple[Floats, Floats] | None = None
    """The first two again, below the knee of its speed curve. None if no part's curve bends."""

    def of(self, rows: Ints | slice) -> "Curves":
        deep = self.deep and (self.deep[0][rows], self.deep[1][rows])
        shares = self.log_least[rows], self.log_most[rows]
        return Curves(self.full_price[rows], self.elasticity[rows], *shares, deep)

    @property
    def last_price(self) -> Floats:
        """From this price on it runs at its least."""
        price = self.full_price - self.log_least / self.elasticity
        if self.deep is None:
            return price
        deep_price = self.deep[0] - (self.log_least - LOG_KNEE) / self.deep[1]
        return np.where(self.log_least < LOG_KNEE, deep_price, price)

    def share(self, price: Floats | float) -> Floats:
        share = (self.full_price - price) * self.elasticity
        if self.deep is not None:
            np.maximum(share, LOG_KNEE, out=share)
            share += np.minimum(self.deep[0] - price, 0) * self.deep[1]
        np.maximum(share, self.log_least, out=share)
        np.minimum(share, self.log_most, out=share)
        return np.exp(share, out=share)


class Demand(NamedTuple):
    """What one scope draws. The arrays have the watts in that scope of the parts in `rows`."""

    rows: Ints | slice
    curves: Curves
    cappable_w: Floats
    """At full power, above idle, on the servers whose caps work."""
    stuck_w: Floats
    """The same on those whose caps do not."""
    stopped_w: Floats
    """What a pause leaves of both."""
    fixed_w: float
    """The rest of the scope's draw, which no order changes."""

    def draw_w(self, price: Floats | float, pause_price: Floats) -> float:
        running_w = self.cappable_w * self.curves.share(price)
        running_w += self.stuck_w
        running_w -= self.stopped_w
        running_w *= pause_price >= price
        running_w += self.stopped_w
        return self.fixed_w + float(running_w.sum())


class Zones:
    """Where each unit draws its watts. A zone is the servers in the same limited scopes."""

    def __init__(self, units: Units, scopes: Sequence[int], span_w: Floats) -> None:
        """`span_w` is by part: what each of its servers draws above idle."""
        tree, parts = units.scopes, units.parts
        self.scopes = sorted(scopes, key=tree.inner_first)
        self._by_server, self._lies_in, self._nested = tree.zones(tuple(self.scopes))
        self._by_part = self._by_server[units.head[parts.heads]].astype(np.intp)
        self._is_one = len(self._lies_in) == 1
        self._mix = np.full(parts.count, -1)
        """By part: its unit's row in `_mixes`, or -1 if that unit lies in one zone."""
        self._mixes: Floats = np.zeros((0, len(self._lies_in)))
        """For each unit that lies in several zones: the share of its watts in each."""
        if not self._is_one:
            self._find_mixes(units, span_w)

    def _find_mixes(self, units: Units, span_w: Floats) -> None:
        zone, zones = self._by_server, len(self._lies_in)
        spanning = units.tally(zone != pick(zone, units.head)) > 0
        if spanning.any():
            mix, at = np.cumsum(spanning) - 1, np.flatnonzero(units.servers(spanning))
            cell, each_w = mix[units.row[at]] * zones + zone[at], span_w[units.parts.row[at]]
            mixes_w = sum_by(cell, each_w, int(spanning.sum()) * zones).reshape(-1, zones)
            self._mixes = mixes_w / mixes_w.sum(axis=1, keepdims=True)
            self._mix = np.where(spanning, mix, -1)[units.of_part]

    @property
    def share_a_unit(self) -> bool:
        return bool(len(self._mixes))

    @property
    def interact(self) -> bool:
        """Whether one scope's price can change what a scope that was priced before it draws."""
        return self.share_a_unit or not self._nested

    def priced(self, prices: Floats) -> Mask:
        """The servers that lie in a scope whose limit binds. `prices` has one for each scope."""
        return pick(self._by_zone(prices) > FREE, self._by_server)

    def paid(self, prices: Floats, rows: Ints | slice = slice(None)) -> Floats | float:
        """The price that the units of these parts pay. It is one number if all pay the same."""
        if self._is_one:
            return max(prices.tolist(), default=FREE)
        by_zone = self._by_zone(prices)
        paid = pick(by_zone.astype(np.float32), self._by_part[rows])
        if self.share_a_unit:
            mean = (self._mixes * np.exp(by_zone)).sum(axis=1)
            mixed, mix = np.log(mean, out=np.full(len(mean), FREE), where=mean > 0), self._mix[rows]
            paid[mix >= 0] = mixed[mix[mix >= 0]]
        return paid

    def _by_zone(self, prices: Floats) -> Floats:
        each = np.where(self._lies_in, prices, FREE)
        highest: Floats = each.max(axis=1)
        if self._nested:
            return highest
        return np.where(highest > FREE, np.logaddexp.reduce(each, axis=1), FREE)


@dataclass(frozen=True)
class Market:
    zones: Zones
    demands: Sequence[Demand]
    """One for each of `zones.scopes`."""
    lowest: float
    """Every unit can pay this, and none can pay `highest`."""
    highest: float

    def clear(self, aims_w: Mapping[int, float], pause_price: Floats) -> Floats:
        """For each of `zones.scopes`: the lowest price that meets its aim, or else the highest."""
        free = np.full(len(self.demands), FREE)
        prices = self._sweep(aims_w, pause_price, free, free)
        if len(prices) == 1 or not self.zones.interact:
            return prices
        for _ in range(min(MOST_SWEEPS, 1 + MOST_PRICINGS // len(prices))):
            before, prices = prices, self._sweep(aims_w, pause_price, prices, free)
            if np.abs(prices - before).max() < SAME_PRICE:
                break
        # A price that fell may have let a shared unit rise in another scope. One that rises cannot.
        return self._sweep(aims_w, pause_price, prices, prices)

    def _sweep(
        self, aims_w: Mapping[int, float], pause_price: Floats, start: Floats, least: Floats
    ) -> Floats:
        """Price each scope in turn, no lower than `least`, while the other prices stand."""
        prices = start.copy()
        for index, scope in enumerate(self.zones.scopes):
            fits = self._trial(prices, index, aims_w[scope], pause_price)
            prices[index] = self._lowest_that(fits, float(least[index]))
        return prices

    def _trial(
        self, prices: Floats, index: int, aim_w: float, pause_price: Floats
    ) -> Callable[[float], bool]:
        demand, tried = self.demands[index], prices.copy()
        pause_price = pause_price[demand.rows].astype(np.float32)

        def fits(price: float) -> bool:
            tried[index] = price
            return demand.draw_w(self.zones.paid(tried, demand.rows), pause_price) <= aim_w

        return fits

    def _lowest_that(self, fits: Callable[[float], bool], least: float) -> float:
        if fits(least):
            return least
        # A shared unit already pays in another scope, so a price far under `lowest` can tip it.
        low = max(self.lowest - TIPPING * self.zones.interact, least)
        high = self.highest
        for _ in range(BISECTIONS):
            middle = (low + high) / 2
            low, high = (low, middle) if fits(middle) else (middle, high)
        return high
