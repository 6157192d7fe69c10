"""The view: the site at one moment. Levels are means, as in `Draws`.

It is frozen. Its arrays are read-only, and nothing that it refers to changes afterwards, so it
gives the same answers later, or in another process.
"""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, select
from wattlease.control.frozen import derived
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.draw_models import least_caps_w, safe_caps_w
from wattlease.control.servers.draws import Draws
from wattlease.control.servers.envelope import Envelope
from wattlease.control.servers.favours import Favours
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.job_columns import FrozenAllocations
from wattlease.control.servers.overheads import OverheadCurve
from wattlease.control.servers.profiles import Profiles
from wattlease.control.servers.smoothed import SmoothedServers
from wattlease.control.servers.turns import JobTurns
from wattlease.control.units import Units
from wattlease.model.jobs import JobSpec
from wattlease.model.leases import NO_THROTTLE, RUN, Phase
from wattlease.model.schedulers import SchedulerName
from wattlease.model.timing import LeaseTime, Ratings


@dataclass(frozen=True, eq=False)
class SiteSnapshot:
    now: LeaseTime
    calendar_s: float
    inventory: Inventory
    allocations: FrozenAllocations
    units: Units
    profiles: Profiles
    draws: Draws
    """For bounds: no job wants less than it is declared to."""
    likely: Draws
    """For estimates: each job wants what it has been seen to."""
    envelope: Envelope
    measured: Mask
    """Its job's draw was seen with no cap, so raising the cap has a known effect."""
    turns: JobTurns
    favours: Favours
    responsive: Mask
    silent: Mask
    off: Mask
    flags: Ints
    phase: Ints
    current: Mask
    """It reports the instance that the ledger puts there."""
    running: Mask
    cap_w: Floats
    """With `run`: its state once the orders already given have landed."""
    run: Mask
    meter_fault: str | None
    unsure_inventory: str | None
    """After a restore: why the inventory may not be the site's, so that no sum can be trusted."""
    overhead_curve: OverheadCurve | None
    stray_step_w: float
    """The largest step that load of no known job may take."""
    smoothed: SmoothedServers
    estimate_w: Floats
    """The best guess at each server's draw now."""
    hot: Mask
    """It has no job of ours, and its last reading is above idle and above what fans draw."""
    taken: Mask
    """It has an instance on it, or so much other load that it must not be given a job."""
    returning: Mask
    """It is asleep, and worth waiting for."""
    stays_off: Mask
    """It is off, and is not turned on while a commitment needs that."""
    switchable: Mask
    """It could be shut down, and turned on again."""
    ends_at: Floats
    """When a time limit ends what runs there."""
    silent_schedulers: list[SchedulerName]
    scheduler_fault: str | None
    gate_open: bool
    """The other scheduler's adapter last said that its jobs start unasked."""
    unlent_until: LeaseTime
    """While its adapter is silent: the last of the other scheduler's time limits."""
    overcount_j: Floats
    """By section: energy in earlier views that this one shows was not drawn."""

    @property
    def ratings(self) -> Ratings:
        return self.inventory.ratings

    @property
    def top_w(self) -> Floats:
        return self.envelope.top_w

    @property
    def top_cap_w(self) -> Floats:
        return self.envelope.top_cap_w

    @property
    def top_run(self) -> Mask:
        return self.envelope.top_run

    @property
    def changed_at(self) -> Floats:
        return self.envelope.changes.at

    @property
    def verified(self) -> Mask:
        return self.envelope.verified

    @property
    def lapse_at(self) -> Floats:
        return self.envelope.lapse_at

    @property
    def error_w(self) -> Floats:
        return self.envelope.error_w

    @property
    def overhead_w(self) -> float:
        return self.envelope.overhead_w

    def overhead_to_come_w(self, scope: int, power_w: float) -> float:
        """How much more than `overhead_w` a scope will show, once it has risen to `power_w`."""
        if scope != WHOLE_SITE or self.overhead_curve is None:
            return 0.0
        return max(self.overhead_curve.at_total_w(power_w) - self.overhead_w, 0.0)

    @property
    def loosest_cap_w(self) -> Floats:
        return self.envelope.loosest_cap_w

    @derived
    def has_job(self) -> Mask:
        return self.units.row < self.units.count

    @derived
    def staying(self) -> Mask:
        return self.has_job & ~self.allocations.leaving & ~self.allocations.stopping

    @derived
    def staying_w(self) -> Floats:
        """Each server's level with nothing held back, once the jobs that are leaving have left."""
        return self.draws.occupied_w(self.most_cap_w, self.staying)

    @derived
    def controlled(self) -> Mask:
        return self.responsive & self.has_job & ~self.draws.blind

    @derived
    def declines_pause(self) -> Mask:
        """It has answered an order to pause, and runs on since it may not be frozen."""
        declines: Mask = ~self.run & (self.flags & RUN != 0)
        at = np.flatnonzero(declines)
        declines[at] = self.envelope.server_table.acknowledged(at)
        return declines

    @derived
    def unhindered(self) -> Mask:
        """Its job has shown its own draw, or all that a limit's cap at its usual peak lets it."""
        at_its_peak = (self.cap_w >= self.draws.high_w - 1) & (self.cap_w < self.inventory.peak_w)
        pinned = self.envelope.changes.proved_cap_w <= self.cap_w
        return self.measured | (at_its_peak & pinned & self.verified & self.current)

    @derived
    def rested(self) -> Mask:
        """It may be trimmed. Each new cap restarts its agent's check, so trims must be rare."""
        return self.changed_at + 2 * self.ratings.cap_check_s < self.now

    def checkpoint_rise_w(self, servers: Ints) -> Floats:
        """The most that writing one adds. A cap bounds that only once it has been seen to work."""
        cap_w = self.loosest_cap_w[servers]
        room_w = np.maximum(cap_w - self.draws.low_w[servers], 0)
        rise_w: Floats = np.minimum(self.inventory.checkpoint_w[servers], room_w)
        return rise_w

    @property
    def scheduler_silent(self) -> bool:
        return bool(self.silent_schedulers)

    def unmetered(self, scope: int) -> str | None:
        """Why the scope's power is unknown."""
        return self.unsure_inventory or (self.meter_fault if scope == WHOLE_SITE else None)

    def unpromisable(self, scope: int, since: LeaseTime) -> str | None:
        """Why no new limit can be promised from then on, however slight."""
        if max(since, self.now) < self.unlent_until:
            return "the scheduler's adapter is silent, so a slowed job could be lent no time"
        return self.unmetered(scope)

    def boot_w(self, scope: int) -> float:
        """What one server adds if it is turned on by hand, while the fault budget is not spent.

        A hall that may be lost can get its power back, and then all its servers may boot.
        """
        inventory, off = self.inventory, self.envelope.standing.kept_off
        if not off.any():
            return 0.0
        faults = int((self.silent | (self.allocations.confirmed_off & ~off)).sum())
        boots_w = (inventory.idle_w - inventory.off_w) * (off & inventory.within(scope))
        if inventory.site.fault_budget_hall:
            return float(np.bincount(inventory.hall, boots_w).max())
        return float(boots_w.max()) * (faults < max(inventory.silent_budget, 1))

    def offset_w(self, scope: int) -> float:
        return self.envelope.offset_w(scope)

    @derived
    def least_cap_w(self) -> Floats:
        """The lowest cap that its job may be given."""
        return least_caps_w(self.inventory, self.draws, self.allocations.full_speed)

    @derived
    def safe_cap_w(self) -> Floats:
        return safe_caps_w(self.inventory, self.draws)

    @derived
    def floor_w(self) -> Floats:
        """The lowest order that is of use: that cap, or a throttle that has been seen to work."""
        return select(self.throttles, self.draws.floor_w, self.least_cap_w)

    @derived
    def may_throttle(self) -> Mask:
        """Its job has been launched and allows a throttle, and its server says that it has one."""
        able = (self.flags & NO_THROTTLE == 0) & (self.phase >= Phase.RUNNING.value)
        return able & (self.draws.floor_w < self.draws.knee_w) & ~self.allocations.full_speed

    @derived
    def throttles(self) -> Mask:
        """The same, and throttles of its type have been seen to work."""
        return self.may_throttle & (self.inventory.throttle_left < 1)

    @derived
    def throttled(self) -> Mask:
        """Once its orders have landed."""
        return self.cap_w < self.inventory.knee_w - 0.5

    @derived
    def most_cap_w(self) -> Floats:
        """The cap that it has with no limit: its peak, unless its job is smoothed."""
        if not len(self.smoothed.servers):
            return self.inventory.peak_w
        cap_w = self.inventory.peak_w.copy()
        cap_w[self.smoothed.servers] = self.smoothed.cap_w
        return cap_w

    @derived
    def free_high_w(self) -> Floats:
        """The top of its job's swing under that cap. A cap this high takes nothing for a limit."""
        return np.minimum(self.draws.high_w, self.most_cap_w)

    @derived
    def job_swing_w(self) -> Floats:
        """How far each job swings either side of its level, once its orders have landed."""
        return self.units.sum(self.swing_w)

    @derived
    def swing_w(self) -> Floats:
        """The same by server."""
        lapsed = self.lapse_at + self.ratings.cap_settle_s < self.now
        unheard_w = np.where(lapsed, np.minimum(self.top_cap_w, self.safe_cap_w), self.top_cap_w)
        cap_w = np.where(self.silent, unheard_w, self.cap_w)
        return self.draws.swing_w(cap_w, np.where(self.silent, self.top_run, self.run))

    @derived
    def step_w(self) -> Floats:
        """How far each server can step up by itself. A want that is put too high hides none."""
        swing = self.profiles.swing[self.allocations.workload]
        high_w = self.draws.high_w
        low_w = np.minimum(self.draws.low_w, high_w * (1 - swing) / (1 + swing))
        step_w: Floats = high_w - np.maximum(low_w, self.inventory.idle_w)
        if len(at := self.smoothed.servers):
            cap_w, meters = self.smoothed.cap_w, self.units.size[self.units.row[at]]
            free = (
                self.draws.capless[at] | (cap_w >= self.inventory.peak_w[at]) & self.smoothed.found
            )
            # A trough is first read by scouts, who are as many as could share the step uncapped.
            span_w = self.inventory.peak_w[at] - self.smoothed.trough_w
            scouts = meters * (cap_w - self.smoothed.trough_w) / span_w.clip(1)
            meters = scouts.clip(1, meters)
            trough_w = self.smoothed.trough_w * (1 - 2 * self.ratings.meter_bias / np.sqrt(meters))
            step_w[at] = np.maximum(np.where(free, high_w[at], cap_w) - trough_w, 0)
        return step_w

    @derived
    def busy_w(self) -> Floats:
        """By unit: what it draws above idle with nothing held back."""
        draws, parts = self.draws, self.units.parts
        want_w = (draws.low_w[parts.heads] + draws.high_w[parts.heads]) / 2
        return self.units.sum_parts((want_w - self.inventory.idle_w[parts.heads]) * parts.size)

    @derived
    def job_period_s(self) -> Floats:
        """By unit: the longest period with which any part of it swings."""
        workload = self.allocations.workload[self.units.parts.heads]
        return -self.units.least(-self.profiles.swing_period_s[workload])

    def demand_w(self, spec: JobSpec, server: int) -> float:
        """What a job is declared to draw beyond idle, on servers like this one."""
        inventory = self.inventory
        busy_w = self.profiles.declared_w[inventory.workload_index.get(spec.workload, -1)]
        return spec.servers * float(
            min(busy_w, inventory.peak_w[server]) - inventory.idle_w[server]
        )
