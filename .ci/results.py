"""What the tasks found: each failure, the totals, and the durations for the next run."""

import json
import re
import time
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean

from pool import OUT

DURATIONS = Path("tests/durations.json")
CHEAP_S = 0.3
"""Six in ten tests take less, and together they take under one percent of the time."""
MOST_MISSING = 0.02
LOG_LINES = 200
GIST_LINES, GIST_COLUMNS = 12, 300


def results_of(task):
    path = task.file("results.jsonl")
    lines = path.read_text().splitlines() if path.exists() else []
    return {result["id"]: result for result in map(json.loads, lines)}


def failures_of(task):
    """A test that was collected and has no result is a failure, so none can drop out unseen."""
    results = results_of(task)
    failures = [f"{test}: it has no result" for test in task.tests if test not in results]
    for test, result in results.items():
        if result["outcome"] == "failed":
            failures.append(f"{test}\n    {machine_during(task, result)}{gist_of(result)}")
    if task.code and not failures:
        failures.append(f"it ended with status {task.code}")
    return [f"FAILED [{task.name}] {failure}" for failure in failures]


def gist_of(result):
    """The lines that failed, for whoever sees only the end of the run's output."""
    lines = (line for error in result["errors"] for line in error.splitlines())
    marked = [line for line in lines if re.match(r"[>E] |\S+\.py:\d+: ", line)]
    return "".join(f"\n    {line[:GIST_COLUMNS]}" for line in marked[:GIST_LINES])


def machine_during(task, result):
    if not task.cores:
        return f"It took {result['seconds']:.0f} s, in virtual time."
    if not task.file("machine.json").exists():
        return "The stall detector left no report."
    seen = json.loads(task.file("machine.json").read_text())
    end = result["end"]
    stalls = [late_s for at, late_s in seen["stalls"] if end - result["seconds"] <= at <= end]
    worst = f", the longest of {max(stalls):.2f} s" if stalls else ""
    return (
        f"It took {result['seconds']:.0f} s, with {len(stalls)} stalls{worst}."
        f" Its batch kept {seen['busy_cores']:.1f} of {task.cores} cores busy."
    )


def announce(task, began):
    failures = failures_of(task)
    minutes, seconds = divmod(round(time.monotonic() - began), 60)
    tests = f"{len(task.tests)} tests, " if task.tests else ""
    verdict = "FAILED" if failures else "ok"
    print(f"{minutes:2}:{seconds:02} {task.name}: {verdict} ({tests}{task.took_s:.0f} s)")
    if failures:
        log = task.file("log").read_text(errors="replace").splitlines()
        print(*(f"    | {line}" for line in log[-LOG_LINES:]), sep="\n")
        print(f"    The whole log is {task.file('log')}.")


def used_s(task):
    """Its CPU time. An install leaves no report, and counts as none."""
    report = task.file("machine.json")
    return json.loads(report.read_text())["used_s"] if report.exists() else 0


def summarise(tasks, began):
    """Whether all is well."""
    lanes = defaultdict(list)
    for task in tasks:
        lanes[task.name.split("/")[0]].append(task)
    print(
        f"\n{'lane':18}{'collected':>10}{'ran':>7}{'failures':>10}{'core-minutes':>14}{'used':>7}"
    )
    for lane, own in sorted(lanes.items()):
        print(
            f"{lane:18}{sum(len(task.tests) for task in own):10}"
            f"{sum(len(results_of(task)) for task in own):7}"
            f"{sum(len(failures_of(task)) for task in own):10}"
            f"{sum(max(task.cores, 1) * task.took_s for task in own) / 60:14.1f}"
            f"{sum(map(used_s, own)) / 60:7.1f}"
        )
    failures = [failure for task in tasks for failure in failures_of(task)]
    outcomes = Counter(x["outcome"] for task in tasks for x in results_of(task).values())
    print("", *failures, sep="\n")
    print(f"It took {(time.monotonic() - began) / 60:.1f} minutes.")
    print(f"{outcomes['xfailed']} tests of known issues failed, as they are expected to.")
    skipped = f", {outcomes['skipped']} skipped" if outcomes["skipped"] else ""
    print(f"{outcomes['passed']} passed, {len(failures)} failed{skipped}")
    return bool(outcomes) and not failures


def warn_of_missing_durations(tests):
    missing = sum(test["recorded_s"] is None for test in tests)
    if missing > MOST_MISSING * len(tests):
        print(
            f"\n{missing} of {len(tests)} tests have no recorded duration, so `make test` leaves"
            " them out and CI packs them badly. Run `make durations`, and commit the result."
        )


def record(tasks, keep_others):
    """If all the cases of a function are cheap they share one figure, to keep the file short."""
    durations = json.loads(DURATIONS.read_text()) if keep_others else {}
    functions = defaultdict(dict)
    for task in tasks:
        for test, result in results_of(task).items():
            file, name = test.split("::", 1)
            functions[file, name.partition("[")[0]][name] = result["cost_s"]
    for (file, function), costs_s in functions.items():
        recorded = durations.setdefault(file, {})
        for name in function, *costs_s:
            recorded.pop(name, None)
        others = any(name.startswith(f"{function}[") for name in recorded)
        if max(costs_s.values()) < CHEAP_S and not others:
            recorded[function] = round(fmean(costs_s.values()), 2)
        else:
            recorded |= {name: round(cost_s, 1) for name, cost_s in costs_s.items()}
    (OUT / DURATIONS.name).write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")
