"""How a site with `ramp_mw_per_min` would reach its booked targets if it lost its leader now.

Two things lower it then: leases that end, and the stairs in which paths floor jobs. They share one
pace. Each target's stairs come as late as they can, and the leases end in the time that is left,
those that a target needs first.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, excess
from wattlease.control.limits import Limit, LimitId, quick_s
from wattlease.control.plan.levels import levels
from wattlease.control.plan.shedding import Shed
from wattlease.control.power.slots import merged
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.minute_ramp import MINUTE_S
from wattlease.model.timing import LeaseTime


class Flight(NamedTuple):
    """The time in which the stairs of one target have the pace to themselves."""

    ends_at: LeaseTime
    length_s: float
    sooner_s: float
    """By how much it ends early, to leave another hall's stairs their time."""


def flights(limits: Iterable[Limit], view: SiteSnapshot) -> dict[LimitId, Flight]:
    """For those that caps alone would not meet, in the site, a feed or a hall."""
    site, found = view.inventory.site, dict[LimitId, Flight]()
    pace_w, pausing_w = ramp_limit.fall_pace_w_per_s(site), paused_w(view) * view.controlled
    capping_w = capped_w(view) * view.controlled
    last_s = quick_s(site.timing, view.ratings) + site.timing.failover_s
    scopes = view.inventory.scopes
    later: list[tuple[Limit, LeaseTime]] = []
    for limit in sorted((x for x in limits if scopes.is_recorded(x.scope)), key=lambda x: -x.due):
        needed_w = gap_w(limit, view)
        left_w = needed_w - view.inventory.total(capping_w, limit.scope)
        left_w = min(left_w, view.inventory.total(pausing_w, limit.scope))
        if left_w > 0 and not is_sudden(needed_w, limit, view):
            others = (at for x, at in later if not scopes.nest(x.scope, limit.scope))
            taken_from = min(others, default=NEVER)
            ends_at, length_s = min(limit.due - last_s, taken_from), left_w / pace_w
            # Stairs that would lie in the past would all be taken at once.
            ends_at = min(max(ends_at, view.now + length_s), limit.due - last_s)
            found[limit.identity] = Flight(ends_at, length_s, limit.due - last_s - ends_at)
            later.append((limit, ends_at - length_s))
    return found


def gap_w(limit: Limit, view: SiteSnapshot) -> float:
    """How far its scope has yet to fall. Nothing rises without a leader."""
    return Shed(view).settled_w(its := levels(limit, view)) - its.aim_w


def is_sudden(fall_w: float, limit: Limit, view: SiteSnapshot) -> bool:
    """Whether not even the whole of the minute's limit would give this fall by its deadline."""
    return fall_w > ramp_limit.minute_w(view.inventory.site) * (limit.due - view.now) / MINUTE_S


def capped_w(view: SiteSnapshot) -> Floats:
    """What its lowest cap takes from each server."""
    capped_w = view.draws.level_w(np.minimum(view.cap_w, view.least_cap_w), view.run)
    return excess(view.draws.level_w(view.cap_w, view.run) - capped_w)


def paused_w(view: SiteSnapshot) -> Floats:
    """What its throttle takes from each running server, once it has its lowest cap."""
    capped_w = view.draws.running_w(np.minimum(view.cap_w, view.least_cap_w))
    return excess(capped_w - view.draws.running_w(view.floor_w)) * view.run


def busy_times_s(each: Iterable[Flight], since: LeaseTime) -> tuple[Floats, Floats]:
    """The end of each stretch that has stairs, counted from `since`, and its length."""
    spans = ((max(x.ends_at - x.length_s, since), x.ends_at) for x in each if x.ends_at > since)
    begins, ends = np.array(merged(spans), float).reshape(-1, 2).T
    return ends - since, ends - begins
