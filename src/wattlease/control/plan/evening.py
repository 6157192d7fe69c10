"""Last changes to a round's lowerings, so that the slices that they begin add up evenly."""

from collections.abc import Callable

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats
from wattlease.control.plan.balance import flips, too_uneven
from wattlease.control.plan.doubts import last_seen_w, likely_ripple_w
from wattlease.control.plan.levels import Levels
from wattlease.control.plan.planner import SETTLED, Plan, Planner
from wattlease.control.plan.shedding import Shed
from wattlease.control.servers.snapshot import SiteSnapshot


def fill_gaps(snapshot: SiteSnapshot, shed: Shed, plan: Plan | None, planner: Planner) -> None:
    """Slice a few more jobs, if those about to be sliced would leave a large ripple."""
    allowed_w = ramp_limit.tolerated_ripple_w(snapshot.inventory.site, snapshot.slices_room_w)
    present_w = likely_ripple_w(snapshot, snapshot.run, snapshot.pulses.ripple_w())
    allowed_w = max(allowed_w, float(np.ptp(present_w)))
    ripple_w = likely_ripple_w(snapshot, shed.run, snapshot.pulses_under(shed.run).ripple_w())
    if np.ptp(ripple_w) <= allowed_w:
        return
    cost = np.exp(planner.pause_price) * (np.where(plan.paused, SETTLED, 1) if plan else 1)
    cost[plan.price == 0 if plan else ~planner.limited] = NEVER
    _slice_more(snapshot, shed, ripple_w, cost, allowed_w)


def use_spares(view: SiteSnapshot, shed: Shed, plan: Plan, planner: Callable[[], Planner]) -> None:
    """Fill a gap that has opened by slicing the jobs that lie in it, where shifts may not do."""
    if not (view.draws.sliced & ~plan.run).any():
        return
    site, ripple_w = view.inventory.site, view.lasting_pulses(shed.run).ripple_w()
    ripple_w += last_seen_w(view)
    if np.ptp(ripple_w) <= ramp_limit.most_ripple_w(site, view.slices_room_w):
        return
    if (its := planner()).gap_fillers.any():
        cost = np.where((its.pause_price < NEVER) & (plan.price > 0) & ~its.spared, 1.0, NEVER)
        allowed_w = ramp_limit.tolerated_ripple_w(site, view.slices_room_w)
        _slice_more(view, shed, ripple_w, cost, allowed_w)


def _slice_more(
    snapshot: SiteSnapshot, shed: Shed, ripple_w: Floats, cost: Floats, allowed_w: float
) -> None:
    units = snapshot.units
    pulses = snapshot.draws.pulses(units, snapshot.top_cap_w, shed.run & snapshot.controlled)
    added = flips(pulses, np.zeros(units.count, bool), ripple_w, cost, allowed_w)
    shed.run &= ~(more := units.servers(added))
    np.copyto(shed.cap_w, snapshot.inventory.min_cap_w, where=more)


def hold_back(snapshot: SiteSnapshot, shed: Shed, wanted: list[Levels]) -> None:
    """Only cap the jobs whose slices nothing can even out, unless a promise needs them."""
    new = snapshot.run & ~shed.run & snapshot.draws.sliced
    pulses = snapshot.draws.pulses(snapshot.units, shed.cap_w, new & snapshot.controlled)
    sliced = ~np.where(snapshot.silent, snapshot.top_run, shed.run)
    ripple_w = snapshot.draws.pulses(snapshot.units, shed.cap_w, sliced).ripple_w()
    ripple_w += last_seen_w(snapshot)
    uneven = too_uneven(pulses, ripple_w, snapshot.inventory.site, snapshot.slices_room_w)
    if uneven.any():
        run, excesses_w = shed.run, [max(shed.excess_w(each), 0.0) for each in wanted]
        shed.run = run | (new & snapshot.units.servers(uneven))
        if any(shed.excess_w(x) > most_w for x, most_w in zip(wanted, excesses_w, strict=True)):
            shed.run = run
