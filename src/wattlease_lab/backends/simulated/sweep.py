"""Many seeds, on several cores."""

from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from msgspec import Struct

from wattlease_lab.backends.simulated.cells.run import CellRun
from wattlease_lab.backends.simulated.extra_reads import play_twice
from wattlease_lab.backends.simulated.fleet.plan import FleetPlan
from wattlease_lab.backends.simulated.fleet.run import FleetRun
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Outcome, Run

Draw = Callable[[int], SimPlan | FleetPlan]
"""Gives the plan of a seed."""


class Totals(Struct):
    runs: int = 0
    within_budget: int = 0
    simulated_s: float = 0.0
    accepted: int = 0
    refused: int = 0
    checkpoints: int = 0
    moved_or_parked: int = 0
    failed_seeds: list[int] = []
    kept_windows: int = 0
    """Truly kept, inside the fault budget."""
    unknown_windows: int = 0
    """Those of them whose verdict was `unknown`."""
    excused: dict[str, int] = {}
    """How many runs had something excused, by the rule and its excuse."""

    def add(self, outcome: Outcome) -> None:
        self.runs += 1
        self.within_budget += outcome.standard != "wild"
        self.simulated_s += outcome.simulated_s
        for kind in sorted({f"{miss.rule}: {miss.excuse}" for miss in outcome.misses}):
            self.excused[kind] = self.excused.get(kind, 0) + 1
        if outcome.standard == "budget":
            self.kept_windows += len(outcome.verdicts)
            self.unknown_windows += outcome.verdicts.count("unknown")
        if outcome.violations:
            self.failed_seeds.append(outcome.seed)
        if figures := outcome.figures:
            self.accepted += sum(event.result == "accepted" for event in figures.events)
            self.refused += sum(event.result == "refused" for event in figures.events)
            self.checkpoints += figures.checkpoints
            self.moved_or_parked += figures.stops.get("moved", 0) + figures.stops.get("parked", 0)


def _play(draw: Draw, extra_reads: bool, seed: int) -> Outcome:
    if isinstance(plan := draw(seed), FleetPlan):
        return FleetRun(plan).play()
    if plan.cells:
        return CellRun(plan).play()
    return play_twice(plan) if extra_reads else Run(plan).play()


def sweep(draw: Draw, seeds: range, jobs: int, extra_reads: bool = False) -> Iterator[Outcome]:
    """In the order of the seeds."""
    pool = ProcessPoolExecutor(jobs)
    try:
        yield from pool.map(partial(_play, draw, extra_reads), seeds)
    finally:
        pool.shutdown(cancel_futures=True)
