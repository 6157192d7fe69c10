"""Measuring the *reach*: how long a trigger may take from its cause to the site's servers.

The leader gives every server the order that it already has, as an urgent one. Relays push that as
they would push a firing, and nothing is lowered. Each answer is dated by the relay that reads it.
"""

from collections.abc import Callable
from dataclasses import dataclass
from statistics import median

import numpy as np

from wattlease.control.arrays import LONG_AGO
from wattlease.control.decisions import Decisions
from wattlease.control.events.quotes import QUOTED_S
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.standby import TRIGGER_REACH_S
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger.entries import ReachMeasured
from wattlease.ledger.state import Ledger
from wattlease.model.api import ProblemError, Reply
from wattlease.model.timing import LeaseTime

RENEW_S = 300.0
"""A figure that is older is measured again, for a booking or while a reserve is near."""
OLDEST_S = 600.0
"""Offers that follow each other closely put that off, until it is this old."""
PROBES = 3
"""A first probe that is slower than assumed may be a hiccup, so the median of so many counts."""
SENSOR_S = 0.04
"""Two refreshes of a frequency meter."""
LOST_RELAY_FACTOR = 2.0
"""When a relay is lost, its partner has twice as many orders to push."""
WAITED_SHARE = 0.95
"""The slowest 5% of the servers are covered as silent ones."""
PATIENCE_S = 1.5
MOST_WAITING = 200


@dataclass(eq=False)
class ReachProbe:
    ledger: Ledger
    server_table: ServerTable
    commitments: Commitments
    decisions: Decisions

    def __post_init__(self) -> None:
        self._waiting: list[tuple[Callable[[LeaseTime], None], Reply]] = []
        self._ordered_at: LeaseTime | None = None
        """While a probe is under way."""
        self._unanswered, self._taken_s = np.zeros(0, np.intp), np.zeros(0)
        self._reaches_s: list[float] = []
        self._used_at = LONG_AGO

    def once_known(self, answer: Callable[[LeaseTime], None], reply: Reply, now: LeaseTime) -> None:
        """Answer a request now, or after a measurement. An offer is taken on its own figure."""
        if self._age_s(now) < (OLDEST_S if self._was_just_used(now) else RENEW_S):
            self._used_at = now
            answer(now)
        elif len(self._waiting) < MOST_WAITING:
            self._waiting.append((answer, reply))
        else:
            raise ProblemError("unavailable", "the time that a trigger takes is being measured")

    def _was_just_used(self, now: LeaseTime) -> bool:
        return now < max(self._used_at, self.server_table.since) + QUOTED_S

    def is_due(self, now: LeaseTime) -> bool:
        """A probe that nobody waits for does not compete with orders that keep a limit."""
        if self._waiting or self._ordered_at is not None or self._reaches_s:
            return True
        near = any(claim.is_near(now) for claim in self.commitments.standby.claims)
        if not near or self._age_s(now) < RENEW_S or self._was_just_used(now):
            return False
        return not self.commitments.any_begun(now)

    def tick(self, view: SiteSnapshot, now: LeaseTime) -> None:
        if self._ordered_at is not None:
            self._collect(self._ordered_at, now)
        elif self._age_s(now) < RENEW_S and not self._reaches_s:
            self._answer_waiting(now)
        elif self not in self.decisions:
            self._begin(view, now)

    def _age_s(self, now: LeaseTime) -> float:
        reach = self.ledger.state.reach
        return abs(now - self.commitments.clock.lease_time(reach.at)) if reach else np.inf

    def _answer_waiting(self, now: LeaseTime) -> None:
        waiting, self._waiting, self._used_at = self._waiting, [], now
        for answer, reply in waiting:
            try:
                answer(now)
            except ProblemError as error:
                reply(error.problem)

    def _begin(self, view: SiteSnapshot, now: LeaseTime) -> None:
        """A new order would withdraw a raise that is on its way, so those servers are left out."""
        table = self.server_table
        servers = np.flatnonzero(view.responsive & (table.rise_cap_w == 0))
        self._unanswered = servers = servers[table.acknowledged(servers)]
        self._ordered_at, self._taken_s = now, np.zeros(0)
        table.order(servers, table.cap_w[servers], table.run[servers], now)

    def _collect(self, ordered_at: LeaseTime, now: LeaseTime) -> None:
        table = self.server_table
        answered = table.acknowledged(self._unanswered)
        taken_s = table.readings["heard"][self._unanswered[answered]] - ordered_at
        self._unanswered, self._taken_s = (
            self._unanswered[~answered],
            np.append(self._taken_s, taken_s),
        )
        every_s = np.append(self._taken_s, np.full(len(self._unanswered), now - ordered_at))
        if len(self._taken_s) < WAITED_SHARE * len(every_s) and now < ordered_at + PATIENCE_S:
            return
        mean_s = float(every_s.mean()) if len(every_s) else PATIENCE_S
        self._reaches_s.append(SENSOR_S + LOST_RELAY_FACTOR * mean_s)
        self._ordered_at = None
        if self._reaches_s[0] <= TRIGGER_REACH_S or len(self._reaches_s) >= PROBES:
            self.decisions.decide(self, ReachMeasured(median(self._reaches_s)))
            self._reaches_s = []
