"""The fleet at one moment, and the most that it can draw later. Levels are means over a swing."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.inventory import WHOLE_SITE, Inventory
from wattlease.control.profiles import Profiles
from wattlease.control.roster import Gangs, Roster
from wattlease.model.timing import LeaseTime, Ratings

SIGMAS = 4.0
"""Random effects are covered to this many standard deviations."""


def cap_course(ratings: Ratings, elapsed_s: Floats | float) -> tuple[Floats, Floats]:
    """The share of a cap's drop that is still to come, and the chance that it has not taken."""
    left = 1 - np.clip(elapsed_s / max(ratings.cap_settle_s, 1e-3), 0, 1)
    retried = np.clip((elapsed_s - ratings.cap_check_s) / max(ratings.cap_settle_s, 1e-3), 0, 1)
    ignored = ratings.cap_fail_rate * (1 - retried * (1 - ratings.cap_fail_rate))
    failed = np.minimum(ratings.cap_stuck_share + ignored, 1.0)
    return left + (1 - left) * failed, failed


def pause_course(ratings: Ratings, elapsed_s: Floats) -> Floats:
    """The share of a pause's drop that is still to come."""
    return 1 - np.clip((elapsed_s + 1e-4) / (ratings.pause_settle_s + 1e-6), 0, 1)


def failure_margin_w(drop_w: Floats, failed: Floats) -> float:
    """Cover for more caps failing than their rated share, which matters on a small site."""
    variance = float((drop_w * drop_w * (failed * (1 - failed))).sum(dtype=np.float64))
    return min(SIGMAS * float(np.sqrt(variance)), float(drop_w.sum(dtype=np.float64)))


@dataclass
class Draws:
    """What each server draws under a given cap."""

    rest_w: Floats
    low_w: Floats
    high_w: Floats
    capless: Mask
    """Its cap is not working, by its own meter."""
    blind: Mask
    """It cannot be metered or controlled, so it offers nothing."""

    def level_w(self, cap_w: Floats, run: Mask) -> Floats:
        cap_w = np.where(self.capless, self.high_w, cap_w)
        busy_w = (np.minimum(self.low_w, cap_w) + np.minimum(self.high_w, cap_w)) / 2
        return np.where(run | self.blind, busy_w, self.rest_w)


@dataclass
class Picture:
    now: LeaseTime
    inventory: Inventory
    roster: Roster
    gangs: Gangs
    profiles: Profiles
    draws: Draws
    job_want_w: Floats
    measured: Mask
    """Its job's draw was seen with no cap, so raising the cap has a known effect."""
    responsive: Mask
    silent: Mask
    off: Mask
    flags: Ints
    phase: Ints
    current: Mask
    """It reports the instance that the ledger puts there."""
    running: Mask
    cap_w: Floats
    """With `run`: its state once the orders already given have landed."""
    run: Mask
    top_w: Floats
    """The highest level that it has reported or may have been granted."""
    top_run: Mask
    was_w: Floats
    """Its level before its last change, which began at `changed_at`."""
    changed_at: Floats
    verified: Mask
    """Its meter has been read since that change settled."""
    lapse_at: Floats
    error_w: Floats
    """By hall: what the meters show beyond these levels."""
    overhead_w: float
    """What the site meter shows beyond the servers."""
    meter_fault: str | None
    estimate_w: Floats
    """The best guess at each server's draw now."""
    metered: Mask
    """That guess is a reading."""

    @property
    def ratings(self) -> Ratings:
        return self.inventory.site.ratings

    @cached_property
    def has_job(self) -> Mask:
        return self.gangs.row < self.gangs.count

    @cached_property
    def controlled(self) -> Mask:
        return self.responsive & self.has_job & ~self.draws.blind

    @cached_property
    def rested(self) -> Mask:
        """It may be trimmed. Each new cap restarts its agent's check, so trims must be rare."""
        return self.changed_at + 2 * self.ratings.cap_check_s < self.now

    def unmetered(self, scope: int) -> str | None:
        """Why the scope's power is unknown, if it is settled on a site meter."""
        return self.meter_fault if scope == WHOLE_SITE else None

    def offset_w(self, scope: int) -> float:
        if scope == WHOLE_SITE:
            return float(self.error_w.sum()) + self.overhead_w
        return float(self.error_w[scope])

    def held(self, at: LeaseTime, scope: int) -> tuple[Floats, float]:
        """The most that each server draws at `at` by acknowledged orders alone, and a margin."""
        held_w = self.top_w.copy()
        falling = np.flatnonzero(~self.verified & (self.was_w > self.top_w))
        drop_w = self.was_w[falling] - self.top_w[falling]
        elapsed_s = at - self.changed_at[falling]
        left, failed = cap_course(self.ratings, elapsed_s)
        pausing = ~self.running[falling]
        left[pausing] = pause_course(self.ratings, elapsed_s[pausing])
        failed[pausing] = 0
        held_w[falling] += drop_w * left
        drop_w *= self.inventory.within(scope)[falling]
        margin_w = failure_margin_w(drop_w, failed)
        if self.silent.any():
            silent = np.flatnonzero(self.silent)
            drop_w = np.maximum(held_w[silent] - self._leaseless_w[silent], 0)
            left, failed = cap_course(self.ratings, at - self.lapse_at[silent])
            held_w[silent] -= drop_w * (1 - left)
            drop_w *= (1 - left) * self.inventory.within(scope)[silent]
            margin_w = float(np.hypot(margin_w, failure_margin_w(drop_w, failed)))
        return held_w, margin_w

    def bound_w(self, at: LeaseTime, scope: int) -> float:
        held_w, margin_w = self.held(at, scope)
        return self.inventory.total(held_w, scope) + margin_w + self.offset_w(scope)

    def if_cut_w(self, from_w: Floats, left_s: float) -> Floats:
        """Where each server is after `left_s` if it hears nothing from now on."""
        timing = self.inventory.site.timing
        left, _ = cap_course(self.ratings, left_s - timing.lease_s - timing.guard_s)
        return from_w - np.maximum(from_w - self._leaseless_w, 0) * np.float32(1 - left)

    @cached_property
    def _leaseless_w(self) -> Floats:
        return self.draws.level_w(self.inventory.safe_cap_w, self.top_run)

    def swings_w(self, cap_w: Floats, run: Mask) -> Floats:
        """How far each job swings either side of its level."""
        draws = self.draws
        cap_w = np.where(draws.capless, draws.high_w, cap_w)
        return self.gangs.sum(run * (np.clip(cap_w, draws.low_w, draws.high_w) - draws.low_w)) / 2

    @cached_property
    def job_swing_w(self) -> Floats:
        return self.swings_w(self.cap_w, self.run)

    @cached_property
    def job_hall(self) -> Ints:
        return self.inventory.hall[self.gangs.heads]

    @cached_property
    def job_period_s(self) -> Floats:
        return self.profiles.swing_period_s[self.roster.workload[self.gangs.heads]]

    def jobs_within(self, scope: int) -> Mask:
        return self.inventory.within(scope)[self.gangs.heads]

    def swing_margin_w(self, swings_w: Floats, scope: int) -> float:
        chosen_w = swings_w[self.jobs_within(scope)]
        return min(float(chosen_w.sum()), SIGMAS * float(np.sqrt((chosen_w * chosen_w).sum())))

    def meter_margin_w(self, level_w: Floats, scope: int) -> float:
        deviation = np.hypot(self.ratings.meter_bias / np.sqrt(3), self.ratings.meter_noise / 3)
        return float(3 * deviation * np.sqrt(self.inventory.total(level_w * level_w, scope)))
