"""Real replicas in the simulator, asked as a client would ask them."""

import msgspec
from msgspec.structs import replace

from tests.warm import WARM_SITES
from wattlease.model.api import ListAudit, Problem
from wattlease_lab.backends.simulated.parts import PRODUCTION
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup, JobProfile, Scenario, ServerGroup, SiteLayout

SCENARIO = Scenario(
    name="requests",
    seed=1,
    duration_s=20,
    server_types=(ServerGroup("gpu", 8, idle_w=1150, min_cap_w=4650, peak_w=7400),),
    site=SiteLayout(halls=2, controllers=3, stores=3, ramp_mw_per_s=0.1, byte_scale=1e-12),
    workloads=tuple(JobProfile(name, "gpu", 6500, slowdown=0.3) for name in ("work", "rare")),
    jobs=(JobGroup("work", 4), JobGroup("rare", 1)),
)
WARM_UP_S = 12


class Simulated:
    @WARM_SITES.once
    def __init__(self, parts=PRODUCTION, warm_up_s=WARM_UP_S, **changes):
        run = Run(SimPlan(replace(SCENARIO, **changes)), parts)
        self.world, self.cluster = run.world, run.cluster
        self.world.run_for(warm_up_s)

    @property
    def leader(self):
        return self.cluster.leader()

    @property
    def follower(self):
        return next(each for each in self.cluster.controllers if each is not self.leader)

    def send(self, request, to=None, role="operator"):
        """Returns a list, to which the outcome is added when it comes."""
        outcomes, to = [], to or self.leader
        to.call(to.life, to.core.request, request, role, outcomes.append, to.clock.read(), role)
        return outcomes

    def wait(self, outcomes):
        while not outcomes:
            self.world.run_for(0.01)
        (outcome,) = outcomes
        return outcome if isinstance(outcome, Problem) else msgspec.json.decode(outcome)

    def ask(self, request, to=None, role="operator"):
        return self.wait(self.send(request, to, role))

    def audit(self):
        return [line["action"] for line in reversed(self.ask(ListAudit())["items"])]
