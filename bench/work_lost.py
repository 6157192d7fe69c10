"""Throughput lost: ours, the static bound, and our own reimplementations of three simpler policies.

python bench/work_lost.py [calm mixed precious misdeclared] [--runs 5] [--at-once 4]

`calm` is a drill with real processes. The others are fleets drawn at random (bench/fleets.py), on
which ours runs in the simulator. Since their bounds differ, they are given as multiples of it.
"""

from functools import partial

import fleets
import policies
import shared

from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run

KINDS = "calm", *fleets.KINDS
LEFT_ON = "bound with empty servers left on"


def measure(scenario, out):
    if scenario.name == "calm":
        result = shared.drill(scenario, out)
        figures, findings = result.figures, result.findings
    else:
        outcome = Run(SimPlan(scenario)).play()
        figures, findings = outcome.figures, outcome.violations
    ours = figures.events[0] if figures and figures.events else None
    found = {name: policies.shallowest(scenario, each) for name, each in policies.POLICIES.items()}
    lost = {
        "bound": policies.bound(scenario),
        LEFT_ON: policies.bound(scenario, switching_off=False),
        "ours": ours and ours.work_lost,
        **{name: each and each[1] for name, each in found.items()},
    }
    shares = ", ".join(f"{name} {share:.3%}" for name, share in lost.items() if share is not None)
    shared.note(f"{scenario.name}, seed {scenario.seed}: {shares}")
    return findings, ours and ours.delivery, lost


def add(table, name, delivery, lost):
    for policy, share in lost.items():
        label = f"{name}: {policy}" + (" (reimplemented)" if policy in policies.POLICIES else "")
        if share is None:
            table.count(f"{label}, runs in which it fell short")
        elif name == "calm" or policy == "bound":
            table.add(label, share, "%")
        else:
            table.add(f"{label}, over the bound", share / lost["bound"], "times")
    if lost["ours"] is not None:
        table.require(lost["ours"] >= lost["bound"], f"{name}: ours is under the bound")
        table.add(f"{name}: ours over the {LEFT_ON}", lost["ours"] / lost[LEFT_ON], "times")
    table.add(f"{name}: our delivery", delivery, "%")


def main():
    parser = shared.options(__doc__, runs=5)
    parser.add_argument("fleets", nargs="*", default=KINDS, help=", ".join(KINDS))
    parser.add_argument("--at-once", type=shared.positive, default=4)
    given = parser.parse_args()
    if unknown := set(given.fleets) - set(KINDS):
        parser.error(f"no such fleet: {', '.join(unknown)}")
    scenarios = [
        shared.scenario_named(name, seed=seed) if name == "calm" else fleets.draw(name, seed)
        for name in given.fleets
        for seed in shared.seeds(given)
    ]
    table = shared.Table(given)
    results = shared.side_by_side(table, partial(measure, out=given.out), scenarios, given.at_once)
    for scenario, (findings, *figures) in results:
        table.add_findings(f"{scenario.name}, seed {scenario.seed}", findings)
        add(table, scenario.name, *figures)
    table.finish()


if __name__ == "__main__":
    main()
