"""One budget for every rise in power.

A resume rises at once and a raised cap over seconds, so a plain token bucket would let the tail of
one batch land on the head of the next. This keeps a forecast of when each rise will land instead.
"""

from bisect import bisect_left
from collections.abc import Callable
from itertools import pairwise
from math import ceil, sqrt

import numpy as np

from wattlease.control.arrays import Floats
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime

SLOT_S = 0.0125
SECOND = round(1 / SLOT_S)
USABLE = 0.95
"""The rest covers what estimates miss."""
SUSTAINED = 0.5
"""Rises come in whole servers and whole rounds, which can waste up to the rest of the budget."""
LEAST = 0.2
"""Jobs come back at this share of the limit even if their own swings could fill it."""
SLOWEST = 0.05
"""They come back slower, down to this share, where that leaves room for the largest swing."""
HOPELESS = 1.1, 1.5
"""A swing of this many times the limit breaks it alone, so the pace goes back up to `LEAST`."""
RIPPLE = 0.5
"""The most that slices may take of the limit. The rest is for the gaps that a cut leaves."""
SLOWER_S = np.linspace(0, 1, 21)
"""Caps may take up to a second longer than rated. No reading shows that before the rise is over,
so there is a forecast for each step of this, and a rise has to fit in all of them."""


def _least_share(swing: float) -> float:
    """The pace beside one swing, both as shares of the limit. A small error changes it little."""
    swings = USABLE - LEAST, USABLE - SLOWEST, *HOPELESS
    return float(np.interp(swing, swings, (LEAST, SLOWEST, SLOWEST, LEAST)))


def _steps_w(swings_w: Floats, period_s: Floats) -> tuple[float, float]:
    """What swings can add in a second: in a wild one, and in the worst."""
    steps_w = 2 * swings_w
    sigma_w = float(np.sqrt((steps_w * steps_w * np.minimum(2 / period_s, 1)).sum()))
    # A slow swing adds little to the deviation, and yet comes all at once.
    most_w, wild_w = float(steps_w.sum()), float(steps_w.max(initial=2 * sigma_w))
    return min(wild_w, most_w), min(2 * sigma_w + wild_w, most_w)


def _unseen_w(site: Site, limit_w: float) -> float:
    """What a second's resumes can add where caps failed unseen, on servers that were paused."""
    failed = site.ratings.cap_stuck_share + site.ratings.cap_fail_rate**2
    worst_w = 0.0
    for kind in site.server_types:
        resumes = limit_w / max(kind.min_cap_w - kind.idle_w, 1.0)
        surprises = min(ceil(resumes * failed + 4 * sqrt(resumes * failed)), resumes)
        worst_w = max(worst_w, surprises * (kind.peak_w - kind.min_cap_w))
    return min(worst_w, limit_w / 2)


def _shares(soonest_s: float, latest_s: float, spans: tuple[int, ...], length: int) -> Floats:
    """The most of a rise that can land within each span, by the slot in which the span ends.

    The rise is a straight line that takes `soonest_s`, `latest_s` or anything between.
    """
    ends_s = np.arange(length) * SLOT_S
    starts_s = ends_s - np.array(spans)[:, None] * SLOT_S
    by_end = np.clip(ends_s / soonest_s, 0, 1) if soonest_s else 1.0
    shares: Floats = by_end - np.clip(starts_s / max(latest_s, SLOT_S), 0, 1)
    return shares


class Ramp:
    def __init__(self, site: Site, now: LeaseTime) -> None:
        self._limit_w = site.ramp_mw_per_s * 1e6
        # On a small site one such server is more than the usual slack.
        self._usable_w = min(USABLE * self._limit_w, self._limit_w - _unseen_w(site, self._limit_w))
        # A raise may be claimed late, and is booked up to a slot before it is given.
        self._past = SECOND + round(site.timing.raise_s / SLOT_S) + 1
        spans, quick_s, slow_s = (
            (SECOND, self._past),
            site.ratings.pause_settle_s,
            site.ratings.cap_settle_s,
        )
        landing = ceil(max(quick_s, slow_s) / SLOT_S)
        length = self._past + landing + ceil(SLOWER_S[-1] / SLOT_S) + 1
        # A resume moves what a job wants, and its draw may stop early, at the lowest cap.
        shares = [(x.min_cap_w - x.idle_w) / (x.peak_w - x.idle_w + 1) for x in site.server_types]
        slower = [_shares(*each_s, (SECOND,), length) for each_s in pairwise(slow_s + SLOWER_S)]
        self._slow = np.vstack([_shares(slow_s, slow_s, spans, length), *slower])
        rows = spans + (SECOND,) * len(slower)
        self._quick = _shares(min(shares, default=1) * quick_s, quick_s, rows, length)
        self._sudden = _shares(0.0, quick_s, rows, length)
        self._one_w = max((x.min_cap_w - x.idle_w for x in site.server_types), default=0.0)
        self._slot = int(now / SLOT_S)
        self.budget_w = self._late_budget_w = LEAST * self._limit_w
        # The last leader may have been spending the whole budget until this one took over.
        slots = np.array(rows)[:, None]
        inherited = np.clip(landing + slots - np.arange(length), 0, slots)
        self._booked_w = inherited * (USABLE * self._limit_w / SECOND)
        """What may land in the span that ends in each slot from now. The rows are a second, the
        longer span, and a second again for each step of `SLOWER_S`."""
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

    def ripple_room_w(self, swings_w: Floats, period_s: Floats) -> float:
        """The largest ripple that leaves room for these swings, and for one server to resume."""
        # It fills the room only in deep events, when caps hide most swings. So the largest step
        # and a wild swing of the rest are enough, where every other rise allows for two wild ones.
        rest = np.ones(len(swings_w), bool)
        rest[swings_w.argmax() if len(rest) else []] = False
        steps_w = 2 * float(swings_w.max(initial=0)) + _steps_w(swings_w[rest], period_s[rest])[0]
        left_w = max(self._usable_w - steps_w, self._budgets_w(swings_w, period_s)[0])
        return float(np.clip(left_w - self._one_w, 0, RIPPLE * self._limit_w))

    def beside_w(self, swings_w: Floats, period_s: Floats) -> float:
        """What the whole limit leaves beside these swings."""
        return self._limit_w - _steps_w(swings_w, period_s)[1]

    def _budgets_w(self, swings_w: Floats, period_s: Floats) -> tuple[float, float]:
        wild_w, worst_w = _steps_w(swings_w, period_s)
        least_w = self._limit_w * _least_share(wild_w / self._limit_w)
        budget_w = max(self._usable_w - worst_w, least_w)
        # Raises that all land late or slowly, during a wild swing, take two rare things.
        return budget_w, max(self._limit_w - wild_w, budget_w)

    def take(
        self, quick_w: Floats, slow_w: Floats, now: LeaseTime, rippled_w: Floats | None = None
    ) -> int:
        """Spend the budget on as many of these rises as fit, from the front.

        `rippled_w` is what the ripple has grown by after each, which every later second bears.
        """
        quick_sums_w, slow_sums_w = np.cumsum(quick_w), np.cumsum(slow_w)
        return self._book(
            lambda last: quick_sums_w[last] * self._quick + slow_sums_w[last] * self._slow,
            np.zeros(len(quick_w)) if rippled_w is None else rippled_w,
            now,
        )

    def take_sudden(self, each_w: Floats, now: LeaseTime) -> int:
        """The same for rises that may come all at once, such as boots and checkpoints."""
        sums_w = np.cumsum(each_w)
        return self._book(lambda last: sums_w[last] * self._sudden, np.zeros(len(each_w)), now)

    def _book(self, rise_w: Callable[[int], Floats], rippled_w: Floats, now: LeaseTime) -> int:
        self._advance(now)
        budgets_w = np.array([self.budget_w] + [self._late_budget_w] * len(SLOWER_S))[:, None]
        room_w = (budgets_w - self._booked_w).clip(0)

        def too_much(last: int) -> bool:
            return bool((rise_w(last) + rippled_w[last] > room_w).any())

        count = bisect_left(range(len(rippled_w)), True, key=too_much)
        if count == 0 and len(rippled_w) and not (self.patient or self._booked_w.any()):
            count = 1  # One server's rise is over the whole budget, and cannot be split.
        if count:
            self._booked_w += rise_w(count - 1)
        return count

    def _advance(self, now: LeaseTime) -> None:
        passed = min(int(now / SLOT_S) - self._slot, self._booked_w.shape[1])
        if passed > 0:
            self._slot = int(now / SLOT_S)
            self._booked_w = np.roll(self._booked_w, -passed, axis=1)
            self._booked_w[:, -passed:] = 0
            troughs_w = np.append(self._troughs_w, np.full(passed, self._trough_w))
            self._troughs_w = troughs_w[-self._past :]
