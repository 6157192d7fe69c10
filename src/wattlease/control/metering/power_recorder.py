"""Keeping the record of power: which seconds are free for baselines, and what each one showed."""

from dataclasses import InitVar, dataclass

import numpy as np

from wattlease.control.arrays import LONG_AGO, Mask
from wattlease.control.decisions import Decisions
from wattlease.control.limits import Limit
from wattlease.control.metering.doubts import scope_doubts_w
from wattlease.control.metering.history import History
from wattlease.control.metering.leavers import Leavers
from wattlease.control.metering.sampling import Sampler
from wattlease.control.metering.site_meter import SiteMeterValidator
from wattlease.control.metering.throughput import Throughput
from wattlease.control.metering.trace_recorder import MAX_RECOVERY_S, TraceRecorder
from wattlease.control.metering.turnover import Turnover
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.governor import Governor
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import WHOLE_SITE, Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.state import Ledger
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

RECOVERED = 0.001
"""A hall is back once the rises still wanted are under this share of its power."""
IDLE_WORK_S = 1.0
"""How often jobs' speeds are worked out while no event is being traced."""


@dataclass(eq=False)
class PowerRecorder:
    inventory: Inventory
    ledger: Ledger
    allocations: Allocations
    server_table: ServerTable
    history: History
    site_meter: SiteMeterValidator
    commitments: Commitments
    governor: Governor
    decisions: Decisions
    clock: CalendarClock
    now: InitVar[LeaseTime]

    def __post_init__(self, now: LeaseTime) -> None:
        self.site_meter.take_over(now)
        site = self.inventory.site
        self._settle_s = site.ratings.cap_check_s + site.timing.renew_s
        """From a last raise until readings show its whole effect."""
        self._limited_at = np.full(self.inventory.halls, now)
        self._busy_at = self._limited_at.copy()
        self._last_held_token = self.ledger.state.last_token
        self._sampler = Sampler(
            self.inventory,
            self.allocations,
            self.server_table,
            self.history,
            self.site_meter,
            self.commitments,
            self.clock,
        )
        self.throughput = Throughput(
            self.inventory, self.ledger, self.allocations, self.server_table, self.history
        )
        self._worked_at = self._demanded_at = LONG_AGO
        self._leavers = Leavers(self.allocations, self.history)
        self._turnover = Turnover(self.inventory.count, self.history)
        self.recorder = TraceRecorder(
            self.inventory,
            self.ledger,
            self.allocations,
            self.history,
            self.site_meter,
            self.commitments,
            self.decisions,
            self.clock,
            now,
        )
        self.work_share = self.history.work_share
        self._untraced = False
        # To let such a hall go would leave the moved jobs out of the load at its start.
        for name, revision in self.history.acting:
            if any(limit.revision == revision for limit in self.commitments.of(name)):
                self.commitments.act_for(name)

    def hold(self, acting: list[Limit], snapshot: SiteSnapshot) -> bool:
        """Mark the halls that are held down or coming back. True if followers need to know."""
        now = snapshot.now
        inventory, history = self.inventory, self.history
        # Faults may be doing an event's work for it, and those seconds are not free either.
        deep = [x for x in self.commitments.begun(now) if x.target_w < x.baseline_w]
        scopes = {limit.scope for limit in (*acting, *deep)}
        limited = np.array([bool({hall, WHOLE_SITE} & scopes) for hall in range(inventory.halls)])
        limited |= self.governor.holding
        begins = bool((limited & ~history.held).any())
        if limited.any() or history.held.any():
            if limited.any():
                self._last_held_token = self.ledger.state.last_token
            # Jobs that have started since are no part of coming back, and may never stop coming.
            held = (self.allocations.token <= self._last_held_token) | self.allocations.unparked
            waiting_w = inventory.by_hall(self.governor.waiting_w * held)
            rising = waiting_w > RECOVERED * inventory.by_hall(snapshot.estimate_w)
            away = inventory.by_hall(snapshot.returning) > 0
            self._limited_at[limited] = now
            self._busy_at[limited | rising | away | self._parked_from()] = now
            unsettled = now - self._busy_at <= self._settle_s
            was_held = history.held
            history.held = limited | (
                was_held & unsettled & (now - self._limited_at < MAX_RECOVERY_S)
            )
            if any(was_held[hall] and not history.held[hall] for _, hall in history.left):
                # A free reading lacks the moved jobs' power, so it must lack their demand too.
                self.note_demand(snapshot, afresh=True)
        news = self._leavers.note(afresh=begins) or begins
        emptied, was = {hall for _, hall in history.left}, history.acting
        history.acting = sorted(
            {(x.id, x.revision) for x in acting if now < x.start and x.scope in emptied}
        )
        return news or history.acting != was

    def _parked_from(self) -> Mask:
        """The halls that are waiting for parked jobs to come back."""
        inventory, halls = self.inventory, np.zeros(self.inventory.halls, bool)
        for job in (
            self.allocations.interrupted.values() if self.ledger.job_counts["parked"] else ()
        ):
            home = inventory.site.index_of.get(job.servers[0])
            if job.state == "parked" and home is not None:
                halls[inventory.hall[home]] = True
        return halls

    def note_demand(self, snapshot: SiteSnapshot, afresh: bool = False) -> None:
        """An answer needs it `afresh`, so that its fall in load and its floor are of one moment."""
        if not afresh and snapshot.now - self._demanded_at < IDLE_WORK_S:
            return
        allocations, inventory, history = self.allocations, self.inventory, self.history
        self._demanded_at = snapshot.now
        busy = (allocations.number > 0) & ~((snapshot.phase == Phase.DONE) & snapshot.current)
        busy_w = np.minimum(snapshot.profiles.declared_w[allocations.workload], inventory.peak_w)
        demand_w = inventory.by_hall((busy_w - inventory.idle_w) * busy)
        # A job that is parked or has crashed still counts where it last was.
        for job in allocations.interrupted.values():
            if (home := inventory.site.index_of.get(job.servers[0])) is not None:
                demand_w[inventory.hall[home]] += snapshot.demand_w(job.spec, home)
        change = self._turnover.note(snapshot, busy, busy_w, history)
        history.note_demand(demand_w, self._leavers.moved_w(snapshot), *change)
        history.counted_w, history.waiting = self._turnover.counted_w, self._turnover.waiting

    def sample(self, snapshot: SiteSnapshot) -> bool:
        """True if that completes a second."""
        history, now = self.history, snapshot.now
        if history.held.any() or self.recorder.busy or now - self._worked_at >= IDLE_WORK_S:
            progress = self.throughput.measure(snapshot)
            self.work_share, self._worked_at = progress.work_share, now
            self.recorder.note(progress, now)
        whole = history.add(self._sampler.take(snapshot, self.work_share), scope_doubts_w(snapshot))
        self._untraced |= whole
        return whole

    def trace(self, now: LeaseTime) -> None:
        """Each round, and never while a request waits: log what the open events have seen."""
        if self._untraced:
            self._untraced = False
            self.recorder.tick(now)
        self.recorder.log_some(now)
