"""A hard bound on the sum of caps, against feedback with and without backstop caps.

python bench/hard_bound.py [--fleet calm] [--scale 0.1] [--policies today sum] [--runs 1]

One simulated site is forked for each policy. Each is forked again 20 s into the window: to go on
as it was, or with every job suddenly wanting 10% more, or its server's peak. One line a run.
"""

import json
import os
import sys
import traceback

import fleets
import numpy as np
import shared
from msgspec.structs import replace

from wattlease.control.inventory import Inventory
from wattlease.control.policy import Policy
from wattlease.drill.checks.windows import exchanges
from wattlease.drill.record import merge
from wattlease.model.site import TARGET_SLACK
from wattlease.sim.plan import Plan
from wattlease.sim.run import Run

POLICIES = {
    "today": Policy(),
    "feedback": Policy(backstop=100),
    "snug": Policy(backstop=1.02),
    "tight": Policy(backstop=1),
    "sum": Policy(1, sum_share=1, swing_price=2),
    "sum-plain": Policy(1, sum_share=1),
    "sum+3%": Policy(1, sum_share=1 + TARGET_SLACK),
}
SURGE_AT_S, SURGE_FOR_S = 20, 25


def forked(work, *arguments):
    if pid := os.fork():
        os.waitpid(pid, 0)
        return
    try:
        work(*arguments)
    except Exception:
        traceback.print_exc()
    sys.stdout.flush()
    os._exit(0)


def watch(run, until_s, most_w):
    while run.world.t_s < until_s - 1e-6:
        run.world.run_for(min(0.25, until_s - run.world.t_s))
        most_w.append(run.cluster.plant.physics.most_w())


def finish(run, row, due_s, factor, most_w):
    surge_s = run.world.t_s
    run.cluster.plant.physics.surge(factor)
    end_s = surge_s + SURGE_FOR_S if factor > 1 else due_s + run._scenario.events[0].hold_s
    watch(run, end_s, most_w)
    answer = next(iter(exchanges(merge(run.cluster.history)))).answer
    row |= {"surge": factor, "result": answer.result}
    if answer.target_mw:
        seen = [s for s in run.cluster.samples if s.t_s >= (surge_s if factor > 1 else due_s)]
        power_mw = np.array([sample.site_w for sample in seen]) / 1e6
        over = power_mw > answer.target_mw * (1 + TARGET_SLACK)
        row |= {
            "work_lost": 1 - sum(s.work_rate for s in seen) / sum(s.work_full for s in seen),
            "delivery": (answer.baseline_mw - power_mw.mean())
            / (answer.baseline_mw - answer.target_mw),
            "excess": power_mw.max() / answer.target_mw - 1,
            "over_s": over.mean() * (end_s - seen[0].t_s),
            "caps_over": np.median(most_w) / 1e6 / answer.target_mw - 1,
            "caps_over_worst": max(most_w) / 1e6 / answer.target_mw - 1,
        }
    print(json.dumps(row))


def follow(run, row, surges):
    Inventory.policy = POLICIES[row["policy"]]
    event, most_w = run._scenario.events[0], []
    due_s = event.at_s + event.deadline_s
    run.world.run_for(due_s - run.world.t_s)
    watch(run, due_s + SURGE_AT_S, most_w)
    for factor in surges:
        forked(finish, run, row, due_s, factor, most_w)


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--fleet", default="calm", help=f"a scenario, or one of {fleets.KINDS}")
    parser.add_argument("--scale", type=float, default=0.1, help="of a scenario")
    parser.add_argument("--policies", nargs="+", choices=POLICIES, default=list(POLICIES))
    parser.add_argument("--surges", nargs="+", type=float, default=[1, 1.1, 2])
    parser.add_argument("--vary", type=float, default=0, help="each server's draw, as a share")
    given = parser.parse_args()
    for seed in shared.seeds(given):
        if given.fleet in fleets.KINDS:
            scenario = fleets.draw(given.fleet, seed)
        else:
            scenario = shared.scaled(shared.scenario_named(given.fleet, seed=seed), given.scale)
        run = Run(Plan(replace(scenario, events=(replace(scenario.events[0], hold_s=60),))))
        unlike = np.random.default_rng(seed).uniform(-given.vary, given.vary, scenario.servers)
        run.cluster.plant.physics.surge(1 + unlike)
        run._warm_up()
        run._schedule()
        run.world.run_for(scenario.events[0].at_s - 0.5)
        for policy in given.policies:
            row = {"fleet": given.fleet, "servers": scenario.servers, "seed": seed}
            forked(follow, run, row | {"vary": given.vary, "policy": policy}, given.surges)


if __name__ == "__main__":
    main()
