"""The cheapest way to stay within limits: take each watt where it costs the least value.

A watt has a price. At that price each job runs at the power where its last watt just earns it, or
pauses if that earns more. Bisection finds the price: for each limited hall, then for the site.
A sliced job is a paused job that still draws a little, and still earns a little.
"""

from copy import copy
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, Mask, sum_by
from wattlease.control.plan.balance import flips
from wattlease.control.plan.gaps import unsliceable
from wattlease.control.servers.ripple import Pulses
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.slices import PERIOD_S
from wattlease.model.timing import LeaseTime

STICKINESS = 0.05
"""A paused job resumes only once the price is this far under what paused it."""
WORTH_AN_ORDER = 0.015
"""A change under this share of a job's draw is a trim: made only for the aim's sake, and seldom."""
BISECTIONS = 22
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


class Planner:
    """The jobs, as the planner sees them at `at`, and as if those `gone` had left.

    Jobs on `spared` servers must run in order to be parked, so they are the last to be paused.
    The parts of a job that are `limited`, by default all, stand for the whole of it.
    """

    def __init__(
        self,
        snapshot: SiteSnapshot,
        at: LeaseTime,
        gone: Mask | None = None,
        spared: Mask | None = None,
        limited: Mask | None = None,
    ) -> None:
        inventory, allocations, units = snapshot.inventory, snapshot.allocations, snapshot.units
        heads, draws = units.heads, snapshot.draws
        self._snapshot = snapshot
        self._halls = inventory.halls
        self._hall = snapshot.job_hall
        self._idle_w = inventory.idle_w[heads]
        self._min_cap_w, self._peak_w = inventory.min_cap_w[heads], inventory.peak_w[heads]
        self._low_w, self._high_w = draws.low_w[heads], draws.high_w[heads]
        self._span_w = snapshot.job_want_w - self._idle_w
        self._slowdown = snapshot.profiles.slowdown[allocations.workload[heads]]
        ties, own_value = allocations.ties(units), allocations.weight[heads] * units.size
        stake_w = (
            self._span_w * units.size * np.where(True if limited is None else limited, 1, 1e-6)
        )
        self.value = ties.total(own_value) * stake_w / ties.total(stake_w)
        self._least = self._share_at(snapshot.least_cap_w[heads])
        # A gang runs at its slowest server's speed, so what a silent one loses, all may give up.
        lapsing = snapshot.silent & (snapshot.lapse_at < at + 2 * inventory.site.timing.renew_s)
        self._most = np.where(
            units.tally(lapsing) > 0, self._share_at(inventory.safe_cap_w[heads]), 1.0
        )
        stalled = units.tally(snapshot.silent & ~snapshot.top_run) > 0
        controlled = units.size - units.tally(snapshot.has_job & ~snapshot.controlled)
        stuck = units.tally(snapshot.controlled & draws.capless)
        if gone is not None:
            controlled[gone] = stuck[gone] = 0
        self._cappable_w = (controlled - stuck) * self._span_w
        self._stuck_w = stuck * self._span_w
        self._counted = (
            snapshot.controlled if gone is None else snapshot.controlled & ~units.servers(gone)
        )
        self._stopped_w = units.sum(
            (draws.stopped_w(inventory.min_cap_w) - draws.rest_w) * self._counted
        )
        self._stopped_speed = self._slice_share() * self._least**self._slowdown
        held_w, _ = snapshot.held(at, 0)
        rest_w = np.where(snapshot.controlled, inventory.idle_w, held_w)
        self._fixed_w = inventory.by_hall(rest_w) + snapshot.error_w
        self._overhead_w = snapshot.overhead_w

        exponent = np.clip(self._slowdown, 0.01, 0.98)
        self._elasticity = 1 / (1 - exponent)
        self._full_price = np.log(self.value * exponent / np.maximum(self._cappable_w, 1e-3))
        worth = [
            self.value * (share**self._slowdown - self._stopped_speed) / self._paused_off_w(share)
            for share in (self._least, self._most)
        ]
        self._was_paused = units.tally(snapshot.controlled & ~snapshot.run) > 0
        tie_break = (heads * 0.6180339887 % 1) * 0.01
        self.pause_price = np.log(np.maximum(*worth).clip(1e-30)) + tie_break
        self.pause_price -= STICKINESS * self._was_paused
        self.pause_price[stalled] -= LAST_RESORT
        self.spared = allocations.leaving[heads] | (False if spared is None else spared[heads])
        self.pause_price[self.spared] += LAST_RESORT
        if len(ties.rows):
            self.pause_price = ties.total(self.pause_price * stake_w) / ties.total(stake_w)
        useless = self._paused_off_w(self._least) < WORTH_A_PAUSE * self._cappable_w
        self.unsliceable = unsliceable(snapshot, limited)
        self.pause_price[useless | ~allocations.pausable[heads] | self.unsliceable] = NEVER

    def _slice_share(self) -> Floats:
        """The share of the time in which a paused job makes progress."""
        snapshot = self._snapshot
        duty, heads = snapshot.draws.duty, snapshot.units.heads
        net_s = snapshot.draws.stop.overrun_s[heads] - snapshot.ratings.resume_cost_s
        return np.clip(duty[heads] + net_s / PERIOD_S, 0, 0.99) * (duty[heads] > 0)

    def _paused_off_w(self, share: Floats) -> Floats:
        """What a pause takes from a job that runs at this share of its power."""
        return np.maximum(self._cappable_w * share + self._stuck_w - self._stopped_w, 0) + 1e-3

    def _share_at(self, cap_w: Floats) -> Floats:
        level_w = (np.minimum(self._low_w, cap_w) + np.minimum(self._high_w, cap_w)) / 2
        return np.clip((level_w - self._idle_w) / self._span_w, 1e-6, 1.0)

    def solve(self, hall_aim_w: Floats, site_aim_w: float) -> Plan:
        price, paused = self._balanced(hall_aim_w, site_aim_w)
        if not paused.any():
            return self._plan(price, hall_aim_w, site_aim_w, paused)
        # The last job paused gave more than was needed, which caps can hand back.
        plan = self.solve_caps(hall_aim_w, site_aim_w, paused)
        plan.hall_price = np.where(price > FREE, np.exp(price), 0.0)
        return plan

    def solve_caps(self, hall_aim_w: Floats, site_aim_w: float, paused: Mask) -> Plan:
        """The best caps when exactly these jobs are paused."""
        price = self._clear(hall_aim_w, site_aim_w, np.where(paused, -NEVER, NEVER))
        return self._plan(price, hall_aim_w, site_aim_w, paused)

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
        snapshot, job_price = self._snapshot, price[self._hall]
        if not (paused & (self._stopped_speed > 0)).any():
            return np.zeros_like(paused)
        pulses, unheard = self._slices
        free = (pause_price == self.pause_price) & (pause_price < NEVER) & (job_price > FREE)
        cost = np.abs(job_price - self.pause_price) + STICKINESS
        cost = np.where(free, cost * np.where(paused == self._was_paused, 1, SETTLED), NEVER)
        ripple_w = pulses.ripple_w(paused) + unheard.ripple_w()
        allowed_w = ramp_limit.tolerated_ripple_w(snapshot.inventory.site, snapshot.slices_room_w)
        return flips(pulses, paused, ripple_w, cost, allowed_w)

    @cached_property
    def _slices(self) -> tuple[Pulses, Pulses]:
        """Each job's pulse if it is sliced, and that of its sliced servers that take no orders."""
        snapshot = self._snapshot
        draws, units, cap_w = snapshot.draws, snapshot.units, snapshot.inventory.min_cap_w
        unheard = draws.pulses(units, cap_w, snapshot.silent & ~snapshot.top_run)
        return draws.pulses(units, cap_w, self._counted), unheard

    @cached_property
    def _highest(self) -> float:
        """A log price that no job can pay."""
        return float(np.log(self.value / self._span_w).max()) + 25

    def _plan(self, price: Floats, hall_aim_w: Floats, site_aim_w: float, paused: Mask) -> Plan:
        share = self._share(price[self._hall])
        level_w = self._idle_w + share * self._span_w
        cap_w = np.where(level_w > self._low_w, 2 * level_w - self._low_w, level_w)
        limited = np.isfinite(hall_aim_w)[self._hall] | np.isfinite(site_aim_w)
        # Under a limit a job that gives nothing is capped at its usual peak, lest it want more.
        free_w = np.where(limited, np.ceil(self._high_w), NEVER)
        cap_w = np.where(limited & (share < 1), np.ceil(cap_w), free_w)
        cap_w = np.clip(np.where(paused, 0, cap_w), self._min_cap_w, self._peak_w)
        speed = np.where(paused, self._stopped_speed, share**self._slowdown)
        return Plan(cap_w, paused, speed, np.where(price > FREE, np.exp(price), 0.0))

    def _share(self, price: Floats) -> Floats:
        exponent = ((self._full_price - price) * self._elasticity).clip(-30, 0)
        wanted = np.exp(exponent, dtype=np.float32)
        return np.minimum(np.maximum(wanted, self._least), self._most)

    def _jobs_w(self, price: Floats, pause_price: Floats) -> Floats:
        running_w = self._cappable_w * self._share(price) + self._stuck_w
        return np.where(price <= pause_price, running_w, self._stopped_w)

    def _draw_w(self, hall_price: Floats, pause_price: Floats) -> Floats:
        job_w = self._jobs_w(hall_price[self._hall], pause_price)
        return self._fixed_w + sum_by(self._hall, job_w, self._halls)

    def _clear(self, hall_aim_w: Floats, site_aim_w: float, pause_price: Floats) -> Floats:
        """The lowest log price in each hall that keeps within every aim, or else the highest."""
        price = np.full(self._halls, FREE)
        if not len(self.value):
            return price
        lowest = float(min(self._full_price.min(), self.pause_price.min())) - 0.1
        highest = self._highest
        over = self._draw_w(price, pause_price) > hall_aim_w
        if over.any():
            low, high = np.full(self._halls, lowest), np.full(self._halls, highest)
            for _ in range(BISECTIONS):
                middle = (low + high) / 2
                fits = self._draw_w(middle, pause_price) <= hall_aim_w
                low, high = np.where(fits, low, middle), np.where(fits, middle, high)
            price = np.where(over, high, price)
        jobs_aim_w = site_aim_w - self._overhead_w - self._fixed_w.sum()
        job_price = price[self._hall]
        if self._jobs_w(job_price, pause_price).sum() <= jobs_aim_w:
            return price
        for _ in range(BISECTIONS):
            site_price = (lowest + highest) / 2
            if self._jobs_w(np.maximum(job_price, site_price), pause_price).sum() <= jobs_aim_w:
                highest = site_price
            else:
                lowest = site_price
        return np.maximum(price, highest)
