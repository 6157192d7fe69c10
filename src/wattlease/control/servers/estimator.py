"""One look at the site: from what was known, and what has been heard since, to a frozen view.

A look changes nothing that it is given. What it learns is in the `Knowledge` that it gives back,
which only the `Observer` keeps.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Mask, between, select
from wattlease.control.frozen import alias, freeze, thawed
from wattlease.control.servers.allocations import Allocations, AllocationStamp
from wattlease.control.servers.changes import Changes
from wattlease.control.servers.descent import Draws
from wattlease.control.servers.envelope import Envelope
from wattlease.control.servers.job_columns import FrozenAllocations
from wattlease.control.servers.occupancy import Occupancy, SchedulerReport
from wattlease.control.servers.profiles import UNREGISTERED, Profiles
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.standing import Muster, Standing, found_off
from wattlease.control.servers.state import ServerTable
from wattlease.control.servers.stops import StopCurve
from wattlease.control.units import Units
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.slices import PERIOD_S
from wattlease.model.timing import LeaseTime

RELEARN_S = 1.0
"""Servers report once in this time, so what jobs want is worked out no more often."""
JUST_RAISED = 0.04
"""A reading is further under its level than this only by a swing, or while a raise lands."""
ENDLESS_S = 1e6
"""The lag of a stop that will not come."""


class _Wants(NamedTuple):
    """By server: the bottom and the top of its job's swing, with no cap."""

    low_w: Floats
    high_w: Floats


class _Learned(NamedTuple):
    at: LeaseTime
    units: Units
    seen: _Wants
    most: _Wants


class Knowledge(NamedTuple):
    """All that one look hands on to the next. It is frozen, like the view."""

    changes: Changes
    occupancy: Occupancy
    profiles: Profiles
    paused_by: Floats
    wants: _Learned | None = None
    allocations: tuple[AllocationStamp, FrozenAllocations] | None = None

    @classmethod
    def none(cls, allocations: Allocations, since: LeaseTime) -> "Knowledge":
        inventory = allocations.inventory
        occupancy, paused_by = Occupancy(allocations, since), np.full(inventory.count, NEVER)
        return cls(Changes(inventory), occupancy, Profiles(inventory), paused_by)


class Sightings(NamedTuple):
    """What has been heard from outside the leader, up to one moment."""

    now: LeaseTime
    calendar_offset_s: float
    server_table: ServerTable
    """A frozen copy."""
    raised_cap_w: Floats
    """Its `rise_cap_w` before the newest acknowledgements were taken in."""
    quiet_since: Floats
    """By server: the latest time from which a lease that we do not know of can count."""
    scheduler: SchedulerReport
    overhead_w: float
    meter_fault: str | None


class Estimator:
    """Good for one look. It works on its own copies of what was known."""

    envelope_type = Envelope
    muster_type = Muster

    def __init__(self, known: Knowledge, sightings: Sightings, allocations: Allocations) -> None:
        self._known, self._sightings = known, sightings
        self._server_table = sightings.server_table
        self._inventory, self._site = allocations.inventory, allocations.inventory.site
        self._changes, self._occupancy = thawed(known.changes), alias(known.occupancy)
        self._profiles = alias(known.profiles)
        self._stamp = allocations.stamp
        table = self._server_table
        off = found_off(table, allocations)
        self._tenancy = self._occupancy.survey(
            table.readings, allocations, sightings.scheduler, off, sightings.now
        )
        self._allocations = self._frozen(allocations, self._tenancy.unregistered)

    def _frozen(self, live: Allocations, unregistered: Mask) -> FrozenAllocations:
        if self._known.allocations:
            stamp, last = self._known.allocations
            if stamp.layout == self._stamp.layout and (unregistered == last.unregistered).all():
                return last.caught_up(live, live.ledger.state)
        return FrozenAllocations(live, live.ledger.state, unregistered)

    def look(self) -> tuple[SiteSnapshot, Knowledge]:
        now = self._sightings.now
        self._changes.note_raises(self._sightings.raised_cap_w)
        muster = self.muster_type(self._allocations, self._server_table, self._known.paused_by)
        standing = muster.take(now)
        measured = standing.current & (self._server_table.readings["want_w"] > 0)
        _, _, seen, most = wants = self._wants(measured, now)
        draws = self._draws(standing, seen, most)
        likely = replace(draws, low_w=seen.low_w, high_w=seen.high_w, stop=self._likely(draws.stop))
        level_w = draws.level_w(standing.cap_w, standing.running)
        self._changes.note(standing, draws, level_w, self._server_table.readings["draw_w"])
        self._changes.date_freezes(standing, draws, self._server_table.readings["stopped_s"])
        envelope = self._envelope(standing, draws, likely, level_w)
        likely_w = self._changes.likely_w(standing, self._as_rated(likely), envelope.metered)
        light = self._changes.light(standing, likely, envelope.metered, likely_w)
        likely_w[light] = envelope.mean_w[light]
        # Its bounds allow for any load, but a baseline may not count one that nobody has seen.
        unread = standing.flagged(leases.BLIND) & (self._server_table.readings["draw_w"] == 0)
        likely_w = select(unread & (self._allocations.number == 0), draws.rest_w, likely_w)
        estimate_w = select(envelope.metered, envelope.mean_w, likely_w)
        snapshot = self._snapshot(envelope, likely, measured, estimate_w)
        learned = self._changes, self._occupancy, self._profiles
        for part in (
            snapshot,
            envelope,
            standing,
            draws,
            draws.stop,
            likely,
            likely.stop,
            *learned,
        ):
            freeze(part)
        allocations = self._stamp, self._allocations
        return snapshot, Knowledge(*learned, standing.paused_by, wants, allocations)

    def _draws(self, standing: Standing, seen: _Wants, most: _Wants) -> Draws:
        allocations, inventory, off = self._allocations, self._inventory, standing.off
        has_job, phase = allocations.head >= 0, standing.phase
        # With no reading, anything may be running there.
        may_draw = has_job | (self._server_table.readings["draw_w"] == 0)
        blind = (standing.flagged(leases.BLIND) | standing.overdue) & may_draw & ~off
        launched = standing.current & (phase > Phase.READY) & (phase < Phase.DONE)
        at_work = launched | standing.doubted | standing.rising | standing.running
        dark = (off & self._server_table.switches.dark) | standing.kept_off
        draw_w = self._server_table.readings["draw_w"]
        failing = self._changes.failing(standing, seen.low_w, allocations.duty > 0, draw_w)
        if allocations.maintenance is None:
            # One that missed the end of maintenance does not cap itself when it is cut off.
            failing = failing | (self._server_table.spared() & ~off)
        return Draws(
            rest_w=select(dark, inventory.off_w, inventory.idle_w),
            low_w=most.low_w,
            high_w=most.high_w,
            capless=failing | blind,
            blind=blind,
            empty=off | ~at_work | ~has_job,
            duty=allocations.duty,
            phase_s=allocations.phase_s
            + self._server_table.shifts.shift_s(standing.heard, standing.now),
            stop=self._stop_curve(standing),
            settle_s=self._site.ratings.pause_settle_s,
        )

    def _stop_curve(self, standing: Standing) -> StopCurve:
        """A server whose clock is in doubt does not begin to slice a gang."""
        stop, allocations = self._allocations.stop_curve, self._allocations
        unsliced = standing.flagged(leases.CLOCK_DOUBT) & standing.running
        if not unsliced.any():
            return stop
        unsliced &= allocations.units.servers(allocations.units.size > 1) & (allocations.duty > 0)
        return stop._replace(
            lag_s=np.where(unsliced, ENDLESS_S, stop.lag_s),
            overrun_s=np.where(unsliced, PERIOD_S, stop.overrun_s),
        )

    def _likely(self, stop: StopCurve) -> StopCurve:
        """A freeze that has not been measured backs no promise, yet it most likely works."""
        if (known := ~self._allocations.stops.unknown).all():
            return stop
        return stop._replace(left=stop.left * self._allocations.units.parts.servers(known))

    def _as_rated(self, draws: Draws) -> Draws:
        """The same goes for unmeasured slices, until a reading shows what they give."""
        if (known := ~self._allocations.stops.unknown).all():
            return draws
        servers = self._allocations.units.parts.servers(known)
        return replace(draws, stop=StopCurve(*(each * servers for each in draws.stop)))

    def _envelope(
        self, standing: Standing, draws: Draws, likely: Draws, level_w: Floats
    ) -> Envelope:
        changes, timing = self._changes, self._site.timing
        verified = changes.verified(standing, draws)
        metered, mean_w = self._readings(standing, likely, verified)
        changes.note_readings(standing, mean_w, draws.low_w * ~draws.empty)
        steady, usual_w = metered & verified, likely.level_w(standing.cap_w, standing.running)
        if (
            standing.now
            < self._server_table.since + self._site.ratings.cap_check_s + timing.renew_s
        ):
            # A low reading may be of a server that the last leader had just raised.
            steady &= mean_w > usual_w * (1 - JUST_RAISED)
        # Anywhere between what it was seen to draw and what it may, a reading shows no error.
        self._learn_from(standing, draws, steady, mean_w - between(mean_w, usual_w, level_w))
        return self.envelope_type(
            self._inventory,
            self._server_table,
            self._allocations.units,
            draws,
            standing,
            changes,
            verified,
            metered,
            mean_w,
            self._sightings.quiet_since + timing.lease_s + timing.guard_s,
            *changes.errors_w(standing, self._allocations.unregistered),
            self._sightings.overhead_w,
        )

    def _readings(self, standing: Standing, draws: Draws, verified: Mask) -> tuple[Mask, Floats]:
        """The servers whose readings tell their means, and those means."""
        allocations, readings = self._allocations, self._server_table.readings
        metered = verified | self._changes.trimmed | allocations.unregistered
        metered &= ~standing.unclaimed | standing.running
        metered &= standing.responsive & ~draws.blind & (~allocations.asleep | allocations.waking)
        mean_w = readings["draw_w"].copy()
        if (slicing := draws.sliced & ~standing.running).any():
            # A reading tells a sliced server's mean only with its place in the pattern.
            metered &= ~slicing | (readings["stopped_s"] >= 0)
            shown_s = readings["stopped_s"] - self._site.ratings.meter_lag_s
            mean_w -= draws.above_mean_w(standing.cap_w, shown_s) * slicing
        return metered, mean_w

    def _learn_from(self, standing: Standing, draws: Draws, steady: Mask, seen_w: Floats) -> None:
        changes = self._changes
        steady = steady & ~draws.capless & (standing.phase != Phase.SAVING)
        at = changes.unsampled(steady, standing.heard)
        changes.prove_caps(at, self._server_table.readings["draw_w"][at])
        # Load of no known job counts at its cap, so only a reading at the cap shows an error.
        at_cap = seen_w[at] > -JUST_RAISED * standing.cap_w[at]
        at = at[~self._allocations.unregistered[at] | at_cap]
        # Swings have their own cover, so a reading is held against the nearer of the two phases.
        swing_w = draws.swing_w(standing.cap_w, standing.running)[at]
        changes.learn_errors(at, seen_w[at] - np.sign(seen_w[at]) * swing_w, draws.capless)

    def _snapshot(
        self, envelope: Envelope, likely: Draws, measured: Mask, estimate_w: Floats
    ) -> SiteSnapshot:
        server_table, allocations, standing = (
            self._server_table,
            self._allocations,
            envelope.standing,
        )
        now, off, switches = standing.now, standing.off, server_table.switches
        claimable = server_table.raise_from != 0
        runs = (standing.running & ~standing.pausing) | claimable
        booting, lost = allocations.waking & ~switches.dark, off & ~allocations.asleep
        draws = envelope.draws
        scheduler, offset_s = self._sightings.scheduler, self._sightings.calendar_offset_s
        return SiteSnapshot(
            now=now,
            calendar_s=now + offset_s,
            inventory=self._inventory,
            allocations=allocations,
            units=allocations.units,
            profiles=self._profiles,
            draws=draws,
            likely=likely,
            envelope=envelope,
            measured=measured,
            responsive=standing.responsive,
            silent=standing.silent,
            off=off,
            flags=standing.flags,
            phase=standing.phase,
            current=standing.current,
            running=standing.running,
            cap_w=select(
                claimable, server_table.cap_w, np.minimum(server_table.cap_w, standing.cap_w)
            ),
            run=(server_table.run | ~allocations.pausable) & runs,
            meter_fault=self._sightings.meter_fault,
            estimate_w=estimate_w,
            hot=self._tenancy.hot,
            returning=allocations.asleep & switches.worth_waiting_for(now),
            taken=self._tenancy.taken,
            stays_off=standing.kept_off | (allocations.waking & switches.dark & off),
            switchable=~((switches.unreachable & standing.responsive) | booting | lost)
            & self._inventory.may_sleep,
            ends_at=np.minimum(allocations.ends_s - offset_s, scheduler.ends_at),
            scheduler_silent=scheduler.is_silent(now),
            unlent_until=scheduler.unlent_until(now, allocations.has_external),
            overcount_j=self._changes.take_overcount_j(),
        )

    def _wants(self, measured: Mask, now: LeaseTime) -> _Learned:
        """As seen, and at most. A job that draws less than declared may only be reading input."""
        allocations = self._allocations
        units, learned = allocations.units, self._known.wants
        if learned is None or learned.units is not units or now - learned.at > RELEARN_S:
            seen_w = self._profiles.want_w(allocations, self._server_table.readings, measured)
            declared_w = self._profiles.declared_w[allocations.workload[units.parts.heads]]
            # No cap will hold back a job at full speed if it grows, so it counts at the peak.
            most_w = np.where(units.full_speed[units.of_part], UNREGISTERED.busy_w, declared_w)
            wants = self._swinging(seen_w), self._swinging(np.maximum(seen_w, most_w))
            warm = now - self._server_table.since > RELEARN_S
            learned = _Learned(now if warm else LONG_AGO, units, *wants)
        return learned

    def _swinging(self, job_want_w: Floats) -> _Wants:
        """What runs on a server with no job in the ledger is unknown, and counts at the peak."""
        allocations, inventory, units = self._allocations, self._inventory, self._allocations.units
        swing = self._profiles.swing[allocations.workload[units.parts.heads]]
        low_w, high_w = (
            np.clip(
                units.parts.spread(job_want_w * share, np.inf),
                inventory.idle_w + 1,
                inventory.peak_w,
            )
            for share in (1 - swing, 1 + swing)
        )
        return _Wants(low_w, high_w)
