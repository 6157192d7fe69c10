"""Accepting an event as soon as the servers' answers cover its target.

Between two rounds the answers go into a running sum, which costs far less than a look, and so
leaves the cores to the relays. The sum errs high. A look decides where that could matter: once the
answers have paused close to the target, or just before the deadline.
"""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from wattlease.control.arrays import LONG_AGO
from wattlease.control.bounds.running_sum import RunningSum
from wattlease.control.limits import Limit
from wattlease.control.plan.levels import Levels, levels
from wattlease.control.servers.foresight import LastLook
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.observer import Observer
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.timing import LeaseTime

LULL_S = 0.01
"""Answers have paused once none has come for this long."""
LEAST_HORIZON_S = 0.05
"""Every sum counts the orders that are obeyed within this long of its view."""
REST_SHARE = 0.5
"""After a look that confirmed nothing, the next waits for this share of a round."""
LAST_LOOKS_S = 0.04
"""This close to a deadline, a look waits for nothing."""


class Awaiting(Protocol):
    """Whoever has limits that servers must confirm. `Events` explains each method."""

    inventory: Inventory

    @property
    def awaiting_servers(self) -> bool: ...

    @property
    def accepting(self) -> set[str]: ...

    def is_out_of_time(self, now: LeaseTime) -> bool: ...

    def unconfirmed(self, snapshot: SiteSnapshot, now: LeaseTime) -> list[Limit]: ...

    def summed(self, limit: Limit, over_w: float, now: LeaseTime) -> None: ...

    def settle(self, snapshot: SiteSnapshot) -> None: ...


class _Awaited(NamedTuple):
    limit: Limit
    total: RunningSum
    levels: Levels


class Confirmer:
    sum_type = RunningSum

    def __init__(
        self,
        events: Awaiting,
        observer: Observer,
        observe: Callable[[LeaseTime], SiteSnapshot],
        round_s: float,
        is_large: bool,
    ) -> None:
        """On a site that `is_large`, the last answers are seldom worth waiting for."""
        self._events, self._observer, self._observe = events, observer, observe
        self._round_s, self._is_large = round_s, is_large
        self.look_s = LULL_S + round_s * events.inventory.count / 1e6
        """The least time between two looks that are no round's."""
        self._grounds: object = None
        self._awaited: list[_Awaited] = []
        self.wake_at = self._looked_at = self._lowered_at = LONG_AGO
        self.confirmed_by: tuple[LeaseTime, list[RunningSum]] = LONG_AGO, []
        """The sums that last confirmed an event, for a simulator to check."""

    def hurry(self, now: LeaseTime) -> None:
        """There are new answers, or new orders."""
        self.wake_at = now

    def rest(self) -> None:
        """No answer is awaited. Each sum holds two views, whose memory the next rounds can use."""
        self._grounds, self._awaited, self.confirmed_by = None, [], (LONG_AGO, [])

    def tick(self, now: LeaseTime) -> None:
        self.wake_at, last = now + LULL_S, self._observer.last_look()
        if self._events.is_out_of_time(now):
            self._look(now)
            return
        wants_a_look = last.is_outdated(now) or self._add_up(last, now)
        if wants_a_look and now >= self._looked_at + self.look_s:
            self._look(now)

    def _look(self, now: LeaseTime) -> None:
        self._looked_at = now
        self._events.settle(self._observe(now))

    def _add_up(self, last: LastLook, now: LeaseTime) -> bool:
        """Accept the events that their sums cover. True if a look might confirm another."""
        limits = self._events.unconfirmed(last.view, now)
        if (grounds := (last.view, last.table.table_number, limits)) != self._grounds:
            self._grounds, self._awaited = grounds, [self._begin(last, x) for x in limits]
        self.confirmed_by, worth_a_look = (now, []), False
        for limit, total, its in self._awaited:
            most_w = its.ceiling_w
            if total.take_news():
                self._lowered_at = now
            if self._is_large and total.mean_w > most_w:
                total.give_up_on_the_rest(now)
            self._events.summed(limit, total.mean_w - most_w, now)
            if total.mean_w <= most_w:
                self.confirmed_by[1].append(total)
            elif total.hoped_w <= most_w and self._lowered_at > self._looked_at:
                rested_at = self._looked_at + REST_SHARE * self._round_s
                look_at = max(self._lowered_at + LULL_S, rested_at)
                worth_a_look |= now >= min(look_at, limit.due - LAST_LOOKS_S)
        return worth_a_look

    def _begin(self, last: LastLook, limit: Limit) -> _Awaited:
        """It counts orders that are obeyed before the next round, if a throttle is then in time.

        A large site's answers take longer than that, so there it allows what a plan does.
        """
        view = last.view
        in_time_s = limit.due - view.now - view.inventory.throttle_s(limit.due - view.now)
        usual_s = max(self._round_s, view.inventory.site.timing.reach_s * self._is_large)
        horizon_s = max(min(usual_s, in_time_s), LEAST_HORIZON_S)
        total = self.sum_type(last, limit.scope, limit.due, view.now + horizon_s)
        # A look in between must not make the last few servers seem to be most of those asked.
        earlier = (x.total.asked for x in self._awaited if x.limit == limit)
        total.asked = max(total.asked, *earlier, 0)
        return _Awaited(limit, total, levels(limit, total.obeyed))
