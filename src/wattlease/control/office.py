"""What every part of the leader works with. A new one is made for each term."""

from collections.abc import Callable, Hashable
from dataclasses import dataclass, field, replace
from functools import cached_property
from random import Random

from wattlease.control.arrays import NEVER, Mask
from wattlease.control.clock import CalendarClock
from wattlease.control.copies.manager import CopyManager
from wattlease.control.fleet.allocations import Allocations
from wattlease.control.fleet.grants import Grants
from wattlease.control.fleet.inventory import Inventory
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.fleet.state import Fleet
from wattlease.control.host import Host
from wattlease.control.metering.history import History
from wattlease.control.metering.site_meter import SiteMeterValidator
from wattlease.control.power.arrivals import Arrivals
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.floor_cache import FloorCache
from wattlease.control.power.governor import Governor
from wattlease.control.power.limits import lead_s
from wattlease.control.power.parking import Rates
from wattlease.control.power.schedule import Schedule
from wattlease.ledger.entries import Change
from wattlease.ledger.state import Ledger
from wattlease.model.api import Outcome
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime

WAKE_PATIENCE_S = 60.0
USABLE_BANDWIDTH = 0.7

Reply = Callable[[Outcome], None]
Append = Callable[[Change, str, Callable[[], None]], bool]
"""Adds a change by an actor to the log, and calls back once it is applied. False if it is busy."""


@dataclass
class Office:
    inventory: Inventory
    ledger: Ledger
    allocations: Allocations
    history: History
    clock: CalendarClock
    host: Host
    rng: Random
    append: Append
    fleet: Fleet
    grants: Grants
    governor: Governor
    copy_manager: CopyManager
    site_meter: SiteMeterValidator
    commitments: Commitments
    arrivals: Arrivals
    deciding: set[Hashable] = field(default_factory=set)
    _floor_cache: tuple[int, FloorCache] | None = None
    _schedule: tuple[int, Schedule] | None = None

    @cached_property
    def lead_s(self) -> float:
        return lead_s(self.inventory.site.timing, self.inventory.site.ratings)

    def decide(self, subject: Hashable, change: Change) -> None:
        """Log a decision, unless one about the same subject is still on its way."""
        if subject in self.deciding:
            return
        if self.append(change, "", lambda: self.deciding.discard(subject)):
            self.deciding.add(subject)

    def returning(self, now: LeaseTime) -> Mask:
        """The sleeping servers that are worth waiting for. One may never boot."""
        patience_s = 2 * self.inventory.boot_s + WAKE_PATIENCE_S
        return self.allocations.asleep & (now - self.fleet.waking_since < patience_s)

    def is_acting(self, name: str, now: LeaseTime) -> bool:
        return self.commitments.is_acting(name, now)

    def schedule(self, snapshot: FleetSnapshot) -> Schedule:
        """The schedule for everything that has been promised or let in, logged yet or not."""
        arrivals, commitments = self.arrivals, self.commitments
        version, floor_cache = self._floor_cache or (-1, None)
        if (
            floor_cache is None
            or floor_cache.snapshot is not snapshot
            or version != arrivals.version
        ):
            floor_cache = FloorCache(
                snapshot, self._rates(snapshot), arrivals.let_in(snapshot), arrivals.returning
            )
            self._floor_cache = arrivals.version, floor_cache
        version, schedule = self._schedule or (-1, None)
        if (
            schedule is None
            or schedule.floor_cache is not floor_cache
            or version != commitments.version
        ):
            heads = snapshot.gangs.heads
            fetching = snapshot.gangs.tally(snapshot.phase == Phase.FETCHING) > 0
            moving = (job for job in self.allocations.departing.values() if job.why == "moved")
            moving_gb = sum(job.spec.checkpoint_gb for job in moving if job.state == "leaving")
            moving_gb += float(self.allocations.checkpoint_gb[heads[fetching]].sum())
            busy_s = moving_gb / self.inventory.site.storage_gb_per_s
            schedule = Schedule(
                floor_cache, commitments.limits, frozenset(commitments.acting), busy_s
            )
            self._schedule = commitments.version, schedule
        return schedule

    def offering(self, snapshot: FleetSnapshot) -> Schedule:
        """The schedule for an offer, which must outlast the starts and boots that are imminent."""
        schedule, waking = self.schedule(snapshot), self.allocations.waking
        self.arrivals.offered(snapshot.now)
        if not (self.arrivals.announced or waking.any()):
            return schedule
        lit = replace(
            snapshot,
            stays_off=snapshot.stays_off & ~waking,
            switchable=snapshot.switchable & ~waking,
        )
        return schedule.under(
            replace(schedule.floor_cache.beside(self.arrivals.announced), snapshot=lit)
        )

    def baseline_w(self, snapshot: FleetSnapshot, scope: int, before_s: float = NEVER) -> float:
        """With no free second on record, an open event's own, or else the jobs' full draw."""
        if (baseline_w := self.history.baseline_w(scope, before_s)) is not None:
            return baseline_w
        for limit in self.commitments.near:
            if limit.scope == scope and limit.start <= snapshot.now:
                return limit.baseline_w
        now_w = snapshot.estimate_w
        if self.history.held.any():
            now_w = snapshot.draws.level_w(self.inventory.peak_w, snapshot.has_job)
        return self.inventory.total(now_w, scope) + snapshot.overhead_w * (scope < 0)

    def _rates(self, snapshot: FleetSnapshot) -> Rates:
        site = self.inventory.site
        # One store may be lost, or already is, and a checkpoint needs two.
        stores = min(sum(self.copy_manager.up(snapshot.now).values()), len(site.stores) - 1)
        share = stores / len(site.stores) if stores >= 2 else 0.0
        return Rates(
            site.storage_gb_per_s * share * USABLE_BANDWIDTH, self.governor.sure_ramp_w(snapshot)
        )
