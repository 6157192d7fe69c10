import json
import stat
from importlib.metadata import version

import pytest
from typer.testing import CliRunner

from tests.daemons.rig import small_site
from wattlease.cli.main import app
from wattlease.config import sitefile
from wattlease.persistence import genesis, logdisk
from wattlease.security.credentials import Credentials
from wattlease.security.keys import load_node_keys
from wattlease.security.profile import Profile
from wattlease.security.tokens import Identity, Tokens, hashed


def wattlease(words):
    return CliRunner().invoke(app, words.split())


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.fixture
def secrets(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "site.toml").write_text(sitefile.dumps(small_site()))
    assert wattlease("init site.toml").exit_code == 0
    return Credentials(tmp_path / "secrets")


def test_the_version_is_the_installed_release():
    shown = wattlease("--version")
    assert (shown.exit_code, shown.stdout) == (0, f"wattlease {version('wattlease')}\n")


def test_check_describes_a_good_file_and_names_the_line_of_a_bad_one(secrets, tmp_path):
    good = wattlease("check site.toml --format json")
    assert len(json.loads(good.stdout)["servers"]) == 6
    assert "share a host" in good.stderr
    text = (tmp_path / "site.toml").read_text()
    (tmp_path / "site.toml").write_text(f'{text}[store]\nscrub_rest_s = "10"\n')
    bad = wattlease("check site.toml")
    assert bad.exit_code == 2
    assert (
        f"site.toml:{len(text.splitlines()) + 2}: store.scrub_rest_s: '10' has no unit"
        in bad.stderr
    )


def test_init_makes_private_files_and_the_same_log_for_each_controller(secrets):
    assert {stat.S_IMODE(path.stat().st_mode) for path in contents(secrets.folder)} == {0o600}
    logs = [logdisk.read(path) for path in secrets.folder.glob("logs/*/log.sqlite")]
    assert logs == [logs[0]] * 3
    assert [member.name for member in logs[0].members] == ["c0", "c1", "c2"]
    assert [path.name for path in secrets.node_folder("n0").iterdir()] == ["node.key"]


def test_init_overwrites_nothing(secrets):
    before = contents(secrets.folder)
    again = wattlease("init site.toml")
    assert (again.exit_code, contents(secrets.folder)) == (2, before)
    assert "never overwritten" in again.stderr


def test_a_log_is_refused_by_another_cluster(secrets):
    with pytest.raises(logdisk.LogDiskError, match="holds the log of cluster trial-"):
        genesis.claim(secrets.folder / "logs" / "c0", "other")


def test_controllers_get_only_the_hash_of_a_token_and_lose_it_when_revoked(secrets):
    assert wattlease("keys token site.toml utility --role grid").exit_code == 0
    secret = Profile.read(secrets.profile_file("utility")).secret()
    held = secrets.node_folder("c1") / "tokens.json"
    assert Tokens.load(held).changes("c1").added == {hashed(secret): Identity("utility", "grid")}
    assert secret not in held.read_text()
    assert "utility" in wattlease("keys show").stdout
    assert wattlease("keys revoke site.toml utility").exit_code == 0
    assert Tokens.load(held).changes("c1").revoked == (hashed(secret),)


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("keys token site.toml grid", "already a token"),
        ("keys token site.toml ../x", "cannot name a token"),
        ("keys revoke site.toml nobody", "no token named"),
        ("keys issue site.toml n[0-9]", "no node named 'n6'"),
        ("keys rotate site.toml drop", "the next step is add"),
        ("keys show --secrets elsewhere", "cannot read"),
        ("run relay --site site.toml --keys secrets/nodes/n0", "keys of the agent n0"),
    ],
)
def test_a_bad_command_changes_nothing(secrets, words, cause):
    before = contents(secrets.folder)
    result = wattlease(words)
    assert (result.exit_code, contents(secrets.folder)) == (2, before)
    assert cause in result.stderr


def test_a_new_server_gets_a_key_that_running_relays_can_derive(secrets, tmp_path):
    relay = load_node_keys(secrets.node_folder("r2"), "relay")
    (tmp_path / "site.toml").write_text(sitefile.dumps(small_site(servers=7)))
    assert wattlease("keys issue site.toml n6").exit_code == 0
    agent = load_node_keys(secrets.node_folder("n6"), "agent")
    assert agent.pair("relay", "r2", 1) == relay.pair("agent", "n6", 1) is not None


def test_rotation_takes_three_steps(secrets):
    seen = []
    for step in ("add", "switch", "drop"):
        assert wattlease(f"keys rotate site.toml {step}").exit_code == 0
        keys = load_node_keys(secrets.node_folder("n3"), "agent")
        seen.append((keys.current, keys.generations))
    assert seen == [(1, (1, 2)), (2, (1, 2)), (2, (2,))]


def test_a_step_of_a_rotation_that_was_cut_short_must_be_taken_again(secrets):
    (obstacle := secrets.node_folder("n3") / "node.key").unlink()
    obstacle.mkdir()
    assert wattlease("keys rotate site.toml add").exit_code != 0
    obstacle.rmdir()
    assert "the next step is add" in wattlease("keys rotate site.toml switch").stderr
    assert wattlease("keys rotate site.toml add").exit_code == 0
    assert load_node_keys(secrets.node_folder("n3"), "agent").generations == (1, 2)


def test_a_rotation_keeps_each_servers_relays_though_the_file_has_gained_rows(secrets, tmp_path):
    def relays():
        rings = [load_node_keys(secrets.node_folder(x.name), "agent") for x in before.servers]
        return [[x for x in before.relay_named if keys.pair("relay", x, 1)] for keys in rings]

    before, grown = small_site(), small_site(servers=30)
    keyed = relays()
    (tmp_path / "site.toml").write_text(sitefile.dumps(grown))
    assert wattlease("keys rotate site.toml add").exit_code == 0
    assert relays() == keyed
