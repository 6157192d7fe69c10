"""Orders that are being considered, or have been sent and not yet acknowledged."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Mask
from wattlease.control.bounds.acknowledged import ACKNOWLEDGED
from wattlease.control.bounds.descent import Descent, Outset
from wattlease.control.bounds.terms import Losses, ServerTerms
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime


class Proposed(NamedTuple):
    """By server. An order counts only where it is lower than what the server has acknowledged."""

    cap_w: Floats
    run: Mask
    reach_s: float
    """How long the orders take to arrive, counted from the view's time."""
    among: Mask
    """The servers whose orders are counted on."""

    def terms(self, view: SiteSnapshot, at: LeaseTime) -> "ProposedTerms":
        return ProposedTerms(view, self, at)


class ProposedTerms(ServerTerms):
    """The acknowledged terms, changed only for the servers that owe an acknowledgement."""

    def __init__(self, view: SiteSnapshot, orders: Proposed, at: LeaseTime) -> None:
        self.view, self._orders, self.begins_slices = view, orders, False
        self.acknowledged = acknowledged = ACKNOWLEDGED.terms(view, at)
        self.level_w, self.risks = acknowledged.level_w, acknowledged.risks
        lower = (orders.cap_w < view.top_cap_w) | (view.top_run & ~orders.run)
        # One whose job has left counts at its last reading, which its next report will replace.
        lower |= ~(view.has_job | orders.run) & (view.top_w > view.inventory.idle_w)
        self.owing = np.flatnonzero(lower & view.responsive & orders.among)
        """Each counts at its acknowledged level until it answers, and then at `level_w`."""
        if len(self.owing):
            outset = Outset.of(view, self.level_w, orders.cap_w, self.owing)
            self._lower(Descent(view.inventory, outset, at - view.now, orders.reach_s))

    def swing_w(self) -> Floats:
        return self.acknowledged.swing_w()

    def ripple_w(self, scope: int) -> float:
        view = self.view
        if not self.begins_slices:
            return view.ripple_w(scope)
        return float(view.ripple_under_w(self._orders.run, scope).max())

    def _lower(self, descent: Descent) -> None:
        view, servers, outset = self.view, self.owing, descent.outset
        paused = ~self._orders.run[servers] & descent.pause_helps
        reached_w, sliced = descent.reached_w(paused), paused & outset.draws.sliced
        self.level_w = self.level_w.copy()
        self.level_w[servers] = reached_w
        # An earlier cap cannot fail on a job that is frozen.
        drawing = np.ones(view.inventory.count, bool)
        drawing[servers[paused & ~sliced]] = False
        self.risks = self.acknowledged.risk.among(drawing), descent.risk(paused)
        unheard_w = outset.level_w
        if descent.lapses_count:
            unheard_w = descent.after_lapse_w(unheard_w, view.envelope.leaseless_w[servers])
        self.losses = Losses(descent.everywhere(unheard_w - reached_w))
        if (beginning := sliced & view.top_run[servers]).any():
            lowest_w = np.where(beginning, outset.draws.trough_w(outset.to_cap_w), reached_w)
            self.losses = Losses(self.losses.mean_w, descent.everywhere(unheard_w - lowest_w))
            self.begins_slices = True
