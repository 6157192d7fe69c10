"""The first half of a cycle of power control: plan for the limits, and lower what must fall."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Mask
from wattlease.control.limits import Limit, binding
from wattlease.control.plan.levels import Levels, aims_w, levels
from wattlease.control.plan.planner import Plan, Planner
from wattlease.control.plan.raises import MISJUDGED
from wattlease.control.power.evening import fill_gaps, hold_back
from wattlease.control.power.shedding import Shed
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable

REPLANS = 3


class Planned(NamedTuple):
    """Where the site should go under the limits that bind now."""

    plan: Plan
    wanted: list[Levels]
    """The levels of each limit that binds."""
    shed: Shed
    """The orders as they stand. Lowering edits these."""
    planner: Planner | None
    """None if no limit binds."""
    fine: Mask
    """The servers of units so far under an aim that even small raises are worth an order."""


class AskedOfLowering(NamedTuple):
    """What other parts of the leader need from this half of the cycle."""

    measuring: Mask
    """Servers to pause, at their present caps, to see what that gives."""
    timing: Mask
    """Servers to hold at their lowest caps, to see how soon those bite."""
    keeps_caps: bool
    """A ladder has paused servers, and lower caps would give too much."""
    largest_rise_w: float
    """The largest step that the ramp has room for."""


class Lowered(NamedTuple):
    """What a cycle has ordered to fall."""

    ordered: Mask
    """By server: it got an order, so it cannot be raised in the same cycle."""
    paused: Mask
    holding: Mask
    """The halls in which a limit is taking power from jobs."""
    doing: str | None
    """For the status, if anything falls."""


def make_plan(
    snapshot: SiteSnapshot, limits: list[Limit], spared: Mask, probed_since: Floats
) -> Planned:
    """Plan for the limits that bind now. The jobs of `spared` servers are paused last."""
    units = snapshot.units
    wanted = [levels(limit, snapshot) for limit in binding(limits, snapshot.now)]
    shed = Shed(snapshot)
    if not wanted:
        plan = Plan.unlimited(snapshot)
        return Planned(plan, wanted, shed, None, plan.priced)
    planner = Planner(snapshot, min(each.at for each in wanted), aims_w(wanted), spared=spared)
    plan, wanted = _best_plan(snapshot, planner, wanted)
    _probe(snapshot, plan, shed, probed_since)
    for each in wanted:
        if not shed.caps_can_land(each):
            shed.bridge(planner, each)
    fine = np.zeros(units.count, bool)
    for each in wanted:
        if shed.settled_w(each) < each.aim_w - 2 * each.band_w:
            fine |= units.within(each.limit.scope)
    return Planned(plan, wanted, shed, planner, units.servers(fine))


def _best_plan(
    snapshot: SiteSnapshot, planner: Planner, now: list[Levels]
) -> tuple[Plan, list[Levels]]:
    """The plan, and the levels with the swings that it brings."""
    plan, swings_w, rippled = _settled_plan(snapshot, planner, now)
    # On a small site, the room that a ripple needs can cost more than the slices save.
    if rippled:
        unsliced = planner.without_slices()
        other, other_swings_w, _ = _settled_plan(snapshot, unsliced, now)
        if other.meets_aims and ((other.speed - plan.speed) * snapshot.units.value).sum() >= 0:
            plan, swings_w = other, other_swings_w
    wanted = [replace(levels(x.limit, snapshot, swings_w), ceiling_w=x.ceiling_w) for x in now]
    return plan, wanted


def _settled_plan(
    snapshot: SiteSnapshot, planner: Planner, now: list[Levels]
) -> tuple[Plan, Floats, bool]:
    """A plan's own swings and ripple lower its aim. Also gives the swings, and if ripple did."""
    units, swings_w, ripples_w = snapshot.units, snapshot.job_swing_w, np.zeros(len(now))
    wanted = [levels(x.limit, snapshot, swings_w, 0.0) if x.ripple_w else x for x in now]
    for _ in range(REPLANS):
        plan = planner.solve(aims_w(wanted))
        planned_w = snapshot.draws.swing_w(plan.cap_w, plan.run)
        swings_w = np.maximum(swings_w, units.sum(planned_w))
        ripples_w = np.maximum(ripples_w, [planner.ripple_w(plan, x.limit.scope) for x in now])
        was, wanted = (
            wanted,
            [
                levels(each.limit, snapshot, swings_w, ripple_w)
                for each, ripple_w in zip(now, ripples_w.tolist(), strict=True)
            ],
        )
        if all(old.aim_w - new.aim_w < new.band_w for old, new in zip(was, wanted, strict=True)):
            break
    return plan, swings_w, any(each.rippled_w > each.band_w for each in wanted)


def _probe(snapshot: SiteSnapshot, plan: Plan, shed: Shed, probed_since: Floats) -> None:
    unfit = snapshot.units.tally(
        ~(snapshot.controlled & snapshot.measured) | snapshot.draws.capless
    )
    able = (unfit == 0) & (plan.price > 0) & ~plan.paused
    able &= ~snapshot.units.full_speed
    probes = snapshot.profiles.probes(snapshot.allocations, able, probed_since, snapshot.now)
    if probes.any():
        np.copyto(plan.cap_w, snapshot.inventory.min_cap_w, where=snapshot.units.servers(probes))
        shed.take(plan, probes)


class Lowerer:
    def __init__(self, inventory: Inventory, server_table: ServerTable) -> None:
        self._inventory = inventory
        self._server_table = server_table
        self._uncapped: Mask = np.zeros(inventory.count, bool)
        """It was paused to be measured, and so its cap is not lowered as a paused server's is."""

    def lower(
        self, snapshot: SiteSnapshot, planned: Planned, next_w: list[float], asked: AskedOfLowering
    ) -> Lowered:
        """Order what must fall. `next_w` is the room that raises are about to need, by limit."""
        plan, wanted, shed, planner, _ = planned
        if planner is not None:
            for each, room_w in zip(wanted, next_w, strict=True):
                self._lower(shed, planner, plan, each, wanted, room_w)
            fill_gaps(snapshot, shed, plan, planner)
            hold_back(snapshot, shed, wanted)
        taken = (snapshot.run & ~shed.run) | (
            shed.cap_w < np.minimum(snapshot.cap_w, snapshot.draws.high_w)
        )
        self._pause_for_measuring(snapshot, shed, asked, bool(wanted))
        paused = snapshot.run & ~shed.run
        ordered, doing = self._order_lowerings(snapshot, shed, plan, asked)
        holding = self._inventory.by_hall(plan.priced | taken) > 0
        return Lowered(ordered, paused, holding, doing)

    def _lower(
        self,
        shed: Shed,
        planner: Planner,
        plan: Plan,
        these: Levels,
        wanted: list[Levels],
        next_w: float,
    ) -> None:
        needed_w = shed.settled_w(these) + next_w - these.aim_w
        if needed_w > these.band_w:
            shed.toward(plan, these, needed_w, urgent=False)
        if not shed.caps_can_land(these):
            return
        deeper_w = aims_w(wanted)
        # Cover comes from caps: a silent server caps itself, so more pauses would need more cover.
        for attempt in range(2):
            if (excess_w := shed.excess_w(these)) <= 0:
                return
            needed_w = excess_w * 1.1 * 1.5**attempt + these.band_w
            deeper_w[these.limit.scope] = shed.settled_w(these) - needed_w
            deeper = planner.solve_caps(deeper_w, plan.paused)
            shed.toward(deeper, these, needed_w, urgent=True)
        shed.bridge(planner, these)

    def _pause_for_measuring(
        self, snapshot: SiteSnapshot, shed: Shed, asked: AskedOfLowering, limited: bool
    ) -> None:
        """Afterwards a job is resumed at its old cap, if the ramp has room for so large a step."""
        if self._uncapped.any():
            step_w = snapshot.draws.high_w * MISJUDGED - snapshot.draws.rest_w
            self._uncapped &= ~snapshot.run & (step_w < asked.largest_rise_w) & (not limited)
        np.minimum(shed.cap_w, snapshot.least_cap_w, out=shed.cap_w, where=asked.timing)
        if asked.measuring.any():
            self._uncapped |= asked.measuring
            shed.run &= ~(asked.measuring & snapshot.allocations.pausable)

    def _order_lowerings(
        self, snapshot: SiteSnapshot, shed: Shed, plan: Plan, asked: AskedOfLowering
    ) -> tuple[Mask, str | None]:
        server_table, now = self._server_table, snapshot.now
        pauses = snapshot.run & ~shed.run
        falls = pauses | (shed.cap_w < snapshot.cap_w)
        lowered = np.flatnonzero(falls)
        server_table.order(lowered, shed.cap_w[lowered], shed.run[lowered], now)
        doing = None
        if len(lowered):
            paused = int(pauses.sum())
            probing = not (falls & ~asked.measuring & ~asked.timing).any()
            why = "measuring what stops and caps give" if probing else "to keep a limit"
            doing = f"{why}: capped {len(lowered) - paused} servers, paused {paused}"
        # These change no draw now: backstops, and the lowest cap wherever nothing runs.
        idle = ~snapshot.has_job | (~shed.run & ~self._uncapped)
        backstop_w = np.maximum(plan.cap_w, snapshot.draws.high_w)
        if asked.keeps_caps:
            kept = snapshot.has_job & ~shed.run & snapshot.draws.sliced
            idle, backstop_w = idle & ~kept, np.where(kept, shed.cap_w, backstop_w)
        bound_w = np.where(idle, self._inventory.min_cap_w, backstop_w)
        loose = bound_w * np.where(idle, 1.0, 1.02) < shed.cap_w
        # An order to pause must not outlast its job, or it would freeze an adopted one.
        vacated = (snapshot.allocations.number == 0) & ~server_table.run
        quiet = np.flatnonzero(loose | vacated)
        cap_w = np.minimum(bound_w[quiet], shed.cap_w[quiet])
        server_table.order(
            quiet, cap_w, server_table.run[quiet] | vacated[quiet], now, urgent=False
        )
        return falls | loose | vacated, doing
