"""When each commitment may hold the site down, and how far.

Whatever must know that reads it here: jobs' time limits, reserves' room, parking and maintenance.
The leader lowers nothing for a commitment outside its footprint, unless the gate has agreed first.
"""

from collections.abc import Mapping, Sequence
from functools import cached_property
from math import ceil
from typing import NamedTuple

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats
from wattlease.control.limits import BASELINE_S, Limit, lead_s
from wattlease.control.load.table import WARM_UP_S
from wattlease.control.power.depths import Depths
from wattlease.control.power.slots import Interval, merged
from wattlease.control.servers.maintenance import aftermath_s
from wattlease.model.timing import LeaseTime

RECOVERY_S = 60.0
"""Power is never counted on to be back sooner after a window, since failovers delay its return."""
GLIDE_REACH_S = 30.0
"""A glide whose line is further above its scope than it sinks in this time binds nothing."""


class Footprint(NamedTuple):
    """Of one target: an event's, a schedule's, a mandatory order's or a standing limit's."""

    limit: Limit
    since: LeaseTime
    """Neither the leader nor a relay lowers anything for it before this."""
    deepest_from: LeaseTime
    """Until this it is still gliding down, at the site's usual pace."""
    until: LeaseTime
    """By this its power has been back for the length of a baseline."""
    level_w: float
    """The lowest mean at which its scope may be held."""
    taken_w: float
    """The most that it takes at the site's meter, from today's load."""


class Returning(NamedTuple):
    """A target that is over, while its scope comes back."""

    limit: Limit
    back_to_w: float
    """What the scope has been seen to draw since, over the length of a baseline."""
    has_parked: bool


class Footprints:
    """Works footprints out for one state of the site."""

    def __init__(self, depths: Depths) -> None:
        self.depths, self._floor_cache = depths, depths.floor_cache
        self._snapshot = snapshot = depths.floor_cache.snapshot
        self._site = site = snapshot.inventory.site
        self._lead_s = lead_s(site.timing, site.ratings)
        self.glides = ramp_limit.has_minute_limit(site)

    def of(self, limits: Sequence[Limit], parking: Mapping[str, LeaseTime]) -> list[Footprint]:
        """`parking` has the events for which jobs leave their servers, and from when they may."""
        found = [self._alone(limit, parking) for limit in limits if limit.lowers]
        return self._with_glides(found) if self.glides else found

    def rest_of(self, returning: Returning) -> Footprint:
        limit, back_to_w, has_parked = returning
        level_w = max(self.depths.level_w(limit), back_to_w)
        until = limit.end + self.return_s + self.unparking_s * has_parked
        taken_w = self.depths.taken_w(limit.scope, level_w)
        return Footprint(limit, limit.end, limit.end, until, level_w, taken_w)

    def to_come_w(self, footprint: Footprint, times: Floats) -> Floats | float:
        """How much of its fall has surely not been made at each of these times."""
        if not self.glides:
            return 0.0
        left_s = np.maximum(footprint.deepest_from - times, 0.0)
        return ramp_limit.fall_pace_w_per_s(self._site) * left_s

    @cached_property
    def return_s(self) -> float:
        """From the end of any hold until jobs have run freely for the length of a baseline.

        All that come back at one time share the ramp, so each is given the whole site's time.
        """
        return max(ceil(self._floor_cache.ramp_times_s[1]) + BASELINE_S, RECOVERY_S)

    @property
    def unparking_s(self) -> float:
        """What parked jobs need before that: they are launched again, and then load their input."""
        return self.relaunching_s + WARM_UP_S

    @cached_property
    def relaunching_s(self) -> float:
        """Their servers boot, and their states are read back."""
        inventory = self._snapshot.inventory
        boot_s = self._site.power_off_s + float(inventory.boot_s.max(initial=0))
        return boot_s * inventory.may_sleep + self._transfer_s

    @property
    def moving_s(self) -> float:
        """What moved jobs need before that: they are saved, restored, and load their input."""
        return 2 * self._transfer_s + WARM_UP_S

    @cached_property
    def _transfer_s(self) -> float:
        """Jobs share the storage too, so this is the time for the states of all that can leave."""
        units, interrupted = self._snapshot.units, self._snapshot.allocations.interrupted
        size_gb = float(units.checkpoint_gb[units.movable].sum())
        size_gb += sum(job.spec.checkpoint_gb for job in interrupted.values())
        return size_gb / (self._floor_cache.rates.storage_gb_per_s or self._site.storage_gb_per_s)

    @cached_property
    def maintenance(self) -> list[Interval]:
        """When there may be no leader by plan, so that no job is parked and no time limit runs."""
        snapshot = self._snapshot
        if (record := snapshot.allocations.maintenance) is None:
            return []
        left_s = record.until.timestamp() - snapshot.calendar_s + aftermath_s(snapshot.inventory)
        return [(snapshot.now, snapshot.now + max(left_s, 0.0))]

    def _alone(self, limit: Limit, parking: Mapping[str, LeaseTime]) -> Footprint:
        since, until = limit.due - self._lead_s, limit.end + self.return_s
        if limit.id in parking and not limit.standing:
            since, until = min(since, parking[limit.id]), until + self.unparking_s
        level_w = self.depths.level_w(limit)
        taken_w = self.depths.taken_w(limit.scope, level_w)
        return Footprint(limit, since, since, until, level_w, taken_w)

    def _with_glides(self, footprints: list[Footprint]) -> list[Footprint]:
        """Falls in different scopes take turns, so each must be over before the later ones begin.

        A scope falls only once for all its targets, which bounds how early that can push another.
        """
        pace_w = ramp_limit.fall_pace_w_per_s(self._site)
        begins: dict[int, LeaseTime] = {}
        falls_s: dict[int, float] = {}
        found = []
        for its in sorted(footprints, key=lambda x: -x.limit.due):
            scope, fall_s = its.limit.scope, its.taken_w / pace_w
            others = [other for other in begins if other != scope]
            turn_ends = min((begins[other] for other in others), default=NEVER)
            by = min(its.since, max(turn_ends, its.since - sum(falls_s[x] for x in others)))
            if fall_s:
                begins[scope] = min(by - fall_s, begins.get(scope, NEVER))
                falls_s[scope] = max(fall_s, falls_s.get(scope, 0.0))
            found.append(its._replace(since=by - fall_s - GLIDE_REACH_S, deepest_from=by))
        return found[::-1]


class HeldTime:
    """How much of the time from now on lies in some hold, in which time limits may stand still."""

    def __init__(self, holds: Sequence[Interval], now: LeaseTime) -> None:
        ahead = merged((max(since, now), until) for since, until in holds if until > now)
        self._edges = np.append(now, np.ravel(ahead))
        self._held_s = np.zeros(len(self._edges))
        self._held_s[2::2] = self._edges[2::2] - self._edges[1::2]
        self._held_s = np.cumsum(self._held_s)

    def held_s(self, until: LeaseTime) -> float:
        return float(np.interp(until, self._edges, self._held_s))
