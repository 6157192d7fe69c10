"""What five limits in a row truly cost each job, on a simulated site of 150 servers.

python bench/fairness.py [--seed N] [--gap-s SECONDS]
"""

import argparse
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np

from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import Scenario, ScenarioEvent

EVENTS, LIMIT_MW, DEADLINE_S, HOLD_S = 5, 0.3, 10, 15
LAST_RECOVERY_S = 20


def five_limits(seed, gap_s):
    site = msgspec.toml.decode(Path(__file__).with_suffix(".toml").read_text(), type=Scenario)
    every_s = DEADLINE_S + HOLD_S + gap_s
    events = tuple(
        ScenarioEvent(f"limit-{n}", 1 + n * every_s, DEADLINE_S, HOLD_S, limit_mw=LIMIT_MW)
        for n in range(EVENTS)
    )
    duration_s = EVENTS * every_s + LAST_RECOVERY_S
    return msgspec.structs.replace(site, seed=seed, events=events, duration_s=duration_s)


class TimedRun(Run):
    """Reads each job's progress from the plant, which the leader cannot see."""

    def _schedule(self):
        self._first_s = self._progress_s()
        super()._schedule()

    def _progress_s(self):
        instances = self.cluster.plant._instances
        rows = instances._by_row.items()
        return {each.launch.job_id: float(instances.progress_s[row]) for row, each in rows}

    def lost_s(self):
        progress_s = self._progress_s().items()
        return {job: self.world.t_s - (done_s - self._first_s[job]) for job, done_s in progress_s}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--gap-s", type=float, default=25, help="from one end to the next request")
    options = parser.parse_args()
    run = TimedRun(SimPlan(five_limits(options.seed, options.gap_s)))
    outcome = run.play()
    jobs, lost_s = run.cluster.leader().core.leader.ledger.job_named, run.lost_s()
    by_workload = defaultdict(list)
    for name, its_s in lost_s.items():
        by_workload[jobs[name].spec.workload].append(its_s)
    for workload, each_s in by_workload.items():
        least_s, mean_s, most_s = min(each_s), np.mean(each_s), max(each_s)
        print(f"{workload}: least {least_s:.1f} s, mean {mean_s:.1f} s, most {most_s:.1f} s")
    total_s = sum(its_s * jobs[name].spec.servers for name, its_s in lost_s.items())
    print(f"{total_s:.0f} server-seconds in all; {outcome.verdicts}; broken: {outcome.violations}")


if __name__ == "__main__":
    main()
