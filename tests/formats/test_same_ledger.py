"""A log that an earlier release wrote in a simulated run builds the same ledger in this one."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.formats.installs import (
    NO_HISTORY,
    RELEASE_0_4,
    RELEASE_0_5,
    RELEASE_0_6,
    Install,
    in_history,
)
from tests.formats.plain import differences
from wattlease.model.release import THIS

pytestmark = [pytest.mark.full, pytest.mark.skipif(not in_history(RELEASE_0_4), reason=NO_HISTORY)]

REPLAY = Path(__file__).with_name("replay.py")
SEEDS = range(1, 9)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("commit", [RELEASE_0_4, RELEASE_0_5, RELEASE_0_6], ids=["4", "5", "6"])
def test_entries_of_an_earlier_format_have_their_old_effect(commit, seed, tmp_path):
    log, writer = tmp_path / "log", Install(tmp_path / "old").put_commit(commit).python
    subprocess.check_call([writer, REPLAY, "write", str(seed), log])
    old, new = (
        json.loads(subprocess.check_output([python, REPLAY, "read", log]))
        for python in (writer, sys.executable)
    )
    assert max(state.pop("format") for state in old) < THIS.newest
    assert list(differences(old, new)) == []
