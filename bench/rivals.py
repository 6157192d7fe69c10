"""Unmodified jobs: ours beside capping and freezing, on the same seeds.

python bench/rivals.py [rated thin ...] [--runs 5] [--at-once 1] [--rivals-only]

Where a scenario takes the whole offer, this gives the megawatts that each can hold. Otherwise it
gives the throughput that each loses. Ours is a drill, and is promised beforehand. The rivals are
our own reimplementations (bench/policies.py): they lose the same servers and need no controller,
and theirs is what hindsight shows. Their ramp leaves out the return from the event.
"""

from functools import partial

import policies
import shared

NAMES = "rated", "thin", "real", "queued", "real-calm"


def rival(scenario, policy):
    """Its figure, how many jobs it times out, and its ramp. None if it cannot keep the event."""
    if scenario.events[0].take_offer:
        found = 1.0, policies.reach_mw(scenario, policy)
    else:
        found = policies.shallowest(scenario, policy)
    return found and (found[1], *policies.harm(scenario, policy, found[0]))


def ours(result, takes_offer):
    events = result.figures.events if result.figures else []
    if not events or events[-1].result != "accepted":
        return None
    figure = events[0].feasible_mw if takes_offer else events[0].work_lost
    return figure, result.figures.stops.get("timeout", 0), result.figures.ramp_mw_per_s


def measure(scenario, out, rivals_only):
    rivals = policies.POLICIES.items()
    figures = {f"{name} (reimplemented)": rival(scenario, each) for name, each in rivals}
    if rivals_only:
        return [], figures
    result = shared.drill(scenario, out)
    return result.findings, {"ours": ours(result, scenario.events[0].take_offer)} | figures


def add(table, scenario, name, figures):
    label = f"{scenario.name}: {name}"
    if figures is None:
        table.count(f"{label}, runs in which it fell short")
        return
    if scenario.events[0].take_offer:
        table.add(f"{label}, held", figures[0], "MW", min)
    else:
        table.add(f"{label}, throughput lost", figures[0], "%")
    table.add(f"{label}, jobs timed out", figures[1])
    table.add(f"{label}, ramp", figures[2], "MW/s")


def main():
    parser = shared.options(__doc__, runs=5)
    parser.add_argument("scenarios", nargs="*", default=NAMES, help="names, or .toml files")
    parser.add_argument("--at-once", type=shared.positive, default=1)
    parser.add_argument("--rivals-only", action="store_true", help="run no drill of ours")
    given = parser.parse_args()
    scenarios = [
        shared.scenario_named(name, seed=seed)
        for name in given.scenarios
        for seed in shared.seeds(given)
    ]
    table = shared.Table(given)
    work = partial(measure, out=given.out, rivals_only=given.rivals_only)
    for scenario, (findings, figures) in shared.side_by_side(table, work, scenarios, given.at_once):
        table.add_findings(f"{scenario.name}, seed {scenario.seed}", findings)
        for name, each in figures.items():
            add(table, scenario, name, each)
    table.finish()


if __name__ == "__main__":
    main()
