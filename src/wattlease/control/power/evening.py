"""Last changes to a round's lowerings, so that the slices that they begin add up evenly."""

import numpy as np

from wattlease.control.arrays import NEVER
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.power.balance import TOLERATED, flips, too_uneven
from wattlease.control.power.limits import Levels
from wattlease.control.power.planner import SETTLED, Plan, Planner
from wattlease.control.power.raising import rippling
from wattlease.control.power.shedding import Shed


def is_even(snapshot: FleetSnapshot, shed: Shed, room_w: float) -> bool:
    """Whether the slices that it begins need neither `fill_gaps` nor `hold_back`."""
    if not (new := snapshot.run & ~shed.run & snapshot.draws.sliced).any():
        return True
    if (new & ~rippling(snapshot.draws)).any():
        return False
    # No pulse is larger under the lowest cap than as it begins.
    pulses = snapshot.pulses_under(shed.run)
    return bool(max(np.ptp(pulses.ripple_w()), pulses.height_w.max()) <= TOLERATED * room_w)


def fill_gaps(snapshot: FleetSnapshot, shed: Shed, plan: Plan, planner: Planner) -> None:
    """Slice a few more jobs, if those about to be sliced would leave a large ripple."""
    draws, gangs = snapshot.draws, snapshot.gangs
    if not (snapshot.run & ~shed.run & draws.sliced).any():
        return
    allowed_w = max(TOLERATED * planner.ripple_room_w, float(np.ptp(snapshot.pulses.ripple_w())))
    if np.ptp(ripple_w := snapshot.pulses_under(shed.run).ripple_w()) <= allowed_w:
        return
    pausable = snapshot.allocations.pausable
    pulses = draws.pulses(gangs, snapshot.top_cap_w, shed.run & snapshot.controlled & pausable)
    cost = np.exp(planner.pause_price) * np.where(plan.paused, SETTLED, 1)
    cost[plan.hall_price[snapshot.job_hall] == 0] = NEVER
    added = flips(pulses, np.zeros(gangs.count, bool), ripple_w, cost, allowed_w)
    shed.run &= ~((more := gangs.servers(added)) & pausable)
    np.copyto(shed.cap_w, snapshot.inventory.min_cap_w, where=more)


def hold_back(snapshot: FleetSnapshot, shed: Shed, wanted: list[Levels], room_w: float) -> None:
    """Only cap the jobs whose slices nothing can even out, unless a promise needs them.

    None needs those that count as giving nothing, and their pulses are unknown.
    """
    if not (new := snapshot.run & ~shed.run & snapshot.draws.sliced).any():
        return
    shed.run |= new & snapshot.gangs.servers(snapshot.gangs.tally(rippling(snapshot.draws)) == 0)
    new &= ~shed.run
    pulses = snapshot.draws.pulses(snapshot.gangs, shed.cap_w, new & snapshot.controlled)
    sliced = ~np.where(snapshot.silent, snapshot.top_run, shed.run)
    ripple_w = snapshot.draws.pulses(snapshot.gangs, shed.cap_w, sliced).ripple_w()
    if (uneven := too_uneven(pulses, ripple_w, room_w)).any():
        run, excesses_w = shed.run, [max(shed.excess_w(each), 0.0) for each in wanted]
        shed.run = run | (new & snapshot.gangs.servers(uneven))
        if any(shed.excess_w(x) > most_w for x, most_w in zip(wanted, excesses_w, strict=True)):
            shed.run = run
