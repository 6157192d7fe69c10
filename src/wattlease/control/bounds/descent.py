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
from wattlease.model.draws import cap_left, failed_cap_chance, failed_throttle_chance, throttle_left

UNTIMED_CAP_S = 8.5
"""A cap whose type has not been timed counts only with this much time left, which a deadline of
10 s has even after a failover."""


class Outset(NamedTuple):
    """By server: where it stands when it is given a lower order."""

    draws: Draws
    level_w: Floats
    """Where it would be with no new order."""
    drop_w: Floats
    """What the order's cap alone takes off that, in the end."""
    from_cap_w: Floats
    """The highest cap that may be in force."""
    to_w: Floats
    """The order. A freeze is counted only for the throttle that goes with it."""
    throttles: Mask
    """The order tightens its throttle."""
    servers: Ints | None = None
    """The servers that these arrays are for, if not all."""

    @classmethod
    def of(
        cls, view: SiteSnapshot, level_w: Floats, to_w: Floats, servers: Ints | None = None
    ) -> "Outset":
        """As the view has them, bound for these levels. The arrays given are for every server."""
        at: Ints | slice = slice(None) if servers is None else servers
        draws = view.draws if servers is None else view.draws[servers]
        level_w, top_w, to_w, had_w = level_w[at], view.top_w[at], to_w[at], view.top_cap_w[at]
        capped_w = draws.under_w(had_w, np.minimum(to_w, had_w), view.top_run[at])
        # One that is already bound to fall, as it lapses, gains nothing sure from a cap.
        drop_w = excess(top_w - capped_w) * (level_w >= top_w)
        throttles = (to_w < np.minimum(had_w, draws.knee_w)) & view.top_run[at]
        return cls(draws, level_w, drop_w, view.loosest_cap_w[at], to_w, throttles, servers)

    @classmethod
    def unheld(cls, draws: Draws, busy: Mask, peak_w: Floats, to_w: Floats) -> "Outset":
        """With every job at its full draw."""
        full_w = draws.occupied_w(peak_w, busy)
        drop_w = full_w - draws.occupied_w(np.maximum(to_w, draws.knee_w), busy)
        return cls(draws, full_w, drop_w, peak_w, to_w, busy & (to_w < draws.knee_w))


@dataclass(frozen=True, eq=False)
class Descent:
    """Where servers are `left_s` after they are given orders, which take `reach_s` to arrive."""

    inventory: Inventory
    outset: Outset
    left_s: float
    reach_s: float

    @derived
    def capped_w(self) -> Floats:
        """By the order's cap alone."""
        return self.after_cap_w(self.outset.level_w, self.outset.drop_w)

    @derived
    def reached_w(self) -> Floats:
        """By all of the order."""
        if not self.outset.throttles.any():
            return self.capped_w
        return select(self.throttled, self._throttled_w, self.capped_w)

    @derived
    def throttled(self) -> Mask:
        """Its throttle gives more by then than its cap would."""
        if not (throttles := self.outset.throttles).any():
            return throttles
        return throttles & (self._throttled_w < self.capped_w) & ~self.outset.draws.blind

    @derived
    def risks(self) -> tuple[CapRisk, ...]:
        """Of the new caps, and of the new throttles. Under a throttle a cap has less to take."""
        elapsed_s, throttled = self.left_s - self.reach_s, self.throttled
        if not throttled.any():
            return (self._risk(self.outset.drop_w, elapsed_s),)
        drop_w = select(throttled, self._before_cap_w - self._settled_w, self.outset.drop_w)
        extra_w = self.everywhere(self._if_ignored_w * throttled)
        chance = self.everywhere(self._ignored)
        return self._risk(drop_w, elapsed_s), CapRisk(self.inventory.scopes, extra_w, chance)

    @derived
    def _before_cap_w(self) -> Floats:
        return self.outset.draws.under_w(self.outset.to_w, self.outset.from_cap_w)

    @derived
    def _settled_w(self) -> Floats:
        return self.outset.draws.running_w(self.outset.to_w)

    @derived
    def _obeyed_w(self) -> Floats:
        """If its throttle takes. A dip gives at once a part of what the cap has yet to give."""
        outset, ratings, before_w = self.outset, self.inventory.ratings, self._before_cap_w
        elapsed_s, draws = self.left_s - self.reach_s, outset.draws
        dip_w = before_w - draws.bitten_w(outset.to_w, outset.from_cap_w, outset.throttles)
        level_w = self.after_cap_w(before_w, before_w - self._settled_w)
        works = 1 - float(failed_cap_chance(ratings, elapsed_s))
        level_w = level_w - dip_w * float(cap_left(ratings, elapsed_s)) * works
        left = throttle_left(ratings, elapsed_s - draws.lag_s)
        return level_w + excess(draws.running_w(outset.from_cap_w) - level_w) * left

    @derived
    def _ignored(self) -> Floats:
        elapsed_s = self.left_s - self.reach_s - self.outset.draws.lag_s
        return failed_throttle_chance(self.inventory.ratings, elapsed_s)

    @derived
    def _throttled_w(self) -> Floats:
        return self._obeyed_w + self._if_ignored_w * self._ignored

    @derived
    def _if_ignored_w(self) -> Floats:
        """Its cap is not counted on then, as it will not be once the order is acknowledged."""
        return excess(self.outset.level_w - self._obeyed_w)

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
