"""The cheapest way to stay within limits: take each watt where it costs the least value.

A watt has a price. At that price each job runs at the power where its last watt just earns it, or
pauses if that earns more. Bisection finds the price: for each limited hall, then for the site.
A sliced job is a paused job that still draws a little, and still earns a little.
"""

from copy import copy
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Mask, between, pick, select, sum_by
from wattlease.control.fleet.ripple import Pulses
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.fleet.ties import Ties
from wattlease.control.power.balance import TOLERATED, flips
from wattlease.control.power.demand import Demand
from wattlease.control.power.ramp import RIPPLE
from wattlease.model.slices import PERIOD_S
from wattlease.model.timing import LeaseTime

STICKINESS = 0.05
"""A paused job resumes only once the price is this far under what paused it."""
WORTH_AN_ORDER = 0.015
"""A change under this share of a job's draw is a trim: made only for the aim's sake, and seldom."""
LAST_RESORT = 10.0
"""On the log of a price, this outweighs any difference between jobs."""
WORTH_A_PAUSE = 0.02
"""A job whose pause would take less than this share of its draw beyond a cap is only capped."""
REBALANCES = 2
"""Changing some jobs for the ripple's sake moves the price, which changes a few more."""
SETTLED = 0.1
"""For the ripple's sake, leaving a job as it is costs this share of what changing it would."""
FREE = -1e3
"""The log of the price where there is no limit."""


@dataclass
class Plan:
    """One element a job."""

    cap_w: Floats
    paused: Mask
    speed: Floats
    hall_price: Floats
    """Value a second for each watt; 0 where no limit binds."""

    def stops(self, snapshot: FleetSnapshot, jobs: Mask | bool = True) -> Mask:
        """The servers of these jobs that it pauses: of a large gang, only some."""
        return snapshot.gangs.servers(self.paused & jobs) & snapshot.allocations.pausable


class Stakes(NamedTuple):
    """What a job stands to lose, by job."""

    value: Floats
    spared: Mask
    stake_w: Floats
    """By this the parts of a whole share its value."""
    ties: Ties


def stakes_of(snapshot: FleetSnapshot, spared: Mask | None, limited: Mask | None) -> Stakes:
    allocations, gangs = snapshot.allocations, snapshot.gangs
    span_w = snapshot.job_want_w - gangs.first(snapshot.inventory.idle_w)
    stake_w = span_w * gangs.size * (1 if limited is None else select(limited, 1.0, 1e-6))
    ties, own_value = allocations.ties(gangs), gangs.first(allocations.weight) * gangs.size
    value = ties.total(own_value) * stake_w / ties.total(stake_w)
    must_run = allocations.leaving if spared is None else allocations.leaving | spared
    return Stakes(value, gangs.first(must_run), stake_w, ties)


class Planner:
    """The jobs, as the planner sees them at `at`, and as if those `gone` had left.

    Jobs on `spared` servers must run in order to be parked, so they are the last to be paused.
    The parts of a job that are `limited`, by default all, stand for the whole of it.
    """

    def __init__(
        self,
        snapshot: FleetSnapshot,
        at: LeaseTime,
        gone: Mask | None = None,
        spared: Mask | None = None,
        limited: Mask | None = None,
        ripple_room_w: float = NEVER,
    ) -> None:
        inventory, allocations, gangs = snapshot.inventory, snapshot.allocations, snapshot.gangs
        heads, draws = gangs.heads, snapshot.draws
        self._snapshot = snapshot
        self.ripple_room_w = min(ripple_room_w, RIPPLE * inventory.site.ramp_mw_per_s * 1e6)
        self._halls = inventory.halls
        self._hall = snapshot.job_hall
        self._idle_w = inventory.idle_w[heads]
        self._min_cap_w, self._peak_w = inventory.min_cap_w[heads], inventory.peak_w[heads]
        self._full_speed = allocations.full_speed[heads]
        self._low_w, self._high_w = draws.low_w[heads], draws.high_w[heads]
        self._span_w = snapshot.job_want_w - self._idle_w
        self._slowdown = snapshot.profiles.slowdown[allocations.workload[heads]]
        self.stakes = stakes_of(snapshot, spared, limited)
        self.value, self.spared, stake_w, ties = self.stakes
        self._least = self._share_at(snapshot.least_cap_w[heads])
        # A gang runs at its slowest server's speed, so what a silent one loses, all may give up.
        lapsing = snapshot.silent & (snapshot.lapse_at < at + 2 * inventory.site.timing.renew_s)
        self._most = select(
            gangs.tally(lapsing) > 0, self._share_at(inventory.safe_cap_w[heads]), 1.0
        )
        stalled = gangs.tally(snapshot.silent & ~snapshot.top_run) > 0
        controlled = gangs.size - gangs.tally(snapshot.has_job & ~snapshot.controlled)
        stuck = gangs.tally(snapshot.controlled & draws.capless)
        if gone is not None:
            controlled[gone] = stuck[gone] = 0
        self._cappable_w = (controlled - stuck) * self._span_w
        self._stuck_w = stuck * self._span_w
        self._counted = (
            snapshot.controlled if gone is None else snapshot.controlled & ~gangs.servers(gone)
        )
        stopped_w = draws.level_w(inventory.min_cap_w, ~allocations.pausable)
        self._stopped_w = gangs.sum((stopped_w - draws.rest_w) * self._counted)
        self._stopped_speed = self._slice_share() * self._least**self._slowdown
        held_w = snapshot.envelope.high(at).level_w
        rest_w = select(snapshot.controlled, inventory.idle_w, held_w)
        self._fixed_w = inventory.by_hall(rest_w) + snapshot.error_w
        self._overhead_w = snapshot.overhead_w

        exponent = np.clip(self._slowdown, 0.01, 0.98)
        self._elasticity = 1 / (1 - exponent)
        self._full_price = np.log(self.value * exponent / np.maximum(self._cappable_w, 1e-3))
        worth = [
            self.value * (share**self._slowdown - self._stopped_speed) / self._paused_off_w(share)
            for share in (self._least, self._most)
        ]
        self._was_paused = gangs.tally(snapshot.controlled & ~snapshot.run) > 0
        tie_break = np.modf(heads * 0.6180339887)[0] * 0.01
        self.pause_price = np.log(np.maximum(*worth).clip(1e-30)) + tie_break
        self.pause_price -= STICKINESS * self._was_paused
        self.pause_price[stalled] -= LAST_RESORT
        self.pause_price[self.spared] += LAST_RESORT
        if len(ties.rows):
            self.pause_price = ties.total(self.pause_price * stake_w) / ties.total(stake_w)
        useless = self._paused_off_w(self._least) < WORTH_A_PAUSE * self._cappable_w
        self.pause_price[useless | ~allocations.pausable[heads]] = NEVER
        if (self._stopped_speed > 0).any():
            self.pause_price[self._slices[0].height_w > self.ripple_room_w] = NEVER

    def _slice_share(self) -> Floats:
        """The share of the time in which a paused job makes progress."""
        snapshot = self._snapshot
        duty, heads = snapshot.draws.duty, snapshot.gangs.heads
        net_s = snapshot.draws.stop.overrun_s[heads] - snapshot.ratings.resume_cost_s
        return np.clip(duty[heads] + net_s / PERIOD_S, 0, 0.99) * (duty[heads] > 0)

    def _paused_off_w(self, share: Floats) -> Floats:
        """What a pause takes from a job that runs at this share of its power."""
        return np.maximum(self._cappable_w * share + self._stuck_w - self._stopped_w, 0) + 1e-3

    def _share_at(self, cap_w: Floats) -> Floats:
        level_w = (np.minimum(self._low_w, cap_w) + np.minimum(self._high_w, cap_w)) / 2
        return np.clip((level_w - self._idle_w) / self._span_w, 1e-6, 1.0)

    def solve(self, hall_aim_w: Floats, site_aim_w: float, doubt_w: float = 0.0) -> Plan:
        """A paused job stays so unless it would also run with aims that are `doubt_w` lower.

        `STICKINESS` alone is worth no watts once every cap is at its lowest.
        """
        price, paused = self._balanced(hall_aim_w, site_aim_w)
        if doubt_w and (resumed := self._was_paused & ~paused & ~self.spared).any():
            doubting = self._clear(hall_aim_w - doubt_w, site_aim_w - doubt_w, self.pause_price)
            at_margin = (price[self._hall] <= self.pause_price) & resumed
            paused = paused | (at_margin & (doubting[self._hall] > self.pause_price))
        if not paused.any():
            return self._plan(price, hall_aim_w, site_aim_w, paused)
        # The last job paused gave more than was needed, which caps can hand back.
        plan = self.solve_caps(hall_aim_w, site_aim_w, paused)
        plan.hall_price = np.where(price > FREE, np.exp(price), 0.0)
        return plan

    def solve_caps(self, hall_aim_w: Floats, site_aim_w: float, paused: Mask) -> Plan:
        """The best caps when exactly these jobs are paused."""
        price = self._clear(hall_aim_w, site_aim_w, select(paused, -NEVER, NEVER))
        return self._plan(price, hall_aim_w, site_aim_w, paused)

    def leave_paused(self, jobs: Mask) -> None:
        """These get power only once no other job has a use for it."""
        self.pause_price[jobs & self._was_paused & ~self.spared] -= LAST_RESORT

    def without_slices(self) -> "Planner":
        planner = copy(self)
        planner.pause_price = np.where(self._stopped_speed > 0, NEVER, self.pause_price)
        return planner

    def meets(self, plan: Plan) -> bool:
        """Whether it keeps within the aims for which it was made."""
        return bool(plan.hall_price.max() < np.exp(self._highest - 0.5))

    def ripple_w(self, plan: Plan, scope: int) -> float:
        """How far the plan's slices would take a scope above its mean."""
        if not (self._stopped_speed > 0).any():
            return 0.0
        (pulses, unheard), within = self._slices, self._snapshot.jobs_within(scope)
        return float((pulses.ripple_w(plan.paused & within) + unheard.ripple_w(within)).max())

    def _balanced(self, hall_aim_w: Floats, site_aim_w: float) -> tuple[Floats, Mask]:
        """The price, and the jobs to pause: by price, but for a few that even out the slices."""
        pause_price = self.pause_price
        for left in range(REBALANCES, -1, -1):
            price = self._clear(hall_aim_w, site_aim_w, pause_price)
            paused = price[self._hall] > pause_price
            if not left or not (flipped := self._flips(price, paused, pause_price)).any():
                break
            # One that is left to run is still sliced if nothing else will meet the aim.
            last_price = self._highest - 1 + self.pause_price / 1e3
            pause_price = np.where(flipped, np.where(paused, last_price, -NEVER), pause_price)
        return price, paused

    def _flips(self, price: Floats, paused: Mask, pause_price: Floats) -> Mask:
        job_price = price[self._hall]
        if not (paused & (self._stopped_speed > 0)).any():
            return np.zeros_like(paused)
        pulses, unheard = self._slices
        free = (pause_price == self.pause_price) & (pause_price < NEVER) & (job_price > FREE)
        cost = np.abs(job_price - self.pause_price) + STICKINESS
        cost = np.where(free, cost * np.where(paused == self._was_paused, 1, SETTLED), NEVER)
        ripple_w = pulses.ripple_w(paused) + unheard.ripple_w()
        return flips(pulses, paused, ripple_w, cost, TOLERATED * self.ripple_room_w)

    @cached_property
    def _slices(self) -> tuple[Pulses, Pulses]:
        """Each job's pulse if it is sliced, and that of its sliced servers that take no orders."""
        snapshot = self._snapshot
        draws, gangs, cap_w = snapshot.draws, snapshot.gangs, snapshot.inventory.min_cap_w
        unheard = draws.pulses(gangs, cap_w, snapshot.silent & ~snapshot.top_run)
        return draws.pulses(gangs, cap_w, self._counted & snapshot.allocations.pausable), unheard

    @cached_property
    def _highest(self) -> float:
        """A log price that no job can pay."""
        return float(np.log(self.value / self._span_w).max()) + 25

    def _plan(self, price: Floats, hall_aim_w: Floats, site_aim_w: float, paused: Mask) -> Plan:
        share = self._demand.share(pick(price.astype(np.float32), self._hall))
        level_w = self._idle_w + share * self._span_w
        cap_w = select(level_w > self._low_w, 2 * level_w - self._low_w, level_w)
        limited = np.isfinite(hall_aim_w)[self._hall] | np.isfinite(site_aim_w)
        # Under a limit even a job at full speed is capped at its usual peak, in case it wants more.
        free_w = select(limited, np.ceil(self._high_w), NEVER)
        cap_w = select(limited & (share < 1) & ~self._full_speed, np.ceil(cap_w), free_w)
        cap_w = between(select(paused, 0.0, cap_w), self._min_cap_w, self._peak_w)
        speed = select(paused, self._stopped_speed, share**self._slowdown)
        return Plan(cap_w, paused, speed, np.where(price > FREE, np.exp(price), 0.0))

    @cached_property
    def _demand(self) -> Demand:
        shares = self._full_price, self._elasticity, self._least, self._most
        return Demand.of(
            *shares, self._cappable_w, self._stuck_w, self._stopped_w, self.pause_price
        )

    def _clear(self, hall_aim_w: Floats, site_aim_w: float, pause_price: Floats) -> Floats:
        """The lowest log price in each hall that keeps within every aim, or else the highest."""
        price = np.full(self._halls, FREE)
        if not len(self.value):
            return price
        demand = self._demand._replace(pause_price=pause_price.astype(np.float32))
        bounds = float(min(self._full_price.min(), self.pause_price.min())) - 0.1, self._highest
        if np.isfinite(hall_aim_w).any():
            jobs_aim_w = hall_aim_w - self._fixed_w
            if (over := sum_by(self._hall, demand.jobs_w(FREE), self._halls) > jobs_aim_w).any():
                price = np.where(over, demand.prices(self._hall, jobs_aim_w, *bounds), price)
                demand = demand.held_to(pick(price.astype(np.float32), self._hall))
        site_aim_w -= self._overhead_w + float(self._fixed_w.sum())
        if demand.jobs_w(FREE).sum() <= site_aim_w:
            return price
        return np.maximum(price, demand.price(site_aim_w, *bounds))
