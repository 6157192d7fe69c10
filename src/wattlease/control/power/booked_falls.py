"""Writing each booking into the servers' paths, so that it is kept with no leader and no relay.

A server follows them only once its lease has run out. They come as late as will do, since a leader
may yet come back, and count from every job's full draw.

Under `ramp_mw_per_min` that would be a step. There, leases end at the pace of the event's glide and
so do most of its work. The falls add only what is missing: they cap the servers whose turns would
come too late, and floor jobs one after another where caps are not enough. Nothing rises without a
leader, so these count from the orders that have been given.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import cache
from itertools import islice

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Mask, sum_by
from wattlease.control.bounds.cover import cover_w, unspent
from wattlease.control.limits import Limit, lead_s, quick_s
from wattlease.control.plan.levels import levels
from wattlease.control.power import leaderless
from wattlease.control.power.catch_ups import are_many
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.ladder import RUNGS, Curve, Ladder
from wattlease.control.power.slots import NEAR_S
from wattlease.control.servers.graces import Graces
from wattlease.control.servers.paths import FallTimes
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.state import Ledger
from wattlease.model.timing import LeaseTime
from wattlease.model.triggers import SPARED

MOST_BOOKINGS, AHEAD_S = 32, 86_400.0
SOONEST_S, CHANGING_S, STEADY_S = 0.35, 1.0, 5.0
"""They are worked out this often: while they count from orders that change, while jobs change,
and otherwise."""
NEAR_S_PER_SERVER, FAR_S_PER_SERVER = 1.5e-5, 2e-4
"""On a large site it is less often, so that they take a few percent of the leader, or less."""
WORTH_SENDING_S = 0.25
AFRESH_S = 60.0
"""Times go out as durations, which are cut short for drift. So all are sent again this often."""


@dataclass(eq=False)
class BookedFalls:
    server_table: ServerTable
    ledger: Ledger
    commitments: Commitments
    is_catching_up: Callable[[Limit], bool]

    def __post_init__(self) -> None:
        self._made_at = self._sent_at = LONG_AGO
        self._made_for: tuple[object, object] = None, None
        if not (self.commitments.any_open or self.commitments.some_unknown):
            self.server_table.book(None, slice(None))

    def tick(self, view: SiteSnapshot) -> None:
        table = self.server_table
        if not (booked := list(islice(self._to_come(view), MOST_BOOKINGS))):
            self._made_for = None, None
            if table.falls or not table.path_number:
                table.book(None, slice(None))
        elif self._is_stale(booked, view):
            paced = [_when_caught_up(x, view) if self.is_catching_up(x) else x for x in booked]
            self._send(falls_for(paced, view), view.now)

    def _to_come(self, view: SiteSnapshot) -> Iterator[Limit]:
        """Those that are logged and still to come, and that servers have not already confirmed."""
        now, site = view.now, view.inventory.site
        yield from (x for x in self.commitments.moving.booked(now) if x.due <= now + AHEAD_S)
        for limit in self.commitments.limits:
            if limit.due > now + AHEAD_S:
                return
            event = self.ledger.open_events.get(limit.id)
            if not event or event.revision != limit.revision or limit.due <= now:
                continue
            fired = event.reserve and limit.due - now < site.timing.lease_s
            if not fired and not (event.confirmed and not event.revision):
                yield limit

    def _is_stale(self, booked: list[Limit], view: SiteSnapshot) -> bool:
        now, inventory = view.now, view.inventory
        near = ramp_limit.has_minute_limit(inventory.site) and any(
            x.due < now + NEAR_S for x in booked
        )
        terms = [(x.key, x.revision, x.target_w) for x in booked]
        basis = view.units, near and self.server_table.table_number, _never_heard(view).sum()
        waits_s = (SOONEST_S, CHANGING_S) if near else (CHANGING_S, STEADY_S)
        least_s = inventory.count * (NEAR_S_PER_SERVER if near else FAR_S_PER_SERVER)
        wait_s = max(waits_s[basis == self._made_for[1]], least_s)
        if stale := terms != self._made_for[0] or now >= self._made_at + wait_s:
            self._made_for, self._made_at = (terms, basis), now
        return stale

    def _send(self, falls: FallTimes, now: LeaseTime) -> None:
        if (sent := self.server_table.falls) is None or now >= self._sent_at + AFRESH_S:
            self._sent_at = now
            self.server_table.book(falls, slice(None))
            return
        close = np.isclose(falls, sent, rtol=0, atol=WORTH_SENDING_S)
        moved = ~(close[0] & close[1])
        if moved.any():
            self.server_table.book(FallTimes(*np.where(moved, falls, sent)), moved)


def falls_for(booked: list[Limit], view: SiteSnapshot) -> FallTimes:
    """Nothing rises with no leader, so only each server's first cap and first floor matter."""
    ladder, falls = Ladder(view), FallTimes.never(view.inventory.count)
    from_caps, graces = cache(ladder.from_caps), view.envelope.server_table.graces
    paced = ramp_limit.has_minute_limit(view.inventory.site)
    flights = leaderless.flights(booked, view) if paced else {}
    # These have no rungs yet, and their first leases replace the floors that they were given.
    unranked = _never_heard(view) & view.has_job & (view.inventory.throttle_left < 1)
    for limit in booked:
        at, rung = _last_moment(limit, from_caps, view)
        inside = view.inventory.within(limit.scope) & (ladder.rungs[:, 1] != SPARED)
        if paced and graces and graces.chosen:
            sooner_s = flights[limit.identity].sooner_s if limit.identity in flights else 0.0
            capped, early_s = _what_lapses_leave(limit, ladder, view, graces, sooner_s)
        else:
            capped, early_s = inside, np.where(np.arange(RUNGS + 1) <= rung, 0.0, -NEVER)
            np.minimum(falls.floor_at, at, out=falls.floor_at, where=inside & unranked & (rung > 0))
        early_s[0] = -NEVER
        np.minimum(falls.cap_at, at, out=falls.cap_at, where=inside & capped)
        floor_at = at - early_s[ladder.rungs[:, 0]]
        np.minimum(falls.floor_at, floor_at, out=falls.floor_at, where=inside)
    return falls


def _never_heard(view: SiteSnapshot) -> Mask:
    never: Mask = view.envelope.standing.heard == LONG_AGO
    return never


def _last_moment(
    limit: Limit, from_caps: Callable[[int, float], Curve], view: SiteSnapshot
) -> tuple[LeaseTime, int]:
    """When to cap every server, and up to which rung to floor jobs, to meet it in one step."""
    timing, ratings = view.inventory.site.timing, view.ratings
    # A leader that is lost just as shedding should begin leaves a whole lease to run out.
    soon_s = quick_s(timing, ratings) + timing.failover_s
    for left_s in (soon_s, lead_s(timing, ratings) - timing.lease_s):
        curve = from_caps(limit.scope, left_s)
        firm_w = np.maximum.accumulate(np.minimum(curve.mean_w, curve.instant_w))
        if (rung := int(firm_w.searchsorted(curve.from_w - limit.target_w))) <= RUNGS:
            break
    return limit.due - left_s, rung


def _when_caught_up(limit: Limit, view: SiteSnapshot) -> Limit:
    """A limit that has given way, due when the usual pace would reach it, with a lead to spare.

    By its own deadline most of its falls would lie in the past, and all be taken at once.
    """
    site = view.inventory.site
    gap_w = leaderless.gap_w(limit, view)
    needed_s = gap_w / ramp_limit.fall_pace_w_per_s(site) + lead_s(site.timing, site.ratings)
    return replace(limit, due=max(limit.due, view.now + needed_s))


def _what_lapses_leave(
    limit: Limit, ladder: Ladder, view: SiteSnapshot, graces: Graces, sooner_s: float
) -> tuple[Mask, Floats]:
    """The servers to cap at the last moment. And by rung: how long before it to floor jobs."""
    site, never_s = view.inventory.site, np.full(RUNGS + 1, -NEVER)
    # If many are silent it is their relays that are lost, and those may wake with these paths.
    obeying = view.controlled | (view.silent & are_many(view.silent, view))
    inside, its = view.inventory.within(limit.scope) & obeying, levels(limit, view)
    capped_w = leaderless.capped_w(view) * inside * (1 - view.ratings.cap_fail_rate)
    rungs = ladder.rungs[:, 0].astype(np.intp)
    # A server that is told late would take all its falls at once, so only those heard count.
    paused_w = leaderless.paused_w(view) * (inside & view.controlled & (rungs > 0))
    if (needed_w := leaderless.gap_w(limit, view)) <= its.band_w:
        return np.zeros_like(inside), never_s
    # Cover for servers that may be cut off as well is a step of its own, unless the fall is steep.
    steep = leaderless.is_sudden(needed_w, limit, view)
    lost_w = cover_w(capped_w + paused_w * (needed_w > capped_w.sum()), unspent(view))
    needed_w += lost_w if steep else min(lost_w, ramp_limit.usual_move_w(site))
    order = np.argsort(graces.extra_s, kind="stable")
    sums_w = np.cumsum(capped_w[order], dtype=float)
    if needed_w <= sums_w[-1]:
        last_s = graces.extra_s[order[sums_w.searchsorted(needed_w)]]
        return graces.extra_s <= np.ceil(last_s) + 1, never_s
    climbed_w = np.cumsum(sum_by(rungs, paused_w, RUNGS + 1))
    needed_w = min(needed_w - sums_w[-1], climbed_w[-1])
    early_s = (needed_w - climbed_w).clip(0) / ramp_limit.fall_pace_w_per_s(site) * (not steep)
    reached = np.arange(RUNGS + 1) <= climbed_w.searchsorted(needed_w)
    return np.ones_like(inside), np.where(reached, early_s + sooner_s, never_s)
