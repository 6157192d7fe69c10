"""Daemons of several roles that enrol on one machine, and so share a site file."""

import pytest
from msgspec.structs import replace

from tests.daemons.rig import small_site
from wattlease.cli.enrol import _install
from wattlease.config import sitefile
from wattlease.security.enrolment import Welcome
from wattlease.security.keys import ClusterKey

SITE = small_site(servers=6, relays=4)
DEVICES = {"shutdown": ["true"]}
GIVEN = {
    "n0": ("agent", replace(SITE.part_for("n0"), sections={"devices": DEVICES})),
    "r3": ("relay", replace(SITE, sections={})),
}


@pytest.mark.parametrize("order", [("n0", "r3"), ("r3", "n0")])
def test_an_enrolment_keeps_what_the_machines_other_daemon_needs(tmp_path, order):
    path = tmp_path / "site.toml"
    issuer = ClusterKey.new("cluster").issue(SITE, "controller", SITE.controllers[0].name)
    for name in order:
        role, site = GIVEN[name]
        _install(Welcome(issuer.issue(SITE, role, name), site), path, tmp_path / name)
    assert sitefile.load_for_server(path, "n0").sections == {"devices": DEVICES}
    assert "r3" in sitefile.load(path).relay_named
