"""How far servers fall under new orders. Floors, shedding and ladders all rest on this."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, excess, select
from wattlease.control.bounds.failed_caps import CapRisk
from wattlease.control.frozen import derived
from wattlease.control.servers.draws import Draws
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.draws import cap_left, failed_cap_chance, stop_left

UNTIMED_CAP_S = 8.5
"""A cap whose type has not been timed counts only with this much time left, which a deadline of
10 s has even after a failover."""


class Outset(NamedTuple):
    """By server: where it stands when it is given a lower cap, and perhaps told to pause."""

    draws: Draws
    level_w: Floats
    """Where it would be with no new order."""
    drop_w: Floats
    """What the new cap alone takes off that, in the end."""
    from_cap_w: Floats
    """The highest cap that may be in force."""
    to_cap_w: Floats
    pause_s: Floats
    """How long its job may take to obey an order to pause."""
    servers: Ints | None = None
    """The servers that these arrays are for, if not all."""

    @classmethod
    def of(
        cls, view: SiteSnapshot, level_w: Floats, cap_w: Floats, servers: Ints | None = None
    ) -> "Outset":
        """As the view has them, bound for these levels. The arrays given are for every server."""
        at: Ints | slice = slice(None) if servers is None else servers
        draws = view.draws if servers is None else view.draws[servers]
        level_w, top_w, cap_w = level_w[at], view.top_w[at], cap_w[at]
        # One that is already bound to fall, as it pauses, gains nothing sure from a cap.
        drop_w = excess(top_w - draws.level_w(cap_w, view.top_run[at])) * (level_w >= top_w)
        from_cap_w, pause_s = view.loosest_cap_w[at], view.allocations.pause_s[at]
        return cls(draws, level_w, drop_w, from_cap_w, cap_w, pause_s, servers)

    @classmethod
    def unheld(
        cls, draws: Draws, busy: Mask, peak_w: Floats, cap_w: Floats, pause_s: Floats
    ) -> "Outset":
        """With every job at its full draw."""
        full_w = draws.occupied_w(peak_w, busy)
        return cls(draws, full_w, full_w - draws.occupied_w(cap_w, busy), peak_w, cap_w, pause_s)


@dataclass(frozen=True, eq=False)
class Descent:
    """Where servers are `left_s` after they are given orders, which take `reach_s` to arrive."""

    inventory: Inventory
    outset: Outset
    left_s: float
    reach_s: float

    @derived
    def capped_w(self) -> Floats:
        """If it is only capped."""
        return self.after_cap_w(self.outset.level_w, self.outset.drop_w)

    @derived
    def paused_w(self) -> Floats:
        """If it is paused too. The stop is quick, but what it leaves falls only as the cap does."""
        outset, draws = self.outset, self.outset.draws
        stopped_w = self.after_cap_w(draws.stopped_w(outset.from_cap_w), self._stopped_drop_w)
        elapsed_s = self.left_s - self.reach_s - outset.pause_s - draws.stop.lag_s
        return stopped_w + (draws.high_w - stopped_w) * stop_left(self.inventory.ratings, elapsed_s)

    @derived
    def pause_helps(self) -> Mask:
        return (self.paused_w < self.capped_w) & ~self.outset.draws.blind

    def reached_w(self, paused: Mask) -> Floats:
        return select(paused, self.paused_w, self.capped_w)

    def risk(self, paused: Mask | None = None) -> CapRisk:
        """Of the new caps. Under a paused job a cap has only its slices to hold down."""
        drop_w = self.outset.drop_w
        if paused is not None:
            drop_w = select(paused, self._stopped_drop_w, drop_w)
        return self._risk(drop_w, self.left_s - self.reach_s)

    def after_cap_w(self, from_w: Floats, drop_w: Floats) -> Floats:
        """Where a figure has got to, from which the new cap takes `drop_w` in the end."""
        return from_w - self._counted_w(drop_w) * self._given(self.left_s - self.reach_s)

    def after_lapse_w(self, from_w: Floats, leaseless_w: Floats) -> Floats:
        """The same if no order arrives, so that the server only caps itself as its lease ends."""
        if not (given := self._given(self._unleased_s)):
            return from_w
        return from_w - self._counted_w(excess(from_w - leaseless_w)) * given

    @property
    def lapses_count(self) -> bool:
        return self._unleased_s > 0

    def lapse_risk(self, drop_w: Floats) -> CapRisk:
        """Of the caps that servers set as their leases end."""
        return self._risk(drop_w, self._unleased_s)

    def everywhere(self, values: Floats) -> Floats:
        """With one element for every server of the site, and 0 for those that get no order."""
        if self.outset.servers is None:
            return values
        everywhere = np.zeros(self.inventory.count, np.float32)
        everywhere[self.outset.servers] = values
        return everywhere

    @derived
    def _stopped_drop_w(self) -> Floats:
        outset, stopped_w = self.outset, self.outset.draws.stopped_w
        return excess(stopped_w(outset.from_cap_w) - stopped_w(outset.to_cap_w))

    def _given(self, elapsed_s: float) -> float:
        """The share of a cap's drop that is expected by then, less the rated failures."""
        ratings = self.inventory.ratings
        left, failed = cap_left(ratings, elapsed_s), failed_cap_chance(ratings, elapsed_s)
        return float((1 - left) * (1 - failed))

    def _risk(self, drop_w: Floats, elapsed_s: float) -> CapRisk:
        ratings = self.inventory.ratings
        extra_w = self._counted_w(drop_w) * float(1 - cap_left(ratings, elapsed_s))
        chance = float(failed_cap_chance(ratings, elapsed_s))
        return CapRisk(self.inventory.scopes, self.everywhere(extra_w), chance)

    def _counted_w(self, drop_w: Floats) -> Floats:
        untimed, servers = self.inventory.untimed, self.outset.servers
        if self.left_s >= UNTIMED_CAP_S or not untimed.any():
            return drop_w
        return drop_w * ~(untimed if servers is None else untimed[servers])

    @property
    def _unleased_s(self) -> float:
        """Any server may be given the longest lease just before it is cut off."""
        site = self.inventory.site
        return self.left_s - site.timing.lease_s - site.timing.guard_s - site.longest_grace_s
