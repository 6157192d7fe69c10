"""Keeping the record of power: which seconds are free for baselines, and what each one showed."""

from dataclasses import InitVar, dataclass

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats
from wattlease.control.decisions import Decisions
from wattlease.control.limits import BASELINE_S
from wattlease.control.load.keeper import LoadKeeper
from wattlease.control.metering.baselines import Baselines
from wattlease.control.metering.cadence import SampleCadence
from wattlease.control.metering.crashes import Crashes
from wattlease.control.metering.doubts import scope_doubts_w, vouch_for_the_unheard
from wattlease.control.metering.history import History
from wattlease.control.metering.holds import HallHolds
from wattlease.control.metering.sampling import Sampler
from wattlease.control.metering.site_meter import SiteMeterValidator
from wattlease.control.metering.start_loads import StartLoads
from wattlease.control.metering.throughput import Throughput
from wattlease.control.metering.trace_recorder import TraceRecorder
from wattlease.control.power.commitments import Commitments
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.entries import LoadsNoted
from wattlease.ledger.state import Ledger
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

IDLE_WORK_S = 0.75
"""How often jobs' speeds are worked out while no event is being traced."""


@dataclass(eq=False)
class PowerRecorder:
    inventory: Inventory
    ledger: Ledger
    allocations: Allocations
    server_table: ServerTable
    history: History
    loads: LoadKeeper
    site_meter: SiteMeterValidator
    commitments: Commitments
    decisions: Decisions
    clock: CalendarClock
    now: InitVar[LeaseTime]

    def __post_init__(self, now: LeaseTime) -> None:
        if self.commitments.any_open:  # Nothing new is promised until the meter has been read.
            self.site_meter.recall(self.ledger.state.loads.overhead)
        self.site_meter.take_over(now)
        self.site_meter.estimate_from(self.ledger.state.loads.overhead)
        self.holds = HallHolds(self.inventory, self.ledger, self.history, self.commitments, now)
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
            self.inventory,
            self.ledger,
            self.allocations,
            self.server_table,
            self.history,
            self.loads,
        )
        self._worked_at, self._cadence = LONG_AGO, SampleCadence()
        self._overcount_j: Floats | float = 0.0
        self._crashes = Crashes(self.history, self.commitments)
        self.recorder = TraceRecorder(
            self.inventory,
            self.ledger,
            self.allocations,
            self.history,
            StartLoads(self.ledger, Baselines(self.history, self.loads, self.commitments)),
            self.site_meter,
            self.commitments,
            self.decisions,
            self.clock,
            now,
        )
        self.work_share = self.history.work_share
        self._untraced, self._many_silent_at = False, LONG_AGO

    def sample(self, snapshot: SiteSnapshot, overcount_j: Floats) -> bool:
        """True if a second is complete. Earlier samples had `overcount_j` too much, by section."""
        history = self.history
        if history.held.any() or self.recorder.busy:
            self.recorder.note_exits(snapshot.now)
        self._overcount_j = self._overcount_j + self.inventory.scopes.from_sections(overcount_j)
        self._crashes.note(snapshot)
        whole = history.close_second(snapshot.calendar_s)
        # A recovery is timed to a part of a second, and a site meter is checked against each round.
        closely = self.holds.recovering or self.inventory.site_metered
        if self._cadence.takes(snapshot, closely, bool(history.is_free.any())):
            self._add_sample(snapshot)
        if whole:
            self.recorder.start_loads.note(snapshot)
        self._untraced |= whole
        return whole

    def _add_sample(self, snapshot: SiteSnapshot) -> None:
        history, now = self.history, snapshot.now
        if history.held.any() or self.recorder.busy or now - self._worked_at >= IDLE_WORK_S:
            progress = self.throughput.measure(snapshot)
            self.work_share, self._worked_at = progress.work_share, now
            self.recorder.note(progress, now)
        history.load_w = self.loads.in_baseline_w(snapshot, history.held)
        doubts_w = scope_doubts_w(snapshot) if history.is_free.any() else None
        history.add(self._sampler.take(snapshot, self.work_share), doubts_w, self._overcount_j)
        self._overcount_j = 0.0
        if np.count_nonzero(snapshot.silent) > self.inventory.few:
            self._many_silent_at = now
        if now < self._many_silent_at + BASELINE_S:
            vouch_for_the_unheard(history, snapshot)

    def trace(self, now: LeaseTime) -> None:
        """Each round, and never while a request waits: log what the open events have seen."""
        if self._untraced:
            self._untraced = False
            self.recorder.tick(now)
        self.recorder.log_some(now)
        self._log_loads(now)

    def _log_loads(self, now: LeaseTime) -> None:
        if "loads" in self.decisions:
            return
        holds, rows = self.holds.unlogged(), self.loads.take_unlogged(now)
        overhead = self.site_meter.unlogged(self.ledger.state.loads.overhead, now)
        if holds or rows.jobs_w or rows.strays_w or overhead:
            self.decisions.decide("loads", LoadsNoted(holds, rows, overhead))
