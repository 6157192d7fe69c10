from collections import Counter
from pathlib import Path

import pytest
from typer.testing import CliRunner

from wattlease.cli.main import app
from wattlease.config import sitefile
from wattlease_lab.cli.drill import read_scenario
from wattlease_lab.scenario.genesis import site_of

ROOT = Path(__file__).parents[3]
EXAMPLE = ROOT / "examples" / "site.toml"


def test_a_site_file_gives_a_busy_scenario_with_the_same_hardware_and_limits():
    real, scenario = sitefile.load(EXAMPLE), read_scenario(EXAMPLE)
    made = site_of(scenario)
    assert Counter(made.column("type")) == Counter(real.column("type"))
    for key in ("server_types", "workloads", "ratings", "ramp_mw_per_s", "storage_gb_per_s"):
        assert getattr(made, key) == getattr(real, key)
    assert sum(job.count * job.nodes for job in scenario.jobs) == 10_800


def test_it_is_scaled_with_its_rates_and_a_scenario_is_not():
    small = read_scenario(EXAMPLE, 120)
    assert [kind.count for kind in small.server_types] == [48, 72]
    assert small.site.ramp_mw_per_s == pytest.approx(0.01)
    result = CliRunner().invoke(app, ["up", str(ROOT / "scenarios/small.toml"), "--servers", "9"])
    assert result.exit_code == 2 and "needs a site file" in result.stderr
