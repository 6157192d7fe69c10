"""A controller whose plans are made as if in another process: from a copy, and late."""

import pickle
from typing import cast

from wattlease.control.leader import Leader
from wattlease.control.plan.round import plan
from wattlease.control.power.governor import PlanRequest
from wattlease.control.replica import Replica
from wattlease.model.timing import LeaseTime
from wattlease_lab.backends.simulated.controllers import ControllerProcess

USUAL_S, SLOW_S = (0.001, 0.05), (0.05, 0.3)
"""How long a plan takes. The usual times cover sites of up to 150,000 servers."""
SLOW_SHARE = 0.02


class LatePlanner(Replica):
    def make_plan(self, leader: Leader, request: PlanRequest, now: LeaseTime) -> None:
        process, sent = cast(ControllerProcess, self._host), pickle.dumps(request.given)

        def answer() -> None:
            made = pickle.dumps(plan(pickle.loads(sent)))
            self.planned(leader.term, request.number, pickle.loads(made), process.clock.read())

        slow = process.rng.random() < SLOW_SHARE
        process.later(process.rng.uniform(*(SLOW_S if slow else USUAL_S)), answer)
