"""Choosing what to raise, the most work for each watt first."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.plan.launches import half_launched, unlaunched
from wattlease.control.plan.planner import WORTH_AN_ORDER, Plan
from wattlease.control.servers.descent import Draws
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.slices import PERIOD_S

MISJUDGED = 1.03
"""A job may want this much more than its measured peak, and a raise is charged for that."""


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


def light_phase_w(snapshot: SiteSnapshot) -> Floats:
    """By server: under a cap this low its job does not swing, though its meter may read high."""
    misread = snapshot.ratings.meter_bias + snapshot.ratings.meter_noise
    return (snapshot.likely.high_w - snapshot.step_w) * (1 - misread)


def wanted_raises(
    snapshot: SiteSnapshot, plan: Plan, fine: Mask, first: Mask, parking: Mask
) -> Raises:
    """The next step toward the plan for each server that is below it and can be raised.

    Paused servers among `first` go before all others. Some of those must run for `parking`.
    """
    inventory, units, draws = snapshot.inventory, snapshot.units, snapshot.draws
    server_table, goal_w = snapshot.envelope.server_table, plan.cap_w
    below = ~snapshot.run | (goal_w > snapshot.cap_w + 1)
    below &= snapshot.responsive & snapshot.current & (snapshot.flags & leases.LEASED != 0)
    below &= plan.run | (unlaunched(snapshot) & half_launched(snapshot))
    below &= ~snapshot.allocations.stopping & (server_table.rise_cap_w == 0)
    launched = (snapshot.phase >= Phase.READY) & (snapshot.phase <= Phase.HELD)
    below &= launched | (snapshot.allocations.unregistered & (snapshot.phase == Phase.EMPTY))
    # Raising a cap that does not work would only hide that it does not.
    below &= ~(draws.capless & snapshot.run & plan.priced)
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
    share = np.maximum((level_w(from_w) - idle_w) / ((low_w + high_w) / 2 - idle_w), 1e-3)
    slowdown = snapshot.profiles.slowdown[snapshot.allocations.workload[at]]
    worth = snapshot.allocations.weight[at] * share ** (slowdown - 1) / (high_w - idle_w)
    worth *= np.where(resumes, 1, slowdown) * np.where(first[at] & resumes, 1e6, 1)
    # A gang gains nothing until all its servers have risen, so they go together.
    job_worth = np.zeros(units.count)
    np.maximum.at(job_worth, row, worth)
    free = ~plan.priced[at]
    large = cap_w - from_w > WORTH_AN_ORDER * high_w
    fine = fine[at] & snapshot.rested[at]
    matters = (from_w < high_w) | (goal_w >= inventory.peak_w[at])
    worthwhile = resumes | large | (matters & (free | fine))
    worthwhile &= resumes | (cap_w > from_w + 1)
    order = np.lexsort((row, -job_worth[row]))
    order = order[worthwhile[order]]
    raises = Raises(at[order], cap_w[order], rise_w[order], quick_w[order], slow_w[order])
    return _with_waiting_ranks(raises, snapshot, parking)


def _with_waiting_ranks(raises: Raises, snapshot: SiteSnapshot, parking: Mask) -> Raises:
    """Ranks that were resumed earlier wait for the last one, and may rise only with it.

    A promise to park comes before the ramp limit, so such a job does not wait for that much room.
    """
    units, at = snapshot.units, raises.servers
    resumes = np.flatnonzero(~snapshot.run[at] & ~parking[at])
    row = units.row[at[resumes]]
    last = np.diff(row, append=-1) != 0
    resumes, row = resumes[last], row[last]
    raises.quick_w[resumes] *= 1 + units.tally(snapshot.run)[row]
    return raises
