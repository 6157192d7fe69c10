"""A stated fault budget, from the site file to the log."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.config.test_minute_ramp_key import read
from wattlease.config.sitefile.document import SiteFileError
from wattlease.config.sitefile.reader import load
from wattlease.config.sitefile.writer import dumps
from wattlease.model import packing


@pytest.fixture(scope="module")
def site():
    """100 servers in four halls."""
    whole = load(Path(__file__).parents[2] / "examples/site.toml")
    servers = tuple(replace(x, hall=f"h{at // 25}") for at, x in enumerate(whole.servers[:100]))
    stores = tuple(replace(x, hall=None) for x in whole.stores)
    return replace(whole, servers=servers, stores=stores, sections={})


def with_lines(tmp_path, site, *lines):
    others = (line for line in dumps(site).splitlines() if not line.startswith("fault_budget"))
    return read(tmp_path, "\n".join([*lines, *others]))


@pytest.mark.parametrize(
    ("lines", "most"),
    [
        ([], 5),
        (['fault_budget_share = "5%"'], 5),
        (["fault_budget_share = 0.29"], 29),
        (["fault_budget_hall = true"], 30),
        (['fault_budget_share = "10%"', "fault_budget_hall = true"], 35),
    ],
)
def test_it_survives_an_export_and_the_log(tmp_path, site, lines, most):
    stated = with_lines(tmp_path, site, *lines)
    assert stated.most_cut_off == read(tmp_path, dumps(stated)).most_cut_off == most
    assert packing.unpack(packing.pack(stated), site).most_cut_off == most
    assert packing.unpack(packing.pack(site), stated).most_cut_off == 5


@pytest.mark.parametrize(
    ("lines", "cause"),
    [
        (["fault_budget_share = 0.01"], "from 5% to under 50%"),
        (["fault_budget_share = 10"], "from 5% to under 50%"),
        (['fault_budget_share = "25%"', "fault_budget_hall = true"], "50 of the 100 servers"),
        (["fault_budget_hall = true", "ramp_mw_per_min = 1"], "cannot go with ramp_mw_per_min"),
        (["fault_budget_share = 0.1", "ramp_mw_per_min = 1"], "cannot go with ramp_mw_per_min"),
    ],
)
def test_a_budget_that_cannot_be_kept_is_refused(tmp_path, site, lines, cause):
    with pytest.raises(SiteFileError, match=cause):
        with_lines(tmp_path, site, *lines)
