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
from wattlease.control.power.answer_pace import SlowAnswers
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
FIRST_RENEW_S = 10.0
"""For offers, a figure is first renewed this long into a term, and then ever less often: one that
was measured while the site came up should not stand for long."""
PROBES = 3
"""A first probe that is slower than assumed may be a hiccup, so the median of so many counts."""
REST_S = 1.5
"""Between probes that nobody waits for, so that slow relays catch up with renewals."""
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
        self._used_at = self._rested_at = LONG_AGO
        self._is_outdated = False

    def answers_per_s(self, slow: SlowAnswers) -> float:
        """By the last probe, unless an event has had `slow` answers since."""
        count = len(self.server_table.cap_w)
        reach, clock = self.ledger.state.reach, self.commitments.clock
        if reach is None or clock.lease_time(reach.at) < slow.at:
            # However slow pushes are, each server hears of its order when it next renews its lease.
            return max(slow.per_s, count / (2 * PATIENCE_S))
        mean_s = max((reach.reach_s - SENSOR_S) / LOST_RELAY_FACTOR, 1e-3)
        return count / (2 * mean_s)  # The last answer takes twice the mean time.

    def renew_for_offers(self, doubted_at: LeaseTime, in_use: bool, now: LeaseTime) -> None:
        """A large site's offers rest on the figure too, and cannot wait for a measurement.

        It is renewed soon after a term begins, or after an event's answers were slow, which is
        `doubted_at`. A probe waits while the relays are `in_use`: raises are going out, or an
        offer has been quoted and may be taken at any moment. It does not wait for ever.
        """
        trusted_s = now - max(self.server_table.since, doubted_at)
        if in_use and min(self._age_s(now), trusted_s) < OLDEST_S:
            self._rested_at = max(self._rested_at, now + SENSOR_S)
        # Beside a reserve the figure keeps its own slower turns, unless it has been shown wrong.
        settled = self.commitments.standby.claims and self._age_s(now) < now - doubted_at
        at_rest = not (self.commitments.any_begun(now) or settled)
        if at_rest and trusted_s > FIRST_RENEW_S and not self._was_just_used(now):
            measuring = self._ordered_at is not None or self in self.decisions
            self._is_outdated = not measuring and self._age_s(now) > min(trusted_s / 2, RENEW_S)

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
        if self._waiting or self._ordered_at is not None or self._reaches_s or self._is_outdated:
            return True
        near = any(claim.is_near(now) for claim in self.commitments.standby.claims)
        if not near or self._age_s(now) < RENEW_S or self._was_just_used(now):
            return False
        return not self.commitments.any_begun(now)

    def tick(self, view: SiteSnapshot, now: LeaseTime) -> None:
        if self._ordered_at is not None:
            self._collect(self._ordered_at, now)
        elif self._age_s(now) < RENEW_S and not (self._reaches_s or self._is_outdated):
            self._answer_waiting(now)
        elif self.commitments.any_begun(now) and not self._waiting:
            self._reaches_s, self._is_outdated = [], False  # A limit's orders need the relays.
        elif self not in self.decisions and (self._waiting or now >= self._rested_at):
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
        self._ordered_at, self._taken_s, self._is_outdated = now, np.zeros(0), False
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
        self._ordered_at, self._rested_at = None, now + REST_S
        if self._reaches_s[0] <= TRIGGER_REACH_S or len(self._reaches_s) >= PROBES:
            self.decisions.decide(self, ReachMeasured(median(self._reaches_s)))
            self._reaches_s = []
