"""What every part of the leader works with. A new one is made for each term."""

from collections.abc import Callable, Hashable
from dataclasses import dataclass, field, replace
from functools import cached_property
from random import Random

from wattlease.control.arrays import NEVER, Mask
from wattlease.control.clock import Clock
from wattlease.control.copies.manager import Keeper
from wattlease.control.fleet.allocations import Roster
from wattlease.control.fleet.grants import Grants
from wattlease.control.fleet.inventory import Inventory
from wattlease.control.fleet.snapshot import Picture
from wattlease.control.fleet.state import Fleet
from wattlease.control.host import Host
from wattlease.control.metering.history import History
from wattlease.control.metering.site_meter import SiteMeter
from wattlease.control.power.arrivals import Arrivals
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.floor_cache import Outlook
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
    roster: Roster
    history: History
    clock: Clock
    host: Host
    rng: Random
    append: Append
    fleet: Fleet
    grants: Grants
    governor: Governor
    keeper: Keeper
    site_meter: SiteMeter
    commitments: Commitments
    arrivals: Arrivals
    deciding: set[Hashable] = field(default_factory=set)
    _outlook: tuple[int, Outlook] | None = None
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
        return self.roster.asleep & (now - self.fleet.waking_since < patience_s)

    def is_acting(self, name: str, now: LeaseTime) -> bool:
        return self.commitments.is_acting(name, now)

    def schedule(self, picture: Picture) -> Schedule:
        """The schedule for everything that has been promised or let in, logged yet or not."""
        arrivals, commitments = self.arrivals, self.commitments
        version, outlook = self._outlook or (-1, None)
        if outlook is None or outlook.picture is not picture or version != arrivals.version:
            outlook = Outlook(
                picture, self._rates(picture), arrivals.let_in(picture), arrivals.returning
            )
            self._outlook = arrivals.version, outlook
        version, schedule = self._schedule or (-1, None)
        if schedule is None or schedule.outlook is not outlook or version != commitments.version:
            heads = picture.gangs.heads
            fetching = picture.gangs.tally(picture.phase == Phase.FETCHING) > 0
            moving = (job for job in self.roster.departing.values() if job.why == "moved")
            moving_gb = sum(job.spec.checkpoint_gb for job in moving if job.state == "leaving")
            moving_gb += float(self.roster.checkpoint_gb[heads[fetching]].sum())
            busy_s = moving_gb / self.inventory.site.storage_gb_per_s
            schedule = Schedule(outlook, commitments.limits, frozenset(commitments.acting), busy_s)
            self._schedule = commitments.version, schedule
        return schedule

    def offering(self, picture: Picture) -> Schedule:
        """The schedule for an offer, which must outlast the starts and boots that are imminent."""
        schedule, waking = self.schedule(picture), self.roster.waking
        self.arrivals.offered(picture.now)
        if not (self.arrivals.announced or waking.any()):
            return schedule
        lit = replace(
            picture, stays_off=picture.stays_off & ~waking, switchable=picture.switchable & ~waking
        )
        return schedule.under(
            replace(schedule.outlook.beside(self.arrivals.announced), picture=lit)
        )

    def baseline_w(self, picture: Picture, scope: int, before_s: float = NEVER) -> float:
        """With no free second on record, an open event's own, or else the jobs' full draw."""
        if (baseline_w := self.history.baseline_w(scope, before_s)) is not None:
            return baseline_w
        for limit in self.commitments.near:
            if limit.scope == scope and limit.start <= picture.now:
                return limit.baseline_w
        now_w = picture.estimate_w
        if self.history.held.any():
            now_w = picture.draws.level_w(self.inventory.peak_w, picture.has_job)
        return self.inventory.total(now_w, scope) + picture.overhead_w * (scope < 0)

    def _rates(self, picture: Picture) -> Rates:
        site = self.inventory.site
        # One store may be lost, or already is, and a checkpoint needs two.
        stores = min(sum(self.keeper.up(picture.now).values()), len(site.stores) - 1)
        share = stores / len(site.stores) if stores >= 2 else 0.0
        return Rates(
            site.storage_gb_per_s * share * USABLE_BANDWIDTH, self.governor.sure_ramp_w(picture)
        )
