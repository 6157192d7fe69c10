"""A valid scenario that needs what the product lacks is not run as if it did not."""

import pytest
from typer.testing import CliRunner

from tests.lab.scenario.test_schema import BASE, BATTERY, FEED, fault
from wattlease.cli.main import app
from wattlease_lab.cli.drill import read_scenario


@pytest.mark.parametrize(
    ("text", "key"),
    [
        (FEED + "[[other_loads]]\nfeed = 0\nat_s = 1\nmw = 1", "other_loads"),
        (FEED + "[physics]\ncooling_share = 0.1", "cooling_share"),
        (FEED + BATTERY, "batteries"),
        ("[site]\ncell_size = 15", "cell_size"),
    ],
)
def test_it_is_exit_2_with_the_key(tmp_path, text, key):
    (path := tmp_path / "s.toml").write_text(BASE + text)
    result = CliRunner().invoke(app, ["drill", str(path), "--out", str(tmp_path / "out")])
    printed = " ".join(result.output.split())
    assert (result.exit_code, "not supported yet" in printed, key in printed) == (2, True, True)


def test_one_cell_and_no_riding_through_are_what_the_product_has(tmp_path):
    text = BASE + fault("kill", "cell") + "[site]\nride_through_s = 0\ncell_size = 16"
    (path := tmp_path / "s.toml").write_text(text)
    assert read_scenario(path).faults[0].target == "cell"
