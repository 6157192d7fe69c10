"""During an upgrade, controllers of two releases apply one log. They must build one ledger."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec import msgpack

from tests.formats.installs import NO_HISTORY, RELEASE_0_4, RELEASE_0_5, Install, in_history
from tests.formats.plain import differences
from tests.formats.test_held_back import hold_at
from wattlease.control.replica import Replica
from wattlease.ledger import entries
from wattlease.model.release import THIS
from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.run import Run

pytestmark = [pytest.mark.full, pytest.mark.skipif(not in_history(RELEASE_0_4), reason=NO_HISTORY)]

REPLAY = Path(__file__).with_name("replay.py")
SEEDS = range(1, 9)


@pytest.fixture
def old_python(tmp_path):
    return Install(tmp_path / "old").put_commit(RELEASE_0_5).python


def readings(log, old_python):
    return (
        json.loads(subprocess.check_output([python, REPLAY, "read", log]))
        for python in (old_python, sys.executable)
    )


def assert_read_alike(log, old_python):
    old, new = readings(log, old_python)
    assert old and list(differences(old, new)) == []


@pytest.mark.parametrize("seed", SEEDS)
def test_entries_of_the_last_release_have_their_old_effect(seed, old_python, tmp_path):
    subprocess.check_call([old_python, REPLAY, "write", str(seed), tmp_path / "log"])
    assert_read_alike(tmp_path / "log", old_python)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_last_release_reads_what_this_one_logs(seed, old_python, tmp_path, monkeypatch):
    hold_at(monkeypatch, 5)
    monkeypatch.setattr(Replica, "_compact", lambda *_: None)
    run = Run(draw_plan(seed))
    assert run.play().violations == []
    disk = run.cluster.leader().disk
    logged = [entry.data for entry in disk.entries if entry.data]
    (tmp_path / "log").write_bytes(msgpack.encode([disk.snapshot.data, *logged]))
    assert_read_alike(tmp_path / "log", old_python)


@pytest.mark.parametrize("seed", SEEDS)
def test_entries_of_0_4_0_have_their_old_effect_here_and_in_0_5_0(seed, old_python, tmp_path):
    """A log can still begin with them when it is upgraded for the second time."""
    log, writer = tmp_path / "log", Install(tmp_path / "older").put_commit(RELEASE_0_4).python
    subprocess.check_call([writer, REPLAY, "write", str(seed), log])
    old, new = readings(log, writer)
    assert {state.pop("format") for state in old} == {4}
    assert list(differences(old, new)) == []

    stored = msgpack.decode(log.read_bytes())
    last, noted = THIS.decode(stored[-1], entries.Record), entries.Noted("format raised", "5")
    log.write_bytes(msgpack.encode([*stored, THIS.encode(entries.Record(5, last.at, "", noted))]))
    old, new = readings(log, old_python)
    assert list(differences(old[-1], new[-1])) == []
