"""`slice_gap_mw`, in a site file, a scenario and an older format."""

import pytest
from msgspec.structs import replace

from tests.config.test_sitefile import EXAMPLE, EXAMPLES, load
from tests.daemons.rig import small_site
from tests.lab.scenario.test_schema import BASE
from wattlease.config import sitefile
from wattlease.model import packing, site_rules, slice_gaps
from wattlease_lab.scenario.genesis import site_of
from wattlease_lab.scenario.schema import parse


def unsliced(site):
    return [kind.name for kind in slice_gaps.unsliced_types(site)]


def test_a_file_that_says_nothing_gets_the_safe_rule_and_is_told_so():
    site = sitefile.load(EXAMPLES / "site.toml")
    assert unsliced(site) == ["gpu"]
    assert any("type gpu" in x and "slice_gap_mw = 3.296" in x for x in site_rules.warnings(site))
    assert site_of(parse(BASE)).slice_gap_mw == 0


@pytest.mark.parametrize(
    ("typed", "gap_mw", "types"), [('"any"', None, []), ('"3.3MW"', 3.3, []), ("2", 2, ["gpu"])]
)
def test_a_stated_gap_is_read_written_and_packed(tmp_path, typed, gap_mw, types):
    site = load(tmp_path, f"slice_gap_mw = {typed}\n{EXAMPLE}")
    assert (site.slice_gap_mw, unsliced(site)) == (gap_mw, types)
    assert load(tmp_path, sitefile.dumps(site)) == site
    assert packing.unpack(packing.pack(site), replace(site, slice_gap_mw=0)).slice_gap_mw == gap_mw


def test_a_site_with_no_fault_budget_packs_as_it_did(tmp_path):
    assert load(tmp_path, sitefile.dumps(small_site(servers=19))).slice_gap_mw is None
