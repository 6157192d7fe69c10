"""While the other scheduler's adapter is silent in an event, agents lend its jobs time for it."""

from dataclasses import dataclass
from heapq import nsmallest

import numpy as np

from wattlease.control.arrays import LONG_AGO
from wattlease.control.clock import CalendarClock
from wattlease.control.fleet.grants import Grants
from wattlease.control.fleet.occupancy import Occupancy
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.ledger.state import Ledger
from wattlease.model.api import lent_from
from wattlease.model.tasks import LendTime
from wattlease.model.timing import LeaseTime

ASK_S = 3.0
"""About as long as a pass with a hundred loans takes."""
SPANS = 16
"""Of the past, and again of the rest. They ride in a datagram."""
STRIDE = (5**0.5 - 1) / 2
"""Each turn goes this far round the site, so that a rack which cannot lend delays only one."""


@dataclass(eq=False)
class Deputies:
    ledger: Ledger
    occupancy: Occupancy
    grants: Grants
    clock: CalendarClock

    def __post_init__(self) -> None:
        self._asked_at = LONG_AGO
        self._turn = 0.0

    def tick(self, snapshot: FleetSnapshot) -> None:
        now = snapshot.now
        if now < self._asked_at + ASK_S or not self.occupancy.scheduler_lost(now):
            return
        self._asked_at = now
        spans, servers = self._spans(now), np.flatnonzero(snapshot.responsive)
        if len(servers) and any(since <= 0 < until for since, until in spans):
            self._turn = (self._turn + STRIDE) % 1
            self.grants.give(int(servers[int(self._turn * len(servers))]), LendTime(spans))

    def _spans(self, now: LeaseTime) -> tuple[tuple[float, float], ...]:
        events = (self.ledger.state.events[name] for name in self.ledger.accepted_ids(SPANS))
        lease_time = self.clock.lease_time
        spans = [
            (lease_time(lent_from(event.start, event.due)) - now, lease_time(event.end) - now)
            for event in events
            if event.target_w is not None and event.due < event.end
        ]
        past = sorted(span for span in spans if span[1] <= 0)[-SPANS:]
        return *past, *nsmallest(SPANS, (span for span in spans if span[1] > 0))
