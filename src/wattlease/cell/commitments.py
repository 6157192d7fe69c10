"""A cell's commitments, which are the shares in its budget and nothing else."""

from collections.abc import Iterable, Iterator
from dataclasses import replace

from wattlease.control.limits import EARLY_S, LINGER_S, Limit
from wattlease.control.memory import Memory
from wattlease.control.power.commitments import Commitments
from wattlease.control.servers.inventory import Inventory
from wattlease.ledger.state import Ledger
from wattlease.model.budgets import Share, ShareSpan
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock


class ShareCommitments(Commitments):
    """The agenda and the leases' paths go by each share's firm level, the governor by its own."""

    def __init__(
        self,
        inventory: Inventory,
        ledger: Ledger,
        memory: Memory,
        clock: CalendarClock,
        now: LeaseTime,
        promised: Iterable[Share],
    ) -> None:
        self.shares = {share.id: share for share in promised}
        self._aiming_s = inventory.site.timing.quick_s(inventory.site.ratings)
        self._aiming_s += inventory.site.timing.failover_s
        self._aimed_by = dict.fromkeys(self.shares, now + self._aiming_s)
        super().__init__(inventory, ledger, memory, clock, now)

    def put(self, share: Share, now: LeaseTime) -> None:
        old, self.shares[share.id] = self.shares.get(share.id), share
        if old is None or share.aim_w < old.aim_w:
            self._aimed_by[share.id] = now + self._aiming_s
        if old is None or (old.window, old.firm_w) != (share.window, share.firm_w):
            self.changed(share.id, now)

    def drop(self, name: str, now: LeaseTime) -> None:
        if self.shares.pop(name, None):
            del self._aimed_by[name]
            self.changed(name, now)

    def limit_of(self, name: str, window: ShareSpan, target_w: float, baseline_w: float) -> Limit:
        offset_s = self.clock.seconds(0)
        return Limit(
            name,
            0,
            self.scopes.named(window.hall),
            target_w,
            baseline_w,
            window.start_s - offset_s,
            window.due_s - offset_s - EARLY_S,
            window.end_s - offset_s + LINGER_S,
            part=1,
            notice_s=max(window.start_s - window.asked_s, 0.0),
            before_s=window.due_s - window.opened_s,
            known_s=window.due_s - window.asked_s,
        )

    def begun(self, now: LeaseTime) -> list[Limit]:
        return [self._at_its_level(limit) for limit in super().begun(now)]

    def is_booked(self, limit: Limit, now: LeaseTime) -> bool:
        return self.shares[limit.id].stage == "booked"

    def _at_its_level(self, limit: Limit) -> Limit:
        share = self.shares[limit.id]
        if share.aim_w >= share.level_w:
            return replace(limit, target_w=share.level_w)
        aimed_by = self._aimed_by[share.id]
        return replace(limit, target_w=share.level_w, ordered_w=share.aim_w, ordered_due=aimed_by)

    def _names(self) -> list[str]:
        return [*self.shares]

    def _owed(self, name: str) -> Iterator[Limit]:
        if share := self.shares.get(name):
            yield self.limit_of(name, share.window, share.firm_w, share.baseline_w)
