"""One cycle of power control: plan, lower what must fall, raise what the limits and ramp allow."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Ints, Mask, excess, fitting, select
from wattlease.control.fleet.allowances import SIGMAS
from wattlease.control.fleet.inventory import WHOLE_SITE, Inventory
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.fleet.state import Fleet
from wattlease.control.power.backoff import PauseBackoff
from wattlease.control.power.evening import fill_gaps, hold_back, is_even
from wattlease.control.power.limits import REPAY_S, Levels, Limit, binding, levels
from wattlease.control.power.planner import Plan, Planner, stakes_of
from wattlease.control.power.raising import (
    MISJUDGED,
    Raises,
    in_balance,
    ripple_growth_w,
    ripple_peak_change_w,
    wanted_raises,
)
from wattlease.control.power.ramp import Ramp
from wattlease.control.power.ramp_room import RampRoom
from wattlease.control.power.shedding import Shed
from wattlease.model.timing import LeaseTime

REPLANS = 3
DOUBT_BANDS = 2
"""Readings move what is left under an aim by up to a band either way."""


def hidden_w(snapshot: FleetSnapshot, raises: Raises, scope: int) -> Floats:
    """After each raise: the most that caps which no meter has checked yet could let through.

    A paused server does not show that its cap failed. On a small site one is more than the slack.
    """
    draws, inside = snapshot.draws, snapshot.inventory.within(scope)
    most_w = np.minimum(draws.high_w + snapshot.inventory.checkpoint_w, snapshot.inventory.peak_w)
    gap_w = excess(most_w - snapshot.cap_w) * (inside & snapshot.has_job & ~draws.capless)
    unchecked = snapshot.top_run & ~(snapshot.running & snapshot.verified)
    resumed_w = gap_w[raises.servers] * ~snapshot.run[raises.servers]
    gap_w = gap_w.compress(unchecked)
    one_w = np.maximum.accumulate(resumed_w).clip(gap_w.max(initial=0))
    all_w, squares = (np.cumsum(resumed_w**n) + (gap_w**n).sum() for n in (1, 2))
    failed = min(snapshot.ratings.cap_stuck_share + snapshot.ratings.cap_fail_rate**2, 1.0)
    likely_w = failed * all_w + SIGMAS * np.sqrt(failed * (1 - failed) * squares)
    worst_w: Floats = np.maximum(one_w, np.minimum(likely_w, all_w))
    return worst_w


def _awaited_w(snapshot: FleetSnapshot, shed: Shed, these: Levels) -> float:
    """What pauses that wait for a long step have yet to give. No rise may borrow against it."""
    slow = ~shed.run & snapshot.top_run & (snapshot.allocations.pause_s > REPAY_S)
    if not (slow := slow & ~snapshot.silent).any():
        return 0.0
    left_w = np.maximum(snapshot.envelope.high(these.at).level_w - shed.level_w(), 0)
    return snapshot.inventory.total(left_w * slow, these.limit.scope)


def aims_w(wanted: list[Levels], halls: int) -> tuple[Floats, float]:
    """The lowest aim for each hall, and for the site."""
    lowest_w = np.full(halls + 1, NEVER)
    for each in wanted:
        lowest_w[each.limit.scope] = min(lowest_w[each.limit.scope], each.aim_w)
    return lowest_w[:WHOLE_SITE], float(lowest_w[WHOLE_SITE])


def _limited(snapshot: FleetSnapshot, wanted: list[Levels]) -> Mask:
    """The jobs that are under any of these."""
    limited = np.zeros(snapshot.gangs.count, bool)
    for each in wanted:
        limited |= snapshot.jobs_within(each.limit.scope)
    return limited


def _best_plan(
    snapshot: FleetSnapshot, planner: Planner, now: list[Levels]
) -> tuple[Plan, list[Levels]]:
    """The plan, and the levels with the swings that it brings."""
    plan, swings_w, rippled = _settled_plan(snapshot, planner, now)
    # On a small site, the room that a ripple needs can cost more than the slices save.
    if rippled:
        unsliced = planner.without_slices()
        other, other_swings_w, _ = _settled_plan(snapshot, unsliced, now)
        if unsliced.meets(other) and ((other.speed - plan.speed) * planner.value).sum() >= 0:
            plan, swings_w = other, other_swings_w
    wanted = [replace(levels(x.limit, snapshot, swings_w), ceiling_w=x.ceiling_w) for x in now]
    return plan, wanted


def _settled_plan(
    snapshot: FleetSnapshot, planner: Planner, now: list[Levels]
) -> tuple[Plan, Floats, bool]:
    """A plan's own swings and ripple lower its aim. Also gives the swings, and if ripple did."""
    gangs, swings_w, ripples_w = snapshot.gangs, snapshot.job_swing_w, np.zeros(len(now))
    wanted = [levels(x.limit, snapshot, swings_w, 0.0) if x.ripple_w else x for x in now]
    for _ in range(REPLANS):
        doubt_w = DOUBT_BANDS * max(each.band_w for each in wanted)
        plan = planner.solve(*aims_w(wanted, snapshot.inventory.halls), doubt_w)
        planned_w = snapshot.draws.swing_w(gangs.spread(plan.cap_w), ~plan.stops(snapshot))
        swings_w = np.maximum(swings_w, gangs.sum(planned_w))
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


def _parking_first(
    raises: Raises,
    snapshot: FleetSnapshot,
    to_park: Mask,
    starved: bool,
    ripple_w: Floats,
    room_w: float,
) -> Raises:
    """A promise of parking counts on the whole ramp. Others go only to keep the slices even."""
    own = to_park[raises.servers]
    if not (starved or own.any()):
        return in_balance(raises, snapshot, ripple_w, room_w)
    first = in_balance(raises[own], snapshot, ripple_w, room_w)
    grown_w = ripple_growth_w(first, snapshot, ripple_w)[:1].sum()
    if starved or not grown_w or np.ptp(ripple_w) + grown_w <= room_w:
        return first
    sliced = (snapshot.draws.sliced & ~snapshot.run)[raises.servers]
    return in_balance(raises[own | sliced], snapshot, ripple_w, room_w)


def _firing_room_w(snapshot: FleetSnapshot, room_w: float) -> float:
    """A reserve must give its cover back quickly, and the ripple takes its room from the ramp."""
    cap_w, pausable = snapshot.inventory.min_cap_w, snapshot.allocations.pausable
    largest_w = float(
        snapshot.draws.pulses(snapshot.gangs, cap_w, pausable).height_w.max(initial=0)
    )
    return min(max(room_w / 2, largest_w), room_w)


class ParkingNeeds(NamedTuple):
    """What parking needs of the governor, by server."""

    spared: Mask
    """Its job may have to run in order to be parked."""
    next_up: Mask
    """Its job is being parked now, so its resume has the ramp before any other rise."""
    starved: bool
    """Checkpoints are waiting for the ramp."""


class Governor:
    def __init__(self, inventory: Inventory, fleet: Fleet, ramp: Ramp, now: LeaseTime) -> None:
        self._inventory = inventory
        self._fleet = fleet
        self._ramp = ramp
        self._room = RampRoom(inventory, ramp)
        self._backoff = PauseBackoff(inventory.count)
        self._cycled_at = now
        self._struck: Shed | None = None
        self._unseen: list[tuple[LeaseTime, float]] = []
        self._spare_w: dict[int, float] = {}
        self.waiting_w: Floats = np.zeros(inventory.count)
        """By server: the rises that are wanted and not yet ordered or not yet acknowledged."""
        self.waiting = True
        self.raised_at = now
        self.over: set[str] = set()
        """The events that may be over their targets, or will be with all that can be shed."""
        self.holding: Mask = np.zeros(inventory.halls, bool)
        """The halls in which a limit is taking power from jobs."""
        self.measuring: Mask = np.zeros(inventory.count, bool)
        """Set from outside: servers to pause, at their present caps, to see what that gives."""
        self.keeps_caps = False
        """Set from outside: a ladder has paused servers, and lower caps would give too much."""
        self._uncapped: Mask = np.zeros(inventory.count, bool)
        """It was paused for that, and so its cap is not lowered as a paused server's is."""
        self.doing = "nothing since it took over"

    def strike(self, snapshot: FleetSnapshot, limits: list[Limit], spared: Mask) -> None:
        """Order what a new limit needs too soon for caps. A `cycle` follows, as those travel."""
        wanted, shed = [levels(x, snapshot) for x in binding(limits, snapshot.now)], Shed(snapshot)
        stakes = stakes_of(snapshot, spared, _limited(snapshot, wanted))
        for each in wanted:
            if not shed.caps_can_land(each):
                shed.bridge(stakes, each)
        if not is_even(snapshot, shed, self.ripple_room_w(snapshot)):
            return
        at = np.flatnonzero((snapshot.run & ~shed.run) | (shed.cap_w < snapshot.cap_w))
        self._fleet.order(at, shed.cap_w[at], shed.run[at], snapshot.now)
        self._struck = shed

    def cycle(
        self, snapshot: FleetSnapshot, limits: list[Limit], parking: ParkingNeeds, may_raise: bool
    ) -> None:
        now, gangs = snapshot.now, snapshot.gangs
        wanted = [levels(limit, snapshot) for limit in binding(limits, now)]
        shed, room_w = self._struck or Shed(snapshot), self.ripple_room_w(snapshot)
        self._struck = None
        sent_cap_w, sent_run = shed.cap_w.copy(), shed.run.copy()
        if any(limit.slack_w for limit in limits):
            room_w = _firing_room_w(snapshot, room_w)
        self._backoff.follow(limits)
        if wanted:
            limited = _limited(snapshot, wanted)
            at = min(each.at for each in wanted)
            planner = Planner(snapshot, at, None, parking.spared, limited, room_w)
            planner.leave_paused(self._backoff.waiting(gangs.heads, now))
            plan, wanted = _best_plan(snapshot, planner, wanted)
            self._probe(snapshot, plan, shed)
            for each in wanted:
                if not shed.caps_can_land(each):
                    shed.bridge(planner.stakes, each)
        else:
            peak_w, nobody = self._inventory.peak_w[gangs.heads], np.zeros(gangs.count, bool)
            plan = Plan(peak_w, nobody, np.ones(gangs.count), np.zeros(self._inventory.halls))
        under_aim = [
            each.limit for each in wanted if shed.settled_w(each) < each.aim_w - 2 * each.band_w
        ]
        halls = range(self._inventory.halls)
        fine = np.array([hall for hall in halls if any(x.covers(hall) for x in under_aim)], int)
        raises = wanted_raises(snapshot, self._fleet, plan, fine, parking.next_up)
        raises = raises[~self.measuring[raises.servers]]
        for each in wanted:
            self._lower(shed, planner, plan, each, wanted, raises)
        if wanted:
            fill_gaps(snapshot, shed, plan, planner)
            hold_back(snapshot, shed, wanted, room_w)
            shed.run &= sent_run
        taken = (snapshot.run & ~shed.run) | (
            shed.cap_w < np.minimum(snapshot.cap_w, snapshot.draws.high_w)
        )
        self._pause_for_measuring(snapshot, shed, bool(wanted))
        unsent = (sent_run & ~shed.run) | (shed.cap_w < sent_cap_w)
        lowered = self._order_lowerings(snapshot, shed, plan, unsent)
        self.holding = (plan.hall_price > 0) | (self._inventory.by_hall(taken) > 0)
        raises = raises[~lowered[raises.servers]]
        self.waiting_w = snapshot.top_w * (self._fleet.rise_cap_w > 0)
        self.waiting_w[raises.servers] = raises.level_w
        self.waiting = bool(len(raises.servers))
        ripple_w = self._room.leave(snapshot, shed.run, bool(self.measuring.any()))
        to_park = parking.next_up & ~snapshot.run
        too_soon = self._room.too_soon(raises, snapshot, shed.run) & ~to_park[raises.servers]
        raises = raises[~too_soon]
        raises = _parking_first(raises, snapshot, to_park, parking.starved, ripple_w, room_w)
        raises = self._within_limits(raises, snapshot, shed, wanted)
        self._room.crowded &= bool(too_soon.any() or len(raises.servers))
        if may_raise and len(raises.servers):
            self._raise(raises, ripple_growth_w(raises, snapshot, ripple_w), now)
        self._cycled_at = now

    @property
    def crowded(self) -> bool:
        return self._room.crowded

    def sure_ramp_w(self, snapshot: FleetSnapshot) -> float:
        return self._room.sure_w_per_s(snapshot)

    def ripple_room_w(self, snapshot: FleetSnapshot) -> float:
        return self._room.for_ripple_w(snapshot)

    def claim(self, servers: Ints, each_w: Floats, now: LeaseTime) -> int:
        """Room for a rise that takes no lease, such as a boot. Returns how many servers get it."""
        count = len(servers)
        inside = {scope: self._inventory.within(scope)[servers] for scope in self._spare_w}
        for scope, spare_w in self._spare_w.items():
            count = min(count, fitting(each_w * inside[scope], spare_w))
        count = self._ramp.take_sudden(each_w[:count], now) if count else 0
        for scope in self._spare_w:
            self._spare_w[scope] -= float((each_w * inside[scope])[:count].sum())
        return count

    def claim_anywhere(self, rise_w: float, now: LeaseTime, within_s: float) -> bool:
        """The same for a start that another scheduler will place, and we will see only later."""
        self._unseen = [claim for claim in self._unseen if now < claim[0]]
        needed_w = rise_w + sum(claimed_w for _, claimed_w in self._unseen)
        if any(spare_w < needed_w for spare_w in self._spare_w.values()):
            return False
        if not self._ramp.take_sudden(np.array([rise_w]), now):
            return False
        self._unseen.append((now + within_s, rise_w))
        return True

    def _probe(self, snapshot: FleetSnapshot, plan: Plan, shed: Shed) -> None:
        if not snapshot.profiles.unprobed(snapshot.now).any():
            return
        unfit = snapshot.gangs.tally(
            ~(snapshot.controlled & snapshot.measured) | snapshot.draws.capless
        )
        able = (unfit == 0) & (plan.hall_price[snapshot.job_hall] > 0) & ~plan.paused
        able &= ~snapshot.allocations.full_speed[snapshot.gangs.heads]
        probes = snapshot.profiles.probes(snapshot.allocations, able, snapshot.now)
        if probes.any():
            plan.cap_w[probes] = self._inventory.min_cap_w[snapshot.gangs.heads[probes]]
            shed.take(plan, probes)

    def _lower(
        self,
        shed: Shed,
        planner: Planner,
        plan: Plan,
        these: Levels,
        wanted: list[Levels],
        raises: Raises,
    ) -> None:
        # Room is made for only a second's worth of raises, or a handover would overshoot.
        inside = self._inventory.within(these.limit.scope)[raises.servers]
        next_w = min(float(raises.level_w[inside].sum()), self._ramp.budget_w)
        next_w = max(next_w, float(raises.level_w[inside][:1].sum()))
        needed_w = shed.settled_w(these) + next_w - these.aim_w
        if needed_w > these.band_w:
            shed.toward(plan, these, needed_w, urgent=False)
        if not shed.caps_can_land(these):
            return
        deeper_w = np.append(*aims_w(wanted, self._inventory.halls))
        # Cover comes from caps: a silent server caps itself, so more pauses would need more cover.
        for attempt in range(2):
            if (excess_w := shed.excess_w(these)) <= 0:
                return
            needed_w = excess_w * 1.1 * 1.5**attempt + these.band_w
            deeper_w[these.limit.scope] = shed.settled_w(these) - needed_w
            deeper = planner.solve_caps(deeper_w[:WHOLE_SITE], deeper_w[WHOLE_SITE], plan.paused)
            shed.toward(deeper, these, needed_w, urgent=True)
        shed.bridge(planner.stakes, these)

    def _pause_for_measuring(self, snapshot: FleetSnapshot, shed: Shed, limited: bool) -> None:
        """Afterwards a job is resumed at its old cap, if the ramp has room for so large a step."""
        if self._uncapped.any():
            step_w = snapshot.draws.high_w * MISJUDGED - snapshot.draws.rest_w
            self._uncapped &= ~snapshot.run & (step_w < self._ramp.budget_w) & (not limited)
        if self.measuring.any():
            self._uncapped |= self.measuring
            shed.run &= ~(self.measuring & snapshot.allocations.pausable)

    def _order_lowerings(
        self, snapshot: FleetSnapshot, shed: Shed, plan: Plan, unsent: Mask
    ) -> Mask:
        fleet, now, gangs = self._fleet, snapshot.now, snapshot.gangs
        pauses = snapshot.run & ~shed.run
        falls = pauses | (shed.cap_w < snapshot.cap_w)
        lowered, at = np.flatnonzero(falls), np.flatnonzero(unsent)
        fleet.order(at, shed.cap_w[at], shed.run[at], now)
        if len(lowered):
            self._backoff.paused(gangs.heads[pauses[gangs.heads]], now)
            paused = int(pauses.sum())
            why = "measuring stops" if self.measuring[lowered].all() else "to keep a limit"
            self.doing = f"{why}: capped {len(lowered) - paused} servers, paused {paused}"
        # These change no draw now: backstops, and the lowest cap wherever nothing runs.
        idle = ~snapshot.has_job | (~shed.run & ~self._uncapped)
        backstop_w = np.maximum(gangs.spread(plan.cap_w), snapshot.draws.high_w)
        if self.keeps_caps:
            kept = snapshot.has_job & ~shed.run & snapshot.draws.sliced
            idle, backstop_w = idle & ~kept, np.where(kept, shed.cap_w, backstop_w)
        bound_w = select(idle, self._inventory.min_cap_w, backstop_w)
        loose = select(idle, bound_w, bound_w * 1.02) < shed.cap_w
        # An order to pause must not outlast its job, or it would freeze an adopted one.
        vacated = (snapshot.allocations.number == 0) & ~fleet.run
        quiet = np.flatnonzero(loose | vacated)
        cap_w = np.minimum(bound_w[quiet], shed.cap_w[quiet])
        fleet.order(quiet, cap_w, fleet.run[quiet] | vacated[quiet], now, urgent=False)
        return falls | loose | vacated

    def _within_limits(
        self,
        raises: Raises,
        snapshot: FleetSnapshot,
        shed: Shed,
        wanted: list[Levels],
    ) -> Raises:
        self._spare_w, self.over = {}, set()
        for each in wanted:
            limit, scope = each.limit, each.limit.scope
            bound_w = snapshot.bound_w(each.at, scope)
            if snapshot.now >= limit.due:
                held_w = self._inventory.total(snapshot.held(snapshot.now, scope)[0], scope)
                under_w = each.aim_w - held_w - snapshot.offset_w(scope)
                elapsed_s = snapshot.now - max(self._cycled_at, limit.due)
                limit.credit_j += (under_w - each.owed_w) * elapsed_s
            late = snapshot.now >= limit.due and bound_w > max(each.top_w, each.ceiling_w)
            settled_w = shed.settled_w(each)
            if late or settled_w > limit.target_w:
                self.over.add(limit.id)
            spare_w = each.ceiling_w - each.band_w - bound_w
            self._spare_w[scope] = min(self._spare_w.get(scope, NEVER), spare_w)
            if not len(raises.servers):
                continue
            lasting_w = settled_w + _awaited_w(snapshot, shed, each)
            room_w = min(each.aim_w + each.band_w - lasting_w, each.rise_w - bound_w)
            # A cap that is found to have failed counts in full, and the cover for the rest stays.
            room_w = min(room_w, each.ceiling_w - bound_w - snapshot.held(each.at, scope)[1])
            inside = self._inventory.within(scope)[raises.servers]
            safe_w = each.top_w - bound_w - hidden_w(snapshot, raises, scope)
            # A job that is released takes its slices' share of the ripple's peak with it.
            peak_w = ripple_peak_change_w(raises, snapshot, scope)
            most_w = np.minimum(room_w + np.clip(-peak_w, 0, each.rippled_w), safe_w - peak_w)
            fits = np.logical_and.accumulate(np.cumsum(raises.level_w * inside) <= most_w)
            raises = raises[fits | ~inside]
        return raises

    def _raise(self, raises: Raises, rippled_w: Floats, now: LeaseTime) -> None:
        raises = raises[: self._ramp.take(raises.quick_w, raises.slow_w, now, rippled_w)]
        if not len(raises.servers):
            return
        self._fleet.order_raise(raises.servers, raises.cap_w, now)
        for scope in self._spare_w:
            inside = self._inventory.within(scope)[raises.servers]
            self._spare_w[scope] -= float(raises.level_w[inside].sum())
        self.raised_at = now
        self.doing = f"raising servers within the ramp limit: {len(raises.servers)}"
