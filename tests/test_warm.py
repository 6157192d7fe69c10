"""A test that gets a copy of a warmed-up site ends just as it would have with a site of its own."""

import json
import subprocess
import sys
from pathlib import Path

TESTS = """
import os, time
import pytest
from tests.warm import WARM_SITES

pytestmark, warm_ups = pytest.mark.virtual, []

class Site:
    @WARM_SITES.once
    def __init__(self, site=1):
        warm_ups.append(site)
        self.jobs = []

@pytest.fixture
def site():
    return Site()

def test_passed_first():
    Site().jobs.append("mine")

@pytest.mark.parametrize("turn", [1, 2])
def test_passed_on_an_untouched_copy(site, turn):
    assert (site.jobs, warm_ups) == ([], [1])
    assert Site().jobs is not site.jobs

def test_passed_with_other_arguments():
    Site(site=2)
    assert warm_ups == [1, 2]

def test_failed_by_an_assertion():
    assert Site().jobs

def test_failed_by_dying():
    Site()
    os._exit(0)

@pytest.mark.timeout(1)
def test_failed_by_hanging():
    Site()
    time.sleep(60)

@pytest.mark.xfail(strict=True)
def test_failed_by_passing_unexpectedly():
    Site()

@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_xfailed_as_expected():
    assert Site().jobs

def test_passed_afresh_when_it_may_patch(monkeypatch):
    Site()
    assert warm_ups == [1, 2, 1]
"""


def test_every_kind_of_outcome_comes_back_from_a_fork(tmp_path):
    (tmp_path / "test_inner.py").write_text(TESTS)
    command = [sys.executable, "-m", "pytest", "-ptests.conftest", tmp_path]
    subprocess.run([*command, f"--results-to={tmp_path}/results"], cwd=Path(__file__).parents[1])
    results = list(map(json.loads, (tmp_path / "results").read_text().splitlines()))
    assert len(results) == TESTS.count("def test_") + 1
    for result in results:
        assert f"::test_{result['outcome']}_" in result["id"], result
