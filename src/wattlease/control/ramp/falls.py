"""Room under `ramp_mw_per_min` for the falls that can wait: cancels, moves, drains and smoothing.

Commitments take their turns first, and these falls get what is left. Room is kept for the glides of
the next minute. The last minute goes by the site's level, which is held over a line that sinks from
each 10 s mean. So whatever has lowered the site, be it a glide or jobs that ended, has used room.
"""

from collections.abc import Sequence

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, excess, select
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.minute_ramp import FALL_SHARE, LARGEST_STEP, MEAN_S, MINUTE_S, USUAL_STEP
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime

MOST_SHARE = FALL_SHARE + USUAL_STEP
"""Of the limit: what a minute's falls may add up to. That is the usual pace, after one step."""
AWAITED_S = 60.0
"""A job that has not gone this long after it was let go may never go, and holds no more room."""


def running_means(at: Floats, values: Floats) -> Floats:
    """At each of these times, which are in order: the mean of the last 10 s of values."""
    first, count = at.searchsorted(at - MEAN_S, side="right"), np.arange(1, len(at) + 1)
    sums: Floats = np.append(0.0, np.cumsum(values))
    return (sums[count] - sums[first]) / (count - first)


class FallWindow:
    def __init__(self, site: Site, levels: Sequence[tuple[LeaseTime, float]]) -> None:
        """`levels` has the servers' power in each recent second, and is kept up by its owner."""
        self._limit_w, self._levels = ramp_limit.minute_w(site), levels
        self._view: SiteSnapshot | None = None
        self._let_go_at: Floats = np.full(len(site.servers), NEVER)
        """By server: when the end of the instance that is leaving it was given room."""
        self._busy_w: Floats = np.zeros(len(site.servers))
        """By server: what would fall if its job left, and has not been counted yet."""
        self._level_w = 0.0
        """Where the site is bound for, once every job that has been let go has gone."""
        self._is_awaited = False
        """A fall has been refused in this round. None may pass it, or a large one would starve."""
        self.coming_w = 0.0
        """What gentle commitments will take within a minute."""

    def follow(self, view: SiteSnapshot, bound_w: Floats) -> None:
        """`bound_w` is each server's draw, once the orders that it has been given have landed."""
        allocations, self._view, self._is_awaited = view.allocations, view, False
        # An earlier leader may have let a job leave, and a move may have been given up.
        since = np.minimum(self._let_go_at, np.where(allocations.leaving, view.now, NEVER))
        self._let_go_at = np.where(allocations.leaving | allocations.stopping, since, NEVER)
        going = (self._let_go_at < NEVER) & (view.now < self._let_go_at + AWAITED_S)
        busy_w = excess(bound_w - view.inventory.idle_w)
        self._level_w = float((bound_w - busy_w * going).sum(dtype=float))
        self._busy_w = select(going, 0.0, busy_w)

    def lets_go(self, servers: list[int]) -> bool:
        """Whether the instance on these servers may leave them now. If so, it has its room.

        One that is paused has made its fall. One that is too large for any room goes by itself.
        """
        if (view := self._view) is None:
            return False
        if view.run[servers].any() and (fall_w := float(self._busy_w[servers].sum())):
            step_w = min(fall_w, LARGEST_STEP * self._limit_w)
            self._is_awaited = (
                self._is_awaited
                or step_w > self.room_w(step_w)
                or fall_w > self._unpromised_w(view.now)
            )
            if self._is_awaited:
                return False
            self._level_w -= fall_w
        self._let_go_at[servers], self._busy_w[servers] = view.now, 0.0
        return True

    def next_levels_w(self, servers: list[int]) -> Floats | None:
        """A job whose end would be too large a step comes down first, a usual step at a time.

        These are its orders for now. None says that it is as low as it needs to be, or can be.
        """
        if (view := self._view) is None or not view.run[servers].any():
            return None
        draws, cap_w = view.likely[np.array(servers)], view.cap_w[servers]
        from_w = np.minimum(cap_w, draws.high_w)
        # No promise rests on this, so a throttle that has yet to be timed will do.
        floor_w = select(view.may_throttle, view.draws.floor_w, view.least_cap_w)[servers]
        room_w = excess(from_w - floor_w) * view.controlled[servers]
        over_w = float(self._busy_w[servers].sum()) - LARGEST_STEP * self._limit_w
        if min(over_w, spare_w := float(room_w.sum())) < len(servers):
            return None
        step_w = min(USUAL_STEP * self._limit_w, spare_w)
        waits = self._is_awaited or step_w > self.room_w() or not view.rested[servers].all()
        self._is_awaited = True
        if waits:
            return cap_w
        self._level_w -= step_w
        return np.floor(from_w - room_w * step_w / spare_w).clip(min=floor_w)

    def room_w(self, step_w: float = 0.0) -> float:
        """What may fall now, in steps of this size. A larger step has a flatter line."""
        if self._view is None:
            return 0.0
        at, level_w = np.array(self._levels).T
        step_w = max(step_w, USUAL_STEP * self._limit_w)
        sink_w = MOST_SHARE * self._limit_w - step_w
        lines_w = running_means(at, level_w - sink_w * (self._view.now - at) / MINUTE_S) - step_w
        room_w = self._level_w - float(lines_w.max())
        return max(min(room_w, self._unpromised_w(self._view.now)), 0.0)

    def _unpromised_w(self, now: LeaseTime) -> float:
        """What is left of the minute that would end when the coming falls have been made."""
        if not self.coming_w:
            return NEVER
        since = now - MINUTE_S * (1 - self.coming_w / (FALL_SHARE * self._limit_w))
        at, level_w = np.array(self._levels).T
        from_w = float(running_means(at, level_w)[at > since].max(initial=self._level_w))
        return MOST_SHARE * self._limit_w - self.coming_w - (from_w - self._level_w)
