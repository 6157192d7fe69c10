"""The order in which sliced jobs are released, and what each release does to the ripple."""

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Ints
from wattlease.control.plan.balance import fillers, release_order
from wattlease.control.plan.raises import Raises
from wattlease.control.servers.inventory import WHOLE_SITE
from wattlease.control.servers.ripple import Pulses
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.slices import PERIOD_S, SLOT_S

SPLIT = 0.125
"""If no sliced gang can be released whole, this share of each one's servers goes first."""


def in_balance(
    raises: Raises, snapshot: SiteSnapshot, ripple_w: Floats, needed: bool, split: bool = False
) -> Raises:
    """The first of these raises, in an order that keeps the slices that are left even.

    If none can go evenly, one goes all the same, but past the ripple's room only if it is `needed`.
    """
    if (released := _released(raises, snapshot)) is None:
        return raises
    pulses, job = released
    order = release_order(pulses, ripple_w, snapshot.inventory.site, split, snapshot.slices_room_w)
    if not len(order):
        # The same share of every gang takes the same share off the ripple.
        rank = np.arange(len(job)) - np.searchsorted(job, job)
        return in_balance(
            raises[rank < SPLIT * np.bincount(job)[job]], snapshot, ripple_w, needed, True
        )
    if split and not needed:
        sizes_w = np.ptp(ripple_w - np.cumsum(pulses[order].each_w(), axis=0), axis=1)
        if sizes_w.max() > max(snapshot.slices_room_w, np.ptp(ripple_w)):
            return raises[:0]
    turn = np.full(len(pulses.height_w), -1)
    turn[order] = np.arange(len(order))
    chosen = np.flatnonzero(turn[job] >= 0)
    return raises[chosen[np.argsort(turn[job[chosen]], kind="stable")]]


def mending(raises: Raises, snapshot: SiteSnapshot, ripple_w: Floats) -> Raises:
    """The releases that cut down a ripple which has outgrown its room, as when sliced jobs end.

    A job that is released during its own slice does not rise. It only fails to fall, and so fills
    a gap. These need no room in the ramp, of which such a ripple leaves none.
    """
    site = snapshot.inventory.site
    allowed_w = max(ramp_limit.most_ripple_w(site), snapshot.slices_room_w)
    if np.ptp(ripple_w) <= allowed_w or np.any(snapshot.former_slices_w(WHOLE_SITE)):
        return raises[:0]
    if (released := _released(raises, snapshot)) is None:
        return raises[:0]
    pulses, job = released
    duty = snapshot.draws.duty[raises.servers[np.diff(job, prepend=-1) > 0]]
    position_s = (snapshot.calendar_s - pulses.start_s.astype(float)) % PERIOD_S
    in_slice = position_s < duty * PERIOD_S - site.timing.raise_s
    slot = int(snapshot.calendar_s % PERIOD_S / SLOT_S)
    chosen = fillers(pulses, in_slice, ripple_w, allowed_w, slot)
    return raises[chosen[job] & ~snapshot.run[raises.servers]]


def ripple_growth_w(raises: Raises, snapshot: SiteSnapshot, ripple_w: Floats) -> Floats:
    """After each raise that `in_balance` gave: the most that the ripple has grown so far."""
    if (released := _released(raises, snapshot)) is None:
        return np.zeros(len(raises.servers))
    pulses, job = released
    after_w = ripple_w - np.cumsum(pulses.each_w(), axis=0)
    grown_w = (after_w.max(axis=1) - ripple_w.max()).clip(0) + (
        ripple_w.min() - after_w.min(axis=1)
    ).clip(0)
    return _by_raise(np.maximum.accumulate(grown_w), job)


def ripple_peak_change_w(raises: Raises, snapshot: SiteSnapshot, scope: int) -> Floats:
    """After each of those raises: by how much a scope's ripple peaks higher than it does now."""
    if (released := _released(raises, snapshot, scope)) is None:
        return np.zeros(len(raises.servers))
    (pulses, job), ripple_w = released, snapshot.ripple_under_w(snapshot.run, scope)
    after_w = ripple_w - np.cumsum(pulses.each_w(), axis=0)
    return _by_raise(after_w.max(axis=1) - ripple_w.max(), job)


def _by_raise(by_job_w: Floats, job: Ints) -> Floats:
    """Part of a gang changes a ripple's size by no more than its share."""
    ends = np.append(0, np.cumsum(np.bincount(job)))
    return np.interp(np.arange(len(job)) + 1, ends, np.append(0, by_job_w))


def _released(
    raises: Raises, snapshot: SiteSnapshot, scope: int = WHOLE_SITE
) -> tuple[Pulses, Ints] | None:
    """The slices that these raises end, by job, and each raise's job. None if they end none."""
    resumed = np.zeros(snapshot.inventory.count, bool)
    resumed[raises.servers] = True
    resumed &= ~snapshot.run & snapshot.draws.sliced & snapshot.inventory.within(scope)
    if not resumed.any():
        return None
    row = snapshot.units.row[raises.servers]
    first = np.diff(row, prepend=-1) != 0
    pulses = snapshot.draws.pulses(snapshot.units, snapshot.cap_w, resumed)
    return pulses[row[first]], np.cumsum(first) - 1
