"""One look at the site: from what was known, and what has been heard since, to a frozen view.

A look changes nothing that it is given. What it learns is in the `Knowledge` that it gives back,
which only the `Observer` keeps.
"""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Mask, between, select
from wattlease.control.frozen import alias, freeze, thawed
from wattlease.control.servers.allocations import Allocations, AllocationStamp
from wattlease.control.servers.changes import Changes
from wattlease.control.servers.draw_models import DrawModels, ServerConditions, learn_wants
from wattlease.control.servers.draws import Draws
from wattlease.control.servers.envelope import Envelope
from wattlease.control.servers.favours import NO_FAVOURS, Favours
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.job_columns import FrozenAllocations
from wattlease.control.servers.occupancy import Occupancy, SchedulerReport
from wattlease.control.servers.overheads import OverheadCurve
from wattlease.control.servers.profiles import Profiles
from wattlease.control.servers.shown_draws import NONE_SHOWN
from wattlease.control.servers.smoothed import NONE_SMOOTHED, SmoothedServers
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.standing import Muster, Standing, found_off
from wattlease.control.servers.state import ServerTable
from wattlease.control.servers.turns import JobTurns
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime

JUST_RAISED = 0.04
"""A reading is further under its level than this only by a swing, or while a raise lands."""


class Knowledge(NamedTuple):
    """All that one look hands on to the next. It is frozen, like the view."""

    changes: Changes
    occupancy: Occupancy
    profiles: Profiles
    models: DrawModels | None = None
    allocations: tuple[AllocationStamp, FrozenAllocations] | None = None

    @classmethod
    def none(cls, allocations: Allocations, since: LeaseTime, calendar_s: float) -> "Knowledge":
        inventory = allocations.inventory
        occupancy = Occupancy(allocations, since, calendar_s)
        return cls(Changes(inventory, since), occupancy, Profiles(inventory))


class Measurements(NamedTuple):
    """What other parts of the leader have made of earlier views, and a look takes as given."""

    inventory: Inventory
    """With the caps' speeds as they have been timed."""
    overhead_w: float
    """What the site meter shows beyond the servers."""
    meter_fault: str | None
    stray_step_w: float
    smoothed: SmoothedServers = NONE_SMOOTHED
    turns: JobTurns | None = None
    favours: Favours = NO_FAVOURS
    overhead_curve: OverheadCurve | None = None
    unsure_inventory: str | None = None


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
    measured: Measurements


def obeyed_w(table: ServerTable, standing: Standing, draws: Draws) -> Floats:
    """Each server's level once it has obeyed. Its agent goes no lower than its job allows."""
    only_capped = standing.flagged(leases.NO_THROTTLE) | (standing.phase < Phase.RUNNING.value)
    floor_w = np.maximum(draws.knee_w * only_capped, draws.floor_w)
    ordered_w = table.cap_w * (table.run | ~standing.running)
    return np.minimum(np.maximum(ordered_w, floor_w), standing.cap_w)


class Estimator:
    """Good for one look. It works on its own copies of what was known."""

    envelope_type = Envelope
    muster_type = Muster

    def __init__(self, known: Knowledge, sightings: Sightings, allocations: Allocations) -> None:
        self._known, self._sightings = known, sightings
        self._server_table = sightings.server_table
        self._inventory, self._site = sightings.measured.inventory, allocations.inventory.site
        self._changes, self._occupancy = thawed(known.changes), alias(known.occupancy)
        self._changes.go_by(self._inventory)
        self._profiles = alias(known.profiles)
        self._stamp = allocations.stamp
        self._turns = sightings.measured.turns or JobTurns.none(self._inventory.count)
        table = self._server_table
        off = found_off(table, allocations)
        self._tenancy = self._occupancy.survey(
            table.readings, allocations, sightings.scheduler, off, sightings.now
        )
        self._allocations = self._frozen(allocations, self._tenancy.unregistered)
        self._smoothed = sightings.measured.smoothed.still_on(self._allocations.token)

    def _frozen(self, live: Allocations, unregistered: Mask) -> FrozenAllocations:
        if self._known.allocations:
            stamp, last = self._known.allocations
            if stamp.layout == self._stamp.layout and (unregistered == last.unregistered).all():
                return last.caught_up(live, live.ledger.state)
        return FrozenAllocations(live, live.ledger.state, unregistered)

    def look(self) -> tuple[SiteSnapshot, Knowledge]:
        changes, readings = self._changes, self._server_table.readings
        changes.note_raises(self._sightings.raised_cap_w)
        muster = self.muster_type(self._allocations, self._server_table)
        standing = muster.take(self._sightings.now)
        measured = standing.current & (readings["want_w"] > 0)
        models = self._models(standing, measured)
        measured = self._smoothed.with_found(measured) & standing.current
        level_w = models.most.level_w(standing.cap_w, standing.running)
        changes.note(standing, models.most, level_w, readings["draw_w"])
        changes.date_orders(self._known.changes.at, self._server_table.obeyed_at, models.most)
        envelope = self._envelope(standing, models, level_w)
        snapshot = self._snapshot(
            envelope, models.likely, measured, self._guess_w(envelope, models)
        )
        learned = changes, self._occupancy, self._profiles
        for part in (snapshot, envelope, standing, *learned):
            freeze(part)
        allocations = self._stamp, self._allocations
        return snapshot, Knowledge(*learned, models, allocations)

    def _models(self, standing: Standing, measured: Mask) -> DrawModels:
        allocations, table, last = self._allocations, self._server_table, self._known.models
        if last and last.wants.hold_for(allocations.units, standing.now):
            wants = last.wants
        else:
            wants = learn_wants(self._profiles, allocations, table, measured, standing.now)
            wants = wants.with_troughs(self._smoothed)
            shown, unwatched = (
                last.wants.shown if last else NONE_SHOWN,
                standing.current & ~measured,
            )
            shown = shown.after(standing, table, unwatched, wants.most.high_w, self._site)
            wants = wants.with_shown(shown, self._inventory.peak_w)
        failing = self._changes.failing(standing, wants.seen.low_w, table.readings["draw_w"])
        early = self._changes.checked_too_early(standing)
        conditions = ServerConditions.of(standing, failing, early, allocations, table)
        if last and last.hold_for(wants, conditions, self._inventory):
            return last
        return DrawModels(wants, conditions, allocations, self._inventory)

    def _guess_w(self, envelope: Envelope, models: DrawModels) -> Floats:
        """Each server's draw now: its reading, or the model's figure if that tells more."""
        standing, metered = envelope.standing, envelope.metered
        if metered.all() and not self._changes.awaits_starts:
            return envelope.mean_w
        guess_w, at = envelope.mean_w.copy(), np.flatnonzero(~metered)
        guess_w[at] = self._changes.likely_w(standing, models.least, at)
        light = self._changes.light(standing, models.likely, metered, guess_w)
        guess_w[light] = envelope.mean_w[light]
        # Its bounds allow for any load, but a baseline may not count one that nobody has seen.
        if (blind := standing.flagged(leases.BLIND) & ~metered).any():
            unread = blind & (self._server_table.readings["draw_w"] == 0)
            return select(unread & (self._allocations.number == 0), models.most.rest_w, guess_w)
        return guess_w

    def _envelope(self, standing: Standing, models: DrawModels, level_w: Floats) -> Envelope:
        changes, timing, draws = self._changes, self._site.timing, models.most
        verified = changes.verified(standing, draws)
        metered, mean_w = (
            self._metered(standing, draws, verified),
            self._server_table.readings["draw_w"],
        )
        changes.note_readings(standing, mean_w, draws)
        self._learn_errors(standing, models, metered & verified, mean_w, level_w)
        leased_from, table = self._sightings.quiet_since, self._server_table
        if table.graces:
            leased_from = table.graces.put_off(leased_from, table.holds_ours)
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
            leased_from + timing.lease_s + timing.guard_s,
            *changes.errors_w(standing, self._allocations.unregistered),
            self._sightings.measured.overhead_w,
            self._tenancy.covered,
        )

    def _metered(self, standing: Standing, draws: Draws, verified: Mask) -> Mask:
        """The servers whose readings tell their means."""
        allocations = self._allocations
        metered = verified | self._changes.trimmed | allocations.unregistered
        metered &= ~standing.unclaimed | standing.running
        metered &= standing.responsive & ~draws.blind & (~allocations.asleep | allocations.waking)
        return metered

    def _learn_errors(
        self, standing: Standing, models: DrawModels, steady: Mask, mean_w: Floats, level_w: Floats
    ) -> None:
        """Hold each new reading of a `steady` server against its level, and against its cap."""
        changes, draws, cap_w, site = self._changes, models.most, standing.cap_w, self._site
        usual_w = models.likely.level_w(cap_w, standing.running)
        steady &= ~standing.flagged(leases.DIPPING | leases.OVER_THROTTLE)
        steady &= ~draws.capless & (standing.phase != Phase.SAVING.value)
        if standing.now < self._server_table.since + site.ratings.cap_check_s + site.timing.renew_s:
            # A low reading may be of a server that the last leader had just raised.
            steady &= mean_w > usual_w * (1 - JUST_RAISED)
        at = changes.unsampled(steady, standing.heard)
        profiles, workload = self._profiles, self._allocations.workload[at]
        period_s = (profiles.swing_period_s * (profiles.swing > 0))[workload]
        draw_w = self._server_table.readings["draw_w"][at]
        changes.prove_caps(at, draw_w, models.likely.low_w[at], period_s)
        # Anywhere between what it was seen to draw and what it may, a reading shows no error.
        seen_w = (mean_w - between(mean_w, usual_w, level_w))[at]
        if (stray := self._allocations.unregistered).any():
            # Load of no known job counts at its cap, so only a reading at the cap shows an error.
            telling = ~stray[at] | (seen_w > -JUST_RAISED * cap_w[at])
            at, seen_w = at[telling], seen_w[telling]
        # Swings have their own cover, so a reading is held against the nearer of the two phases.
        swing_w = draws.swing_w(cap_w, standing.running)[at]
        changes.learn_errors(at, seen_w - np.sign(seen_w) * swing_w, draws.capless)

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
            turns=self._turns,
            favours=self._sightings.measured.favours,
            responsive=standing.responsive,
            silent=standing.silent,
            off=off,
            flags=standing.flags,
            phase=standing.phase,
            current=standing.current,
            running=standing.running,
            cap_w=select(claimable, server_table.cap_w, obeyed_w(server_table, standing, draws)),
            run=(server_table.run | ~allocations.pausable) & runs,
            meter_fault=self._sightings.measured.meter_fault,
            unsure_inventory=self._sightings.measured.unsure_inventory,
            overhead_curve=self._sightings.measured.overhead_curve,
            stray_step_w=self._sightings.measured.stray_step_w,
            smoothed=self._smoothed,
            estimate_w=estimate_w,
            hot=self._tenancy.hot,
            returning=allocations.asleep & switches.worth_waiting_for(now),
            taken=self._tenancy.taken,
            stays_off=standing.kept_off | (allocations.waking & switches.dark & off),
            switchable=~((switches.unreachable & standing.responsive) | booting | lost)
            & self._inventory.may_sleep,
            ends_at=np.minimum(allocations.ends_s - offset_s, scheduler.ends_at),
            silent_schedulers=scheduler.silent(now),
            scheduler_fault=scheduler.fault,
            gate_open=scheduler.gate_open,
            unlent_until=scheduler.unlent_until(now, allocations.has_external),
            overcount_j=self._changes.take_overcount_j(),
        )
