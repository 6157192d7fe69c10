"""Settings of earlier releases that no longer have any effect."""

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.daemons.rig import small_site
from wattlease.cli.main import app
from wattlease.config import sitefile
from wattlease.model.timing import Ratings

LINES = ['slice_gap_mw = "any"', 'slice_gap_mw = "3.3MW"', "slice_overshoot = 0"]


@pytest.fixture(params=LINES)
def files(request, tmp_path):
    text = sitefile.dumps(small_site())
    (tmp_path / "old.toml").write_text(f"# Ours.\n{request.param}\n{text}")
    (tmp_path / "new.toml").write_text(text)
    return tmp_path / "old.toml", tmp_path / "new.toml", request.param.split()[0]


def test_a_daemon_starts_with_the_file_that_it_had(files):
    old, new, _ = files
    assert sitefile.load_for_server(old, "n0") == sitefile.load_for_server(new, "n0")


def test_a_check_names_the_line_and_the_step(files):
    old, _, key = files
    result = CliRunner().invoke(app, ["check", str(old)])
    said = " ".join(result.stderr.split())
    assert result.exit_code == 0
    assert f"old.toml:2: {key} has no effect" in said and "delete this line" in said


def test_a_retired_rating_is_dropped_with_a_warning_and_the_others_are_kept(tmp_path):
    site = replace(small_site(), ratings=Ratings(cap_settle_s=1.5))
    text = sitefile.dumps(site).replace("[ratings]", "[ratings]\nresume_cost_s = 0.1")
    (path := tmp_path / "site.toml").write_text(text)
    result = CliRunner().invoke(app, ["check", str(path)])
    assert result.exit_code == 0 and "resume_cost_s has no effect" in " ".join(
        result.stderr.split()
    )
    assert sitefile.load(path).ratings == site.ratings
