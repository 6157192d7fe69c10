"""What each server would draw under any cap: at most, and most likely.

Little of that changes from one look to the next. So the last look's models are used again while
they still hold, together with all that they have worked out and remember.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Mask, between, excess, select
from wattlease.control.frozen import freeze
from wattlease.control.servers.draws import Draws
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.job_columns import FrozenAllocations
from wattlease.control.servers.profiles import UNREGISTERED, Profiles
from wattlease.control.servers.shown_draws import NONE_SHOWN, ShownDraws
from wattlease.control.servers.smoothed import SmoothedServers
from wattlease.control.servers.standing import Standing
from wattlease.control.servers.state import ServerTable
from wattlease.control.units import Units
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.lever import may_dip
from wattlease.model.timing import LeaseTime

AT_REST = 0.05
"""A frozen server that reads within this share of the way from idle to its lowest cap has stopped:
its throttle alone would leave twice as much."""
RELEARN_S = 1.0
"""Servers report once in this time, so what jobs want is worked out no more often."""


class _Swing(NamedTuple):
    """By server: the bottom and the top of its job's swing, with no cap."""

    low_w: Floats
    high_w: Floats


class JobWants(NamedTuple):
    """As seen, and at most. A job that draws less than declared may only be reading input."""

    at: LeaseTime
    units: Units
    seen: _Swing
    most: _Swing
    overstated_w: Floats | None = None
    """How far `seen` is over its workload's usual draw, where no agent has watched the job."""
    shown: ShownDraws = NONE_SHOWN

    def hold_for(self, units: Units, now: LeaseTime) -> bool:
        return units is self.units and now - self.at <= RELEARN_S

    def with_troughs(self, smoothed: SmoothedServers) -> "JobWants":
        """With what smoothing has seen of its jobs, whose agents never see them uncapped."""
        if not len(at := smoothed.servers):
            return self
        seen, most = (_Swing(x.low_w.copy(), x.high_w.copy()) for x in (self.seen, self.most))
        seen.low_w[at] = np.maximum(seen.low_w[at] * ~smoothed.found, smoothed.trough_w)
        most.low_w[at] = np.maximum(most.low_w[at], smoothed.trough_w)
        for swing in (seen, most):
            swing.high_w[at] = np.maximum(swing.high_w[at], smoothed.top_w)
        return self._replace(seen=freeze(seen), most=freeze(most))

    def with_shown(self, shown: ShownDraws, peak_w: Floats) -> "JobWants":
        """With each swing moved up so that its top is no lower than its meter has shown."""
        if not (told := shown.top_w > 0).any():
            return self._replace(shown=shown)
        at = shown.servers[told]
        top_w = np.minimum(shown.top_w[told], peak_w[at])
        seen, most = (_Swing(x.low_w.copy(), x.high_w.copy()) for x in (self.seen, self.most))
        for swing in (seen, most):
            growth = np.maximum(top_w / swing.high_w[at], 1)
            swing.low_w[at] *= growth
            swing.high_w[at] *= growth
        if (over_w := self.overstated_w) is not None:
            over_w = over_w.copy()
            over_w[at] = 0
        return JobWants(self.at, self.units, freeze(seen), freeze(most), freeze(over_w), shown)


def learn_wants(
    profiles: Profiles,
    allocations: FrozenAllocations,
    table: ServerTable,
    measured: Mask,
    now: LeaseTime,
) -> JobWants:
    """This also teaches `profiles` what each workload usually draws."""
    units = allocations.units
    workload = allocations.workload[units.parts.heads]
    seen_w = profiles.want_w(allocations, table.readings, measured)
    # No cap will hold back a job at full speed if it grows, so it counts at the peak.
    full_speed = units.full_speed[units.of_part]
    most_w = np.where(full_speed, UNREGISTERED.busy_w, profiles.declared_w[workload])
    swing = profiles.swing[workload]
    seen, most = (_swinging(x, swing, allocations) for x in (seen_w, np.maximum(seen_w, most_w)))
    over_w = excess(seen_w - profiles.busy_w[workload]) * (units.parts.tally(measured) == 0)
    overstated_w = None
    if over_w.any():
        usual = _swinging(seen_w - over_w, swing, allocations)
        overstated_w = freeze((seen.low_w + seen.high_w - usual.low_w - usual.high_w) / 2)
    at = now if now - table.since > RELEARN_S else LONG_AGO
    return JobWants(at, units, seen, most, overstated_w)


def declared_swing(profiles: Profiles, allocations: FrozenAllocations) -> _Swing:
    """What each job wants by its workload alone."""
    workload = allocations.workload[allocations.units.parts.heads]
    return _swinging(profiles.declared_w[workload], profiles.swing[workload], allocations)


def _swinging(want_w: Floats, swing: Floats, allocations: FrozenAllocations) -> _Swing:
    """What runs on a server with no job in the ledger is unknown, and counts at the peak."""
    inventory, spread = allocations.inventory, allocations.units.parts.spread
    ends_w = (spread(want_w * share, np.inf) for share in (1 - swing, 1 + swing))
    return freeze(_Swing(*(between(x, inventory.idle_w + 1, inventory.peak_w) for x in ends_w)))


class ServerConditions(NamedTuple):
    """All that the models take from reports, by server. `Draws` explains the first three."""

    capless: Mask
    blind: Mask
    still: Mask
    dark: Mask
    """It is off, and draws nothing but its standby power."""
    unthrottled: Mask
    """It has no throttle for its job, or its meter shows that the last one did not take."""

    @classmethod
    def of(
        cls,
        standing: Standing,
        failing: Mask,
        early: Mask | bool,
        allocations: FrozenAllocations,
        table: ServerTable,
    ) -> "ServerConditions":
        """`failing` are the servers whose caps have failed. `early` may blame a throttle."""
        off, has_job, phase = standing.off, standing.has_job, standing.phase
        # With no reading, anything may be running there.
        may_draw = has_job | (table.readings["draw_w"] == 0)
        blind = standing.flagged(leases.BLIND) & may_draw & ~off
        launched = standing.current & (phase > Phase.READY.value) & (phase < Phase.DONE.value)
        inventory, draw_w = allocations.inventory, table.readings["draw_w"]
        rest_w = inventory.idle_w + AT_REST * (inventory.knee_w - inventory.idle_w)
        at_work = (
            (launched & ((draw_w > rest_w) | (draw_w == 0)))
            | standing.doubted
            | standing.rising
            | standing.running
        )
        if allocations.maintenance is None:
            # One that missed the end of maintenance does not cap itself when it is cut off.
            failing = failing | (table.spared() & ~off)
        if allocations.in_roll_call:
            # The replaced history may have left it in maintenance or in shadow mode.
            failing = failing | ((table.readings["term"] == 0) & ~off & ~allocations.dead)
        ignored = standing.flagged(leases.OVER_THROTTLE) > early
        return cls(
            capless=failing | blind,
            blind=blind,
            still=(off | ~at_work | ~has_job) & ~blind,
            dark=(off & table.switches.dark) | standing.kept_off,
            unthrottled=blind | standing.flagged(leases.NO_THROTTLE) | ignored,
        )


def dips(inventory: Inventory, least_share: Floats) -> Floats:
    return select(may_dip(least_share), inventory.dip, 1.0)


def floors_w(inventory: Inventory, least_share: Floats, least_w: Floats) -> Floats:
    """`lever.floor_w` for every server, or the level that keeps its job's least speed."""
    span_w = inventory.knee_w - inventory.idle_w
    throttled_w = np.ceil(inventory.idle_w + least_share * span_w - 0.01)
    return np.maximum(np.minimum(throttled_w, inventory.knee_w), least_w)


def least_caps_w(inventory: Inventory, draws: Draws, full_speed: Mask) -> Floats:
    """The lowest cap that the leader may give each server's job."""
    return select(full_speed, inventory.peak_w, np.maximum(inventory.min_cap_w, draws.floor_w))


def safe_caps_w(inventory: Inventory, draws: Draws) -> Floats:
    """With no lease. An agent keeps its job's least speed, and knows nothing of `full_speed`."""
    return np.maximum(inventory.safe_cap_w, draws.floor_w)


class DrawModels:
    def __init__(
        self,
        wants: JobWants,
        conditions: ServerConditions,
        allocations: FrozenAllocations,
        inventory: Inventory,
    ) -> None:
        """`inventory` has what has been measured of each type's caps and throttles."""
        self.wants, self._conditions, self._inventory = wants, conditions, inventory
        left = np.maximum(inventory.throttle_left, allocations.unsliced_share)
        self.most = Draws(
            select(conditions.dark, inventory.off_w, inventory.idle_w),
            *wants.most,
            conditions.capless,
            conditions.blind,
            conditions.still,
            inventory.idle_w,
            inventory.knee_w,
            floors_w(inventory, allocations.least_share, allocations.least_w),
            np.maximum(left, conditions.unthrottled),
            inventory.throttle_lag_s,
            dips(inventory, allocations.least_share),
        )
        """For bounds: no job wants less than it is declared to, and no untried throttle works."""
        left = np.maximum(inventory.throttle_left * ~inventory.untried, conditions.unthrottled)
        self.likely = replace(self.most, **wants.seen._asdict(), left=left)
        """For estimates: each job wants what it has been seen to."""
        self.least = self.likely
        """For servers not read since they changed, which a baseline must not overstate."""
        if (over_w := wants.overstated_w) is not None:
            low_w, high_w = (np.maximum(x - over_w, inventory.idle_w + 1) for x in wants.seen)
            self.least = replace(self.least, low_w=low_w, high_w=high_w)
        for part in (self.most, self.likely, self.least):
            freeze(part)

    def hold_for(self, wants: JobWants, conditions: ServerConditions, inventory: Inventory) -> bool:
        pairs = zip(conditions, self._conditions, strict=True)
        same = wants is self.wants and inventory is self._inventory
        return same and not any((new != old).any() for new, old in pairs)
