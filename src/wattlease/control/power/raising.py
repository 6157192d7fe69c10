"""Choosing what to raise, the most work for each watt first."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.power.balance import fillers, most_w, release_order
from wattlease.control.power.launches import half_launched, unlaunched
from wattlease.control.power.planner import WORTH_AN_ORDER, Plan
from wattlease.control.servers.descent import Draws
from wattlease.control.servers.inventory import WHOLE_SITE
from wattlease.control.servers.ripple import Pulses
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.slices import PERIOD_S, SLOT_S

MISJUDGED = 1.03
"""A job may want this much more than its measured peak, and a raise is charged for that."""
SPLIT = 0.125
"""If no sliced gang can be released whole, this share of each one's servers goes first."""


@dataclass
class Raises:
    """One element a server, in the order in which they should be raised."""

    servers: Ints
    cap_w: Floats
    level_w: Floats
    """The rise in its mean draw."""
    quick_w: Floats
    slow_w: Floats
    """The most that it can rise at once, and while its cap settles."""

    def __getitem__(self, chosen: slice | Mask | Ints) -> "Raises":
        return Raises(*(getattr(self, name)[chosen] for name in self.__dataclass_fields__))


def rippling(draws: Draws) -> Mask:
    """The servers whose slices are known to have gaps between them, and so count in the ripple."""
    return draws.sliced & (draws.duty + draws.stop.overrun_s / PERIOD_S < 1)


def wanted_raises(
    snapshot: SiteSnapshot, server_table: ServerTable, plan: Plan, fine_halls: Ints, first: Mask
) -> Raises:
    """The next step toward the plan for each server that is below it and can be raised.

    Paused servers among `first` go before all others.
    """
    inventory, units, draws = snapshot.inventory, snapshot.units, snapshot.draws
    goal_w = units.spread(plan.cap_w)
    below = ~snapshot.run | (goal_w > snapshot.cap_w + 1)
    below &= snapshot.responsive & snapshot.current & (snapshot.flags & leases.LEASED != 0)
    below &= ~units.servers(plan.paused) | (unlaunched(snapshot) & half_launched(snapshot))
    below &= ~snapshot.allocations.stopping & (server_table.rise_cap_w == 0)
    launched = (snapshot.phase >= Phase.READY) & (snapshot.phase <= Phase.HELD)
    below &= launched | (snapshot.allocations.unregistered & (snapshot.phase == Phase.EMPTY))
    # Raising a cap that does not work would only hide that it does not.
    below &= ~(draws.capless & snapshot.run & (plan.hall_price[inventory.hall] > 0))
    # Ranks that wait for another rise with it, and must do so under the caps that they have now.
    below &= ~(snapshot.run & units.servers(units.tally(launched & ~snapshot.run) > 0))
    # A job resumed or launched under a cap that is still falling would overshoot its charge.
    settled = snapshot.changed_at + snapshot.ratings.cap_check_s < snapshot.now
    settled &= snapshot.top_cap_w <= snapshot.cap_w + 1
    below &= snapshot.run | settled
    # A gang starts together, so no rank is launched until all have their shards.
    waits = (snapshot.phase < Phase.READY) | (
        (snapshot.phase == Phase.READY) & ~settled & ~snapshot.run
    )
    unready = units.tally(~snapshot.current | waits) > 0
    below &= ~(units.servers(unready) & (snapshot.phase == Phase.READY))
    at = np.flatnonzero(below)

    goal_w, from_w, resumes = goal_w[at], snapshot.cap_w[at], ~snapshot.run[at]
    low_w, high_w, idle_w = draws.low_w[at], draws.high_w[at], inventory.idle_w[at]
    # A cap also holds back what a checkpoint that is being written would add.
    peak_w = high_w * MISJUDGED + inventory.checkpoint_w[at] * (snapshot.phase[at] == Phase.SAVING)
    # One that sits at a cap just above its old peak has come to want more while it was held down.
    outgrown = (from_w >= peak_w - 1) & (
        server_table.readings["draw_w"][at] > (high_w + peak_w) / 2
    )
    known = snapshot.measured[at] & ~(outgrown & ~resumes)
    most_w = np.minimum(np.where(known, peak_w, np.inf), inventory.peak_w[at])
    # A cap far above the draw is crossed sooner than it settles, so it first goes just above.
    above = settled[at] & (from_w >= most_w - 1)
    step_w = np.where(above, goal_w, np.clip(most_w, from_w, np.maximum(goal_w, from_w)))
    # An agent lifts any raise to the lowest cap, which a new site file may have put above its own.
    cap_w = np.maximum(np.where(resumes, from_w, step_w), inventory.min_cap_w[at])
    capless = draws.capless[at]

    def level_w(under_w: Floats) -> Floats:
        under_w = np.where(capless, high_w, under_w)
        return (np.minimum(low_w, under_w) + np.minimum(high_w, under_w)) / 2

    stopped_w = draws.stopped_w(snapshot.cap_w)[at]
    # The ramp charges a resume from the mean of its slices, since their ripple has its own room.
    # A stop is measured for its worst, so here it counts as rated, and as whole if it is unknown.
    lowest_w = idle_w + (level_w(from_w) - idle_w) * draws.duty[at] * rippling(draws)[at]
    rise_w = level_w(cap_w) - np.where(resumes, stopped_w, level_w(from_w))
    quick_w = resumes * (np.where(capless, most_w, np.minimum(most_w, from_w)) - lowest_w)
    # One reading over its cap does not prove that a raise will have no effect.
    slow_w = np.maximum(np.minimum(most_w, cap_w) - from_w, 0)

    row = units.row[at]
    share = np.maximum((level_w(from_w) - idle_w) / (snapshot.job_want_w[row] - idle_w), 1e-3)
    slowdown = snapshot.profiles.slowdown[snapshot.allocations.workload[at]]
    worth = snapshot.allocations.weight[at] * share ** (slowdown - 1) / (high_w - idle_w)
    worth *= np.where(resumes, 1, slowdown) * np.where(first[at] & resumes, 1e6, 1)
    # A gang gains nothing until all its servers have risen, so they go together.
    job_worth = np.zeros(units.count)
    np.maximum.at(job_worth, row, worth)
    free = plan.hall_price[inventory.hall[at]] == 0
    large = cap_w - from_w > WORTH_AN_ORDER * high_w
    fine = np.isin(inventory.hall[at], fine_halls) & snapshot.rested[at]
    matters = (from_w < high_w) | (goal_w >= inventory.peak_w[at])
    worthwhile = resumes | large | (matters & (free | fine))
    worthwhile &= resumes | (cap_w > from_w + 1)
    order = np.lexsort((row, -job_worth[row]))
    order = order[worthwhile[order]]
    raises = Raises(at[order], cap_w[order], rise_w[order], quick_w[order], slow_w[order])
    return _with_waiting_ranks(raises, snapshot, first)


def _with_waiting_ranks(raises: Raises, snapshot: SiteSnapshot, first: Mask) -> Raises:
    """Ranks that were resumed earlier wait for the last one, and may rise only with it."""
    units, at = snapshot.units, raises.servers
    resumes = np.flatnonzero(~snapshot.run[at] & ~first[at])
    row = units.row[at[resumes]]
    last = np.diff(row, append=-1) != 0
    resumes, row = resumes[last], row[last]
    raises.quick_w[resumes] *= 1 + units.tally(snapshot.run)[row]
    return raises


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
    allowed_w = max(most_w(site), snapshot.slices_room_w)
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
    (pulses, job), ripple_w = released, snapshot.pulses.ripple_w(snapshot.jobs_within(scope))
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
