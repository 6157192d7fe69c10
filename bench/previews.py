"""Sets a preview's loss for each team beside the truth, on a scenario's site with no fault.

    python bench/previews.py scenarios/rated.toml 1,1 10,1 10,0.3

Each case is a deadline in seconds, and the share of the offer that is taken. Each group of the
scenario's jobs is a team. Every case starts from the same warm site, in a process of its own.
"""

import os
import sys
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).parents[1]))

from tests.control.live import LiveSite
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import load

HOLD_S = 45


class ScenarioSite(LiveSite):
    def __init__(self, path):
        run = Run(SimPlan(replace(load(path), events=(), faults=())))
        self.world, self.cluster = run.world, run.cluster
        self._clients = Clients(self.cluster, lambda _: None)
        self.settle(at_least_s=25)
        self.cluster.begin()
        self.wait(15)
        for controller in self.cluster.controllers:
            for job in controller.core.ledger.state.jobs.values():
                job.team = f"{job.spec.workload} x{job.spec.servers} w{job.spec.weight:g}"


def main(scenario, *cases):
    live = ScenarioSite(Path(scenario))
    for case in cases:
        if os.fork() == 0:
            deadline_s, share = map(float, case.split(","))
            said, true = live.foreseen_and_true_losses(deadline_s, HOLD_S, 0.999 * share)
            errors = Counter({team: abs(said.get(team, 0) - true[team]) for team in true})
            print(f"{share:.0%} of the offer within {deadline_s:g} s")
            for team, error in errors.most_common():
                both = f"said {said.get(team, 0):6.1%}, true {true[team]:6.1%}"
                print(f"  {team:24} {both}, {error:.3f} apart")
            sys.stdout.flush()
            os._exit(0)
        os.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
