"""Sorts the tests by what they need and cost, and lets `.ci/run` pick them and hear their results.

docs/testing.md describes the lanes.
"""

import json
import os
import time
from functools import partial
from importlib.util import find_spec
from pathlib import Path

import pytest
from _pytest.runner import runtestprotocol

from tests.budget import Durations, within_budget
from tests.warm import WARM_SITES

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


def lane_of(item):
    for mark in item.iter_markers():
        if mark.name in LANES:
            return mark.name
    imported, full = vars(item.module).keys(), item.get_closest_marker("full")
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
    durations = Durations()
    quick = [item for item in items if not item.get_closest_marker("full")]
    costs_s = {item.nodeid: durations.of(item.nodeid) for item in quick}
    if config.args_source == config.ArgsSource.ARGS:  # Whoever names a new test wants it run.
        costs_s = {test: cost_s or 0 for test, cost_s in costs_s.items()}
    chosen = within_budget(costs_s, [x.nodeid for x in quick if x.get_closest_marker("main_job")])
    for item in quick:
        if item.nodeid not in chosen:
            item.add_marker("slow")


def used_s():
    """CPU time, with what a test would have spent on warming up if it had run alone."""
    ended = os.times()
    return time.process_time() + ended.children_user + ended.children_system + WARM_SITES.saved_s


def may_fork(item):
    """A patch could change a warm-up, and a fixture that outlives a test could keep its site."""
    fixtures = item._fixtureinfo.name2fixturedefs
    lasting = any(each[-1].scope != "function" for each in fixtures.values())
    repeats = item.get_closest_marker("hypothesis")
    return not (lasting or repeats or "monkeypatch" in fixtures or item.config.option.usepdb)


def pytest_runtest_protocol(item, nextitem):
    """A simulation costs its CPU time. In CI it has idle priority, and can take much longer."""
    if lane_of(item) != "virtual":
        return None
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    before_s, test = used_s(), partial(runtestprotocol, item, log=False, nextitem=nextitem)
    reports = WARM_SITES.run(test) if may_fork(item) else test()
    reports[-1].cpu_s = used_s() - before_s
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True


def pytest_collection_finish(session):
    if path := session.config.option.list_to:
        durations = Durations()
        listed = [
            {
                "id": item.nodeid,
                "lane": lane_of(item),
                "full": bool(item.get_closest_marker("full")),
                "slow": bool(item.get_closest_marker("slow")),
                "cores": max((mark.args[0] for mark in item.iter_markers("cores")), default=0),
                "own_timeout": bool(item.get_closest_marker("timeout")),
                "recorded_s": durations.of(item.nodeid),
            }
            for item in session.items
        ]
        path.write_text(json.dumps(listed))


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
        result["cost_s"] = getattr(report, "cpu_s", seconds)
        result["errors"] = [phase.longreprtext for phase in phases if phase.failed]
        with self._path.open("a") as results:
            print(json.dumps(result), file=results)
