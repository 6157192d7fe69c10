"""Turns readings into a snapshot, remembering how each server has changed."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Mask
from wattlease.control.clock import CalendarClock
from wattlease.control.fleet.allocations import Allocations, Gangs
from wattlease.control.fleet.descent import Draws, cap_course
from wattlease.control.fleet.grants import Grants
from wattlease.control.fleet.inventory import Inventory
from wattlease.control.fleet.occupancy import Occupancy
from wattlease.control.fleet.profiles import Profiles
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.fleet.state import Fleet
from wattlease.control.fleet.stops import StopCurve
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.slices import PERIOD_S
from wattlease.model.timing import LeaseTime

ERROR_SAMPLES = 10
TRUSTED_SHORTFALL = 0.015
"""Jobs that draw less than usual can take it back at any time, so little of that is lent out."""
RELEARN_S = 1.0
TRIM = 0.02
"""After a change smaller than this share, a server's last reading still stands."""


class Estimator:
    def __init__(
        self,
        inventory: Inventory,
        allocations: Allocations,
        fleet: Fleet,
        grants: Grants,
        clock: CalendarClock,
    ) -> None:
        self._clock = clock
        self.occupancy = Occupancy(allocations, fleet)
        self._inventory = inventory
        self._allocations = allocations
        self._fleet = fleet
        self._grants = grants
        self._site = inventory.site
        self.profiles = Profiles(inventory)
        count = inventory.count
        self._cap_w = np.zeros(count, np.float32)
        self._running = np.zeros(count, bool)
        self._trimmed = np.zeros(count, bool)
        self._overcount_j = np.zeros(inventory.halls)
        self._was_w = np.zeros(count, np.float32)
        self._last_w = np.zeros(count, np.float32)
        self._changed_at = np.full(count, LONG_AGO)
        self._error_w = np.zeros(count, np.float32)
        self._error_samples = np.zeros(count, np.float32)
        self._sampled_at = np.full(count, LONG_AGO)
        self._paused_by = np.full(count, NEVER)
        self.stop = StopCurve(*np.zeros((3, count), np.float32))
        self._learned: tuple[LeaseTime, Gangs, Floats, Floats, Floats] | None = None

    def look(self, now: LeaseTime, overhead_w: float, meter_fault: str | None) -> FleetSnapshot:
        fleet, allocations, inventory = self._fleet, self._allocations, self._inventory
        timing, ratings = self._site.timing, self._site.ratings
        fleet.reconcile(now)
        readings = fleet.readings
        heard, flags, phase = (readings[name].copy() for name in ("heard", "flags", "phase"))
        in_term = readings["term"] == fleet.term
        off = (self._fleet.switches.off_at > heard) | allocations.confirmed_off
        responsive = (
            in_term
            & ~off
            & (heard > now - timing.silent_s)
            & (fleet.owed_since > now - 1.2 * timing.reach_s)
        )
        allocations.set_unregistered(self.occupancy.unregistered(off, now))
        has_job = allocations.head >= 0
        current = has_job & (readings["token"] == allocations.token)
        known = heard > LONG_AGO
        pausing = (flags & leases.PAUSING != 0) & current & ~off
        paused_by = np.where(
            pausing, np.minimum(self._paused_by, heard + allocations.pause_s), NEVER
        )
        self._paused_by = paused_by
        # A pause that takes longer than its job declared has to be made up for elsewhere.
        overdue = paused_by + timing.renew_s < np.where(responsive, now, heard)
        running = (
            np.where(known, flags & leases.RUN != 0, has_job) | pausing | allocations.unregistered
        )
        running &= ~off
        # An old report of an instance that has since been proved stopped.
        running &= responsive | has_job | allocations.dead
        seen_cap_w = np.where(known, readings["cap_w"], inventory.peak_w)
        measured = current & (readings["want_w"] > 0)
        job_want_w, low_w, high_w = self._wants(measured, now)
        blind = ((flags & leases.BLIND != 0) | overdue) & has_job & ~off
        capless = (flags & (leases.OVER_CAP | leases.STUCK) != 0) | blind
        # Its level is unknown until its cap is seen to work, so there is no error to learn.
        self._error_w[capless] = self._error_samples[capless] = 0
        rest_w = np.where(
            (off & self._fleet.switches.dark) | allocations.confirmed_off,
            inventory.off_w,
            inventory.idle_w,
        )
        # Any leader before this one may have raised a server that has not answered this one.
        doubted = ~in_term & has_job & ~off
        rising = (fleet.rise_cap_w > 0) & ~off
        launched = current & (phase > Phase.READY) & (phase < Phase.DONE)
        empty = off | ~(launched | doubted | rising | running) | ~has_job
        draws = Draws(
            rest_w,
            low_w,
            high_w,
            capless,
            blind,
            empty,
            allocations.duty,
            allocations.phase_s,
            self.stop,
            ratings.pause_settle_s,
        )
        level_w = draws.level_w(seen_cap_w, running)
        self._note_changes(seen_cap_w, running, level_w, heard, now)
        slicing = draws.sliced & ~running
        settle_s = np.where(running, ratings.cap_settle_s, ratings.pause_settle_s + self.stop.lag_s)
        # Its cap can be checked only at the top of a slice.
        settle_s[slicing] = ratings.cap_settle_s + PERIOD_S
        verified = heard > self._changed_at + settle_s + ratings.meter_lag_s + 1e-3

        top_run = running | doubted | rising
        top_cap_w = np.where(doubted, inventory.peak_w, np.maximum(seen_cap_w, fleet.rise_cap_w))
        # A server that is off, unless we keep it so, can boot at any time.
        top_w = np.maximum(
            draws.level_w(top_cap_w, top_run), inventory.idle_w * ~allocations.confirmed_off
        )
        copying = np.flatnonzero((phase == Phase.FETCHING) | (phase == Phase.SAVING))
        copying_w = top_w[copying] + inventory.checkpoint_w[copying]
        top_w[copying] = np.maximum(top_w[copying], np.minimum(copying_w, top_cap_w[copying]))
        claimable = fleet.raise_from != 0
        silent = ~responsive & ~off & ~allocations.asleep
        metered = (verified | self._trimmed | allocations.unregistered) & responsive & ~blind
        metered &= ~allocations.asleep | allocations.waking
        mean_w = readings["draw_w"]
        if slicing.any():
            # A reading tells a sliced server's mean only with its place in the pattern.
            metered &= ~slicing | (readings["stopped_s"] >= 0)
            shown_s = readings["stopped_s"] - ratings.meter_lag_s
            mean_w = mean_w - draws.above_mean_w(seen_cap_w, shown_s) * slicing
        steady = metered & verified & ~capless & (phase != Phase.SAVING)
        swing_w = draws.swing_w(seen_cap_w, running)
        error_w = self._errors(
            mean_w, level_w, swing_w, steady & ~allocations.unregistered, responsive, heard
        )
        booting = allocations.waking & ~self._fleet.switches.dark
        lost = off & ~allocations.asleep
        return FleetSnapshot(
            now=now,
            inventory=inventory,
            allocations=allocations,
            gangs=allocations.gangs,
            profiles=self.profiles,
            draws=draws,
            job_want_w=job_want_w,
            measured=measured,
            responsive=responsive,
            silent=silent,
            off=off,
            flags=flags,
            phase=phase,
            current=current,
            running=running,
            paused_by=np.where(overdue | rising | doubted, NEVER, paused_by),
            cap_w=np.where(claimable, fleet.cap_w, np.minimum(fleet.cap_w, seen_cap_w)),
            run=(fleet.run | ~allocations.pausable) & ((running & ~pausing) | claimable),
            top_w=top_w,
            top_cap_w=top_cap_w,
            top_run=top_run,
            was_w=self._was_w,
            changed_at=self._changed_at,
            verified=verified,
            lapse_at=self._grants.quiet_since(now) + timing.lease_s + timing.guard_s,
            error_w=error_w,
            idle_errors_w=inventory.by_hall(self._error_w * (responsive & ~running)),
            overhead_w=overhead_w,
            meter_fault=meter_fault,
            estimate_w=np.where(
                metered,
                mean_w,
                self._modelled(draws, level_w, running, metered, silent, heard, now),
            ),
            metered=metered,
            hot=self.occupancy.hot(),
            returning=allocations.asleep & self._fleet.switches.worth_waiting_for(now),
            taken=self.occupancy.taken(),
            stays_off=allocations.confirmed_off
            | (allocations.waking & self._fleet.switches.dark & off),
            switchable=~((self._fleet.switches.unreachable & responsive) | booting | lost)
            & inventory.may_sleep,
            ends_at=np.minimum(allocations.ends_s - self._clock.seconds(0), self.occupancy.ends_at),
            scheduler_silent=self.occupancy.scheduler_silent(now),
        )

    def take_overcount_j(self) -> Floats:
        """By hall: energy in earlier snapshots that later news shows was not drawn."""
        overcount_j, self._overcount_j = self._overcount_j, np.zeros(self._inventory.halls)
        return overcount_j

    def speeds(self, snapshot: FleetSnapshot) -> Floats:
        """Each job's speed, by the model."""
        share = self._shares(snapshot)
        slowdown = self.profiles.slowdown[self._allocations.workload[snapshot.gangs.heads]]
        speed: Floats = np.where(share > 0, share**slowdown, 0.0)
        paused = snapshot.gangs.tally(~snapshot.running) > 0
        return speed * np.where(paused, self._allocations.duty[snapshot.gangs.heads], 1)

    def learn(self, snapshot: FleetSnapshot) -> None:
        """Correct the model from the capped jobs that report their own speed."""
        gangs = snapshot.gangs
        reported = self._fleet.readings["speed"][gangs.heads]
        if not ((reported > 0) & (self._cap_w[gangs.heads] < snapshot.job_want_w)).any():
            return
        steady = snapshot.verified & snapshot.responsive & snapshot.measured & snapshot.running
        sure = gangs.tally(~steady) == 0
        self.profiles.learn_slowdown(self._allocations, self._shares(snapshot), reported, sure)

    def _shares(self, snapshot: FleetSnapshot) -> Floats:
        """For each job, the share of the power that it wants which its slowest server gets.

        A sliced job's is the share during a slice.
        """
        inventory, gangs, draws = self._inventory, snapshot.gangs, snapshot.draws
        lapsed = snapshot.silent & (snapshot.lapse_at < snapshot.now)
        cap_w = np.where(lapsed, np.minimum(self._cap_w, inventory.safe_cap_w), self._cap_w)
        works = (snapshot.running | draws.sliced) & (snapshot.phase != Phase.HELD)
        level_w = draws.occupied_w(cap_w, works)
        free_w = (draws.low_w + draws.high_w) / 2
        share = np.ones(gangs.count + 1, np.float32)
        np.minimum.at(share, gangs.row, (level_w - draws.rest_w) / (free_w - draws.rest_w))
        return np.maximum(share[:-1], 0)

    def _wants(self, measured: Mask, now: LeaseTime) -> tuple[Floats, Floats, Floats]:
        allocations, inventory = self._allocations, self._inventory
        gangs, learned = allocations.gangs, self._learned
        if learned is None or learned[1] is not gangs or now - learned[0] > RELEARN_S:
            want_w = self.profiles.want_w(allocations, self._fleet.readings, measured)
            swing = self.profiles.swing[allocations.workload[gangs.heads]]
            # What runs on a server with no job in the ledger is unknown, and counts at the peak.
            low_w, high_w = (
                np.clip(gangs.spread(each_w, np.inf), inventory.idle_w + 1, inventory.peak_w)
                for each_w in (want_w * (1 - swing), want_w * (1 + swing))
            )
            job_want_w = ((low_w + high_w) / 2)[gangs.heads].astype(np.float64)
            warm = now - self._fleet.since > RELEARN_S
            self._learned = learned = now if warm else LONG_AGO, gangs, job_want_w, low_w, high_w
        return learned[2:]

    def _note_changes(
        self,
        cap_w: Floats,
        running: Mask,
        level_w: Floats,
        heard: Floats,
        now: LeaseTime,
    ) -> None:
        changed = np.flatnonzero(
            ((cap_w != self._cap_w) | (running != self._running)) & (heard > LONG_AGO)
        )
        draw_w = self._fleet.readings["draw_w"][changed]
        first = self._cap_w[changed] == 0
        # A server first seen far above its level is still carrying out another leader's order.
        falling = draw_w > 1.05 * np.where(running, cap_w, level_w)[changed]
        self._was_w[changed] = np.where(
            first, np.where(falling, draw_w, level_w[changed]), self._last_w[changed]
        )
        self._changed_at[changed] = np.where(first & ~falling, LONG_AGO, heard[changed])
        # An agent finds that its job has ended only when it next looks, half a renewal late.
        ended = changed[
            self._running[changed] & (self._fleet.readings["phase"][changed] >= Phase.DONE)
        ]
        late_s = now - heard[ended] + self._site.timing.renew_s / 2
        np.add.at(
            self._overcount_j, self._inventory.hall[ended], (self._was_w - level_w)[ended] * late_s
        )
        self._cap_w[changed], self._running[changed] = cap_w[changed], running[changed]
        self._trimmed[changed] = trimmed = (
            np.abs(level_w[changed] - self._was_w[changed]) < TRIM * level_w[changed]
        )
        self._error_w[changed[~trimmed]] = self._error_samples[changed[~trimmed]] = 0
        self._error_samples[changed] //= 2

    def _errors(
        self,
        mean_w: Floats,
        level_w: Floats,
        swing_w: Floats,
        steady: Mask,
        responsive: Mask,
        heard: Floats,
    ) -> Floats:
        fresh = np.flatnonzero(steady & (heard > self._sampled_at + self._site.timing.renew_s / 2))
        self._sampled_at[fresh] = heard[fresh]
        self._error_samples[fresh] = samples = np.minimum(
            self._error_samples[fresh] + 1, ERROR_SAMPLES
        )
        seen_w = mean_w[fresh] - level_w[fresh]
        # Swings have their own cover, so a reading is held against the nearer of the two phases.
        seen_w -= np.sign(seen_w) * swing_w[fresh]
        self._error_w[fresh] += (seen_w - self._error_w[fresh]) / samples
        error_w = self._inventory.by_hall(self._error_w * responsive)
        return np.maximum(error_w, -TRUSTED_SHORTFALL * self._inventory.by_hall(level_w))

    def _modelled(
        self,
        draws: Draws,
        level_w: Floats,
        running: Mask,
        metered: Mask,
        silent: Mask,
        heard: Floats,
        now: LeaseTime,
    ) -> Floats:
        """Readings are a second old, so a server that is changing is placed by the model."""
        ratings, timing = self._site.ratings, self._site.timing
        model_w = level_w.copy()
        moving = np.flatnonzero(~metered & (self._changed_at > now - ratings.cap_settle_s))
        stopped_w = np.maximum(draws.stopped_w(self._cap_w), self._inventory.idle_w)[moving]
        quick = np.minimum(self._was_w[moving], level_w[moving]) < stopped_w + 1
        settle_s = np.where(quick, ratings.pause_settle_s, ratings.cap_settle_s) + 1e-3
        left = 1 - np.clip((now - self._changed_at[moving]) / settle_s, 0, 1)
        model_w[moving] += (self._was_w[moving] - level_w[moving]) * left
        self._last_w = np.maximum(model_w, level_w)
        if silent.any():
            quiet = np.flatnonzero(silent)
            safe_w = draws.level_w(self._inventory.safe_cap_w, running)[quiet]
            lapsed_at = heard[quiet] + timing.lease_s - timing.spread_s / 2 - timing.relay_s / 2
            left, _ = cap_course(ratings, now - lapsed_at)
            model_w[quiet] -= np.maximum(model_w[quiet] - safe_w, 0) * (1 - left)
            self._last_w[quiet] = model_w[quiet]
        return model_w
