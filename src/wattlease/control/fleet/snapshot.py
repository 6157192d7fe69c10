"""The fleet at one moment, and the most that it can draw later. Levels are means, as in `Draws`."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.fleet.allocations import Allocations, Gangs
from wattlease.control.fleet.descent import (
    Draws,
    cap_course,
    failure_margin_w,
    meter_margin_w,
    pause_course,
    swing_margin_w,
)
from wattlease.control.fleet.inventory import WHOLE_SITE, Inventory
from wattlease.control.fleet.profiles import Profiles
from wattlease.control.fleet.ripple import Pulses
from wattlease.model.jobs import JobSpec
from wattlease.model.timing import LeaseTime, Ratings


@dataclass
class FleetSnapshot:
    now: LeaseTime
    inventory: Inventory
    allocations: Allocations
    gangs: Gangs
    profiles: Profiles
    draws: Draws
    job_want_w: Floats
    measured: Mask
    """Its job's draw was seen with no cap, so raising the cap has a known effect."""
    responsive: Mask
    silent: Mask
    off: Mask
    flags: Ints
    phase: Ints
    current: Mask
    """It reports the instance that the ledger puts there."""
    running: Mask
    paused_by: Floats
    """While it runs on to a safe point: when it will have got there."""
    cap_w: Floats
    """With `run`: its state once the orders already given have landed."""
    run: Mask
    top_w: Floats
    """The highest level that it has reported or may have been granted."""
    top_cap_w: Floats
    top_run: Mask
    was_w: Floats
    """Its level before its last change, which began at `changed_at`."""
    changed_at: Floats
    verified: Mask
    """Its meter has been read since that change settled."""
    lapse_at: Floats
    error_w: Floats
    """By hall: what the meters show beyond these levels."""
    idle_errors_w: Floats
    """The part of that on servers that run nothing, which no order will change."""
    overhead_w: float
    """What the site meter shows beyond the servers."""
    meter_fault: str | None
    estimate_w: Floats
    """The best guess at each server's draw now."""
    metered: Mask
    """That guess is a reading."""
    hot: Mask
    """Its last reading is above idle, whatever runs there."""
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
    scheduler_silent: bool

    @property
    def ratings(self) -> Ratings:
        return self.inventory.site.ratings

    @cached_property
    def has_job(self) -> Mask:
        return self.gangs.row < self.gangs.count

    @cached_property
    def staying(self) -> Mask:
        return self.has_job & ~self.allocations.leaving & ~self.allocations.stopping

    @cached_property
    def staying_w(self) -> Floats:
        """Each server's level with nothing held back, once the jobs that are leaving have left."""
        return self.draws.occupied_w(self.inventory.peak_w, self.staying)

    @cached_property
    def controlled(self) -> Mask:
        return self.responsive & self.has_job & ~self.draws.blind

    @cached_property
    def rested(self) -> Mask:
        """It may be trimmed. Each new cap restarts its agent's check, so trims must be rare."""
        return self.changed_at + 2 * self.ratings.cap_check_s < self.now

    def checkpoint_rise_w(self, servers: Ints) -> Floats:
        """The most that writing one adds. A cap bounds that only once it has been seen to work."""
        cap_w = self.loosest_cap_w[servers]
        room_w = np.maximum(cap_w - self.draws.low_w[servers], 0)
        rise_w: Floats = np.minimum(self.inventory.checkpoint_w[servers], room_w)
        return rise_w

    def unmetered(self, scope: int) -> str | None:
        """Why the scope's power is unknown, if it is settled on a site meter."""
        return self.meter_fault if scope == WHOLE_SITE else None

    def offset_w(self, scope: int) -> float:
        if scope == WHOLE_SITE:
            return float(self.error_w.sum()) + self.overhead_w
        return float(self.error_w[scope])

    def idle_error_w(self, scope: int) -> float:
        errors_w = self.idle_errors_w
        return max(float(errors_w.sum() if scope == WHOLE_SITE else errors_w[scope]), 0.0)

    def held(self, at: LeaseTime, scope: int) -> tuple[Floats, float]:
        """The most that each server draws at `at` by acknowledged orders alone, and a margin."""
        held_w = self.top_w.copy()
        falling = np.flatnonzero(~self.verified & (self.was_w > self.top_w))
        drop_w = self.was_w[falling] - self.top_w[falling]
        elapsed_s = at - self.changed_at[falling]
        left, failed = cap_course(self.ratings, elapsed_s)
        # A stop takes the first part of the drop, and the cap the rest.
        stop_w = np.clip(self.was_w[falling] - self._just_stopped_w[falling], 0, drop_w)
        stop_w *= ~self.running[falling]
        drop_w -= stop_w
        stop_left = pause_course(self.ratings, elapsed_s - self.draws.stop.lag_s[falling])
        held_w[falling] += drop_w * left + stop_w * stop_left
        drop_w *= self.inventory.within(scope)[falling]
        margin_w = failure_margin_w(drop_w, failed)
        stopping = np.flatnonzero(self.paused_by < at)
        stopped_w = self._just_stopped_w[stopping]
        elapsed_s = at - self.paused_by[stopping] - self.draws.stop.lag_s[stopping]
        left = pause_course(self.ratings, elapsed_s)
        paused_w = stopped_w + (self.draws.high_w[stopping] - stopped_w) * left
        held_w[stopping] = np.minimum(held_w[stopping], paused_w)
        if self.silent.any():
            silent = np.flatnonzero(self.silent)
            drop_w = np.maximum(held_w[silent] - self.leaseless_w[silent], 0)
            left, failed = cap_course(self.ratings, at - self.lapse_at[silent])
            held_w[silent] -= drop_w * (1 - left)
            drop_w *= (1 - left) * self.inventory.within(scope)[silent]
            margin_w = float(np.hypot(margin_w, failure_margin_w(drop_w, failed)))
        return held_w, margin_w

    @cached_property
    def _just_stopped_w(self) -> Floats:
        """Where a stop leaves it before the cap that came with the stop has had any effect."""
        return self.draws.stopped_w(self.loosest_cap_w)

    @cached_property
    def loosest_cap_w(self) -> Floats:
        """The highest cap that may be in force. One that is new may not have taken hold."""
        return np.where(self.verified, self.top_cap_w, self.inventory.peak_w)

    @cached_property
    def pulses(self) -> Pulses:
        """By job: its slices once its orders have landed, under the caps now in force."""
        return self.pulses_under(self.run)

    def pulses_under(self, run: Mask) -> Pulses:
        """The same under these orders, which silent servers do not get."""
        paused = ~np.where(self.silent, self.top_run, run)
        return self.draws.pulses(self.gangs, self._pulse_cap_w, paused)

    @cached_property
    def _pulse_cap_w(self) -> Floats:
        settling = self.changed_at + self.ratings.cap_settle_s > self.now
        return np.where(settling, self.inventory.peak_w, self.top_cap_w)

    def ripple_w(self, scope: int) -> float:
        """How far slices take the scope above the sum of its levels."""
        if scope not in self._ripples_w:
            self._ripples_w[scope] = float(self.pulses.ripple_w(self.jobs_within(scope)).max())
        return self._ripples_w[scope]

    @cached_property
    def _ripples_w(self) -> dict[int, float]:
        return {}

    def bound_w(self, at: LeaseTime, scope: int) -> float:
        held_w, margin_w = self.held(at, scope)
        return self.inventory.total(held_w, scope) + margin_w + self.offset_w(scope)

    @cached_property
    def leaseless_w(self) -> Floats:
        return self.draws.level_w(self.inventory.safe_cap_w, self.top_run)

    @cached_property
    def least_cap_w(self) -> Floats:
        """The lowest cap that its job may be given."""
        return np.where(
            self.allocations.full_speed, self.inventory.peak_w, self.inventory.min_cap_w
        )

    @cached_property
    def job_swing_w(self) -> Floats:
        """How far each job swings either side of its level, once its orders have landed."""
        lapsed = self.lapse_at + self.ratings.cap_settle_s < self.now
        unheard_w = np.where(
            lapsed, np.minimum(self.top_cap_w, self.inventory.safe_cap_w), self.top_cap_w
        )
        cap_w = np.where(self.silent, unheard_w, self.cap_w)
        return self.gangs.sum(
            self.draws.swing_w(cap_w, np.where(self.silent, self.top_run, self.run))
        )

    @cached_property
    def job_hall(self) -> Ints:
        return self.inventory.hall[self.gangs.heads]

    @cached_property
    def job_period_s(self) -> Floats:
        return self.profiles.swing_period_s[self.allocations.workload[self.gangs.heads]]

    def demand_w(self, spec: JobSpec, server: int) -> float:
        """What a job is declared to draw beyond idle, on servers like this one."""
        inventory = self.inventory
        busy_w = self.profiles.declared_w[inventory.workload_index.get(spec.workload, -1)]
        return spec.servers * float(
            min(busy_w, inventory.peak_w[server]) - inventory.idle_w[server]
        )

    def jobs_within(self, scope: int) -> Mask:
        return self.inventory.within(scope)[self.gangs.heads]

    def swing_margin_w(self, swings_w: Floats, scope: int) -> float:
        return swing_margin_w(swings_w[self.jobs_within(scope)])

    def meter_margin_w(self, level_w: Floats, scope: int) -> float:
        return meter_margin_w(self.ratings, level_w * self.inventory.within(scope))
