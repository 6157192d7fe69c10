import os

import pytest

from tests.cli.test_enrol_beside import GIVEN, SITE
from tests.known.marks import known
from wattlease.cli.enrol import _install
from wattlease.security.enrolment import Welcome
from wattlease.security.keys import ClusterKey

RELAYS_USER = 1


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
@known("the site file is replaced by one that only its writer can read")
def test_a_relays_user_keeps_its_site_file_when_the_server_enrols(tmp_path):
    path = tmp_path / "site.toml"
    issuer = ClusterKey.new("cluster").issue(SITE, "controller", SITE.controllers[0].name)

    def enrol(name):
        role, site = GIVEN[name]
        _install(Welcome(issuer.issue(SITE, role, name), site), path, tmp_path / name)

    enrol("r3")
    os.chown(path, RELAYS_USER, -1)
    enrol("n0")
    assert path.stat().st_uid == RELAYS_USER
