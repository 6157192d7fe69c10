"""What holds the site down when it has no leader: a booked event's timer, or leases' ends."""

import numpy as np

from wattlease.control.arrays import Floats
from wattlease.control.bounds.descent import Descent, Outset
from wattlease.control.bounds.failed_caps import CapRisk
from wattlease.control.bounds.terms import Losses, ServerTerms
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.draws import lasting_failed_cap_chance
from wattlease.model.timing import LeaseTime


class LowestCaps:
    """Every job gets its lowest cap, from its full draw, and none is throttled."""

    def terms(self, view: SiteSnapshot, at: LeaseTime) -> "LowestCapsTerms":
        return LowestCapsTerms(view, at - view.now)


class LowestCapsTerms(ServerTerms):
    def __init__(self, view: SiteSnapshot, left_s: float) -> None:
        inventory = view.inventory
        self.view, self._busy = view, view.has_job | view.running
        outset = Outset.unheld(view.draws, self._busy, inventory.peak_w, view.least_cap_w)
        self.descent = Descent(inventory, outset, left_s, inventory.site.timing.reach_s)
        self.level_w, self.risks = self.descent.capped_w, self.descent.risks
        self.losses = Losses(outset.level_w - self.level_w)

    def swing_w(self) -> Floats:
        return self.view.draws.swing_w(self.view.inventory.peak_w, self._busy)


class NoLeases:
    """Every lease ended long ago, and before that any server may have been given any job."""

    def terms(self, view: SiteSnapshot, at: LeaseTime) -> "LeaselessTerms":
        return LeaselessTerms(view)


class LeaselessTerms(ServerTerms):
    def __init__(self, view: SiteSnapshot) -> None:
        inventory = view.inventory
        uncapped = view.draws.capless | view.allocations.full_speed | inventory.shadow
        uncapped |= inventory.site.longest_grace_s > 0  # Such leases may outlast any deadline.
        cap_w = np.where(uncapped, inventory.peak_w, inventory.safe_cap_w)
        chance = lasting_failed_cap_chance(view.ratings)
        risk = CapRisk(inventory.scopes, inventory.peak_w - cap_w, chance)
        self.view, self.level_w, self.risks = view, cap_w + risk.expected_w, (risk,)

    def swing_w(self) -> Floats:
        """Each server counts at its cap, which no swing passes."""
        return np.zeros_like(self.level_w)

    def offset_w(self, scope: int) -> float:
        return self.view.overhead_w if scope == WHOLE_SITE else 0.0
