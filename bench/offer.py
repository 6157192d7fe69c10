"""Firm MW at 1, 2 and 10 s beside the simpler policies, and the 1 s offer with slower pauses.

python bench/offer.py [--runs 1] [--at-once 2]

Ours is the `firm` drill: the whole offer is taken and must be kept, with the hottest 5% cut off
and the leader and a relay killed. The policies are our own reimplementations (bench/policies.py).
They lose the same 5% and nothing else, and theirs is what hindsight shows, not a promise.
"""

from functools import partial

import policies
import shared
from msgspec.structs import replace

DEADLINES_S = 1, 2, 10
USUAL_PAUSE_S = 0.2
CASES = [*((deadline_s, USUAL_PAUSE_S) for deadline_s in DEADLINES_S), (1, 0.5), (1, 1.0)]


def firm_scenario(seed, deadline_s, pause_s):
    base = shared.scenario_named("firm", name=f"firm-{deadline_s}-{pause_s}", seed=seed)
    event = replace(base.events[0], deadline_s=deadline_s)
    end_s = event.at_s + deadline_s + event.hold_s + 2
    faults = [replace(f, for_s=None) if f.target == "agent" else f for f in base.faults]
    physics = replace(base.physics, pause_settle_s=pause_s)
    return replace(base, events=(event,), faults=tuple(faults), physics=physics, duration_s=end_s)


def measure(scenario, out):
    rivals = {
        **policies.POLICIES,
        "checkpoint, then freeze by priority": policies.save_then_pause(
            scenario.events[0].deadline_s
        ),
    }
    result = shared.drill(scenario, out)
    return result, {name: policies.reach_mw(scenario, each) for name, each in rivals.items()}


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--at-once", type=shared.positive, default=2)
    given = parser.parse_args()
    scenarios = [firm_scenario(seed, *case) for case in CASES for seed in shared.seeds(given)]
    table = shared.Table(given)
    results = shared.side_by_side(table, partial(measure, out=given.out), scenarios, given.at_once)
    for scenario, (result, reached_mw) in results:
        deadline_s, pause_s = scenario.events[0].deadline_s, scenario.physics.pause_settle_s
        label = f"within {deadline_s} s, a pause takes {pause_s} s"
        table.add_findings(f"{label}, seed {scenario.seed}", result.findings)
        if result.figures and result.figures.events:
            table.add(f"{label}: our offer", result.figures.events[0].feasible_mw, "MW", min)
        for name, megawatts in reached_mw.items():
            table.add(f"{label}: {name} (reimplemented)", megawatts, "MW", min)
    table.finish()


if __name__ == "__main__":
    main()
