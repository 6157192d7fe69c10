"""Waiting for caps that are known to be slow, where their agents already report them as failed.

An agent checks a cap after the time in the site file, whatever the leader has measured. Jobs that
are paused in place of such caps are shed on top of them. Most sites give that back in seconds, but
under a minute's limit it is a fall beyond the drop.
"""

from dataclasses import replace

from wattlease.control import ramp_limit
from wattlease.control.arrays import Mask
from wattlease.control.limits import Limit, quick_s
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import STUCK

UNDER_WAY = 0.25
"""A cap is taken to work once its reading has come this share of the way down to it."""


def with_slow_caps_working(view: SiteSnapshot, limits: list[Limit]) -> SiteSnapshot:
    """The view to plan from, while other orders could still land in time after a failover."""
    site = view.inventory.site
    slow = view.ratings.cap_settle_s > site.ratings.cap_settle_s
    if not (slow and limits and ramp_limit.has_minute_limit(site)):
        return view
    awaited = _under_way(view)
    latest = view.now + quick_s(site.timing, view.ratings) + site.timing.failover_s
    for scope in {limit.scope for limit in limits if limit.due <= latest}:
        awaited &= ~view.inventory.within(scope)
    if not awaited.any():
        return view
    draws = view.draws.with_capless(view.draws.capless & ~awaited)
    return replace(view, draws=draws, envelope=replace(view.envelope, draws=draws))


def _under_way(view: SiteSnapshot) -> Mask:
    """The failed caps whose readings lie plainly under the least that their jobs want."""
    ratings, low_w = view.ratings, view.likely.low_w
    draw_w = view.envelope.server_table.readings["draw_w"]
    misread = 2 * (ratings.meter_bias + ratings.meter_noise)
    fallen: Mask = (draw_w > 0) & (draw_w < low_w * (1 - misread))
    fallen &= low_w - draw_w > UNDER_WAY * (low_w - view.cap_w)
    return fallen & view.draws.capless & view.controlled & view.running & (view.flags & STUCK == 0)
