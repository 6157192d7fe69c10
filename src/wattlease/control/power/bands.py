"""What a standing limit claims of the agenda: its floor must stay within reach by its deadline.

The claim is called a band, since any limit from the floor upward may be sent. The gate keeps it
whole just as it does a reserve's. To other commitments it is an event that may hold its scope at
the floor at any time in its period.
"""

from dataclasses import dataclass, replace
from functools import cached_property

from wattlease.control.limits import Limit
from wattlease.control.power.floor_cache import FloorCache
from wattlease.control.power.floors import Floor
from wattlease.control.power.standby import Claim, Headroom
from wattlease.control.scopes import WHOLE_SITE
from wattlease.model.timing import Timing

LEAST_SHED_S = 0.01
ORDERED_FOR_S = 300.0
"""How far ahead a mandatory limit under the floor is taken to last. It is eased in time for any
promise that is further off, and this leaves ample slack for failovers on the way back up."""


def shed_s(deadline_s: float, timing: Timing) -> float:
    """The part of a deadline that is sure to be left for shedding.

    An event that a failover has delayed can be refused. A limit cannot, so the time for one is
    always kept back.
    """
    return max(deadline_s - timing.failover_s, min(deadline_s, LEAST_SHED_S))


@dataclass(frozen=True, eq=False, kw_only=True)
class Band(Claim):
    """One standing limit, on the leader's clock. It has one period, and sells no drop."""

    scope: int
    floor_w: float
    ordered_w: float | None = None
    """The mandatory limit under the floor that it has taken, if any."""
    ordered_for_s: float = ORDERED_FOR_S

    @cached_property
    def limit(self) -> Limit:
        [(since, until)] = self.periods
        times = since - self.deadline_s, since, until
        levels_w = self.floor_w, self.floor_w
        return Limit(
            self.id,
            0,
            self.scope,
            *levels_w,
            *times,
            ordered_w=self.ordered_w,
            standing=True,
            moving=True,
        )

    def layers(self, floor_cache: FloorCache) -> "tuple[Band, ...]":
        """How low it may hold its scope, and until when.

        That is its floor for its whole period. It is an ordered level only for the next minutes,
        and then for as long as the ramp may need to bring the load back.
        """
        if self.ordered_w is None:
            return (self,)
        [(since, until)], (_, ramp_s) = self.periods, floor_cache.ramp_times_s
        back_by = max(since, floor_cache.snapshot.now) + self.ordered_for_s + ramp_s
        return replace(self, ordered_w=None), replace(self, periods=[(since, min(until, back_by))])

    def under_load(self, floor_cache: FloorCache, site_load_w: float) -> Limit:
        """With a baseline, from which follows how much it may take from a reserve."""
        snapshot, inventory = floor_cache.snapshot, floor_cache.snapshot.inventory
        if self.scope == WHOLE_SITE:
            return replace(self.limit, baseline_w=site_load_w)
        load_w = inventory.total(snapshot.draws.running_w(inventory.peak_w), self.scope)
        return replace(self.limit, baseline_w=load_w)

    def reach(self, floor_cache: FloorCache, gentle: bool = False) -> Floor:
        """The least that is firm by its deadline, both now and once parked jobs have come back."""
        left_s = shed_s(self.deadline_s, floor_cache.snapshot.inventory.site.timing)
        return self.reach_within(left_s, floor_cache, gentle)

    def reach_within(self, left_s: float, floor_cache: FloorCache, gentle: bool = False) -> Floor:
        snapshot = floor_cache.snapshot
        floors = (
            floor_cache.floor(self.scope, near, left_s, left_s, gentle=gentle)
            for near in (False, self.is_near(snapshot.now))
        )
        return max(floors, key=lambda floor: floor.power_w)

    def by_pauses_w(self, floor_cache: FloorCache) -> float:
        """What its floor takes by pausing jobs, which then cannot save and be parked."""
        return max(self.reach(floor_cache, gentle=True).power_w - self.limit.lowest_w, 0.0)

    def room(self, floor_cache: FloorCache) -> Headroom:
        spare_w = self.floor_w - (reach := self.reach(floor_cache)).power_w
        return Headroom(self, reach, 0.0, spare_w, spare_w)
