"""The cheapest way to stay within limits: take each watt where it costs the least value.

A sliced unit is a paused unit that still draws a little, and still earns a little.
"""

from collections.abc import Collection, Mapping
from copy import copy
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, Ints, Mask, between, excess, select
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.plan.balance import flips
from wattlease.control.plan.doubts import doubts_w, hedge_w
from wattlease.control.plan.prices import FREE, Curves, Demand, Market, Zones
from wattlease.control.plan.spares import spares, unsliceable
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.ripple import Pulses
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.speed_curves import KNEE, SpeedCurves
from wattlease.control.servers.traits import LARGE_UNIT
from wattlease.model.draws import cap_for_level_w, level_under_cap_w
from wattlease.model.minute_ramp import MEAN_S
from wattlease.model.slices import PERIOD_S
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
REBALANCES = 2
"""Changing some units for the ripple's sake moves the price, which changes a few more."""
SETTLED = 0.1
"""For the ripple's sake, leaving a unit as it is costs this share of what changing it would."""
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
    """By unit, as are `speed` and `price`."""
    speed: Floats
    price: Floats
    """What it pays for each watt, in value a second. It is 0 if no limit binds it."""
    meets_aims: bool

    @classmethod
    def unlimited(cls, view: SiteSnapshot) -> "Plan":
        nowhere, zeros = np.zeros(view.inventory.count, bool), np.zeros(view.units.count)
        return cls(view.most_cap_w, ~nowhere, nowhere, zeros > 0, zeros + 1, zeros, True)


def _runs_on(view: SiteSnapshot) -> Mask:
    """The servers that no lapse slows: their caps fail, and their jobs are too large to slice."""
    stuck = view.silent & view.has_job & view.draws.capless
    at, inventory = np.flatnonzero(stuck), view.inventory
    size = view.units.size[view.units.row[at]]
    step_w = size * (inventory.min_cap_w[at] - inventory.idle_w[at])
    stuck[at] = step_w > ramp_limit.largest_step_w(inventory.site)
    stuck[at] |= (size >= LARGE_UNIT) & ~view.allocations.pausable[at]
    return stuck


class Planner:
    """The units as they will be at `at`, under limits on `scopes`, as if those `gone` had left.

    Units on `spared` servers must run in order to be parked, so they are the last to be paused.
    The public arrays are by unit, and the others by part.
    """

    def __init__(
        self,
        view: SiteSnapshot,
        at: LeaseTime,
        scopes: Collection[int],
        gone: Mask | None = None,
        spared: Mask | None = None,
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
        self._stopped_speed = units.least(self._slice_share()) * self._speed(self._least)
        self._site_w = self._watts(self._counted)
        self._cappable_w, self._stuck_w, self._stopped_w = map(units.sum_parts, self._site_w)
        self.limited: Mask = np.any([units.within(scope) for scope in scopes], axis=0)
        self.spared = view.allocations.leaving[units.heads]
        if spared is not None:
            self.spared |= units.tally(spared) > 0
        self.unsliceable = unsliceable(view)
        self.gap_fillers = spares(view, self.limited)
        """The spare gangs, which are sliced only if nothing else will meet an aim."""
        self._was_paused = units.tally(view.controlled & ~view.run) > 0
        self.pause_price = self._pause_prices()
        """The log of the price above which a unit earns more by pausing."""

    def solve(self, aims_w: Mapping[int, float]) -> Plan:
        """The best plan with these aims, of which each of the planner's scopes has one."""
        if not self._units.count:
            return Plan.unlimited(self._view)
        prices, paused = self._balanced(aims_w)
        # The last unit paused gave more than was needed, which caps can hand back.
        return self._plan(
            prices, self._cap_prices(aims_w, paused) if paused.any() else prices, paused
        )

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

    def without_slices(self) -> "Planner":
        planner = copy(self)
        planner.pause_price = np.where(self._stopped_speed > 0, NEVER, self.pause_price)
        return planner

    def ripple_w(self, plan: Plan, scope: int) -> float:
        """How far the plan's slices would take a scope above its mean."""
        if not (self._stopped_speed > 0).any():
            return 0.0
        (pulses, unheard), share = self._slices, self._units.share_within(scope)
        return float((pulses.ripple_w(plan.paused * share) + unheard.ripple_w(share)).max())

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
        share = select(lapsing, self._share_at(view.inventory.safe_cap_w[parts.heads]), 1.0)
        if parts is units:
            return share
        matched = self._speeds.share(self._speed(share)[units.of_part])
        return between(matched, self._least, share)

    def _slice_share(self) -> Floats:
        """The share of the time in which a paused part makes progress: none before its launch."""
        view, heads = self._view, self._units.parts.heads
        duty = view.draws.duty[heads]
        net_s = view.draws.stop.overrun_s[heads] - view.ratings.resume_cost_s
        return between(duty + net_s / PERIOD_S, 0, 0.99) * view.draws.sliced[heads]

    def _watts(self, servers: Mask) -> tuple[Floats, Floats, Floats]:
        """What each part draws on these servers, as the three arrays of a `Demand`."""
        draws, parts = self._view.draws, self._units.parts
        count, stuck = parts.size - parts.tally(~servers), parts.tally(servers & draws.capless)
        stopped_w = draws.stopped_w(self._view.inventory.min_cap_w) - draws.rest_w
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
        # One with a server that is paused and cut off does no work, whatever the others are told.
        price[units.tally(view.silent & ~view.top_run) > 0] -= LAST_RESORT
        price[self.spared | self.gap_fillers | view.turns.uncapped[units.heads]] += LAST_RESORT
        if ramp_limit.has_minute_limit(view.inventory.site):
            price[units.pause_s > MEAN_S] += LAST_RESORT  # Such pauses land at no pace of ours.
        useless = off_least_w < WORTH_A_PAUSE * self._cappable_w
        price[useless | ~units.pausable | self.unsliceable] = NEVER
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

    def _balanced(self, aims_w: Mapping[int, float]) -> tuple[Floats, Mask]:
        """The prices, and the units to pause: by price, but for a few that even out the slices."""
        pause_price = self.pause_price
        for left in range(REBALANCES, -1, -1):
            prices = self._clear(aims_w, pause_price)
            paid = self._paid(prices)
            paused = np.greater(paid, pause_price.astype(np.float32))
            if not left or not (flipped := self._flips(paid, paused, pause_price)).any():
                break
            # One that is left to run is still sliced if nothing else will meet the aim.
            last_price = self._market.highest - LAST_RESORT + self.pause_price / 1e3
            pause_price = np.where(flipped, np.where(paused, last_price, -NEVER), pause_price)
        return prices, paused

    def _flips(self, paid: Floats, paused: Mask, pause_price: Floats) -> Mask:
        if not (paused & (self._stopped_speed > 0)).any():
            return np.zeros_like(paused)
        view, (pulses, unheard) = self._view, self._slices
        ripple_w = pulses.ripple_w(paused) + unheard.ripple_w() + self._hedge_w
        allowed_w = ramp_limit.tolerated_ripple_w(view.inventory.site, view.slices_room_w)
        if np.ptp(ripple_w) <= allowed_w:
            return np.zeros_like(paused)
        free = (pause_price == self.pause_price) & (pause_price < NEVER) & (paid > FREE)
        cost: Floats = np.abs(paid - self.pause_price) + STICKINESS
        cost = select(free, cost * select(paused == self._was_paused, 1.0, SETTLED), NEVER)
        return flips(pulses, paused, ripple_w, cost, allowed_w)

    @cached_property
    def _hedge_w(self) -> Floats:
        return hedge_w(self._view, doubts_w(self._view, self._view.run))

    @cached_property
    def _slices(self) -> tuple[Pulses, Pulses]:
        """Each unit's pulse if it is sliced, and that of its sliced servers that take no orders."""
        view, cap_w = self._view, self._view.inventory.min_cap_w
        unheard = view.draws.pulses(view.units, cap_w, view.silent & ~view.top_run)
        return view.draws.pulses(view.units, cap_w, self._counted), unheard

    def _plan(self, prices: Floats, cap_prices: Floats, paused: Mask) -> Plan:
        """`prices` chose the units to pause, and `cap_prices` choose the caps of the rest."""
        units, zones, paid = self._units, self._market.zones, self._paid(prices)
        share = self._curves.share(zones.paid(cap_prices))
        cap_w = units.parts.spread(self._caps_w(share, paused[units.of_part]))
        return Plan(
            cap_w=np.minimum(cap_w, self._view.most_cap_w),
            run=~units.servers(paused),
            priced=zones.priced(prices) | units.servers(paid > FREE),
            paused=paused,
            speed=select(paused, self._stopped_speed, self._speed(share)),
            price=np.exp(paid, dtype=np.float64),
            meets_aims=bool(prices.max() < self._market.highest - 0.5),
        )

    def _caps_w(self, share: Floats, paused: Mask) -> Floats:
        """The caps that hold parts to these shares of their power."""
        inventory, heads = self._view.inventory, self._units.parts.heads
        cap_w = cap_for_level_w(self._low_w, self._idle_w + share * self._span_w)
        # Under a limit a unit that gives nothing is capped at its usual peak, lest it want more.
        gives = share < self._free - SAME_SHARE * (self._free < 1)
        cap_w = np.ceil(select(gives, cap_w, self._high_w)) * ~paused
        cap_w[~self.limited[self._units.of_part] & ~paused] = NEVER
        return between(cap_w, inventory.min_cap_w[heads], inventory.peak_w[heads])
