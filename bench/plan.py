"""The time and memory of `wattlease plan`, for a month of 12,000 servers and a million jobs.

python bench/plan.py [--jobs 1000000] [--workers 2 8] [--shared] [--runs 3]

The site is examples/site.toml. The history is drawn at random, and written as `sacct --parsable2`
writes it, with two steps for each job. Memory is the most that all the processes had at one time.
"""

import heapq
import subprocess
import sys
import time
from contextlib import suppress
from datetime import datetime
from itertools import count
from math import log, pi, sin
from pathlib import Path
from random import Random
from zoneinfo import ZoneInfo

import psutil
import shared

EXAMPLES = Path(__file__).parents[1] / "examples"
MOST_S, MOST_GB = 120, 2
ZONE = ZoneInfo("Europe/Oslo")
CONTRACT = f'time_zone = "{ZONE}"\n[events]\ndrop_w = "6MW"\nper_month = 40\n'
FIRST_S, MONTH_S = datetime(2026, 10, 1, tzinfo=ZONE).timestamp(), 31 * 86_400
SERVERS = {"gpu": 4800, "cpu": 7200}
SIZES = (64, 64, 16, 16, *[8] * 10, *[4] * 5, *[1] * 140)
"""How each 400 servers are divided among jobs. About 4,000 jobs then run at a time."""
TENANTS = 4
BUSY = 0.87
SPREAD = 1.2
"""Of the logarithm of a job's length."""
TEAMS = "physics", "chemistry", "climate", "genomics", "language", "vision", "finance", "fusion"


def places(sharing):
    """Sets of servers, on each of which one job follows another."""
    for kind, total in SERVERS.items():
        first = 1
        for size in SIZES * (total // sum(SIZES)):
            last = first + size - 1
            names = f"{kind}[{first:04}-{last:04}]" if size > 1 else f"{kind}{first:04}"
            yield from [(kind, names, size)] * (TENANTS if sharing and names[:4] < "cpu[" else 1)
            first += size


def runs(rng, mean_s, place):
    """The site is emptier at night."""
    at_s = FIRST_S - 10 * mean_s * rng.random() - 10 * mean_s
    while at_s < FIRST_S + MONTH_S:
        end_s = at_s + rng.lognormvariate(log(mean_s * BUSY) - SPREAD**2 / 2, SPREAD)
        if end_s > FIRST_S:
            yield at_s, end_s, place
        lull = 1 + 0.9 * sin(2 * pi * end_s / 86_400 + 1)
        at_s = end_s + rng.expovariate(1) * mean_s * (1 - BUSY) * lull


def write_history(path, jobs, seed, sharing):
    rng, every = Random(seed), list(places(sharing))
    mean_s, ids = 0.99 * MONTH_S * len(every) / jobs, count(1)
    with path.open("w") as file:
        file.write("JobID|Account|Partition|QOS|Submit|Start|End|NCPUS|NodeList|Comment\n")
        for *times_s, (kind, names, size) in heapq.merge(*(runs(rng, mean_s, x) for x in every)):
            start, end = (datetime.fromtimestamp(int(x), ZONE).isoformat()[:19] for x in times_s)
            id, team = next(ids), rng.choice(TEAMS)
            rest = f"{start}|{start}|{end}|{64 * size}|{names}|"
            comment = "wattlease:pause=never" * (rng.random() < 0.05)
            file.write(f"{id}|{team}|{kind}|normal|{rest}{comment}\n")
            file.write(f"{id}.batch|{team}|||{rest}\n{id}.extern|{team}|||{rest}\n")
    return next(ids) - 1


def measure(history, workers, out):
    files = EXAMPLES / "site.toml", history, history.with_name("contract.toml")
    command = Path(sys.executable).with_name("wattlease"), "plan", *files, "--out", out
    options = ["--workers", str(workers)] if workers else []
    began, most_bytes = time.monotonic(), 0
    run = psutil.Popen([*command, *options], stdout=sys.stderr, stderr=subprocess.DEVNULL)
    while run.poll() is None:
        with suppress(psutil.Error):
            tree = run, *run.children(recursive=True)
            most_bytes = max(most_bytes, sum(each.memory_info().rss for each in tree))
        time.sleep(0.2)
    return run.returncode, time.monotonic() - began, most_bytes / 1e9


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--jobs", type=shared.positive, default=1_000_000)
    parser.add_argument("--workers", type=shared.positive, nargs="+", default=[None])
    parser.add_argument("--shared", action="store_true", help="four small jobs to a CPU server")
    given = parser.parse_args()
    table, history = shared.Table(given), given.out / "sacct.txt"
    given.out.mkdir(parents=True, exist_ok=True)
    history.with_name("contract.toml").write_text(CONTRACT)
    for seed in shared.seeds(given):
        table.add("jobs", write_history(history, given.jobs, seed, given.shared), worst=min)
        for workers in given.workers:
            code, took_s, most_gb = measure(history, workers, given.out / "plan")
            label = f"{workers or 'default'} workers"
            table.add(f"{label}: time", took_s, "s")
            table.add(f"{label}: memory", most_gb, "GB")
            table.require(code == 0, f"{label}, seed {seed}: it exited with {code}")
            within = took_s < MOST_S and most_gb < MOST_GB
            table.require(within, f"{label}, seed {seed}: over {MOST_S} s or {MOST_GB} GB")
    table.finish()


if __name__ == "__main__":
    main()
