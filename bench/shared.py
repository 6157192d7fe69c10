"""What the whole-system benchmarks share: their options, scenarios, drills and table of figures."""

import argparse
import asyncio
import json
import multiprocessing
import os
import secrets
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.run import run_drill
from wattlease_lab.driver.pipe import ClusterError
from wattlease_lab.scenario.schema import check, load
from wattlease_lab.scenario.support import require_supported

SCENARIOS = Path(__file__).parents[1] / "scenarios"

# As in the `wattlease` command's simulator: idle threads would spin in every child.
os.environ["OPENBLAS_NUM_THREADS"] = "1"


def positive(text):
    if int(text) < 1:
        raise argparse.ArgumentTypeError("must be 1 or more")
    return int(text)


def options(description, runs=1):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--runs", type=positive, default=runs, help="each on a seed of its own")
    parser.add_argument(
        "--seed", type=int, default=secrets.randbelow(10**6), help="the first; fresh by default"
    )
    parser.add_argument("--out", type=Path, default=Path("out/bench"), help="for records and logs")
    parser.add_argument("--json", action="store_true", help="print the figures as JSON")
    return parser


def seeds(given):
    return range(given.seed, given.seed + given.runs)


def note(text):
    print(text, file=sys.stderr, flush=True)


def scenario_named(name, /, **changes):
    """One of `scenarios/`, or any scenario file."""
    path = Path(name) if name.endswith(".toml") else SCENARIOS / f"{name}.toml"
    scenario = replace(load(path), **changes)
    check(scenario)
    require_supported(scenario)
    return scenario


def scaled(scenario, factor):
    """The same mix on a site of another size. Gangs shrink only where too few of them are left."""

    def jobs(group):
        count = max(1, int(group.count * factor))
        nodes = min(group.nodes, max(1, int(group.count * group.nodes * factor / count)))
        gigabytes = group.checkpoint_gb * nodes / group.nodes
        return replace(group, count=count, nodes=nodes, checkpoint_gb=gigabytes)

    site = scenario.site
    return replace(
        scenario,
        server_types=tuple(
            replace(t, count=round(t.count * factor)) for t in scenario.server_types
        ),
        jobs=tuple(map(jobs, scenario.jobs)),
        events=tuple(replace(event, drop_mw=event.drop_mw * factor) for event in scenario.events),
        site=replace(
            site,
            ramp_mw_per_s=site.ramp_mw_per_s * factor,
            storage_gb_per_s=site.storage_gb_per_s * factor,
        ),
    )


def folder_of(scenario, out):
    return out / f"{scenario.name}-{scenario.seed}"


def drill(scenario, out, watcher=None):
    result = asyncio.run(run_drill(scenario, folder_of(scenario, out), Options(), watcher))
    note(f"{scenario.name}, seed {scenario.seed}: {'passed' if result.passed else 'FAILED'}")
    return result


def side_by_side(table, work, scenarios, at_once):
    """Yields each scenario with what `work` made of it, in a process with a fresh heap.

    One whose cluster fails is a problem in the table, and the other runs' figures are kept.
    """
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(at_once, context, max_tasks_per_child=1) as pool:
        for scenario, run in [(each, pool.submit(work, each)) for each in scenarios]:
            try:
                yield scenario, run.result()
            except ClusterError as error:
                table.problems.append(f"{scenario.name}, seed {scenario.seed}: {error}")


class Table:
    """Figures, each with one value a run, and whatever went wrong while they were measured."""

    def __init__(self, given):
        self._given, self._rows, self.problems = given, {}, []

    def add(self, name, value, unit="", worst=max):
        """`worst` is `min` where more is better. A value of None was not measured."""
        values = self._rows.setdefault(name, (unit, worst, []))[2]
        if value is not None:
            values.append(float(value) * {"%": 100, "ms": 1000}.get(unit, 1))

    def count(self, name):
        """One more run of which this is true."""
        self._rows.setdefault(name, ("", max, [0.0]))[2][0] += 1

    def require(self, holds, problem):
        if not holds:
            self.problems.append(problem)

    def add_findings(self, label, findings):
        first_of_each = {finding.rule: finding.message for finding in reversed(findings)}
        self.problems += [f"{label}: {rule}: {text}" for rule, text in first_of_each.items()]

    def summary(self):
        return {
            name: {
                "unit": unit,
                "median": statistics.median(values),
                "worst": worst(values),
                "values": values,
            }
            for name, (unit, worst, values) in self._rows.items()
            if values
        }

    def finish(self):
        """Print the figures, and exit with 1 if any check failed."""
        given, figures = self._given, self.summary()
        if given.json:
            whole = {"seeds": list(seeds(given)), "problems": self.problems, "figures": figures}
            print(json.dumps(whole, indent=1))
        else:
            print(f"first seed {given.seed}, runs {given.runs}, cores {os.cpu_count()}")
            print(*(f"FAILED {problem}\n" for problem in self.problems), sep="", end="")
            for name, row in figures.items():
                print(f"{name}: {_spell(**row)}")
        sys.exit(1 if self.problems else 0)


def _spell(unit, median, worst, values):
    def amount(value):
        digits = f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.4g}"
        return f"{digits}{'' if unit in ('', '%') else ' '}{unit}"

    if len(values) == 1:
        return amount(median)
    return f"median {amount(median)}, worst {amount(worst)} of {len(values)}"
