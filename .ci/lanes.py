"""Installs, lints and runs every test. With a lane or tests named, it runs only those."""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pool
import results
from pool import OUT, Task

CORES = {"virtual": 0, "realtime": 2, "cluster": 2}
"""That each batch of a lane owns."""
LOAD = {"virtual": 1, "realtime": 0.4, "cluster": 0.4}
"""How many are kept free of simulations for it. A batch in real time uses 0.6 on average, but in
bursts, and simulations give way to those. journal/quick-checks.md has the measurements."""
OTHER_LANES = ("lint", "make-test", "lowest")
MAKE_TEST_WORKERS = 3
"""It has one core more, since it runs simulations beside tests in real time."""
PACKAGES = ("lammps", "openmpi-bin", "slurm-wlm", "munge", "chromium", "prometheus", "mosquitto")
REAL_KUBERNETES = (
    "tests/adapters/kubernetes/test_control_plane.py",
    "tests/adapters/kubernetes/test_both_schedulers.py",
)

SHORTEST_BATCH_S, LONGEST_BATCH_S = 30, 240
"""Starting pytest takes about 2 s, and cores stand idle for up to one batch at the end."""
UNKNOWN_FULL_S, UNKNOWN_QUICK_S = 40, 8
OPEN_ENDED_S = 300
FIRST = float("inf")


@dataclass
class Environment:
    """Each is a folder of its own, so that no install changes what a running test imports."""

    folder: str
    installs: tuple[Task, ...] = ()


def expected_s(test):
    if test["own_timeout"]:
        # It may search, for much longer than it did last time. It starts first, and alone.
        return max(OPEN_ENDED_S, test["recorded_s"] or 0)
    if test["recorded_s"] is not None:
        return test["recorded_s"]
    return UNKNOWN_FULL_S if test["full"] else UNKNOWN_QUICK_S


def batches(tests, side_by_side):
    """Neighbours stay together, since they share imports, fixtures and warmed-up sites.

    Batches shrink as the work runs out, so that few are started and yet all cores end together.
    """
    left_s = sum(map(expected_s, tests))
    batch, batch_s = [], 0
    for test in tests:
        most_s = min(max(left_s / (2 * side_by_side), SHORTEST_BATCH_S), LONGEST_BATCH_S)
        if batch and batch_s + expected_s(test) > most_s:
            yield batch
            batch, batch_s, left_s = [], 0, left_s - batch_s
        batch.append(test)
        batch_s += expected_s(test)
    if batch:
        yield batch


class Plan:
    def __init__(self, options, scratch):
        self.options, self.scratch = options, scratch
        self.whole = not options.lane and not options.tests
        self.tests = []
        self.numbers = iter(range(1, sys.maxsize))

    def wants(self, lane):
        return lane in self.options.lane or self.whole

    def first_tasks(self):
        self.quick = self.install("test", ".venv", "installed-test")
        self.all = self.quick
        if not self.options.installed:
            self.all = self.install("all", ".venv/all", "installed-all")
            apt = ["apt-get", "install", "-y", "-qq", "--no-install-recommends", *PACKAGES]
            self.all.installs += (Task("install/debian", apt, FIRST, isolated=False),)
        kubernetes = ["make", ".venv/kubernetes/installed"]
        self.kubernetes = Task("install/kubernetes", kubernetes, FIRST, isolated=False)
        yield self.kubernetes
        yield from {*self.quick.installs, *self.all.installs}
        yield self.collect("newest", self.quick, self.newest_tasks)
        if self.wants("lint"):
            yield Task("lint/all", ["make", "-k", "lint", "VENV=.venv/lint"], FIRST, isolated=False)
        if self.wants("lowest"):
            install = Task(
                "install/lowest", ["make", ".venv/lowest/installed"], FIRST, isolated=False
            )
            lowest = Environment(".venv/lowest", (install,))
            yield install
            yield self.collect("lowest", lowest, partial(self.lowest_tasks, lowest))

    def install(self, name, folder, stamp):
        if self.options.installed:
            return Environment(folder)
        command = ["make", f"VENV={folder}", f"{folder}/{stamp}"]
        return Environment(folder, (Task(f"install/{name}", command, FIRST, isolated=False),))

    def collect(self, name, environment, tasks_for):
        task = Task(f"collect/{name}", [], FIRST, needs=environment.installs)
        listing = task.file("json")
        task.command = [f"{environment.folder}/bin/pytest", "--collect-only", "-qqq"]
        task.command += ["--continue-on-collection-errors", f"--list-to={listing}"]
        task.command += self.options.tests
        task.then = lambda: tasks_for(json.loads(listing.read_text()) if listing.exists() else [])
        return task

    def newest_tasks(self, tests):
        self.tests = tests
        if self.wants("make-test"):
            own = [test for test in tests if not test["full"] and not test["slow"]]
            yield self.make_test(own)
            tests = [test for test in tests if test["full"] or test["slow"]]
        for lane in CORES:
            if self.wants(lane) or not self.options.lane:
                own = [test for test in tests if test["lane"] == lane]
                outside = [test for test in own if test["full"] and lane != "virtual"]
                inside = [test for test in own if not test["full"] or lane == "virtual"]
                yield from self.batch_tasks(lane, lane, self.all, outside)
                yield from self.batch_tasks(lane, lane, self.quick, inside)

    def lowest_tasks(self, environment, tests):
        # Simulations use only numpy and msgspec, and those of `make test` cover both.
        tests = [test for test in tests if not (test["slow"] and test["lane"] == "virtual")]
        for lane in CORES:
            own = [test for test in tests if test["lane"] == lane and not test["full"]]
            yield from self.batch_tasks(f"lowest-{lane}", lane, environment, own)

    def make_test(self, tests):
        task = self.task_for("make-test", tests, MAKE_TEST_WORKERS + 1)
        task.expected_s, task.load = task.expected_s / MAKE_TEST_WORKERS, MAKE_TEST_WORKERS
        arguments = " ".join(self.pytest_options(task))
        task.command = ["make", "test", f"WORKERS={MAKE_TEST_WORKERS}", f"ARGS={arguments}"]
        if self.options.installed:
            task.command.append("--assume-old=.venv/installed-test")
        return task

    def batch_tasks(self, name, lane, environment, tests):
        side_by_side = len(os.sched_getaffinity(0)) / max(CORES[lane], 1)
        for batch in list(batches(tests, side_by_side)) * self.options.times:
            asked = max(test["cores"] for test in batch)
            task = self.task_for(name, batch, max(CORES[lane], asked))
            task.needs, task.load = environment.installs, asked or LOAD[lane]
            if any(test.startswith(REAL_KUBERNETES) for test in task.tests):
                task.needs += (self.kubernetes,)
            ids = task.file("ids.json")
            ids.parent.mkdir(parents=True, exist_ok=True)
            ids.write_text(json.dumps(task.tests))
            files = dict.fromkeys(test.split("::")[0] for test in task.tests)
            task.command = [f"{environment.folder}/bin/pytest", "-q", f"--only-ids={ids}"]
            task.command += [*self.pytest_options(task), *files]
            yield task

    def task_for(self, name, tests, cores):
        ids = [test["id"] for test in tests]
        seconds = sum(map(expected_s, tests))
        return Task(f"{name}/{next(self.numbers)}", [], seconds, cores, tests=ids)

    def pytest_options(self, task):
        return [
            "-rfE",
            "-pno:cacheprovider",
            f"--basetemp={self.scratch / Path(task.name).name}",
            f"--junitxml={task.file('xml')}",
            f"--results-to={task.file('results.jsonl')}",
        ]


def parse():
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    add = parser.add_argument
    add("tests", nargs="*", help="folders, files or ids, as pytest takes them")
    add("--lane", action="append", default=[], choices=[*CORES, *OTHER_LANES])
    add("--installed", action="store_true", help="take .venv and Debian's packages as they are")
    add("--times", type=int, default=1, help="run each batch so many times, to find a flaky test")
    options = parser.parse_args()
    if options.times < 1:
        parser.error("--times must be 1 or more")
    if os.geteuid() != 0:
        parser.error("namespaces and Debian's packages need root; `make test` does not")
    return options


def main():
    options, began, ended = parse(), time.monotonic(), []
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    shutil.rmtree(OUT, ignore_errors=True)
    Path(".venv").mkdir(exist_ok=True)  # Or the installs, which all go under it, race to make it.
    plan = Plan(options, Path(tempfile.mkdtemp(prefix="ci-")))
    for task in pool.run(plan.first_tasks()):
        ended.append(task)
        results.announce(task, began)
        if not task.code:
            shutil.rmtree(plan.scratch / Path(task.name).name, ignore_errors=True)
    if any(plan.scratch.iterdir()):
        print(f"The failed batches' temporary files are kept in {plan.scratch}.")
    else:
        plan.scratch.rmdir()
    newest = [task for task in ended if not task.name.startswith("lowest")]
    results.record(newest, keep_others=not plan.whole)
    results.warn_of_missing_durations(plan.tests)
    return 0 if results.summarise(ended, began) else 1


if __name__ == "__main__":
    sys.exit(main())
