"""What every part of the leader works with. A new one is made for each term."""

from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from random import Random

from wattlease.control.admission import Admission
from wattlease.control.arrays import NEVER, Mask
from wattlease.control.clock import Clock
from wattlease.control.copies import Keeper
from wattlease.control.fleet import Fleet
from wattlease.control.governor import Governor
from wattlease.control.grants import Grants
from wattlease.control.history import History
from wattlease.control.host import Host
from wattlease.control.inventory import Inventory
from wattlease.control.limits import Limit, lead_s
from wattlease.control.picture import Picture
from wattlease.control.roster import Roster
from wattlease.control.site_meter import SiteMeter
from wattlease.ledger.entries import Change
from wattlease.ledger.state import Ledger
from wattlease.model.api import Outcome
from wattlease.model.timing import LeaseTime

WAKE_PATIENCE_S = 60.0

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
    limits: dict[str, Limit] = field(default_factory=dict)
    """Every commitment whose window has not ended, and every acceptance in the making."""
    deciding: set[Hashable] = field(default_factory=set)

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
        """Whether jobs are being held back, moved or parked for a live event."""
        site, limit = self.inventory.site, self.limits.get(name)
        near = limit is not None and limit.due - lead_s(site.timing, site.ratings) <= now
        return limit is not None and near and not limit.early

    def admission(self, picture: Picture) -> Admission:
        stores_up = sum(self.keeper.up(picture.now).values())
        return Admission(picture, list(self.limits.values()), stores_up)

    def baseline_w(self, picture: Picture, scope: int, before_s: float = NEVER) -> float:
        """With no free second on record, an open event's own, or else the jobs' full draw."""
        if (baseline_w := self.history.baseline_w(scope, before_s)) is not None:
            return baseline_w
        for limit in self.limits.values():
            if limit.scope == scope and limit.start <= picture.now:
                return limit.baseline_w
        now_w = picture.estimate_w
        if self.history.held.any():
            now_w = picture.draws.level_w(self.inventory.peak_w, picture.has_job)
        return self.inventory.total(now_w, scope) + picture.overhead_w * (scope < 0)
