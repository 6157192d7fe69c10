"""The site file that an enrolment writes."""

from tests.daemons.rig import small_site
from wattlease.cli.enrol import _install
from wattlease.security.enrolment import Welcome
from wattlease.security.keys import ClusterKey


def test_a_relays_file_has_no_setting_that_would_stop_it_going_back(tmp_path):
    site = small_site(servers=20)
    keys = ClusterKey.new(site.name).issue(site, "relay", "r0")._held
    _install(Welcome(keys, site), tmp_path / "site.toml", tmp_path)
    assert "r0" in (text := (tmp_path / "site.toml").read_text()) and "slice_gap_mw" not in text
