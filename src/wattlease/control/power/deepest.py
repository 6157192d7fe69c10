"""The deepest orders: every server at its floor."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Mask, excess, only_largest, select
from wattlease.control.bounds.allowances import overhead_margin_w
from wattlease.control.bounds.cover import most_cut_off
from wattlease.control.bounds.descent import Descent, Outset
from wattlease.control.bounds.failed_caps import CapRisk
from wattlease.control.bounds.terms import Losses, ServerTerms
from wattlease.control.frozen import derived
from wattlease.control.groups import Groups
from wattlease.control.power.load import Load
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.draw_models import least_caps_w, safe_caps_w
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

RESTORE_S = 10.0
"""No order stops a restore. With more time than this, a confirmation can wait for it to end."""


class Deepest(NamedTuple):
    """They start from every job at full draw, since any may be there when shedding begins."""

    load: Load
    scope: int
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
        self._least_cap_w = least_caps_w(inventory, draws, load.full_speed)
        able = (draws.left < 1) & (load.least_share < 1) & ~load.full_speed
        able = able if orders.spared is None else able & ~orders.spared
        floor_w = select(able, draws.floor_w, self._least_cap_w)
        outset = Outset.unheld(draws, load.busy, inventory.peak_w, floor_w)
        self._descent = Descent(inventory, outset, left_s, orders.reach_s)
        self._throttled = self._descent.throttled
        self.only_capped = load.busy & ~self._throttled & self._inside
        self.level_w, self.unheard_w = self._reached_w(), self._unheard_w()
        self.risks = self._risks()
        self.losses = Losses(excess(self.unheard_w - self.level_w), self._off)

    @property
    def units(self) -> Groups:
        return self._load.units

    def likely_w(self) -> Floats:
        """Jobs that have yet to start have shown nothing, so each counts as declared."""
        return self.level_w

    def settled_w(self) -> Floats:
        """With all the time that its order needs, if that does not fail."""
        ordered_w = self._load.draws.occupied_w(self._descent.outset.to_w, self._load.busy)
        return np.minimum(ordered_w, self.level_w)

    def unheld_w(self) -> Floats:
        return self._descent.outset.level_w

    def swing_w(self) -> Floats:
        """Any server may be one that is cut off, so a cap narrows a swing only as a lapse would."""
        draws, descent, peak_w = self._load.draws, self._descent, self.view.inventory.peak_w
        order_w = select(self._throttled, descent.outset.to_w, peak_w)
        swing_w = draws.swing_w(order_w, in_force_w=peak_w)
        if descent.lapses_count:
            capped_w = draws.swing_w(order_w, in_force_w=self._least_cap_w)
            swing_w = descent.after_lapse_w(swing_w, capped_w)
        return swing_w * (self._load.busy & self._inside)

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

    def _reached_w(self) -> Floats:
        view, inventory = self.view, self.view.inventory
        reached_w = self._descent.reached_w.copy()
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
        swings = self._throttled | load.lingering
        peak_w, safe_peak_w = (
            draws.occupied_w(cap_w, could_run) + draws.swing_w(cap_w) * swings
            for cap_w in (inventory.peak_w, safe_caps_w(inventory, draws))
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
        if not descent.lapses_count:
            return descent.risks
        lapsing_w = only_largest(descent.outset.drop_w * self._inside, most_cut_off(view))
        return *descent.risks, descent.lapse_risk(lapsing_w)
