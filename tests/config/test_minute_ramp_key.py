"""`ramp_mw_per_min`, from the site file to the log."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from wattlease.config.sitefile.document import SiteFileError
from wattlease.config.sitefile.reader import load
from wattlease.config.sitefile.writer import dumps
from wattlease.model import packing


@pytest.fixture(scope="module")
def site():
    whole = load(Path(__file__).parents[2] / "examples/site.toml")
    return replace(whole, servers=whole.servers[:100], sections={})


def read(tmp_path, text):
    (path := tmp_path / "site.toml").write_text(text)
    return load(path)


@pytest.mark.parametrize("typed", ["0.05", '"50kW/min"', '"0.05 MW/min"'])
def test_it_survives_an_export_and_the_log(tmp_path, site, typed):
    gentle = read(tmp_path, f"ramp_mw_per_min = {typed}\n{dumps(site)}")
    assert read(tmp_path, dumps(gentle)).ramp_mw_per_min == 0.05
    assert packing.unpack(packing.pack(gentle), site).ramp_mw_per_min == 0.05
    assert packing.unpack(packing.pack(site), gentle).ramp_mw_per_min is None


@pytest.mark.parametrize(
    ("typed", "cause"), [("0", "above 0"), ('"5MW/s"', "MW/min"), ("0.0001", "over 2 h")]
)
def test_a_limit_that_cannot_be_kept_is_refused(tmp_path, site, typed, cause):
    with pytest.raises(SiteFileError, match=cause):
        read(tmp_path, f"ramp_mw_per_min = {typed}\n{dumps(site)}")
