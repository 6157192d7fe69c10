"""What the site's own meter shows beyond the servers' meters."""

from wattlease.control.arrays import LONG_AGO
from wattlease.control.history import History
from wattlease.control.inventory import Inventory
from wattlease.control.picture import Picture
from wattlease.model.timing import LeaseTime

GAIN = 0.1
FRESH_S = 5.0
UNREAD = "the site meter has not been read, so the site's power is unknown"


class SiteMeter:
    def __init__(self, inventory: Inventory, history: History) -> None:
        self._fitted = inventory.site_metered
        # Requests are judged before this leader has read the site meter, if it ever can.
        self.overhead_w = history.overhead_w if self._fitted else 0.0
        self._read_at = LONG_AGO

    def fault(self, now: LeaseTime) -> str | None:
        """Why the whole site's power is unknown, so that nothing can be promised of it."""
        return UNREAD if self._fitted and not self.overhead_w else None

    def fresh(self, now: LeaseTime) -> bool:
        return now - self._read_at < FRESH_S

    def read(self, power_w: float, picture: Picture, now: LeaseTime) -> None:
        """Trim to the meter, except while power is moving and the two lag differently."""
        beyond_w = power_w - float(picture.estimate_w.sum(dtype=float))
        if not self.overhead_w:
            self.overhead_w = beyond_w
        elif picture.verified.mean() > 0.8:
            self.overhead_w += GAIN * (beyond_w - self.overhead_w)
        self._read_at = now
