"""Calling the roll before an urgent request is shed for, on a site with `ramp_mw_per_min`.

Only an accepted event's drop comes on top of that limit, and the leader's view of who is there can
be seconds old. So each server is first sent the order that it already has. Nothing is lowered until
those that answer could meet the request, and so a fault that came before it costs no fall.
"""

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, Ints
from wattlease.control.bounds.cover import unspent
from wattlease.control.power.answer_pace import SLOWEST_FACTOR
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.standing import LATE_ANSWER
from wattlease.control.servers.state import ServerTable
from wattlease.model.api import EventRequest
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime

RECOUNT_S = 0.1
"""A count that lets nothing go is not repeated sooner, since each costs a look at the site."""


def needs_roll_call(site: Site, request: EventRequest) -> bool:
    """A mandatory order is never refused, so it has nothing to wait for."""
    return ramp_limit.has_minute_limit(site) and not request.mandatory


class RequestRollCall:
    def __init__(
        self, table: ServerTable, view: SiteSnapshot, scope: int, answers_per_s: float
    ) -> None:
        """Servers that are already silent are not called: admission has allowed for them."""
        self._table, self._may_miss = table, unspent(view)
        self._called = np.flatnonzero(view.responsive & view.inventory.within(scope))
        table.repeat_orders(self._called, view.now)
        self._sequence = table.table_number
        self._silent_at = view.now + LATE_ANSWER * view.inventory.site.timing.reach_s
        self._expected_by = view.now + SLOWEST_FACTOR * len(self._called) / answers_per_s
        self._counted_at = LONG_AGO
        self.late_s: float | None = None
        """How much longer the answers took than the relays' pace explains. Orders may, too."""

    def is_within_budget(self) -> bool:
        """Whether no more are missing than admission had covered."""
        return len(self._missing()) <= self._may_miss

    def is_worth_counting(self, now: LeaseTime) -> bool:
        rested = now >= self._counted_at + RECOUNT_S
        return rested and (now > self._silent_at or self.is_within_budget())

    def count(self, view: SiteSnapshot) -> bool:
        """True if this view allows for all that are missing, as silent or within the budget."""
        self._counted_at = view.now
        if self.late_s is None and self.is_within_budget():
            self.late_s = max(view.now - self._expected_by, 0.0)
        return int(np.count_nonzero(view.responsive[self._missing()])) <= unspent(view)

    def _missing(self) -> Ints:
        readings, called = self._table.readings, self._called
        answered = readings["term"][called] == self._table.term
        answered &= readings["sequence"][called] >= self._sequence
        return called.compress(~answered)
