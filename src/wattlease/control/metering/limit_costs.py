"""Logs what standing limits cost jobs. They have no trace, which is what does that for an event."""

import numpy as np

from wattlease.control.arrays import NEVER, Floats
from wattlease.control.decisions import Decisions
from wattlease.control.metering.costs import Costs
from wattlease.control.metering.throughput import JobProgress
from wattlease.control.power.commitments import Commitments
from wattlease.control.servers.allocations import Allocations
from wattlease.ledger.teams import TimeLost
from wattlease.model.timing import LeaseTime

LOG_S = 300.0
"""A limit may stand for months, and an entry has a row for each slowed job. A failover loses what
is not yet logged, from all jobs alike."""


class LimitCosts:
    def __init__(
        self, allocations: Allocations, commitments: Commitments, decisions: Decisions
    ) -> None:
        self._commitments, self._decisions = commitments, decisions
        self._allocations = allocations
        self._costs, self.log_at = Costs(), NEVER

    def charge(self, progress: JobProgress, unpaid_s: Floats, now: LeaseTime) -> None:
        """`unpaid_s` is what each job has lost since the last call, and no event has paid for."""
        if scopes := {limit.scope for limit in self._commitments.moving.limits}:
            lost_s = unpaid_s * np.any(
                [progress.within(x, self._allocations) for x in scopes], axis=0
            )
            self._costs.add(progress.numbers, lost_s * (progress.values > 0))
            self.log_at = min(self.log_at, now + LOG_S)
        if now >= self.log_at:
            if taken_s := self._costs.take():
                self._decisions.append(TimeLost(taken_s))
            self.log_at = NEVER if self._costs.all_taken else now
