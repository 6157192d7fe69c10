"""Tokens and enrolment, with the daemons and commands as an operator runs them."""

import asyncio
import json
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir

import httpx
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.daemons.test_installed import Cluster, wait_for
from tests.ports import free_address
from wattlease.api import Profile
from wattlease.cli.main import app
from wattlease.cli.terminal import Exit
from wattlease.client.enrolment import enrol
from wattlease.config import sitefile
from wattlease.model.site import Relay
from wattlease.security.enrolment import Application

CONTROLLERS = ("c0", "c1", "c2")
PATHS = ("/v1/status", "/v1/whoami", "/page/context", "/v1/audit")


class Running(Cluster):
    def __init__(self, folder):
        super().__init__(folder)
        self.profile = Profile.read(self.secrets.profile_file("operator"))
        self.apis = dict(zip(CONTROLLERS, self.profile.controllers, strict=True))
        self.operator = self.client("operator")
        self.http = httpx.Client(verify=self.profile.tls(), trust_env=False, timeout=60)
        for name in CONTROLLERS:
            self.start_controller(name)

    def start_controller(self, name):
        self.start("controller", name, "--state", f"secrets/logs/{name}")

    def kill(self, name):
        self.processes["controller", name].kill()
        self.processes["controller", name].wait()

    def signal(self, number, *names):
        for name in names:
            self.processes["controller", name].send_signal(number)

    def run(self, words, expected=Exit.OK, config="secrets/tokens/operator.toml"):
        with chdir(self.folder):
            result = CliRunner().invoke(app, words.split(), env={"WATTLEASE_CONFIG": config})
        assert result.exit_code == expected, result.output
        return result.output.strip()

    def get(self, name, path, token):
        headers = {"Authorization": f"Bearer {token}"}
        try:
            return self.http.get(f"https://{self.apis[name]}{path}", headers=headers)
        except httpx.ConnectError:
            return httpx.Response(599)

    def serves(self, token, names=CONTROLLERS, status=200):
        for name in names:
            wait_for(lambda name=name: self.get(name, PATHS[0], token).status_code == status)

    def refuses(self, token, name, statuses):
        """On one connection first, and then on others side by side, to save the timeouts."""
        assert self.get(name, PATHS[0], token).status_code in statuses
        with ThreadPoolExecutor() as pool:
            paths = (*PATHS, "/metrics")
            *answers, metrics = pool.map(lambda path: self.get(name, path, token), paths)
        assert {answer.status_code for answer in answers} <= statuses
        assert "watts" not in metrics.text
        assert "term" not in metrics.text


@pytest.fixture
def site(tmp_path):
    site = Running(tmp_path)
    try:
        with site.operator, site.http:
            site.serves(site.profile.secret())
            yield site
    finally:
        for process in site.processes.values():
            process.kill()
            process.wait()


def test_a_revoked_token_gets_nothing_from_a_paused_leader_or_an_old_disk(site):
    token = site.run("token create temp --role operator")
    assert [site.get(name, PATHS[1], token).json()["name"] for name in CONTROLLERS] == ["temp"] * 3
    old = site.operator.status().leader
    others, log = set(CONTROLLERS) - {old}, site.folder / "secrets/logs" / old
    site.signal(signal.SIGSTOP, old)
    shutil.copytree(log, site.folder / "old-disk")
    site.operator.revoke_token("temp")
    for name in others:
        site.refuses(token, name, {401})

    site.signal(signal.SIGSTOP, *others)
    site.signal(signal.SIGCONT, old)
    site.refuses(token, old, {401, 503})

    site.kill(old)
    shutil.rmtree(log)
    (site.folder / "old-disk").rename(log)
    site.start_controller(old)
    site.serves(token, [old], status=503)
    site.refuses(token, old, {503})
    site.signal(signal.SIGCONT, *others)
    site.serves(site.profile.secret())
    site.refuses(token, old, {401})


def test_the_file_is_the_way_back_in_and_brings_no_revoked_token_back(site):
    assert "last operator" in site.run("token revoke operator", Exit.CONFLICT)
    site.run("token revoke raed", Exit.NOT_FOUND)
    site.run("token revoke read")
    site.run("keys token site.toml rescue --role operator --secrets secrets/nodes/c1")
    site.reload()
    rescue = "secrets/nodes/c1/tokens/rescue.toml"
    site.serves(Profile.read(site.folder / rescue).secret())
    site.run("token revoke operator", config=rescue)
    site.run("token create new --out new.toml", config=rescue)
    site.run("status", config="new.toml")
    for name in CONTROLLERS:
        site.kill(name)
    for name in CONTROLLERS:
        site.start_controller(name)
    site.serves(site.secrets.token("grid"))
    listed = json.loads(site.run("token list --format json", config=rescue))
    assert [token["name"] for token in listed] == ["grid", "rescue", "new"]


def test_nodes_enrol_once_through_a_leaders_death_and_then_serve(site):
    token = site.run("enrolment create n[0-1] r[0-1] s0")
    leader = site.operator.status().leader
    shutil.rmtree(site.secrets.node_folder("n1"))
    expected = (site.secrets.node_folder("n0") / "node.key").read_bytes()

    def enrol_as(name, folder, expected=Exit.OK):
        options = f"--name {name} --keys {folder}/keys --site {folder}/site.toml --token {token}"
        return site.run(f"enrol {' '.join(site.apis.values())} {options}", expected)

    # The answer is lost: the leader has logged it, and the server has only its claim.
    claim = site.folder / "n0/keys/claim"
    claim.parent.mkdir(parents=True)
    claim.touch(0o600)
    claim.write_text("c" * 43)
    asyncio.run(enrol([site.apis[leader]], token, Application("n0", "c" * 43), 60))
    site.kill(leader)
    assert "has been used" in enrol_as("n0", "another", Exit.CONFLICT)
    assert "is not for" in enrol_as("s1", "another", Exit.NOT_ALLOWED)
    for name in ("n0", "r0", "r1", "s0"):
        enrol_as(name, name)
    assert "has the keys of n0" in enrol_as("n1", "n0", Exit.CONFLICT)
    assert {it.name: it.read_bytes() for it in claim.parent.iterdir()} == {"node.key": expected}
    assert len(sitefile.load(site.folder / "n0/site.toml").servers) == 1

    for role, name, *more in (
        ("relay", "r0"),
        ("relay", "r1"),
        ("store", "s0", "--state", "s0/state"),
        ("agent", "n0", "--state", "n0", "--watchdog", "n0/watchdog"),
    ):
        site.start(role, name, *more, site=f"{name}/site.toml", keys=f"{name}/keys")
    wait_for(lambda: site.operator.nodes().items[0].heard_s is not None)
    wait_for(lambda: site.operator.status().stores[0].up)
    enrolled = [it.subject for it in site.operator.audit().items if it.action == "node enrolled"]
    assert enrolled == ["s0", "r1", "r0", "n0"]
    assert site.run("enrolment list").split()[-4:] == ["4", "of", "5", "n1"]


def test_a_server_and_a_relay_that_are_added_to_a_running_site_enrol_and_report(site):
    first, api = sitefile.load(site.folder / "site.toml"), site.apis["c0"]
    server = replace(first.servers[0], name="n2", relays=("r1", "r2"))
    relays = (*first.relays, Relay("r2", free_address()))
    grown = replace(first, servers=(*first.servers, server), relays=relays)
    (site.folder / "grown.toml").write_text(sitefile.dumps(grown))
    site.run("enrolment create n2", Exit.NOT_FOUND)
    site.run(f"site apply grown.toml --revision {site.operator.site().number}")
    for line in site.run("enrolment create n2 r2 --each").splitlines():
        name, token = line.split()
        site.run(f"enrol {api} --token {token} --name {name} --keys {name} --site {name}.toml")
    site.start("relay", "r2", site="r2.toml", keys="r2")
    state = ("--state", "state", "--watchdog", "state/watchdog")
    site.start("agent", "n2", *state, site="n2.toml", keys="n2")
    wait_for(lambda: [it.name for it in site.operator.nodes().items if it.heard_s] == ["n2"])
