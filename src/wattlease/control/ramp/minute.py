"""The book's second window: how far the site may still rise under `ramp_mw_per_min`.

A second's window adds up the rises that were granted. Over a minute that would be far too strict,
since a plan lowers one job to raise another many times in a minute. So this window keeps the site's
level, and holds it under a line that climbs from each of the last minute's 10 s means.
"""

from collections import deque
from collections.abc import Iterable

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, between, excess, fitting, select
from wattlease.control.ramp.claims import Cause, Priority, RiseClaims
from wattlease.control.ramp.falls import FallWindow, running_means
from wattlease.control.ramp.hindsight import Hindsight
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.minute_ramp import (
    LARGEST_STEP,
    MEAN_S,
    MINUTE_S,
    RISE_SHARE,
    SUDDEN_S,
    USUAL_STEP,
)
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime

LASTING = Cause.RAISE, Cause.BOOT, Cause.OTHER_SCHEDULER
"""The other rises are over in seconds. They ask for no room, and count once meters show them."""
GUESSED = 0.5
"""A level is a guess if this share of it is unread."""


def steady_w(view: SiteSnapshot) -> Floats:
    """Each server's draw now, less the part of it that its job's swing explains."""
    standing, draw_w = view.envelope.standing, view.estimate_w
    usual_w = view.likely.level_w(standing.cap_w, standing.running)
    swing_w = view.likely.swing_w(standing.cap_w, standing.running) * view.envelope.metered
    return between(usual_w, draw_w - swing_w, draw_w + swing_w)


def bound_for_w(view: SiteSnapshot) -> Floats:
    """The same, once the orders that it has been given have landed."""
    standing = view.envelope.standing
    landed = view.envelope.metered & (view.run == standing.running)
    landed &= np.abs(view.cap_w - standing.cap_w) < 1
    moving = view.controlled & ~landed
    return select(moving, view.likely.level_w(view.cap_w, view.run), steady_w(view))


def unlanded_w(view: SiteSnapshot) -> Floats:
    """Each server's fall that has been ordered, and that it has yet to report.

    The order may be lost.
    """
    standing, level_w = view.envelope.standing, view.likely.level_w
    reported_w = level_w(np.maximum(view.cap_w, standing.cap_w), view.run | standing.running)
    return excess(reported_w - level_w(view.cap_w, view.run)) * view.controlled


class MinuteWindow:
    def __init__(self, site: Site) -> None:
        self._limit_w = ramp_limit.minute_w(site)
        self._at_meter = 1.0
        """The most that the site's meter rises by for each watt of the servers."""
        self._shown_s = site.ratings.cap_check_s + site.timing.renew_s
        """A rise shows in the leader's readings within this long of its beginning."""
        self._levels: deque[tuple[LeaseTime, float]] = deque()
        """About one for each second, oldest first."""
        self.falls = FallWindow(site, self._levels)
        self._hindsight = Hindsight(self._shown_s)
        self._read_at = -np.inf
        """When a level was last more than a guess."""
        self._level_w = np.inf
        """Where the site is bound for, with all that has been granted."""
        self._unlanded_w = 0.0
        """How far it stays above that until ordered falls land. Those make no room meanwhile."""
        self._unordered: list[tuple[LeaseTime, float]] = []
        """Rises that no order marks, such as boots, until readings must have shown them."""

    def inherit(self, levels: Iterable[tuple[LeaseTime, float, float]]) -> None:
        """The servers' power before this leader's first look, and its unread part, oldest first."""
        for at, level_w, unread_w in levels:
            self._record(level_w, unread_w, at)
            self._hindsight.inherit(at, level_w, unread_w)

    def follow(self, view: SiteSnapshot) -> None:
        if view.overhead_curve:
            self._at_meter = 1 + view.overhead_curve.most_per_w
        # A job that has never run freely may want all that a new cap allows.
        unknown = view.controlled & view.run & ~view.measured & ~view.verified
        unknown |= view.envelope.standing.rising & ~view.measured
        self.falls.follow(view, bound_w := bound_for_w(view))
        bound_w = bound_w + excess(view.cap_w - bound_w) * unknown
        bound_w = bound_w + (falling_w := unlanded_w(view))
        self._unlanded_w = float(falling_w.sum(dtype=float))
        now, present_w, total_w = view.now, steady_w(view), float(bound_w.sum(dtype=float))
        # Readings show a fall late, and a mean that is put too high would make too much room.
        level_w = min(float(present_w.sum(dtype=float)), total_w)
        self._record(level_w, float(present_w[view.silent].sum(dtype=float)), now)
        envelope = view.envelope
        unread = self._hindsight.revise(
            now, bound_w, view.silent, envelope.metered, envelope.standing.heard
        )
        counted_w = float(select(unread, bound_w, present_w).sum(dtype=float))
        self._hindsight.record(now, min(counted_w, total_w))
        self._unordered = [each for each in self._unordered if now < each[0]]
        self._level_w = total_w - self._unlanded_w + sum(rise_w for _, rise_w in self._unordered)

    def _record(self, present_w: float, unread_w: float, now: LeaseTime) -> None:
        """Silent servers may have obeyed orders that we know nothing of, as their return shows."""
        levels = self._levels
        if not levels or int(now) != int(levels[-1][0]):
            levels.append((now, present_w))
        levels[-1] = levels[-1][0], min(levels[-1][1], present_w)
        if unread_w < GUESSED * present_w:
            for back in range(1, len(levels) + 1):
                if levels[-back][0] <= self._read_at:
                    break
                levels[-back] = levels[-back][0], min(levels[-back][1], present_w)
            self._read_at = now
        while levels[0][0] < now - MINUTE_S - MEAN_S:
            levels.popleft()

    @property
    def fresh_w(self) -> float:
        """What has risen too lately to be in the 10 s mean. It may fall again at once."""
        newest = self._levels[-1][0] if self._levels else 0.0
        recent_w = [level_w for at, level_w in self._levels if at > newest - MEAN_S]
        if not recent_w or self._level_w == np.inf:
            return 0.0
        return float(np.clip(self._level_w - np.mean(recent_w), 0, LARGEST_STEP * self._limit_w))

    def dip_w(self, now: LeaseTime) -> float:
        """How far the site may be lowered now to measure jobs, on top of what has lately fallen."""
        lately_w = (level_w for at, level_w in self._levels if at > now - SUDDEN_S - MEAN_S)
        fallen_w = max(lately_w, default=0.0) - self._level_w
        left_w = RISE_SHARE * self._limit_w / 2 - fallen_w
        return float(np.clip(left_w, 0, LARGEST_STEP * self._limit_w))

    def fitting(self, claims: RiseClaims, now: LeaseTime) -> int:
        """How many of these fit, from the front. A promise cannot wait."""
        if claims.cause not in LASTING or claims.priority > Priority.ORDINARY or not len(claims):
            return len(claims)
        each_w = claims.watts.sum(axis=0)
        first_w = each_w[0] if claims.unit is None else each_w[claims.unit == claims.unit[0]].sum()
        count = fitting(each_w, self.room_w(float(first_w), now))
        if claims.unit is None or count == len(claims):
            return count
        return int(np.argmax(claims.unit == claims.unit[count]))  # A gang goes whole.

    def add(self, claims: RiseClaims, count: int) -> None:
        """The first so many of these have been granted."""
        if claims.cause in LASTING:
            self._level_w += (rise_w := float(claims.watts[:, :count].sum()))
            if claims.cause != Cause.RAISE:
                self._unordered.append((claims.latest + self._shown_s, rise_w))

    def room_w(self, step_w: float, now: LeaseTime) -> float:
        """What may rise now, if the first rise is of this size.

        A minute has room for one step and an even climb, so a larger step has a flatter line.
        """
        if not self._levels:
            return 0.0
        at, level_w = np.array(self._levels).T
        level_w = np.minimum(level_w, self._hindsight.levels_w(at))
        step_w = max(step_w, USUAL_STEP * self._limit_w)
        rise_w = RISE_SHARE * self._limit_w / self._at_meter
        climb_w = rise_w - min(step_w, LARGEST_STEP * self._limit_w)
        lines_w = running_means(at, level_w) + step_w
        lines_w += climb_w * running_means(at, now - at) / MINUTE_S
        # Just after a fall, the lowest mean is still to come: it has the last few seconds, and then
        # the new level. So the shorter a dip has been, the further the site may come back from it.
        seconds = np.arange(1, min(len(at), MEAN_S) + 1)
        # That mean is yet to be made, so it is worth the largest step to keep it high.
        largest_w = LARGEST_STEP * self._limit_w
        swing_w = max(step_w, largest_w) + (rise_w - largest_w) * MEAN_S / 2 / MINUTE_S
        coming_w = (np.cumsum(level_w[::-1][: len(seconds)]) + MEAN_S * swing_w) / seconds
        top_w = float(min(lines_w.min(), coming_w.min()))
        return max(top_w - self._level_w - self._unlanded_w, 0.0)
