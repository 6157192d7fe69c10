"""The load that routine checkpoints take away for a while, which no reserve may be sold."""

import numpy as np

from wattlease.control.arrays import excess
from wattlease.control.limits import BASELINE_S
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime


class SaveDips:
    """A job may idle while it saves. It can wait one more period for a reserve, and no longer."""

    def __init__(self, snapshot: SiteSnapshot) -> None:
        units, allocations, site = snapshot.units, snapshot.allocations, snapshot.inventory.site
        every_s = np.maximum(allocations.checkpoint_every_s[units.heads], 1.0)
        due_s = allocations.checkpoint_due[units.heads] - snapshot.calendar_s
        self._saves_by = snapshot.now + due_s + every_s
        self._dip_w = units.sum(excess(snapshot.staying_w - snapshot.inventory.idle_w))
        # A save takes up its room until it is acknowledged, and has left the baseline.
        turn_s = units.save_s + units.checkpoint_gb / site.storage_gb_per_s + BASELINE_S
        self._mean_w = self._dip_w * np.minimum(turn_s / (2 * every_s), 1.0)

    def room_w(self, until: LeaseTime) -> float:
        """What lets every save that cannot wait until then have its turn in time."""
        due = self._saves_by < until
        return float((self._dip_w - self._mean_w)[due].max(initial=0) + self._mean_w[due].sum())
