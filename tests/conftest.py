"""Sorts the tests by what they need and cost, and lets `.ci/run` pick them and hear their results.

docs/testing.md describes the lanes.
"""

import json
import time
from functools import partial
from importlib.util import find_spec
from pathlib import Path

import pytest

LANES = ("virtual", "realtime", "cluster")
VIRTUAL_PLACES = (
    "tests/agent/",
    "tests/audit/test_drill_folder.py",
    "tests/control/",
    "tests/fleet/",
    "tests/lab/backends/simulated/",
    "tests/judging/",
    "tests/ledger/",
    "tests/model/",
    "tests/raft/",
    "tests/relay/",
    "tests/sizing/",
    "tests/store/",
)
CLUSTERS = {"Sandbox", "run_drill"}
SIMULATORS = {"LiveSite", "Run", "SimPlan", "Simulated"}
LIGHT_FIXTURES = {"yard", "cluster"}
"""One server's runner, and a fake of the controllers' API."""

DURATIONS = Path(__file__).with_name("durations.json")
SLOW_S = 1.2
"""The tests under this add up to what two cores can run in the time that `make test` may take."""


def lane_of(item):
    for mark in item.iter_markers():
        if mark.name in LANES:
            return mark.name
    imported, full = set(vars(item.module)), item.get_closest_marker("full")
    if full and CLUSTERS & imported:
        return "cluster"
    if LIGHT_FIXTURES & set(item.fixturenames):
        return "realtime"
    if item.nodeid.startswith(VIRTUAL_PLACES) or SIMULATORS & imported:
        return "virtual"
    return "cluster" if full else "realtime"


def pytest_addoption(parser):
    parser.addoption("--list-to", type=Path, help="write each test's id, lane and cost there")
    parser.addoption("--only-ids", type=Path, help="run only the ids in this JSON list")
    parser.addoption("--results-to", type=Path, help="append each result there, as it comes")


def pytest_configure(config):
    if config.option.results_to and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Results(config.option.results_to))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if not find_spec("wattlease_native"):
        config.hook.pytest_deselected(items=[x for x in items if x.get_closest_marker("native")])
        items[:] = [item for item in items if not item.get_closest_marker("native")]
    if config.option.only_ids:
        wanted = set(json.loads(config.option.only_ids.read_text()))
        items[:] = [item for item in items if item.nodeid in wanted]
    recorded_s = partial(seconds_of, json.loads(DURATIONS.read_text()))
    quick = [item for item in items if not item.get_closest_marker("full")]
    covered = set()
    for item in sorted(quick, key=lambda item: recorded_s(item) or 0):
        # The cheapest test of a file is never slow, so that `make test` leaves no file out.
        if item.path in covered and (recorded_s(item) or 0) > SLOW_S:
            item.add_marker("slow")
        covered.add(item.path)


def pytest_collection_finish(session):
    if path := session.config.option.list_to:
        durations = json.loads(DURATIONS.read_text())
        listed = [
            {
                "id": item.nodeid,
                "lane": lane_of(item),
                "full": bool(item.get_closest_marker("full")),
                "slow": bool(item.get_closest_marker("slow")),
                "cores": max((mark.args[0] for mark in item.iter_markers("cores")), default=0),
                "own_timeout": bool(item.get_closest_marker("timeout")),
                "recorded_s": seconds_of(durations, item),
            }
            for item in session.items
        ]
        path.write_text(json.dumps(listed))


def seconds_of(durations, item):
    file, name = item.nodeid.split("::", 1)
    return durations.get(file, {}).get(name)


class Results:
    """A line for each test that ends, so that a crash of pytest loses only those that had not."""

    def __init__(self, path):
        self._path = path
        self._phases = {}

    def pytest_runtest_logreport(self, report):
        self._phases.setdefault(report.nodeid, []).append(report)
        if report.when in ("setup", "call"):
            return
        phases = self._phases.pop(report.nodeid)
        outcome = "passed"
        if any(phase.failed for phase in phases):
            outcome = "failed"
        elif any(hasattr(phase, "wasxfail") for phase in phases):
            outcome = "xfailed"
        elif any(phase.skipped for phase in phases):
            outcome = "skipped"
        seconds = sum(phase.duration for phase in phases)
        result = {"id": report.nodeid, "outcome": outcome, "seconds": seconds, "end": time.time()}
        result["errors"] = [phase.longreprtext for phase in phases if phase.failed]
        with self._path.open("a") as results:
            print(json.dumps(result), file=results)
