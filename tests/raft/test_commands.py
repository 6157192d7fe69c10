from contextlib import closing
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner, Result

from tests.raft.cluster import member
from wattlease.cli import places
from wattlease.cli.main import app
from wattlease.ledger import entries, state
from wattlease.persistence import backups
from wattlease.persistence.logdisk import FILE_NAME, LogDisk, read
from wattlease.raft import Entry, HardState, Write
from wattlease.security.tokens import Tokens

SITE = """
name = "tiny"
servers = [{ names = "gpu[1-4]", type = "gpu", hall = "north" }]
controllers = [
    { name = "c1", address = "127.0.0.1:7401", api = "127.0.0.1:7441" },
    { name = "c2", address = "127.0.0.1:7402", api = "127.0.0.1:7442" },
    { name = "c3", address = "127.0.0.1:7403", api = "127.0.0.1:7443" },
]
relays = [{ name = "r1", address = "127.0.0.1:7411" }, { name = "r2", address = "127.0.0.1:7412" }]
stores = [
    { name = "s1", address = "127.0.0.1:7421" },
    { name = "s2", address = "127.0.0.1:7422" },
    { name = "s3", address = "127.0.0.1:7423" },
]
server_types = [{ name = "gpu", idle_w = "1kW", min_cap_w = "4kW", peak_w = "7kW" }]
workloads = [{ name = "training", server_type = "gpu", busy_w = "6kW", slowdown = 0.5 }]
"""


def run(*arguments: object) -> Result:
    return CliRunner().invoke(app, [str(argument) for argument in arguments])


class Controller:
    """A new cluster's first controller, whose log ends in an entry not known to be committed."""

    def __init__(self, out: Path) -> None:
        site = out.with_suffix(".toml")
        site.write_text(SITE)
        assert run("init", site, "--out", out).exit_code == 0
        self.name = "c1"
        self.folder = out / "logs" / self.name
        self.options = ["--site", site, "--keys", out / "nodes" / self.name]
        change = entries.ServiceChanged("gpu1", "drained")
        record = entries.Record(1, datetime.now(UTC), "operator", change)
        with closing(LogDisk(self.folder)) as disk:
            disk.write(
                [Write(1, HardState(term=5), 1, None, 2, [Entry(2, 5, state.encode(record))])]
            )


@pytest.fixture
def controller(tmp_path: Path) -> Controller:
    return Controller(tmp_path / "secrets")


def test_an_override_only_warns_until_it_is_confirmed(controller: Controller) -> None:
    command = ["override", *controller.options, "--state", controller.folder]
    before = read(controller.folder / FILE_NAME)
    warned = run(*command)
    assert warned.exit_code == 3
    assert "term 5, index 2" in warned.output
    assert "accepted events are no longer kept" in warned.output
    with closing(LogDisk(controller.folder)):
        assert "stop it first" in run(*command, "--accept-loss").output
    assert read(controller.folder / FILE_NAME) == before

    assert run(*command, "--accept-loss").exit_code == 0
    after = read(controller.folder / FILE_NAME)
    assert [voter.name for voter in after.members] == [controller.name]
    assert state.decode(after.snapshot.data).service == {"gpu1": "drained"}
    assert read(controller.folder / "replaced-1.sqlite") == before


def test_a_live_backup_restores_on_a_new_machine(controller: Controller, tmp_path: Path) -> None:
    file, new = tmp_path / "backup", tmp_path / "new"
    with closing(LogDisk(controller.folder)) as disk:
        disk.load()
        assert run("backup", file, "--state", controller.folder).exit_code == 0
    assert file.stat().st_mode & 0o077 == 0
    assert "already exists" in run("backup", file, "--state", controller.folder).output
    command = ["restore", file, *controller.options, "--state", new]
    assert (run(*command).exit_code, new.exists()) == (3, False)
    assert run(*command, "--accept-loss").exit_code == 0
    restored = read(new / FILE_NAME)
    ledger = state.decode(restored.snapshot.data)
    assert ledger.service == {"gpu1": "drained"}
    assert (ledger.audit[-1].action, ledger.audit[-1].actor) == (
        "log restored",
        "an operator on c1",
    )
    assert min(ledger.last_token, ledger.last_job) >= 1_000_000
    assert 1005 <= restored.hard_state.term < 2**32


def test_an_override_doubts_the_tokens_in_its_controllers_file(controller: Controller) -> None:
    filed = Tokens.load(controller.folder.parents[1] / "nodes" / "c1" / "tokens.json").hashes
    command = ["override", *controller.options, "--state", controller.folder, "--accept-loss"]
    assert run(*command).exit_code == 0
    ledger = state.decode(read(controller.folder / FILE_NAME).snapshot.data)
    assert filed and ledger.access.doubted == sorted(filed)


def test_the_keys_are_found_by_the_state_folders_name(
    controller: Controller, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(places, "KEYS", controller.folder.parents[1] / "keys")
    done = run("override", *controller.options[:2], "--state", controller.folder, "--accept-loss")
    assert (done.exit_code, "Start c1" in done.output) == (0, True)


def test_bad_backups_are_refused(controller: Controller, tmp_path: Path) -> None:
    file, new = tmp_path / "backup", tmp_path / "new"
    assert "there is no log" in run("backup", file, "--state", new).output
    run("backup", file, "--state", Controller(tmp_path / "other").folder)
    command = ["restore", file, *controller.options, "--state", new, "--accept-loss"]
    assert "is of cluster" in run(*command).output
    whole = file.read_bytes()
    for damaged in (b"", whole[:-9], whole.replace(b"drained", b"draiNed")):
        file.write_bytes(damaged)
        refused = run(*command)
        assert (refused.exit_code, "not a usable backup" in refused.output) == (2, True)
    assert not new.exists()


@pytest.mark.parametrize("overrides", [0, 1, 3])
def test_restoring_one_backup_twice_reuses_no_number(
    controller: Controller, overrides: int
) -> None:
    taken_at = datetime(2027, 1, 1, tzinfo=UTC)
    backup = backups.take(controller.folder, taken_at)
    for _ in range(overrides):
        backup = replace(backup, stored=backups.refound(backup, member("a"), taken_at))
    first, again, second = (
        backups.refound(backup, member("a"), taken_at + timedelta(seconds=s)) for s in (10, 10, 30)
    )
    assert again.hard_state.epoch != first.hard_state.epoch < second.hard_state.epoch
    assert second.hard_state.term - first.hard_state.term == 20
    before, after = (state.decode(stored.snapshot.data) for stored in (first, second))
    assert (after.last_token - before.last_token, after.last_job - before.last_job) == (20, 20_000)
    assert after.history == second.hard_state.epoch
    slow_clock = backups.refound(backup, member("a"), taken_at, after=after.history)
    raised = backups.replay(slow_clock)
    assert raised.roll_call.first_term > after.roll_call.first_term
    assert raised.last_job > after.last_job and raised.last_token > after.last_token
    assert slow_clock.hard_state.epoch > after.history
    own = replace(backup, stored=slow_clock)
    overridden = backups.refound(own, member("a"), taken_at, after=raised.history)
    assert overridden.hard_state.term == slow_clock.hard_state.term + 1
    for wrong in (datetime(1970, 1, 2, tzinfo=UTC), datetime(2200, 1, 1, tzinfo=UTC)):
        with pytest.raises(ValueError, match="clock"):
            backups.refound(backup, member("a"), wrong)
