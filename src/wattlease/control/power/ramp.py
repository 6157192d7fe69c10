"""One budget for every rise in power.

A resume rises at once and a raised cap over seconds, so a plain token bucket would let the tail of
one batch land on the head of the next. This keeps a forecast of when each rise will land instead.
"""

from bisect import bisect_left
from collections.abc import Callable
from math import ceil, sqrt

import numpy as np

from wattlease.control.arrays import Floats, Ints
from wattlease.control.ramp_limit import USABLE
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime

SLOT_S = 0.025
SECOND = round(1 / SLOT_S)
SUSTAINED = 0.5
"""Rises come in whole servers and whole rounds, which can waste up to the rest of the budget."""
LEAST = 0.2
"""Jobs come back at this share of the limit even if their own swings could fill it."""
SLOWEST = 0.05
"""They come back slower, down to this share, where that leaves room for the largest swing."""
NEARLY_CLEAR = 0.1
"""With no more of the budget booked, a gang that does not fit is split: waiting would not help."""
HOPELESS = 1.1, 1.5
"""A swing of this many times the limit breaks it alone, so the pace goes back up to `LEAST`."""


def _least_share(swing: float) -> float:
    """The pace beside one swing, both as shares of the limit. A small error changes it little."""
    swings = USABLE - LEAST, USABLE - SLOWEST, *HOPELESS
    return float(np.interp(swing, swings, (LEAST, SLOWEST, SLOWEST, LEAST)))


def _unseen_w(site: Site, limit_w: float) -> float:
    """What a second's resumes can add where caps failed unseen, on servers that were paused."""
    failed = site.ratings.cap_stuck_share + site.ratings.cap_fail_rate**2
    worst_w = 0.0
    for kind in site.server_types:
        resumes = limit_w / max(kind.min_cap_w - kind.idle_w, 1.0)
        surprises = min(ceil(resumes * failed + 4 * sqrt(resumes * failed)), resumes)
        worst_w = max(worst_w, surprises * (kind.peak_w - kind.min_cap_w))
    return min(worst_w, limit_w / 2)


def _shares(latest_s: float, spans: tuple[int, int], length: int) -> Floats:
    """The most of a rise that can land within each span, by the slot in which the span ends.

    The rise is a straight line that takes anything up to `latest_s`: a rating is only the slowest.
    """
    ends_s = np.arange(length) * SLOT_S
    starts_s = ends_s - np.array(spans)[:, None] * SLOT_S
    shares: Floats = 1 - np.clip(starts_s / max(latest_s, SLOT_S), 0, 1)
    return shares


class Ramp:
    def __init__(self, site: Site, now: LeaseTime) -> None:
        self._limit_w = site.ramp_mw_per_s * 1e6
        # On a small site one such server is more than the usual slack.
        self._sure_w = self._limit_w - _unseen_w(site, self._limit_w)
        # A raise may be claimed late, and is booked up to a slot before it is given.
        self._past = SECOND + round(site.timing.raise_s / SLOT_S) + 1
        spans, quick_s, slow_s = (
            (SECOND, self._past),
            site.ratings.pause_settle_s,
            site.ratings.cap_settle_s,
        )
        landing = ceil(max(quick_s, slow_s) / SLOT_S)
        length = self._past + landing + 1
        self._quick, self._slow = (_shares(each_s, spans, length) for each_s in (quick_s, slow_s))
        self._slot = int(now / SLOT_S)
        self.budget_w = self._late_budget_w = LEAST * self._limit_w
        # The last leader may have been spending the whole budget until this one took over.
        slots = np.array(spans)[:, None]
        inherited = np.clip(landing + slots - np.arange(length), 0, slots)
        self._booked_w = inherited * (USABLE * self._limit_w / SECOND)
        """What may land in a second, and in the longer span, that ends in each slot from now."""
        self._troughs_w = np.zeros(self._past)
        """The lowest point of the slices' ripple, in each slot that a rise can count from."""
        self._trough_w = 0.0
        self.patient = False
        """More room is about to come, so a rise that is over the whole budget waits for it."""

    def leave_room(self, swings_w: Floats, period_s: Floats) -> None:
        """Keep clear what the jobs' own swings can add in a second."""
        self.budget_w, self._late_budget_w = self._budgets_w(swings_w, period_s)

    def leave_room_for_slices(
        self, ripple_w: Floats, swings_w: Floats, period_s: Floats, now: LeaseTime
    ) -> None:
        """After `leave_room`. Sliced and capped jobs do not swing, so `swings_w` are as of now."""
        self._advance(now)
        self._troughs_w[-1] = min(self._troughs_w[-1], ripple_w.min())
        self._trough_w = float(ripple_w.min())
        if size_w := float(ripple_w.max() - self._troughs_w.min()):
            self.budget_w, self._late_budget_w = (
                min(usual_w, max(calm_w - size_w, SLOWEST * self._limit_w))
                for usual_w, calm_w in zip(
                    (self.budget_w, self._late_budget_w),
                    self._budgets_w(swings_w, period_s),
                    strict=True,
                )
            )

    def sure_w_per_s(self, swings_w: Floats, period_s: Floats) -> float:
        """The pace that rises keep up over many seconds."""
        budget_w, late_budget_w = self._budgets_w(swings_w, period_s)
        return SUSTAINED * min(budget_w, late_budget_w * SECOND / self._past)

    def _budgets_w(self, swings_w: Floats, period_s: Floats) -> tuple[float, float]:
        steps_w = 2 * swings_w
        sigma_w = float(np.sqrt((steps_w * steps_w * np.minimum(2 / period_s, 1)).sum()))
        # A slow swing adds little to the deviation, and yet comes all at once.
        most_w, wild_w = float(steps_w.sum()), float(steps_w.max(initial=2 * sigma_w))
        usable_w = min(USABLE * self._limit_w, self._sure_w)
        least_w = self._limit_w * _least_share(min(wild_w, most_w) / self._limit_w)
        budget_w = max(usable_w - min(2 * sigma_w + wild_w, most_w), least_w)
        # Raises that all land as late as they may, during a wild swing, take two rare things.
        return budget_w, max(self._limit_w - min(wild_w, most_w), budget_w)

    def take(
        self,
        quick_w: Floats,
        slow_w: Floats,
        now: LeaseTime,
        rippled_w: Floats | None = None,
        held_w: float = 0.0,
        jobs: Ints | None = None,
    ) -> int:
        """Spend the budget on as many of these rises as fit, from the front.

        `rippled_w` is what the ripple has grown by after each, which every later second bears.
        `held_w` is kept clear for rises that may come at any moment. Ranks wait for each
        other, and then rise together, so each of `jobs` goes whole unless it cannot fit at all.
        """
        quick_sums_w, slow_sums_w = np.cumsum(quick_w), np.cumsum(slow_w)
        return self._book(
            lambda last: quick_sums_w[last] * self._quick + slow_sums_w[last] * self._slow,
            np.zeros(len(quick_w)) if rippled_w is None else rippled_w,
            now,
            held_w,
            jobs,
        )

    def charge(self, quick_w: float, now: LeaseTime) -> None:
        """For a rise that needs no room, but that others must not come on top of."""
        self._advance(now)
        self._booked_w += quick_w * self._quick

    def room_w(self, now: LeaseTime) -> float:
        """What the fullest of the coming seconds has left."""
        self._advance(now)
        return self.budget_w - float(self._booked_w[0].max())

    def is_clear(self, now: LeaseTime) -> bool:
        """Whether every rise has landed, and lies a whole second back."""
        self._advance(now)
        return not self._booked_w.any()

    def take_sudden(self, each_w: Floats, now: LeaseTime, held_w: float = 0.0) -> int:
        """The same for rises that may come all at once, such as boots and checkpoints."""
        sums_w = np.cumsum(each_w)
        return self._book(
            lambda last: sums_w[last] * self._quick, np.zeros(len(each_w)), now, held_w
        )

    def _book(
        self,
        rise_w: Callable[[int], Floats],
        rippled_w: Floats,
        now: LeaseTime,
        held_w: float = 0.0,
        jobs: Ints | None = None,
    ) -> int:
        self._advance(now)
        budgets_w = np.array([[self.budget_w], [self._late_budget_w]])
        room_w = (budgets_w - held_w - self._booked_w).clip(0)

        def too_much(last: int) -> bool:
            return bool((rise_w(last) + rippled_w[last] > room_w).any())

        count = bisect_left(range(len(rippled_w)), True, key=too_much)
        if jobs is not None and count < len(jobs):
            whole = int(np.argmax(jobs == jobs[count]))
            if whole or self._booked_w.max() > NEARLY_CLEAR * self.budget_w:
                count = whole
        if count == 0 and len(rippled_w) and not (self.patient or held_w or self._booked_w.any()):
            count = 1  # One server's rise is over the whole budget, and cannot be split.
        if count:
            self._booked_w += rise_w(count - 1)
        return count

    def _advance(self, now: LeaseTime) -> None:
        passed = min(int(now / SLOT_S) - self._slot, self._booked_w.shape[1])
        if passed > 0:
            self._slot = int(now / SLOT_S)
            self._booked_w = np.hstack([self._booked_w[:, passed:], np.zeros((2, passed))])
            troughs_w = np.append(self._troughs_w, np.full(passed, self._trough_w))
            self._troughs_w = troughs_w[-self._past :]
