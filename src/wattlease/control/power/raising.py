"""Choosing what to raise, the most work for each watt first."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.fleet.state import Fleet
from wattlease.control.power.planner import WORTH_AN_ORDER, Plan
from wattlease.model import leases
from wattlease.model.leases import Phase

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

    def __getitem__(self, chosen: slice | Mask) -> "Raises":
        return Raises(*(getattr(self, name)[chosen] for name in self.__dataclass_fields__))


def wanted_raises(
    snapshot: FleetSnapshot, fleet: Fleet, plan: Plan, fine_halls: Ints, first: Mask
) -> Raises:
    """The next step toward the plan for each server that is below it and can be raised.

    Paused servers among `first` go before all others.
    """
    inventory, gangs, draws = snapshot.inventory, snapshot.gangs, snapshot.draws
    goal_w = gangs.spread(plan.cap_w)
    below = ~snapshot.run | (goal_w > snapshot.cap_w + 1)
    below &= snapshot.responsive & snapshot.current & (snapshot.flags & leases.LEASED != 0)
    below &= ~gangs.servers(plan.paused) & ~snapshot.allocations.stopping & (fleet.rise_cap_w == 0)
    launched = (snapshot.phase >= Phase.READY) & (snapshot.phase <= Phase.HELD)
    below &= launched | snapshot.allocations.unregistered
    # Raising a cap that does not work would only hide that it does not.
    below &= ~(draws.capless & snapshot.run & (plan.hall_price[inventory.hall] > 0))
    # A job resumed while its cap is still falling would overshoot the level that it is charged.
    settled = snapshot.changed_at + snapshot.ratings.cap_check_s < snapshot.now
    below &= snapshot.run | settled | (snapshot.phase == Phase.READY)
    # A gang starts together, so no rank is launched until all have their shards.
    unready = gangs.tally(~snapshot.current | (snapshot.phase < Phase.READY)) > 0
    below &= ~(gangs.servers(unready) & (snapshot.phase == Phase.READY))
    at = np.flatnonzero(below)

    goal_w, from_w, resumes = goal_w[at], snapshot.cap_w[at], ~snapshot.run[at]
    low_w, high_w, idle_w = draws.low_w[at], draws.high_w[at], inventory.idle_w[at]
    most_w = np.minimum(
        np.where(snapshot.measured[at], high_w * MISJUDGED, np.inf), inventory.peak_w[at]
    )
    # A cap far above the draw is crossed sooner than it settles, so it first goes just above.
    above = settled[at] & (from_w >= most_w - 1)
    step_w = np.where(above, goal_w, np.clip(most_w, from_w, np.maximum(goal_w, from_w)))
    cap_w = np.where(resumes, from_w, step_w)
    capless = draws.capless[at]

    def level_w(under_w: Floats) -> Floats:
        under_w = np.where(capless, high_w, under_w)
        return (np.minimum(low_w, under_w) + np.minimum(high_w, under_w)) / 2

    rise_w = level_w(cap_w) - np.where(resumes, idle_w, level_w(from_w))
    quick_w = resumes * (np.where(capless, most_w, np.minimum(most_w, cap_w)) - idle_w)
    # One reading over its cap does not prove that a raise will have no effect.
    slow_w = np.maximum(np.minimum(most_w, cap_w) - from_w, 0)

    row = gangs.row[at]
    share = np.maximum((level_w(from_w) - idle_w) / (snapshot.job_want_w[row] - idle_w), 1e-3)
    slowdown = snapshot.profiles.slowdown[snapshot.allocations.workload[at]]
    worth = snapshot.allocations.weight[at] * share ** (slowdown - 1) / (high_w - idle_w)
    worth *= np.where(resumes, 1, slowdown) * np.where(first[at] & resumes, 1e6, 1)
    # A gang gains nothing until all its servers have risen, so they go together.
    job_worth = np.zeros(gangs.count)
    np.maximum.at(job_worth, row, worth)
    free = plan.hall_price[inventory.hall[at]] == 0
    large = cap_w - from_w > WORTH_AN_ORDER * high_w
    fine = np.isin(inventory.hall[at], fine_halls) & snapshot.rested[at]
    matters = (from_w < high_w) | (goal_w >= inventory.peak_w[at])
    worthwhile = resumes | large | (matters & (free | fine))
    worthwhile &= resumes | (cap_w > from_w + 1)
    order = np.lexsort((row, -job_worth[row]))
    order = order[worthwhile[order]]
    return Raises(at[order], cap_w[order], rise_w[order], quick_w[order], slow_w[order])
