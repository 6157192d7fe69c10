"""Daemons of several roles that enrol on one machine, and each have a site file of their own."""

import os

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.daemons.rig import small_site
from wattlease.cli import places, run
from wattlease.cli.main import app
from wattlease.client import enrolment
from wattlease.config import sitefile
from wattlease.security.enrolment import Welcome
from wattlease.security.keys import ClusterKey

SITE = small_site(servers=6, relays=4)
DEVICES = {"shutdown": ["true"]}
GIVEN = {
    "n0": ("agent", replace(SITE.part_for("n0"), sections={"devices": DEVICES})),
    "r3": ("relay", replace(SITE, sections={})),
}
TOKEN = f"wle_{'0' * 64}_{'a' * 43}"
RELAYS_USER = 1


@pytest.fixture
def enrol(tmp_path, monkeypatch):
    issuer = ClusterKey.new("cluster").issue(SITE, "controller", SITE.controllers[0].name)

    async def welcome(_, __, application, ___):
        role, site = GIVEN[application.name]
        return Welcome(issuer.issue(SITE, role, application.name), site)

    def enrol(name):
        words = f"enrol 127.0.0.1:1 --token {TOKEN} --name {name} --keys {tmp_path / name}"
        assert (result := CliRunner().invoke(app, words.split())).exit_code == 0, result.output

    monkeypatch.setattr(places, "SITE", tmp_path / "site.toml")
    monkeypatch.setattr(enrolment, "enrol", welcome)
    return enrol


@pytest.mark.parametrize("order", [("n0", "r3"), ("r3", "n0")])
def test_an_enrolment_keeps_what_the_machines_other_daemon_needs(tmp_path, enrol, order):
    for name in order:
        enrol(name)
    assert sitefile.load_for_server(places.SITE, "n0").sections == {"devices": DEVICES}
    assert "r3" in run._identify(None, tmp_path / "r3", "relay")[0].relay_named


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_a_relays_user_keeps_its_files_whoever_enrols_next(tmp_path, enrol):
    (tmp_path / "r3").mkdir()
    os.chown(tmp_path / "r3", RELAYS_USER, -1)
    for name in ("r3", "n0", "r3"):
        enrol(name)
        assert [path.stat().st_uid for path in (tmp_path / "r3").iterdir()] == [RELAYS_USER] * 2
