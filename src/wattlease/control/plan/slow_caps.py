"""Waiting for caps that are known to be slow, where their agents already report them as failed.

An agent checks a cap after the time in the site file, whatever the leader has measured. Jobs that
are throttled in place of such caps are shed on top of them. Most sites give that back in seconds,
but under a minute's limit it is a fall beyond the drop. The same goes for a throttle's first check.
"""

from dataclasses import replace

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Mask, select
from wattlease.control.budgets import PlainLimit, quick_s
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import BLIND, NO_THROTTLE, OVER_THROTTLE, STUCK

UNDER_WAY = 0.25
"""A cap is taken to work once its reading has come this share of the way down to it."""


def with_slow_caps_working(view: SiteSnapshot, limits: list[PlainLimit]) -> SiteSnapshot:
    """The view to plan from, while other orders could still land in time after a failover."""
    site = view.inventory.site
    if not (limits and ramp_limit.has_minute_limit(site)):
        return view
    latest, in_time = view.now + _fallback_s(view) + site.timing.failover_s, view.controlled
    for limit in limits:
        in_time = in_time & (~view.inventory.within(limit.scope) | (latest < limit.due))
    caps, throttles = _under_way(view) & in_time & _are_awaited(view), _retried(view) & in_time
    if not (caps | throttles).any():
        return view
    left = np.maximum(view.inventory.throttle_left, view.allocations.unsliced_share)
    left, capless = select(throttles, left, view.draws.left), view.draws.capless & ~caps
    draws = replace(view.draws, left=left, capless=capless)
    return replace(view, draws=draws, envelope=replace(view.envelope, draws=draws))


def is_too_soon_for_slow_caps(limit: PlainLimit, view: SiteSnapshot) -> bool:
    """Whether it never had the time to wait for them, so that throttles should go first."""
    timing, ratings = view.inventory.site.timing, view.ratings
    wait_s = ratings.meter_lag_s + timing.failover_s + timing.reach_s + ratings.pause_settle_s
    given_s = min(limit.notice_s + limit.due - limit.start, limit.known_s)
    return given_s < quick_s(timing, ratings) + wait_s and _are_awaited(view)


def _are_awaited(view: SiteSnapshot) -> bool:
    site = view.inventory.site
    slow = view.ratings.cap_settle_s > site.ratings.cap_settle_s
    return slow and ramp_limit.has_minute_limit(site)


def _fallback_s(view: SiteSnapshot) -> Floats:
    """By server: how long it would take to make up for its cap, by a throttle or by other caps."""
    timing = view.inventory.site.timing
    caps_s = quick_s(timing, view.ratings)
    throttle_s = timing.reach_s + view.ratings.pause_settle_s + view.draws.lag_s
    return select(view.throttles, np.minimum(throttle_s, caps_s), caps_s)


def _retried(view: SiteSnapshot) -> Mask:
    """The throttles that have failed only their first check, as all do behind a slow meter."""
    again_s = 2 * view.ratings.throttle_check_s + view.inventory.site.timing.renew_s
    failed: Mask = view.flags & (OVER_THROTTLE | NO_THROTTLE | BLIND) == OVER_THROTTLE
    return failed & (view.now < view.changed_at + again_s)


def _under_way(view: SiteSnapshot) -> Mask:
    """The failed caps whose readings lie plainly under the least that their jobs want."""
    ratings, low_w = view.ratings, view.likely.low_w
    draw_w = view.envelope.server_table.readings["draw_w"]
    misread = 2 * (ratings.meter_bias + ratings.meter_noise)
    fallen: Mask = (draw_w > 0) & (draw_w < low_w * (1 - misread))
    fallen &= low_w - draw_w > UNDER_WAY * (low_w - view.cap_w)
    fallen &= ~view.throttled
    return fallen & view.draws.capless & view.controlled & view.running & (view.flags & STUCK == 0)
