"""A booked event's timers on a site with `ramp_mw_per_min`, whose relays may not shed all at once.

With no leader, leases end at the pace of the event's glide and so do most of its work. The timers
add only what is missing: they cap the servers whose turns would come too late, and they pause jobs
a stair at a time where caps are not enough. Nothing rises without a leader, so all of this counts
from the orders that have been given.
"""

import dataclasses
from math import ceil

import numpy as np
from msgspec.structs import replace

from wattlease.control import ramp_limit
from wattlease.control.arrays import sum_by
from wattlease.control.bounds.cover import cover_w, unspent
from wattlease.control.limits import Limit, lead_s
from wattlease.control.plan.levels import levels
from wattlease.control.power import leaderless
from wattlease.control.power.catch_ups import are_many
from wattlease.control.power.ladder import Ladder
from wattlease.control.servers.graces import Graces
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.triggers import Timer


def when_caught_up(limit: Limit, view: SiteSnapshot) -> Limit:
    """A limit that has given way, due when the usual pace would reach it, with a lead to spare.

    By its own deadline most of its stairs would lie in the past, and relays would take all at once.
    """
    site = view.inventory.site
    gap_w = leaderless.gap_w(limit, view)
    needed_s = gap_w / ramp_limit.fall_pace_w_per_s(site) + lead_s(site.timing, site.ratings)
    return dataclasses.replace(limit, due=max(limit.due, view.now + needed_s))


def in_stairs(booked: list[tuple[Limit, Timer]], ladder: Ladder, view: SiteSnapshot) -> list[Timer]:
    """Each timer would meet its limit in one step, from every job's full draw."""
    graces = view.envelope.server_table.graces
    if not ramp_limit.has_minute_limit(view.inventory.site) or graces is None:
        return [timer for _, timer in booked]
    flights = leaderless.flights((limit for limit, _ in booked), view)
    sooner_s = {name: flight.sooner_s for name, flight in flights.items()}
    return [
        stair
        for limit, timer in booked
        for stair in _stairs(timer, ladder, limit, view, graces, sooner_s.get(limit.identity, 0.0))
    ]


def _stairs(
    timer: Timer, ladder: Ladder, limit: Limit, view: SiteSnapshot, graces: Graces, sooner_s: float
) -> list[Timer]:
    site = view.inventory.site
    every_cap = replace(timer, rung=-ceil(graces.longest_s))
    if not graces.chosen:
        return [timer, every_cap]
    # If many are silent it is their relays that are lost, and those may wake to obey this timer.
    obeying = view.controlled | (view.silent & are_many(view.silent, view))
    inside, its = view.inventory.within(limit.scope) & obeying, levels(limit, view)
    capped_w = leaderless.capped_w(view) * inside * (1 - view.ratings.cap_fail_rate)
    pause_rungs = ladder.rungs[:, 0].astype(np.intp)
    # A relay that wakes late would take all the stairs at once, so they count only those heard.
    paused_w = leaderless.paused_w(view) * (inside & view.controlled & (pause_rungs > 0))
    if (needed_w := leaderless.gap_w(limit, view)) <= its.band_w:
        return []
    # Cover for servers that may be cut off as well is a step of its own, unless the fall is steep.
    steep = leaderless.is_sudden(needed_w, limit, view)
    lost_w = cover_w(capped_w + paused_w * (needed_w > capped_w.sum()), unspent(view))
    needed_w += lost_w if steep else min(lost_w, ramp_limit.usual_move_w(site))
    order = np.argsort(graces.extra_s, kind="stable")
    sums_w = np.cumsum(capped_w[order], dtype=float)
    if needed_w <= sums_w[-1]:
        return [
            replace(timer, rung=-ceil(graces.extra_s[order[sums_w.searchsorted(needed_w)]]) - 1)
        ]
    climbed_w = np.cumsum(sum_by(pause_rungs, paused_w, int(pause_rungs.max()) + 1))
    needed_w = min(needed_w - sums_w[-1], climbed_w[-1])
    stairs_w = np.linspace(0, needed_w, ceil(needed_w / ramp_limit.usual_move_w(site)) + 1)[1:]
    early_s = (needed_w - stairs_w) / ramp_limit.fall_pace_w_per_s(site) * (not steep) + sooner_s
    stairs = dict(zip(climbed_w.searchsorted(stairs_w).tolist(), early_s.tolist(), strict=True))
    return [
        *(replace(timer, from_s=timer.from_s - s, rung=n) for n, s in stairs.items()),
        every_cap,
    ]
