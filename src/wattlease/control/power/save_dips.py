"""The load that routine checkpoints take away for a while, which no reserve may be sold."""

import numpy as np

from wattlease.control.arrays import excess
from wattlease.control.limits import BASELINE_S
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

MOST_IDLE = 0.1
"""Nothing says how long a job takes to write its files, so it is given this share of its period.
With a period of 100 s or more, that is a whole baseline."""


class SaveDips:
    """A job may idle while it saves. It can wait one more period for a reserve, and no longer."""

    def __init__(self, snapshot: SiteSnapshot) -> None:
        units, allocations, site = snapshot.units, snapshot.allocations, snapshot.inventory.site
        every_s = np.maximum(allocations.checkpoint_every_s[units.heads], 1.0)
        due_s = allocations.checkpoint_due[units.heads] - snapshot.calendar_s
        self._saves_by = snapshot.now + due_s + every_s
        busy_w = units.sum(excess(snapshot.staying_w - snapshot.inventory.idle_w))
        declared_s = units.save_s + units.checkpoint_gb / site.storage_gb_per_s
        idle_s = np.maximum(declared_s, MOST_IDLE * every_s)
        self._dip_w = busy_w * np.minimum(idle_s / BASELINE_S, 1.0)
        self._mean_w = busy_w * np.minimum(declared_s / (2 * every_s), 1.0)

    def room_w(self, until: LeaseTime) -> float:
        """For the saves that cannot wait until then: the deepest, and the mean of the rest."""
        due = self._saves_by < until
        return float((self._dip_w - self._mean_w)[due].max(initial=0) + self._mean_w[due].sum())
