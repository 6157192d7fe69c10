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
    reach_s: float
    """How long the orders take to arrive, counted from the view's time."""
    among: Mask
    """The servers whose orders are counted on."""

    def terms(self, view: SiteSnapshot, at: LeaseTime) -> "ProposedTerms":
        return ProposedTerms(view, self, at)


class ProposedTerms(ServerTerms):
    """The acknowledged terms, changed only for the servers that owe an acknowledgement."""

    def __init__(self, view: SiteSnapshot, orders: Proposed, at: LeaseTime) -> None:
        self.view = view
        self.acknowledged = acknowledged = ACKNOWLEDGED.terms(view, at)
        self.level_w, self.risks = acknowledged.level_w, acknowledged.risks
        lower = orders.cap_w < view.top_cap_w
        # One whose job has left counts at its last reading, which its next report will replace.
        lower |= ~(view.has_job | view.run) & (view.top_w > view.inventory.idle_w)
        self.owing = np.flatnonzero(lower & view.responsive & orders.among)
        """Each counts at its acknowledged level until it answers, and then at `level_w`."""
        if len(self.owing):
            outset = Outset.of(view, self.level_w, orders.cap_w, self.owing)
            self._lower(Descent(view.inventory, outset, at - view.now, orders.reach_s))

    def swing_w(self) -> Floats:
        return self.acknowledged.swing_w()

    def _lower(self, descent: Descent) -> None:
        view, servers, outset = self.view, self.owing, descent.outset
        reached_w = descent.reached_w
        self.level_w = self.level_w.copy()
        self.level_w[servers] = reached_w
        # The risk of an earlier cap on a server that is throttled now is in the descent's.
        as_before = np.ones(view.inventory.count, bool)
        as_before[servers[descent.throttled]] = False
        self.risks = *(x.among(as_before) for x in self.acknowledged.risks), *descent.risks
        unheard_w = outset.level_w
        if descent.lapses_count:
            unheard_w = descent.after_lapse_w(unheard_w, view.envelope.leaseless_w[servers])
        self.losses = Losses(descent.everywhere(unheard_w - reached_w))
