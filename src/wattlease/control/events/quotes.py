"""What offers have lately been based on, so that one which is taken in time still stands.

During another event, a drop counts from the baseline less the load that has ended since. If more
load ends just after an offer, the same drop becomes a deeper target, which may not fit. So for a
moment a request may still count from the offer's load. That figure is logged before the offer is
given out, so the offer stands under the next leader too.
"""

from collections import defaultdict, deque
from collections.abc import Callable
from functools import partial

from wattlease.control.arrays import LONG_AGO
from wattlease.control.decisions import Decisions
from wattlease.control.memory import Memory
from wattlease.control.servers.inventory import Inventory
from wattlease.ledger.entries import OfferQuoted
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

QUOTED_S = 2.5
"""An offer stands for 2 s from when it is read, and may have been made a moment before that."""
ENTRY_SERVES_S = 0.5
"""One entry also stands for the offers of this long after it, so a flood of reads makes few."""

Waiter = Callable[[bool], None]
"""It is told whether every later leader will know of its offer."""


class Quotes:
    """By scope: the load that was taken to have ended since its baseline."""

    def __init__(
        self, inventory: Inventory, memory: Memory, decisions: Decisions, clock: CalendarClock
    ) -> None:
        self._scopes, self._decisions = inventory.scopes, decisions
        self._ended_w: defaultdict[int, deque[tuple[LeaseTime, float]]] = defaultdict(deque)
        self._logged_w: dict[int, tuple[LeaseTime, float]] = {}
        self._waiting: dict[int, list[Waiter]] = {}
        """By scope: those who wait for its newest entry, until that has been applied."""
        # A request that was sent in time may have spent a failover on its way here.
        later_s = ENTRY_SERVES_S + inventory.site.timing.failover_s
        self._inherited = [
            (self._scopes.named(scope=each.hall), clock.lease_time(each.at) + later_s, each.ended_w)
            for each in memory.inherited_offers
        ]

    def least_w(self, scope: int, ended_w: float, now: LeaseTime) -> float:
        """The least that any offer which still stands has counted, or else `ended_w`."""
        inherited = ((at, its_w) for where, at, its_w in self._inherited if where == scope)
        quoted = (*inherited, *self._ended_w.get(scope, ()), (now, ended_w))
        return min(its_w for at, its_w in quoted if at >= now - QUOTED_S)

    def note(self, scope: int, ended_w: float, now: LeaseTime) -> None:
        rising = self._ended_w[scope]
        while rising and rising[-1][1] >= ended_w:
            rising.pop()
        rising.append((now, ended_w))
        while rising[0][0] < now - QUOTED_S:
            rising.popleft()

    def log(self, scope: int, ended_w: float, now: LeaseTime) -> None:
        """Tell later leaders of an offer, unless the last entry stands for it too."""
        logged_at, logged_w = self._logged_w.get(scope, (LONG_AGO, 0.0))
        if now < logged_at + ENTRY_SERVES_S and logged_w <= ended_w:
            return
        waiting: list[Waiter] = []
        self._logged_w[scope], self._waiting[scope] = (now, ended_w), waiting
        entry = OfferQuoted(self._scopes.names(scope).name, ended_w)
        over = partial(self._tell, scope, waiting)
        self._decisions.append(entry, "", partial(over, True), partial(over, False))

    def once_logged(self, scope: int, waiter: Waiter) -> None:
        if scope in self._waiting:
            self._waiting[scope].append(waiter)
        else:
            waiter(True)

    def _tell(self, scope: int, waiting: list[Waiter], logged: bool) -> None:
        if self._waiting.get(scope) is waiting:
            del self._waiting[scope]
        if not logged:
            self._logged_w.pop(scope, None)
        for waiter in waiting:
            waiter(logged)
