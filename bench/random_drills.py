"""Run many random drills side by side, and count the events accepted, refused and missed.

python bench/random_drills.py --drills 100 --at-once 12 --out out/random
"""

import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from wattlease_lab.backends.local.run import FIGURES_FILE, Result


def run_one(seed: int, out: Path, options: list[str]) -> Counter[str]:
    folder = out / str(seed)
    drill = ["drill", "--random", str(seed), "--out", str(folder), *options]
    ended = subprocess.run(
        [Path(sys.executable).with_name("wattlease"), *drill], capture_output=True, text=True
    )
    if not (folder / FIGURES_FILE).exists():
        print(f"seed {seed}: did not finish: {ended.stderr.strip()}", flush=True)
        return Counter({"drills": 1, "drills failed": 1})
    result = msgspec.json.decode((folder / FIGURES_FILE).read_bytes(), type=Result)
    first_of_each = {finding.rule: finding.message for finding in reversed(result.findings)}
    problems = "".join(f"\n    {rule}: {message}" for rule, message in first_of_each.items())
    print(f"seed {seed}: {'passed' if result.passed else 'FAILED'}{problems}", flush=True)
    return tally(result)


def tally(result: Result) -> Counter[str]:
    events = result.figures.events if result.figures else []
    counts = Counter({"drills": 1, "drills failed": int(not result.passed)})
    counts.update(f"events {event.result}" for event in events)
    counts["offers taken"] = sum(
        event.id.endswith("-offer") and event.result == "accepted" for event in events
    )
    counts["events missed"] = sum(
        any(
            finding.rule in ("deadline", "delivery") and finding.message.startswith(f"{event.id}:")
            for finding in result.findings
        )
        for event in events
    )
    counts.update(f"drills with a finding of {rule}" for rule in {f.rule for f in result.findings})
    return counts


def main(
    out: Path = Path("out/random"),
    drills: int = 100,
    first_seed: int = 1,
    at_once: Annotated[int, typer.Option(help="Allow each drill about two cores.")] = 4,
    agents_per_process: int | None = None,
) -> None:
    options = [f"--agents-per-process={agents_per_process}"] if agents_per_process else []
    totals: Counter[str] = Counter()
    with ThreadPoolExecutor(at_once) as pool:
        seeds = range(first_seed, first_seed + drills)
        for counts in pool.map(lambda seed: run_one(seed, out, options), seeds):
            totals.update(counts)
    for name, count in sorted(totals.items()):
        print(f"{count:6}  {name}")
    raise typer.Exit(1 if totals["drills failed"] else 0)


if __name__ == "__main__":
    typer.run(main)
