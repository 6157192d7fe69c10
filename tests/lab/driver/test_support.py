"""A drill that needs what the controller cannot do stops at once, and leaves no record."""

import asyncio
import subprocess
import sys
from pathlib import Path

import pytest

from tests.lab.scenario.test_schema import SCENARIOS
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.run import run_drill
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.driver.pipe import ClusterError
from wattlease_lab.scenario.schema import load


@pytest.mark.parametrize(
    ("name", "key"),
    [
        ("gentle", "ramp_mw_per_min"),
    ],
)
def test_no_back_end_runs_it(tmp_path, name, key):
    scenario = load(SCENARIOS / f"{name}.toml")
    with pytest.raises(ClusterError, match=key):
        Run(SimPlan(scenario))
    with pytest.raises(ClusterError, match=key):
        asyncio.run(run_drill(scenario, tmp_path, Options()))


def test_the_command_says_why_and_exits_with_1(tmp_path):
    command = [Path(sys.executable).with_name("wattlease"), "drill", SCENARIOS / "gentle.toml"]
    done = subprocess.run([*command, "--out", tmp_path], capture_output=True, text=True)
    assert done.returncode == 1
    assert "has no limit on a minute's ramp" in done.stderr
    assert not list(tmp_path.iterdir())
