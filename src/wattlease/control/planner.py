"""The cheapest way to stay within limits: take each watt where it costs the least value.

A watt has a price. At that price each job runs at the power where its last watt just earns it, or
pauses if no power does. The price is found by bisection: for each limited hall, then for the site.
"""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Mask, sum_by
from wattlease.control.picture import Picture
from wattlease.model.timing import LeaseTime

STICKINESS = 0.05
"""A paused job resumes only once the price is this far under what paused it."""
WORTH_AN_ORDER = 0.015
"""A change under this share of a job's draw is a trim: made only for the aim's sake, and seldom."""
BISECTIONS = 22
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


class Market:
    """The jobs, as the planner sees them at `at`, and as if those `gone` had left."""

    def __init__(self, picture: Picture, at: LeaseTime, gone: Mask | None = None) -> None:
        inventory, roster, gangs = picture.inventory, picture.roster, picture.gangs
        heads, draws = gangs.heads, picture.draws
        self._halls = inventory.halls
        self._hall = picture.job_hall
        self._idle_w = inventory.idle_w[heads]
        self._min_cap_w, self._peak_w = inventory.min_cap_w[heads], inventory.peak_w[heads]
        self._low_w, self._high_w = draws.low_w[heads], draws.high_w[heads]
        self._span_w = picture.job_want_w - self._idle_w
        self._slowdown = picture.profiles.slowdown[roster.workload[heads]]
        self.value = roster.weight[heads] * gangs.size
        self._least = self._share_at(self._min_cap_w)
        # A gang runs at its slowest server's speed, so what a silent one loses, all may give up.
        lapsing = picture.silent & (picture.lapse_at < at + 2 * inventory.site.timing.renew_s)
        self._most = np.where(
            gangs.tally(lapsing) > 0, self._share_at(inventory.safe_cap_w[heads]), 1.0
        )
        stalled = gangs.tally(picture.silent & ~picture.top_run) > 0
        controlled = gangs.size - gangs.tally(picture.has_job & ~picture.controlled)
        stuck = gangs.tally(picture.controlled & draws.capless)
        if gone is not None:
            controlled[gone] = stuck[gone] = 0
        self._cappable_w = (controlled - stuck) * self._span_w
        self._stuck_w = stuck * self._span_w
        held_w, _ = picture.held(at, 0)
        rest_w = np.where(picture.controlled, inventory.idle_w, held_w)
        self._fixed_w = inventory.by_hall(rest_w) + picture.error_w
        self._overhead_w = picture.overhead_w
        self._policy = policy = inventory.policy
        self.sums_w = np.full(self._halls + 1, NEVER)
        """The most that may be granted in each hall, and last on the whole site."""
        self._unmoved = stuck + (controlled - stuck) * picture.ratings.cap_stuck_share
        self._moved = controlled - self._unmoved
        self._fixed_charge_w = np.zeros(self._halls)
        if policy.bounded:
            charge_w = np.where(picture.controlled, inventory.idle_w, picture.granted_w(at))
            self._fixed_charge_w = inventory.by_hall(charge_w)

        exponent = np.clip(self._slowdown, 0.01, 0.98)
        self._elasticity = 1 / (1 - exponent)
        self._full_price = np.log(self.value * exponent / np.maximum(self._cappable_w, 1e-3))
        worth = [
            self.value * share**self._slowdown / (self._cappable_w * share + self._stuck_w + 1e-3)
            for share in (self._least, self._most)
        ]
        if policy.swing_price > 1:
            unclipped = np.clip(self._share_at(self._low_w), self._least, self._most)
            worth = [
                self.value * share**self._slowdown / (self._charge_w(share) + 1e-3)
                for share in (self._least, unclipped, self._most)
            ]
        was_paused = gangs.tally(picture.controlled & ~picture.run) > 0
        tie_break = (heads * 0.6180339887 % 1) * 0.01
        self.pause_price = np.log(np.max(worth, axis=0)) - STICKINESS * was_paused + tie_break
        self.pause_price[stalled] -= 10
        self.pause_price[roster.leaving[heads]] += 10  # It cannot checkpoint while paused.
        self.pause_price[~roster.pausable[heads]] = NEVER

    def _share_at(self, cap_w: Floats) -> Floats:
        level_w = (np.minimum(self._low_w, cap_w) + np.minimum(self._high_w, cap_w)) / 2
        return np.clip((level_w - self._idle_w) / self._span_w, 1e-6, 1.0)

    def solve(self, hall_aim_w: Floats, site_aim_w: float) -> Plan:
        price = self._clear(hall_aim_w, site_aim_w, None)
        paused = price[self._hall] > self.pause_price
        if not paused.any():
            return self._plan(price, hall_aim_w, site_aim_w, paused)
        # The last job paused gave more than was needed, which caps can hand back.
        plan = self.solve_caps(hall_aim_w, site_aim_w, paused)
        plan.hall_price = np.where(price > FREE, np.exp(price), 0.0)
        return plan

    def solve_caps(self, hall_aim_w: Floats, site_aim_w: float, paused: Mask) -> Plan:
        """The best caps when exactly these jobs are paused."""
        return self._plan(
            self._clear(hall_aim_w, site_aim_w, paused), hall_aim_w, site_aim_w, paused
        )

    def _plan(self, price: Floats, hall_aim_w: Floats, site_aim_w: float, paused: Mask) -> Plan:
        share = self._share(price[self._hall])
        limited = np.isfinite(hall_aim_w)[self._hall] | np.isfinite(site_aim_w)
        cap_w = np.where(limited, self._cap_w(share), NEVER)
        cap_w = np.clip(np.where(paused, 0, cap_w), self._min_cap_w, self._peak_w)
        speed = np.where(paused, 0.0, share**self._slowdown)
        return Plan(cap_w, paused, speed, np.where(price > FREE, np.exp(price), 0.0))

    def _cap_w(self, share: Floats) -> Floats:
        level_w = self._idle_w + share * self._span_w
        cap_w = np.where(level_w > self._low_w, 2 * level_w - self._low_w, level_w)
        cap_w = np.where(share < 1, np.ceil(cap_w), self._high_w * self._policy.backstop)
        return np.clip(cap_w, self._min_cap_w, self._peak_w)

    def _charge_w(self, share: Floats) -> Floats:
        """What each job adds to the sum of caps by running."""
        capped_w = self._moved * (self._cap_w(share) - self._idle_w)
        return capped_w + self._unmoved * (self._peak_w - self._idle_w)

    def _share(self, price: Floats) -> Floats:
        share = self._bought(price)
        if self._policy.swing_price == 1:
            return share
        dearer = self._bought(price + np.log(self._policy.swing_price))
        return np.minimum(share, np.maximum(dearer, self._share_at(self._low_w)))

    def _bought(self, price: Floats) -> Floats:
        wanted = np.exp(np.minimum((self._full_price - price) * self._elasticity, 0.0).clip(-30))
        return np.minimum(np.maximum(wanted, self._least), self._most)

    def _totals_w(self, hall_price: Floats, paused: Mask | None) -> Floats:
        """By hall: a row of mean draws, and one of the caps' sums."""
        price = hall_price[self._hall]
        runs = price <= self.pause_price if paused is None else ~paused
        share, charge_w = self._share(price), self._fixed_charge_w
        job_w = (self._cappable_w * share + self._stuck_w) * runs
        if self._policy.bounded:
            charge_w = charge_w + sum_by(self._hall, self._charge_w(share) * runs, self._halls)
        return np.array([self._fixed_w + sum_by(self._hall, job_w, self._halls), charge_w])

    def _clear(self, hall_aim_w: Floats, site_aim_w: float, paused: Mask | None) -> Floats:
        """The lowest log price in each hall that keeps within every aim, or else the highest."""
        price = np.full(self._halls, FREE)
        if not len(self.value):
            return price
        lowest = float(min(self._full_price.min(), self.pause_price.min())) - 0.1
        lowest -= float(np.log(self._policy.swing_price))
        highest = float(np.log(self.value / self._span_w).max()) + 25
        halls_w = np.array([hall_aim_w, self.sums_w[:-1]])
        over = (self._totals_w(price, paused) > halls_w).any(axis=0)
        if over.any():
            low, high = np.full(self._halls, lowest), np.full(self._halls, highest)
            for _ in range(BISECTIONS):
                middle = (low + high) / 2
                fits = (self._totals_w(middle, paused) <= halls_w).all(axis=0)
                low, high = np.where(fits, low, middle), np.where(fits, middle, high)
            price = np.where(over, high, price)
        site_w = np.array([site_aim_w - self._overhead_w, self.sums_w[-1]])
        if (self._totals_w(price, paused).sum(axis=1) <= site_w).all():
            return price
        for _ in range(BISECTIONS):
            site_price = (lowest + highest) / 2
            if (self._totals_w(np.maximum(price, site_price), paused).sum(axis=1) <= site_w).all():
                highest = site_price
            else:
                lowest = site_price
        return np.maximum(price, highest)
