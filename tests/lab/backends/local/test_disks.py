from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from wattlease import raft
from wattlease.ledger.state import encode
from wattlease.persistence import backups, logdisk
from wattlease_lab.backends.local.blueprint import Folders, on_loopback
from wattlease_lab.backends.local.disks import LocalDisks
from wattlease_lab.backends.local.sandbox import small_scenario
from wattlease_lab.scenario.genesis import Genesis

GENESIS = Genesis(small_scenario())
NEWEST = {job.number: (1, len(job.servers)) for job in GENESIS.running}


@pytest.fixture
def disks(tmp_path: Path) -> LocalDisks:
    disks = LocalDisks(on_loopback(GENESIS.site), Folders(str(tmp_path), str(tmp_path)))
    disks.create(GENESIS)
    return disks


def test_the_audit_sees_disks_erased_and_rolled_back(disks):
    assert disks.audit(NEWEST) == (0, 0)
    disks.keep("store-0")
    disks.erase("store-0")
    lost, single = disks.audit(NEWEST)
    assert lost == 0 < single
    disks.erase("store-1")
    assert disks.audit(NEWEST)[0] > 0
    disks.roll_back("store-0")
    assert disks.audit(NEWEST)[0] == 0


def damage(copy: Path) -> None:
    copy.unlink()  # It may be a link that other copies share.
    copy.write_bytes(b"rot")


def test_a_damaged_copy_does_not_count(disks, tmp_path):
    first, second = tmp_path.glob("disks/*/shards/*/1-1-0.*")
    damage(first)
    assert disks.audit(NEWEST) == (0, 1)
    damage(second)
    assert disks.audit(NEWEST) == (1, 0)


def log_checkpoint_2(folder: Path) -> None:
    stored = logdisk.read(folder / logdisk.FILE_NAME)
    ledger = backups.replay(stored)
    ledger.jobs[1].checkpoint = replace(ledger.jobs[1].checkpoint, number=2)
    with closing(logdisk.LogDisk(folder)) as disk:
        disk.replace(raft.genesis(stored.members, encode(ledger)))


def test_only_a_whole_and_committed_checkpoint_stands_in_for_a_deleted_one(disks, tmp_path):
    for copy in list(tmp_path.glob("disks/*/shards/*/1-1-*")):
        copy.rename(copy.with_name(copy.name.replace("1-1-", "1-2-", 1)))
    logs = sorted(tmp_path.glob("disks/controller-*"))
    for folder in logs[: len(logs) // 2 + 1]:
        assert disks.audit(NEWEST) == (1, 0)
        log_checkpoint_2(folder)
    assert disks.audit(NEWEST) == (0, 0)
    disks.erase(logs[-1].name)
    assert disks.audit(NEWEST) == (0, 0)
    for copy in list(tmp_path.glob("disks/*/shards/*/1-2-0.*")):
        copy.unlink()
    assert disks.audit(NEWEST) == (1, 0)
