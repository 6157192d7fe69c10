"""Taking a crashed server out of the seconds in which it was still counted at its last draw."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Mask
from wattlease.control.metering.history import History
from wattlease.control.power.commitments import Commitments
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot

FOUND_WITHIN_S = 4.0
"""Of its last report. By then a server has been found silent, and its switch has been read."""
OVERDUE_RENEWALS = 1.5


@dataclass(eq=False)
class Crashes:
    history: History
    commitments: Commitments

    def __post_init__(self) -> None:
        self._last: tuple[Mask, Floats] | None = None
        """The servers that were off in the last view, and what each was thought to draw."""

    def note(self, snapshot: SiteSnapshot) -> None:
        """Call it before the view is sampled."""
        last, self._last = self._last, (snapshot.off, snapshot.estimate_w)
        inventory, now = snapshot.inventory, snapshot.now
        renew_s, switches = inventory.site.timing.renew_s, snapshot.envelope.server_table.switches
        heard = snapshot.envelope.standing.heard
        self.history.settled_s = NEVER
        if not len(at := np.flatnonzero(heard < now - OVERDUE_RENEWALS * renew_s)):
            return
        at = at[~snapshot.allocations.asleep[at]]
        # It fell at some time before its next report was due, unless it was seen on after that.
        fell_at = np.maximum(heard[at] + renew_s / 2, switches.on_at[at]).clip(now - FOUND_WITHIN_S)
        fell_s, off = fell_at + snapshot.calendar_s - now, snapshot.off[at]
        awaited = ~off & (heard[at] > np.maximum(now - FOUND_WITHIN_S, switches.on_at[at]))
        self.history.settled_s = float(fell_s[awaited].min(initial=NEVER))
        if last and (found := off & ~last[0][at]).any():
            gone_w = np.zeros(inventory.count)
            gone_w[at[found]] = (last[1] - snapshot.estimate_w)[at[found]].clip(0)
            if gone_w.any():
                self._take_out(snapshot, gone_w, float(np.average(fell_s, weights=gone_w[at])))

    def _take_out(self, snapshot: SiteSnapshot, gone_w: Floats, since_s: float) -> None:
        inventory = snapshot.inventory
        scopes_w = inventory.by_scope(gone_w)
        if inventory.site_metered and not snapshot.meter_fault:
            scopes_w[WHOLE_SITE] = 0  # Its meter showed the fall at once.
        others = self.commitments.in_unrecorded().items()
        others_w = {title: inventory.total(gone_w, scope) for title, (scope, _) in others}
        self.history.take_out(since_s, scopes_w, others_w)
