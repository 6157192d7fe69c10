"""The deepest orders: every lowest cap, and every pause that helps and that the ramp can bear."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Mask, excess, only_largest, select
from wattlease.control.bounds.allowances import overhead_margin_w
from wattlease.control.bounds.cover import cover_w, most_cut_off
from wattlease.control.bounds.descent import Descent, Outset
from wattlease.control.bounds.failed_caps import CapRisk
from wattlease.control.bounds.terms import Losses, ServerTerms
from wattlease.control.frozen import derived
from wattlease.control.groups import Groups
from wattlease.control.plan.balance import too_uneven
from wattlease.control.plan.spares import WorstGap
from wattlease.control.power.load import Load
from wattlease.control.power.ripple_cover import SpareCover
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.ripple import Pulses
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

RESTORE_S = 10.0
"""No order stops a restore. With more time than this, a confirmation can wait for it to end."""


class Deepest(NamedTuple):
    """They start from every job at full draw, since any may be there when shedding begins."""

    load: Load
    scope: int
    """Only its jobs are sliced, so its slices must be even by themselves."""
    reach_s: float
    """How long the orders take to arrive."""
    spared: Mask | None = None
    """Servers that are only capped."""
    held_w: Floats | None = None
    """For a request that is shed at once: the levels to which servers are already bound."""

    def terms(self, view: SiteSnapshot, at: LeaseTime) -> "DeepestTerms":
        return DeepestTerms(view, self, round(at - view.now, 6))


class DeepestTerms(ServerTerms):
    def __init__(self, view: SiteSnapshot, orders: Deepest, left_s: float) -> None:
        inventory, load, draws = view.inventory, orders.load, orders.load.draws
        self.view, self._orders, self._load = view, orders, load
        self._inside = inventory.within(orders.scope)
        self._least_cap_w = select(load.full_speed, inventory.peak_w, inventory.min_cap_w)
        outset = Outset.unheld(draws, load.busy, inventory.peak_w, self._least_cap_w, load.pause_s)
        self._descent = Descent(inventory, outset, left_s, orders.reach_s)
        high_w = np.minimum(draws.high_w, view.most_cap_w)
        steps_w = load.units.sum((high_w - draws.low_w) * load.busy)
        self.slices_room_w = min(view.slices_room_w, view.room_beside_w(steps_w))
        self._paused, self.pulses = self._choose_pauses()
        self.sliced = self._paused & self._inside & draws.sliced
        self.only_capped = load.busy & ~self._paused & self._inside
        self.level_w, self.unheard_w = self._reached_w(), self._unheard_w()
        self.risks, self.losses = self._risks(), self._losses()

    @property
    def units(self) -> Groups:
        return self._load.units

    def likely_w(self) -> Floats:
        """Jobs that have yet to start have shown nothing, so each counts as declared."""
        return self.level_w

    def swing_w(self) -> Floats:
        """Any server may be one that is cut off, so a cap narrows a swing only as a lapse would."""
        draws, capped = self._load.draws, self.only_capped
        swing_w = draws.swing_w(self.view.inventory.peak_w, capped)
        if self._descent.lapses_count:
            swing_w = self._descent.after_lapse_w(swing_w, draws.swing_w(self._least_cap_w, capped))
        if self.sliced.any():
            swing_w = select(self.sliced, draws.swing_w(self._cap_then_w, capped), swing_w)
        return swing_w

    def offset_w(self, scope: int) -> float:
        """Orders change the errors of running servers, so only those of stopped ones count."""
        return self.view.envelope.idle_error_w(scope) + self.rest_of_site_w(scope)

    def rest_of_site_w(self, scope: int) -> float:
        inventory = self.view.inventory
        if scope != WHOLE_SITE or not inventory.site_metered:
            return 0.0
        # Parking can go on to take nearly all of the load.
        full_w = inventory.total(self._descent.outset.level_w, scope)
        return self.view.overhead_w + overhead_margin_w(full_w)

    def ripple_w(self, scope: int) -> float:
        return self._ripple_w

    def most_ripple_w(self, scope: int) -> float:
        """At its worst, slicing is no worse than capping."""
        return self._unsliced_w

    def spare_cover(self) -> SpareCover | None:
        """Gaps add up over all scopes that are limited, so the whole site's jobs set the shares."""
        units, draws, inventory = self.units, self._load.draws, self.view.inventory
        if not (gangs := self.sliced & units.servers(units.size > 1)).any():
            return None
        pulses = draws.pulses(units, self._least_cap_w, self._paused)
        gap = WorstGap.of(pulses, pulses.height_w > 0, units, inventory, self.slices_room_w)
        if not (most_share := gap._replace(shiftable_w=0.0).spare_share):
            return None
        gain_w = excess(self._as_held_w(self._descent.capped_w) - self.level_w) * gangs
        lone_w = excess(self.level_w - draws.rest_w) * (self.sliced & ~gangs)
        # A server that is only capped loses less by being cut off.
        lost_w = excess(self.unheard_w - self.level_w) * self._inside
        budget = inventory.silent_budget
        overlap_w = cover_w(lost_w, budget) - cover_w(lost_w - gain_w, budget)
        most_w = float(gain_w.sum(dtype=float)) - overlap_w
        return SpareCover(units.sum(gain_w), units.sum(lone_w), gap.spare_share, most_share, most_w)

    @derived
    def _ripple_w(self) -> float:
        """Its peak may be highest before the caps have settled, or after."""
        if not self.sliced.any():
            return 0.0
        early = self._load.draws.pulses_over_level(self.units, self._cap_then_w, self.sliced)
        return min(max(self.pulses.peak_w(), early.peak_w()), self._unsliced_w)

    @derived
    def _unsliced_w(self) -> float:
        if not self.sliced.any():
            return 0.0
        top_w = self._cap_then_w * (1 + self._load.draws.overshoot)
        return float((excess(top_w - self.level_w) * self.sliced).sum(dtype=float))

    @derived
    def _cap_then_w(self) -> Floats:
        """Where each cap has got to by the deadline."""
        high_w = self._load.draws.high_w
        return self._descent.after_cap_w(high_w, excess(high_w - self._least_cap_w))

    def _choose_pauses(self) -> tuple[Mask, Pulses]:
        view, load, units, room_w = self.view, self._load, self.units, self.slices_room_w
        paused = load.busy & load.pausable & self._descent.pause_helps
        if self._orders.spared is not None:
            paused &= ~self._orders.spared
        # A unit is sliced whole, so the ramp must bear its servers outside the scope too.
        crossing = view.units.cross(self._orders.scope)
        whole = units.servers(units.tally(self._inside) > 0) if crossing else self._inside
        pulses = load.draws.pulses(units, self._least_cap_w, paused & whole)
        if (uneven := too_uneven(pulses, pulses.ripple_w(), view.inventory.site, room_w)).any():
            paused &= ~units.servers(uneven)
            pulses = replace(pulses, height_w=pulses.height_w * ~uneven)
        if crossing or load.draws.with_quiet_tenants is not load.draws:
            pulses = load.draws.pulses_over_level(units, self._least_cap_w, paused & self._inside)
        return paused, pulses

    def _reached_w(self) -> Floats:
        view, inventory = self.view, self.view.inventory
        reached_w = self._descent.reached_w(self._paused)
        if self._descent.left_s <= RESTORE_S:
            restoring = self._load.busy & ~view.has_job
            restoring[view.envelope.copying] = True
            at = np.flatnonzero(restoring & ~view.running & ~view.allocations.stopping)
            reading_w = inventory.idle_w[at] + inventory.checkpoint_w[at]
            reached_w[at] = np.maximum(reached_w[at], reading_w)
        return self._as_held_w(reached_w)

    def _unheard_w(self) -> Floats:
        """A few servers' swings do not average out, so a silent one counts at its job's peak."""
        view, inventory, load, draws = self.view, self.view.inventory, self._load, self._load.draws
        could_run = load.busy | load.lingering | (view.envelope.standing.doubted & ~view.has_job)
        peak_w, safe_peak_w = (
            draws.occupied_w(cap_w, could_run) + draws.swing_w(cap_w, self._paused | load.lingering)
            for cap_w in (inventory.peak_w, inventory.safe_cap_w)
        )
        view.envelope.add_checkpoints(peak_w, inventory.peak_w, view.silent)
        unheard_w = self._as_held_w(self._descent.after_lapse_w(peak_w, safe_peak_w))
        # One that is off can be turned on by hand, and its switch is read only every few seconds.
        return np.maximum(unheard_w, inventory.idle_w * self._off)

    @derived
    def _off(self) -> Mask:
        return self._load.draws.rest_w < self.view.inventory.idle_w

    def _as_held_w(self, level_w: Floats) -> Floats:
        held_w = self._orders.held_w
        return level_w if held_w is None else np.minimum(level_w, held_w)

    def _risks(self) -> tuple[CapRisk, ...]:
        view, descent = self.view, self._descent
        ordered = descent.risk(self._paused)
        if not descent.lapses_count:
            return (ordered,)
        lapsing_w = only_largest(descent.outset.drop_w * self._inside, most_cut_off(view))
        return ordered, descent.lapse_risk(lapsing_w)

    def _losses(self) -> Losses:
        mean_w = excess(self.unheard_w - self.level_w)
        if not self.sliced.any():
            return Losses(mean_w, None, self._off)
        trough_w = self._load.draws.trough_w(self.view.inventory.min_cap_w)
        deepest_w = np.maximum((self.unheard_w - trough_w) * self.sliced, mean_w)
        return Losses(mean_w, deepest_w, self._off)
