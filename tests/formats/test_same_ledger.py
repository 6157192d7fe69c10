"""During an upgrade, controllers of two releases apply one log. They must build one ledger."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec import msgpack

from tests.formats.installs import NO_HISTORY, RELEASE_0_4, Install, in_history
from tests.formats.plain import differences
from tests.formats.test_held_back import hold_at, plan_of
from wattlease.control.replica import Replica
from wattlease_lab.backends.simulated.run import Run

pytestmark = [pytest.mark.full, pytest.mark.skipif(not in_history(RELEASE_0_4), reason=NO_HISTORY)]

REPLAY = Path(__file__).with_name("replay.py")
SEEDS = range(1, 9)


@pytest.fixture
def old_python(tmp_path):
    return Install(tmp_path / "old").put_commit(RELEASE_0_4).python


def assert_read_alike(log, old_python):
    old, new = (
        json.loads(subprocess.check_output([python, REPLAY, "read", log]))
        for python in (old_python, sys.executable)
    )
    assert old and list(differences(old, new)) == []


@pytest.mark.parametrize("seed", SEEDS)
def test_entries_of_the_last_release_have_their_old_effect(seed, old_python, tmp_path):
    subprocess.check_call([old_python, REPLAY, "write", str(seed), tmp_path / "log"])
    assert_read_alike(tmp_path / "log", old_python)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_last_release_reads_what_this_one_logs(seed, old_python, tmp_path, monkeypatch):
    hold_at(monkeypatch, 4)
    monkeypatch.setattr(Replica, "_compact", lambda *_: None)
    run = Run(plan_of(seed))
    assert run.play().violations == []
    disk = run.cluster.leader().disk
    entries = [entry.data for entry in disk.entries if entry.data]
    (tmp_path / "log").write_bytes(msgpack.encode([disk.snapshot.data, *entries]))
    assert_read_alike(tmp_path / "log", old_python)
