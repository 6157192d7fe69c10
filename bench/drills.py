"""The figures of whole drills on fresh seeds. Each run must keep every promise.

python bench/drills.py fast firm calm [--runs 5] [--at-once 1]

Allow about four cores for each 12,000-server drill that runs at once, and 32 for `campus`.
"""

from functools import partial

import shared


def add_event(table, label, event):
    table.add(f"{label}: answered in", event.answer_s, "ms")
    if event.result == "refused":
        table.add(f"{label}: on offer", event.feasible_mw, "MW", min)
        return
    table.add(f"{label}: time to target", event.time_to_target_s, "s")
    table.add(f"{label}: delivery", event.delivery, "%")
    table.add(f"{label}: throughput lost", event.work_lost, "%")
    table.add(f"{label}: ripple", event.ripple_mw, "MW")
    table.add(f"{label}: recovery", event.recovery_s, "s")
    if event.recovery_s is None:
        table.count(f"{label}: runs that ended before recovery")


def add_result(table, result):
    name, figures, usage = result.scenario, result.figures, result.usage
    table.add_findings(f"{name}, seed {result.seed}", result.findings)
    if figures:
        for event in figures.events:
            add_event(table, f"{name}, event {event.id}", event)
        table.add(f"{name}: ramp", figures.ramp_mw_per_s, "MW/s")
        table.add(f"{name}: standby loss", figures.standby_loss, "%")
    if usage:
        table.add(f"{name}: leader CPU", usage.leader_cores, "cores")
        table.add(f"{name}: leader memory", usage.leader_mb, "MB")
        table.add(f"{name}: relays' CPU", usage.relays_cores, "cores")
    table.add(f"{name}: elections", result.elections)
    table.add(f"{name}: leases that ran out", result.lapses)


def main():
    parser = shared.options(__doc__, runs=5)
    parser.add_argument("scenarios", nargs="+", help="names in scenarios/, or .toml files")
    parser.add_argument("--at-once", type=shared.positive, default=1)
    given = parser.parse_args()
    scenarios = [
        shared.scenario_named(name, seed=seed)
        for name in given.scenarios
        for seed in shared.seeds(given)
    ]
    table, drill = shared.Table(given), partial(shared.drill, out=given.out)
    for _, result in shared.side_by_side(table, drill, scenarios, given.at_once):
        add_result(table, result)
    table.finish()


if __name__ == "__main__":
    main()
