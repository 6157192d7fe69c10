import fcntl
import os
import resource
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import pytest

from tests.raft.cluster import member
from wattlease.persistence.logdisk import (
    FILE_NAME,
    DamagedError,
    LogDisk,
    LogDiskError,
    create,
    read,
)
from wattlease.raft import Entry, HardState, Snapshot, Stored, Write, genesis

MEMBERS = (member("a"),)
FIRST = genesis(MEMBERS, b"first")


def appended(start: int, count: int, size: int = 10) -> Write:
    entries = [
        Entry(index, 2, bytes([index % 256]) * size) for index in range(start, start + count)
    ]
    return Write(start, HardState(0, 2, "a", {"a": 2**40}), 1, None, start, entries)


def filled(folder: Path) -> Stored:
    create(folder, FIRST)
    with closing(LogDisk(folder)) as disk:
        for start in range(2, 102, 25):
            disk.write([appended(start, 25, size=100)])
        return disk.load()


def reload(folder: Path) -> Stored:
    with closing(LogDisk(folder)) as disk:
        return disk.load()


def test_a_missing_folder_is_an_empty_disk_every_time(tmp_path: Path) -> None:
    assert reload(tmp_path / "new") == reload(tmp_path / "new") == Stored()


@pytest.mark.parametrize("seed", range(5))
def test_the_disk_agrees_with_the_one_in_memory(tmp_path: Path, seed: int) -> None:
    rng, model = Random(seed), FIRST.copy()
    create(tmp_path, model)
    for _ in range(15):
        writes = []
        for _ in range(rng.randint(1, 6)):
            base, last = model.snapshot.index, model.position[1]
            write = appended(rng.randint(base + 1, last + 1), rng.randint(0, 5))
            if rng.random() < 0.3:
                index = rng.randint(base, last + 3)
                snapshot = Snapshot(index, 2, MEMBERS, rng.randbytes(9))
                start = 0 if index > last else last + 1
                later = appended(max(index, last) + 1, 2).entries
                write = Write(0, write.hard_state, index, snapshot, start, later)
            model.apply(write)
            writes.append(write)
        with closing(LogDisk(tmp_path)) as disk:
            for start in range(0, len(writes), 2):
                disk.write(writes[start : start + 2])
        assert reload(tmp_path) == model


def test_a_flipped_bit_is_never_loaded(tmp_path: Path) -> None:
    good, rng = filled(tmp_path / "good"), Random(0)
    image, caught = (tmp_path / "good" / FILE_NAME).read_bytes(), 0
    for trial in range(150):
        damaged = bytearray(image)
        damaged[rng.randrange(100, len(image))] ^= 1 << rng.randrange(8)
        (path := tmp_path / f"{trial}.sqlite").write_bytes(damaged)
        try:
            assert read(path) == good
        except DamagedError:
            caught += 1
    assert caught > 20


@pytest.mark.parametrize("damage", ["garbage", "cut short", "row gone"])
def test_a_damaged_log_is_kept_aside_and_the_disk_works_again(tmp_path: Path, damage: str) -> None:
    filled(tmp_path)
    path = tmp_path / FILE_NAME
    if damage == "row gone":
        with closing(sqlite3.connect(path)) as connection, connection:
            connection.execute("DELETE FROM batches WHERE number = 3")
    else:
        path.write_bytes(b"garbage" * 999 if damage == "garbage" else path.read_bytes()[:9000])
    with closing(LogDisk(tmp_path)) as disk:
        assert disk.load() == Stored()
        assert disk.set_aside == tmp_path / "damaged-1.sqlite"
        disk.write([Write(1, FIRST.hard_state, 1, FIRST.snapshot, 0, [])])
    assert reload(tmp_path) == FIRST


class FailsOnce(LogDisk):
    failed = False

    def read(self) -> Stored:
        if not self.failed:
            self.failed = True
            raise DamagedError("database disk image is malformed")
        return super().read()


def test_a_read_that_fails_once_does_not_cost_the_log(tmp_path: Path) -> None:
    good = filled(tmp_path)
    with closing(FailsOnce(tmp_path)) as disk:
        assert (disk.load(), disk.set_aside) == (good, None)


def test_a_log_that_the_system_cannot_read_is_left_alone(tmp_path: Path) -> None:
    good = filled(tmp_path)
    (unreadable := tmp_path / f"{FILE_NAME}-wal").mkdir()
    with closing(FailsOnce(tmp_path)) as disk, pytest.raises(LogDiskError, match="cannot read"):
        disk.load()
    unreadable.rmdir()
    assert reload(tmp_path) == good


def test_a_newer_format_is_refused_and_left_alone(tmp_path: Path) -> None:
    filled(tmp_path)
    with closing(sqlite3.connect(tmp_path / FILE_NAME)) as connection:
        connection.execute("PRAGMA user_version = 2")
    before = (tmp_path / FILE_NAME).read_bytes()
    with pytest.raises(LogDiskError, match="format 2"):
        reload(tmp_path)
    assert (tmp_path / FILE_NAME).read_bytes() == before


def test_a_folder_has_one_user_and_is_created_once(tmp_path: Path) -> None:
    filled(tmp_path)
    with pytest.raises(LogDiskError, match="already exists"):
        create(tmp_path, FIRST)
    with closing(LogDisk(tmp_path)), pytest.raises(LogDiskError, match="running controller"):
        LogDisk(tmp_path)


def test_a_write_outlives_its_process(tmp_path: Path) -> None:
    create(tmp_path, FIRST)
    program = (
        "import os, sys; from wattlease.raft import *; from wattlease.persistence.logdisk import *;"
        "disk = LogDisk(sys.argv[1]);"
        "disk.write([Write(1, HardState(), 1, None, 2, [Entry(2, 1, b'x')])]); os._exit(0)"
    )
    subprocess.run([sys.executable, "-c", program, tmp_path], check=True)
    assert reload(tmp_path).entries == [Entry(2, 1, b"x")]


def test_compaction_gives_space_back(tmp_path: Path) -> None:
    create(tmp_path, FIRST)
    with closing(LogDisk(tmp_path)) as disk:
        for start in range(2, 40_002, 2000):
            write = appended(start, 2000, size=1000)
            snapshot = Snapshot(start + 1999, 2, MEMBERS, bytes(1000))
            disk.write([write])
            disk.write([Write(0, write.hard_state, snapshot.index, snapshot, start + 2000, [])])
            assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 12 << 20
    assert (tmp_path / FILE_NAME).stat().st_size < 64 << 10


def test_a_log_that_an_override_replaces_is_kept(tmp_path: Path) -> None:
    before = filled(tmp_path)
    with closing(LogDisk(tmp_path)) as disk:
        disk.write([Write(1, HardState(epoch=7), 0, Snapshot(), 0, [])])
    assert reload(tmp_path).empty
    assert read(tmp_path / "replaced-1.sqlite") == before


def test_a_replacement_that_cannot_be_written_leaves_the_log_as_it_was(tmp_path: Path) -> None:
    stored, limits = filled(tmp_path), resource.getrlimit(resource.RLIMIT_FSIZE)
    large = genesis(MEMBERS, bytes(4 << 20))
    with closing(LogDisk(tmp_path)) as disk:
        resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, limits[1]))
        try:
            with pytest.raises(sqlite3.OperationalError):
                disk.replace(large)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert (disk.read(), [path.name for path in tmp_path.iterdir()]) == (stored, [FILE_NAME])
        disk.replace(large)
    assert (reload(tmp_path), read(tmp_path / "replaced-1.sqlite")) == (large, stored)


def test_a_log_is_read_from_a_folder_that_cannot_be_written() -> None:
    with TemporaryDirectory() as name:
        stored, folder = filled(Path(name)), Path(name)
        (folder / FILE_NAME).chmod(0o444)
        folder.chmod(0o555)
        script = f"""
import os, pathlib
from wattlease.persistence.logdisk import read
if os.geteuid() == 0:
    os.setuid(65534)
print(len(read(pathlib.Path({str(folder / FILE_NAME)!r})).entries))
"""
        said = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert said.stdout == f"{len(stored.entries)}\n", said.stderr


@pytest.mark.parametrize("word", [b"NEW.whole", b"< NEW.number"])
def test_a_flipped_bit_in_the_trigger_is_damage(tmp_path: Path, word: bytes) -> None:
    filled(tmp_path)
    data = bytearray((path := tmp_path / FILE_NAME).read_bytes())
    data[data.index(word) + (4 if b"whole" in word else 0)] ^= 2
    path.write_bytes(data)
    with pytest.raises(DamagedError):
        read(path)


def crashed(folder: Path) -> Stored:
    """Leaves what a killed controller does: a log whose last writes are only in its journal."""
    create(live := folder.with_name("live"), FIRST)
    with closing(LogDisk(live)) as disk:
        for start in range(2, 7):
            disk.write([appended(start, 1)])
        subprocess.run(["cp", "-a", live, folder], check=True)
    return reload(live)


@pytest.mark.parametrize("damage", ["header", "middle", "last write", "cut short", "emptied"])
def test_a_damaged_journal_does_not_pass_for_an_older_log(tmp_path: Path, damage: str) -> None:
    crashed(folder := tmp_path / "crashed")
    data = bytearray((journal := folder / f"{FILE_NAME}-wal").read_bytes())
    if at := {"header": 20, "middle": len(data) // 2, "last write": -100}.get(damage):
        data[at] ^= 1
    else:
        del data[len(data) // 2 if damage == "cut short" else 0 :]
    journal.write_bytes(data)
    with closing(LogDisk(folder)) as disk:
        assert (disk.load(), disk.set_aside) == (Stored(), folder / "damaged-1.sqlite")


def test_a_damaged_journal_is_seen_after_a_power_loss(tmp_path: Path, monkeypatch) -> None:
    """Of the note, a power loss leaves only what was written through to the disk."""
    durable, pwrite = bytearray(), os.pwrite

    def cached(descriptor: int, data: bytes, at: int) -> int:
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DSYNC:
            durable[at : at + len(data)] = data
        return pwrite(descriptor, data, at)

    monkeypatch.setattr(os, "pwrite", cached)
    crashed(folder := tmp_path / "crashed")
    (folder / f"{FILE_NAME}-synced").write_bytes(durable)
    data = bytearray((journal := folder / f"{FILE_NAME}-wal").read_bytes())
    data[-100] ^= 1
    journal.write_bytes(data)
    with closing(LogDisk(folder)) as disk:
        assert (disk.load(), disk.set_aside) == (Stored(), folder / "damaged-1.sqlite")


@pytest.mark.parametrize("note", ["whole", "torn", "another log's"])
def test_a_sound_journal_loads_whatever_became_of_the_note(tmp_path: Path, note: str) -> None:
    stored = crashed(folder := tmp_path / "crashed")
    path = folder / f"{FILE_NAME}-synced"
    if note == "torn":
        path.write_bytes(path.read_bytes()[:8] + b"\xff" * 12)
    elif note == "another log's":
        create(folder := tmp_path / "younger", stored := FIRST)
        path.rename(folder / path.name)
    assert reload(folder) == stored
