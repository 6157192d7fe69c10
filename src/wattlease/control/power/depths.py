"""How far a limit may take the site down, from the load that it has today."""

from functools import cached_property

from wattlease.control.arrays import Mask, excess
from wattlease.control.bounds import cover
from wattlease.control.bounds.allowances import swings_within_w
from wattlease.control.limits import Limit, quick_s
from wattlease.control.power.floor_cache import FloorCache
from wattlease.control.power.save_dips import SaveDips
from wattlease.control.power.smoothable import smoothable_w
from wattlease.control.power.spills import NO_SPILL, Spill
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

OVERSHOOT = 0.01
"""An event is held this share of its drop under its target, which a reserve then lacks."""
UNRETURNED = 0.5
"""A quick shot also covers for silent servers. This share of that stays in a baseline's mean."""
SLOWER_S = 1.0
"""No reading shows in time that caps settle this much later than rated."""


def least_warning_s(inventory: Inventory) -> float:
    """With less, an event may find its caps late and floor every job, which leaves no reserve."""
    return quick_s(inventory.site.timing, inventory.ratings) + SLOWER_S


def is_rushed(limit: Limit, inventory: Inventory) -> bool:
    """A request that was a failover on its way is not, or no offer would outlast one."""
    falls_by = limit.due if limit.target_w < limit.baseline_w else limit.lowest_due
    known_s = limit.known_s + inventory.site.timing.failover_s * (limit.amended_s is None)
    warning_s = min(limit.notice_s + limit.due - limit.start, known_s) + falls_by - limit.due
    return limit.lowest_w < limit.baseline_w and warning_s < least_warning_s(inventory)


def has_slow_cap(snapshot: SiteSnapshot) -> Mask:
    """By server: whether its cap may take longer than its agent waits for it."""
    inventory = snapshot.inventory
    return inventory.untimed | (snapshot.ratings.cap_settle_s > inventory.site.ratings.cap_settle_s)


class Depths:
    """For one floor cache. Each pass over the servers is made once, for any number of limits."""

    def __init__(self, floor_cache: FloorCache) -> None:
        self.floor_cache, self._snapshot = floor_cache, floor_cache.snapshot
        self._inventory = inventory = floor_cache.snapshot.inventory
        self._lapse_s = inventory.site.timing.lease_s + inventory.ratings.cap_settle_s
        self._loads_w: dict[int, float] = {}
        self._lates_w: dict[int, float] = {}
        self._spills: dict[int, Spill] = {}

    def load_w(self, scope: int) -> float:
        """What a scope draws with every job let in, back and running freely."""
        if scope not in self._loads_w:
            servers_w = self._inventory.total(self.floor_cache.unheld_w, scope)
            self._loads_w[scope] = servers_w + self._snapshot.overhead_w * (scope == WHOLE_SITE)
        return self._loads_w[scope]

    def level_w(self, limit: Limit) -> float:
        """The lowest mean at which the governor may hold its scope."""
        lowest_w = limit.lowest_w
        if is_rushed(limit, self._inventory):
            return 0.0
        if (drop_w := self.load_w(limit.scope) - lowest_w) <= 0 and lowest_w >= limit.baseline_w:
            return lowest_w
        quick = min(limit.due - limit.start, limit.known_s) < self._lapse_s
        under_w = self.lumps_w + self._late_caps_w(limit.scope)
        return lowest_w - OVERSHOOT * max(drop_w, 0.0) - self.unreturned_w * quick - under_w

    def taken_w(self, scope: int, level_w: float) -> float:
        """The most that the site's meter loses, if this scope is held at this level."""
        return self.spill(scope).at_meter_w(max(self.load_w(scope) - level_w, 0.0))

    def spills(self, scope: int) -> bool:
        """Whether to slow this scope's jobs can slow servers outside it too."""
        return self.spill(scope) is not NO_SPILL

    def spill(self, scope: int) -> Spill:
        if scope not in self._spills:
            units, self._spills[scope] = self._snapshot.units, NO_SPILL
            if scope != WHOLE_SITE and units.cross(scope):
                busy_w = excess(self.floor_cache.unheld_w - self._inventory.idle_w)
                self._spills[scope] = Spill.of(units, busy_w, scope)
        return self._spills[scope]

    def _late_caps_w(self, scope: int) -> float:
        """Slow caps are taken to have failed, so jobs are throttled instead. Then they land too."""
        if scope not in self._lates_w:
            capped_w = excess(self.floor_cache.unheld_w - self._inventory.min_cap_w)
            late_w = capped_w * has_slow_cap(self._snapshot)
            self._lates_w[scope] = self._inventory.total(late_w, scope)
        return self._lates_w[scope]

    def own_dips_w(self, until: LeaseTime) -> float:
        """What the leader may have to take by then for no commitment: to save and smooth jobs."""
        return self._saves.room_w(until) + self._smoothable_w

    @cached_property
    def _smoothable_w(self) -> float:
        return smoothable_w(self._snapshot)

    @cached_property
    def _saves(self) -> SaveDips:
        return SaveDips(self._snapshot)

    @cached_property
    def unreturned_w(self) -> float:
        """What a quick shot's cover for silent servers takes from a baseline."""
        busy_w = self._snapshot.staying_w - self._inventory.idle_w
        return UNRETURNED * cover.whole_cover_w(busy_w, self._snapshot)

    @cached_property
    def lumps_w(self) -> float:
        """How far under its target the governor may hold the site: by one job, and for swings."""
        snapshot = self._snapshot
        draws, units = snapshot.draws, snapshot.units
        largest_w = float(units.sum(snapshot.staying_w - draws.rest_w).max(initial=0))
        return largest_w + swings_within_w(
            snapshot, units.sum(excess(snapshot.free_high_w - draws.low_w)) / 2, WHOLE_SITE
        )
