"""The cheapest way to stay within limits: take each watt where it costs the least value.

A cap costs less speed than the power that it saves, and a throttle costs as much. So a unit is
capped by degrees as the price rises, and at one price goes all the way to its floor, where it is
*floored*: throttled to its least share, or frozen if it allows that. Only the last unit to be
throttled stops part of the way.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Ints, Mask, between, excess, select
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.plan.prices import FREE, Curves, Demand, Market, Zones
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.speed_curves import KNEE, SpeedCurves
from wattlease.model.draws import cap_for_level_w, level_under_cap_w
from wattlease.model.lever import THROTTLE_SLOWDOWN
from wattlease.model.timing import LeaseTime

STICKINESS = 0.05
"""A paused unit resumes only once the price is this far under what paused it."""
WORTH_AN_ORDER = 0.015
"""A change under this share of a unit's draw is a trim, made seldom and only to meet an aim."""
LAST_RESORT = 10.0
"""On the log of a price, this outweighs any difference between units."""
UNPAYABLE = 25.0
"""No unit can pay a price whose log is this far over what the best of them earns for a watt."""
WORTH_A_PAUSE = 0.02
"""A unit whose pause would take less than this share of its draw beyond a cap is only capped."""
TIE_BREAK = 0.01
"""Equal units get pause prices up to this far apart, so that a price can pause only some."""
SAME_SHARE = 1e-5
"""A share that has been through its logarithm comes back within this."""
GOLDEN = 0.6180339887
"""Its multiples spread evenly between whole numbers, so neighbours get different tie breaks."""


@dataclass(frozen=True)
class Plan:
    """Where every unit should be."""

    cap_w: Floats
    """By server, as are `run` and `priced`."""
    run: Mask
    priced: Mask
    """A limit binds where it lies, or where another server of its unit does."""
    paused: Mask
    """It is floored. This is by unit, as are `speed` and `price`."""
    speed: Floats
    price: Floats
    """What it pays for each watt, in value a second. It is 0 if no limit binds it."""
    meets_aims: bool

    @classmethod
    def unlimited(cls, view: SiteSnapshot) -> "Plan":
        nowhere, zeros = np.zeros(view.inventory.count, bool), np.zeros(view.units.count)
        return cls(view.most_cap_w, ~nowhere, nowhere, zeros > 0, zeros + 1, zeros, True)


def _runs_on(view: SiteSnapshot) -> Mask:
    """The servers that no lapse slows: their caps fail, and their jobs allow nothing else."""
    return view.silent & view.has_job & view.draws.capless & (view.allocations.least_share >= 1)


class Planner:
    """The units as they will be at `at`, under limits on `scopes`, as if those `gone` had left.

    Units on `spared` servers must run in order to be parked, so they are the last to be paused.
    No unit is planned above its `most_cap_w`. The public arrays are by unit, and the others by
    part.
    """

    def __init__(
        self,
        view: SiteSnapshot,
        at: LeaseTime,
        scopes: Collection[int],
        gone: Mask | None = None,
        spared: Mask | None = None,
        most_cap_w: Floats | None = None,
    ) -> None:
        units, heads = view.units, view.units.parts.heads
        self._view, self._units, self._at, self._scopes = view, units, at, list(set(scopes))
        self._counted = view.controlled if gone is None else view.controlled & ~units.servers(gone)
        self._idle_w = view.inventory.idle_w[heads]
        self._low_w, self._high_w = view.draws.low_w[heads], view.draws.high_w[heads]
        self._span_w = (self._low_w + self._high_w) / 2 - self._idle_w
        speeds = view.profiles.speed_curves(view.allocations, heads)
        self._speeds = SpeedCurves(*(each.astype(np.float32) for each in speeds))
        self._least = self._share_at(view.least_cap_w[heads])
        self._free = self._free_shares()
        self._most = np.minimum(self._most_shares(), self._free)
        if most_cap_w is not None:
            self._most = np.minimum(self._most, self._share_at(most_cap_w[heads]))
        self._stops = units.pausable | (units.tally(~view.draws.still) == 0)
        """At its floor it does not run: it is frozen, or its launch waits."""
        share = np.where(units.tally(view.throttles) > 0, units.least_share, 1)
        self._stopped_speed = self._speed(self._least) * share**THROTTLE_SLOWDOWN * ~self._stops
        self._site_w = self._watts(self._counted)
        self._cappable_w, self._stuck_w, self._stopped_w = map(units.sum_parts, self._site_w)
        self.limited: Mask = np.any([units.within(scope) for scope in scopes], axis=0)
        self.spared = view.allocations.leaving[units.heads]
        if spared is not None:
            self.spared |= units.tally(spared) > 0
        self._was_paused = units.tally(view.controlled & (~view.run | view.throttled)) > 0
        self.pause_price = self._pause_prices()
        """The log of the price above which a unit earns more by pausing."""

    def solve(self, aims_w: Mapping[int, float]) -> Plan:
        """The best plan with these aims, of which each of the planner's scopes has one."""
        if not self._units.count:
            return Plan.unlimited(self._view)
        prices = self._clear(aims_w, self.pause_price)
        paused = np.greater(self._paid(prices), self.pause_price.astype(np.float32))
        if not paused.any():
            return self._plan(prices, prices, paused)
        # The last unit gave more than was needed. Its throttle hands that back, or else caps do.
        eased, left_w = self._eased(aims_w, prices, paused)
        return self._plan(prices, self._cap_prices(left_w, paused), paused, eased)

    def solve_caps(self, aims_w: Mapping[int, float], paused: Mask) -> Plan:
        """The best caps when exactly these units are paused."""
        if not self._units.count:
            return Plan.unlimited(self._view)
        prices = self._cap_prices(aims_w, paused)
        return self._plan(prices, prices, paused)

    def draw_by_price(self, count: int) -> list[tuple[float, float]]:
        """What the site would draw at up to `count` rising log prices, from free to its least."""
        if not (self._cappable_w > 0).any():
            return []
        demand, pause_price = self._demand(WHOLE_SITE), self.pause_price[self._units.of_part]
        turns = np.array([demand.curves.full_price, demand.curves.last_price, pause_price])
        turns = turns[np.isfinite(turns) & (demand.cappable_w > 0)]
        # Half of them lie where many units give way, and half evenly, for the few large units.
        crowded = np.quantile(turns, np.linspace(0, 1, count // 2))
        prices = np.union1d(crowded, np.linspace(turns.min() - 0.1, turns.max() + 0.1, count // 2))
        return [(price, max(demand.draw_w(price, pause_price), 0.0)) for price in prices.tolist()]

    def _share_at(self, cap_w: Floats) -> Floats:
        level_w = level_under_cap_w(self._low_w, self._high_w, cap_w)
        return between((level_w - self._idle_w) / self._span_w, 1e-6, 1.0)

    def _speed(self, share: Floats) -> Floats:
        """By unit: it goes at the pace of its slowest part."""
        return self._units.least(self._speeds.speed(share))

    def _free_shares(self) -> Floats | float:
        """The share of its power at which each part runs with no limit. Smoothing lowers it."""
        view, parts = self._view, self._units.parts
        if not len(view.smoothed.servers):
            return 1.0
        return self._share_at((parts.sum(view.most_cap_w) / parts.size).astype(np.float32))

    def _most_shares(self) -> Floats:
        """A silent server will cap itself and slow its unit, so the rest may as well match it."""
        view, units, parts = self._view, self._units, self._units.parts
        soon = self._at + 2 * view.inventory.site.timing.renew_s
        lapsing = parts.tally(view.silent & (view.lapse_at < soon) & ~_runs_on(view)) > 0
        share = select(lapsing, self._share_at(view.safe_cap_w[parts.heads]), 1.0)
        if parts is units:
            return share
        matched = self._speeds.share(self._speed(share)[units.of_part])
        return between(matched, self._least, share)

    @cached_property
    def _floored_w(self) -> Floats:
        view = self._view
        return view.draws.level_w(view.floor_w, ~self._units.servers(self._stops))

    def _watts(self, servers: Mask) -> tuple[Floats, Floats, Floats]:
        """What each part draws on these servers, as the three arrays of a `Demand`."""
        draws, parts = self._view.draws, self._units.parts
        count, stuck = parts.size - parts.tally(~servers), parts.tally(servers & draws.capless)
        stopped_w = self._floored_w - draws.rest_w
        return (count - stuck) * self._span_w, stuck * self._span_w, parts.sum(stopped_w * servers)

    def _paused_off_w(self, share: Floats) -> Floats:
        """By unit: what a pause takes from it, if its parts run at these shares of their power."""
        running_w = self._units.sum_parts(self._site_w[0] * share) + self._stuck_w
        return excess(running_w - self._stopped_w) + 1e-3

    def _pause_prices(self) -> Floats:
        view, units = self._view, self._units
        off_least_w, off_most_w = self._paused_off_w(self._least), self._paused_off_w(self._most)
        lost_for_a_watt = np.maximum(
            (self._speed(self._least) - self._stopped_speed) / off_least_w,
            (self._speed(self._most) - self._stopped_speed) / off_most_w,
        )
        if self._speeds.bend:  # It may then earn most for each watt at the knee of its curve.
            knee = between(np.full_like(self._least, KNEE), self._least, self._most)
            lost_at_knee = (self._speed(knee) - self._stopped_speed) / self._paused_off_w(knee)
            lost_for_a_watt = np.maximum(lost_for_a_watt, lost_at_knee)
        price = np.log((units.value * lost_for_a_watt).clip(1e-30, NEVER))
        price += TIE_BREAK * np.modf(units.heads * GOLDEN)[0] - STICKINESS * self._was_paused
        price += view.favours.by_unit(view.allocations)
        # One with a server that is floored and cut off is slow, whatever the others are told.
        floored = ~view.top_run | (view.top_cap_w <= view.draws.floor_w) & view.throttles
        price[units.tally(view.silent & floored) > 0] -= LAST_RESORT
        price[self.spared | view.turns.uncapped[units.heads]] += LAST_RESORT
        useless = off_least_w < WORTH_A_PAUSE * self._cappable_w
        price[useless | (units.least_share >= 1)] = NEVER
        return price

    @cached_property
    def _curves(self) -> Curves:
        speeds, value = self._speeds, self._units.value
        least, most = (np.log(x).astype(np.float32, copy=False) for x in (self._least, self._most))
        curves = Curves(*self._response(speeds.slowdown, value), least, most)
        if not speeds.bend:
            return curves
        value_at_knee = value * self._speed(np.full_like(least, KNEE)) / KNEE
        return curves._replace(deep=self._response(speeds.deep_slowdown, value_at_knee))

    def _response(self, slowdown: Floats, value: Floats) -> tuple[Floats, Floats]:
        """The price at which each part begins to give way, and its elasticity from there.

        Parts whose workloads suffer differently from a cap get shares that give one speed.
        """
        units, slowdown = self._units, slowdown.clip(0.01, NEVER)
        full_w = self._span_w * units.parts.size
        unit_slowdown = units.sum_parts(full_w) / units.sum_parts(full_w / slowdown)
        exponent = unit_slowdown.clip(0.01, 0.98)
        full_price = np.log(value * exponent / self._cappable_w.clip(1e-3, NEVER))
        full_price[self._view.turns.uncapped[units.heads]] += LAST_RESORT
        elasticity = (unit_slowdown / (1 - exponent))[units.of_part] / slowdown
        return full_price[units.of_part].astype(np.float32), elasticity.astype(np.float32)

    @cached_property
    def _market(self) -> Market:
        units = self._units
        zones = Zones(units, self._scopes, self._span_w)
        lowest = float(min(self._curves.full_price.min(), self.pause_price.min())) - 0.1
        highest = float(np.log((units.value[units.of_part] / self._span_w).max())) + UNPAYABLE
        return Market(zones, [self._demand(scope) for scope in zones.scopes], lowest, highest)

    def _demand(self, scope: int) -> Demand:
        view, tree = self._view, self._units.scopes
        rows: Ints | slice = slice(None)
        watts = self._site_w
        if scope != WHOLE_SITE:
            watts = self._watts(self._counted & tree.within(scope))
            rows = np.flatnonzero(watts[0] + watts[1])
        cappable_w, stuck_w, stopped_w = (each_w[rows].astype(np.float32) for each_w in watts)
        curves = self._curves.of(rows)
        fixed_w = tree.total(self._fixed_w, scope) + view.offset_w(scope)
        return Demand(rows, curves, cappable_w, stuck_w, stopped_w, fixed_w)

    @cached_property
    def _fixed_w(self) -> Floats:
        """By server: its idle draw, or all that it may draw if it takes no orders."""
        view = self._view
        return select(
            view.controlled, view.inventory.idle_w, confirmed(view, self._at).terms.level_w
        )

    def _paid(self, prices: Floats) -> Floats:
        """By unit."""
        paid = np.empty(self._units.count, np.float32)
        paid[self._units.of_part] = self._market.zones.paid(prices)
        return paid

    def _clear(self, aims_w: Mapping[int, float], pause_price: Floats) -> Floats:
        return self._market.clear(aims_w, pause_price[self._units.of_part])

    def _cap_prices(self, aims_w: Mapping[int, float], paused: Mask) -> Floats:
        return self._clear(aims_w, select(paused, -NEVER, NEVER))

    def _eased(
        self, aims_w: Mapping[int, float], prices: Floats, paused: Mask
    ) -> tuple[Floats, dict[int, float]]:
        """By unit: the share of its throttle's fall that it is spared. And what that leaves."""
        units, market, eased = self._units, self._market, np.zeros(self._units.count)
        if not (throttled := paused & ~self._stops).any():
            return eased, dict(aims_w)
        row = int(select(throttled, self.pause_price, -NEVER).argmax())
        pause_price = self.pause_price[units.of_part].astype(np.float32)
        falls_w, eased[row] = {}, 1.0
        for scope, its in zip(market.zones.scopes, market.demands, strict=True):
            fall_w = its.cappable_w * self._least[its.rows] + its.stuck_w - its.stopped_w
            falls_w[scope] = own_w = float(fall_w[units.of_part[its.rows] == row].sum())
            drawn_w = its.draw_w(market.zones.paid(prices, its.rows), pause_price[its.rows])
            if own_w > 0:
                eased[row] = min(eased[row], max(aims_w[scope] - drawn_w, 0.0) / own_w)
        return eased, {scope: aims_w[scope] - eased[row] * w for scope, w in falls_w.items()}

    def _plan(
        self, prices: Floats, cap_prices: Floats, paused: Mask, eased: Floats | None = None
    ) -> Plan:
        """`prices` chose the units to floor, and `cap_prices` choose the caps of the rest."""
        view, units = self._view, self._units
        zones, paid, floor_w = self._market.zones, self._paid(prices), view.floor_w
        share, stopped_speed = self._curves.share(zones.paid(cap_prices)), self._stopped_speed
        if eased is not None and eased.any():
            floor_w = np.floor(floor_w + (view.least_cap_w - floor_w) * units.spread(eased))
            floor_w = np.maximum(floor_w, view.floor_w).astype(np.float32)
            stopped_speed = stopped_speed + (self._speed(self._least) - stopped_speed) * eased
        cap_w = select(units.servers(paused), floor_w, units.parts.spread(self._caps_w(share)))
        return Plan(
            cap_w=np.minimum(cap_w, view.most_cap_w),
            run=~units.servers(paused & self._stops),
            priced=zones.priced(prices) | units.servers(paid > FREE),
            paused=paused,
            speed=select(paused, stopped_speed, self._speed(share)),
            price=np.exp(paid, dtype=np.float64),
            meets_aims=bool(prices.max() < self._market.highest - 0.5),
        )

    def _caps_w(self, share: Floats) -> Floats:
        """The caps that hold parts to these shares of their power."""
        inventory, heads = self._view.inventory, self._units.parts.heads
        cap_w = cap_for_level_w(self._low_w, self._idle_w + share * self._span_w)
        # Under a limit a unit that gives nothing is capped at its usual peak, lest it want more.
        gives = share < self._free - SAME_SHARE * (self._free < 1)
        cap_w = np.ceil(select(gives, cap_w, self._high_w))
        cap_w[~self.limited[self._units.of_part]] = NEVER
        return between(cap_w, self._view.least_cap_w[heads], inventory.peak_w[heads])
