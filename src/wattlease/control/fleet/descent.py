"""How power falls after an order, or without one. Promising and shedding both rest on this."""

from dataclasses import dataclass
from math import hypot

import numpy as np

from wattlease.control.arrays import Floats, Mask
from wattlease.model.site import Site
from wattlease.model.timing import Ratings

SIGMAS = 4.0
"""Random effects are covered to this many standard deviations."""
OVERHEAD_ERROR = 0.01
"""The overhead is a difference of two large readings, so it is off by this share of the load."""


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


def swing_margin_w(swings_w: Floats) -> float:
    """Cover for jobs that swing by these amounts, each in its own phase."""
    return min(float(swings_w.sum()), SIGMAS * float(np.sqrt((swings_w * swings_w).sum())))


def meter_margin_w(ratings: Ratings, level_w: Floats) -> float:
    deviation = np.hypot(ratings.meter_bias / np.sqrt(3), ratings.meter_noise / 3)
    return float(3 * deviation * np.sqrt((level_w * level_w).sum(dtype=np.float64)))


def overhead_margin_w(fallen_w: float) -> float:
    """Cover for an overhead that was measured when the servers drew this much more."""
    return OVERHEAD_ERROR * max(fallen_w, 0.0)


@dataclass
class Draws:
    """What each server draws under a given cap. A level is the mean over a swing."""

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

    def swing_w(self, cap_w: Floats, run: Mask) -> Floats:
        """How far it goes either side of that level."""
        cap_w = np.where(self.capless, self.high_w, cap_w)
        return (run | self.blind) * (np.clip(cap_w, self.low_w, self.high_w) - self.low_w) / 2


@dataclass
class Descent:
    """Where servers are `left_s` after they are given orders, which take `reach_s` to arrive."""

    site: Site
    draws: Draws
    left_s: float
    reach_s: float

    def capped_w(self, from_w: Floats, drop_w: Floats) -> Floats:
        """If a cap arrives that takes `drop_w` off in the end."""
        left, _ = cap_course(self.site.ratings, self.left_s - self.reach_s)
        return from_w - drop_w * np.float32(1 - left)

    def paused_w(self, idle_w: Floats, pause_s: Floats) -> Floats:
        """If an order to pause arrives, which the job obeys within `pause_s`."""
        left = pause_course(self.site.ratings, self.left_s - self.reach_s - pause_s)
        return idle_w + (self.draws.high_w - idle_w) * left

    def cut_w(self, from_w: Floats, leaseless_w: Floats) -> Floats:
        """If nothing arrives, so that it only lapses."""
        left, _ = cap_course(self.site.ratings, self._unleased_s)
        return from_w - np.maximum(from_w - leaseless_w, 0) * np.float32(1 - left)

    def margin_w(self, ordered_w: Floats, lapsing_w: Floats) -> float:
        """Cover for caps that fail: those that are ordered, and those of servers that lapse."""
        margins_w = []
        for drop_w, elapsed_s in (
            (ordered_w, self.left_s - self.reach_s),
            (lapsing_w, self._unleased_s),
        ):
            left, failed = cap_course(self.site.ratings, elapsed_s)
            margins_w.append(failure_margin_w(drop_w * float(1 - left), failed))
        return hypot(*margins_w)

    @property
    def _unleased_s(self) -> float:
        return self.left_s - self.site.timing.lease_s - self.site.timing.guard_s
