"""A controller's log on disk, in SQLite."""

import fcntl
import logging
import os
import sqlite3
import threading
from collections.abc import Sequence
from itertools import count
from pathlib import Path
from typing import TypeVar
from zlib import crc32

import msgspec
from msgspec import Struct, msgpack

from wattlease.raft import Entry, Snapshot, Standing, Stored, Write

FORMAT = 1
FILE_NAME = "log.sqlite"
_WAL_LIMIT_BYTES = 8 << 20
_DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_SCHEMA = f"""
    BEGIN;
    CREATE TABLE records (name TEXT PRIMARY KEY, body BLOB, checksum INTEGER);
    CREATE TABLE entries (number INTEGER PRIMARY KEY, body BLOB, checksum INTEGER);
    PRAGMA user_version = {FORMAT};
    COMMIT;
"""

Record = TypeVar("Record")
logger = logging.getLogger(__name__)


class LogDiskError(Exception):
    """The log cannot be used. The message says why."""


class DamagedError(LogDiskError):
    pass


class _Summary(Struct, array_like=True):
    """Rewritten by every transaction. It names both ends of the log, so a missing row shows."""

    standing: Standing
    commit_index: int
    snapshot_index: int
    last_index: int


class LogDisk:
    """Holds the folder's lock until closed. Any one thread at a time may use it."""

    def __init__(self, folder: Path | str) -> None:
        self.path = Path(folder) / FILE_NAME
        self.path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._folder = _lock(self.path.parent)
        self._mutex = threading.Lock()
        self._connection: sqlite3.Connection | None = None
        self._snapshot_index = 0
        self._epoch = 0
        self.set_aside: Path | None = None
        """Where the previous file went, if it was damaged or replaced."""

    def load(self) -> Stored:
        """A damaged file is set aside and loads as empty: the other members will refill it."""
        with self._mutex:
            try:
                stored = read(self.path) if self.path.exists() else Stored()
            except DamagedError as error:
                self._move_aside("damaged")
                logger.warning("%s; moved to %s", error, self.set_aside)
                stored = Stored()
            self._open(stored)
            return stored

    def write(self, writes: Sequence[Write]) -> None:
        """Returns once all of them are durable. After an error the controller must stop."""
        if self._connection is None:
            self.load()
        with self._mutex:
            self._commit(writes)

    def replace(self, stored: Stored) -> None:
        """Make this the whole log. The previous file is kept beside it."""
        with self._mutex:
            self._disconnect()
            if self.path.exists():
                self._move_aside("replaced")
            self._open(Stored())
            whole = Write(
                0, stored.standing, stored.commit_index, stored.snapshot, 0, stored.entries
            )
            self._commit([whole])

    def close(self) -> None:
        with self._mutex:
            self._disconnect()
            if self._folder >= 0:
                os.close(self._folder)
                self._folder = -1

    def _open(self, stored: Stored) -> None:
        self._disconnect()
        # Closing any descriptor of an open database would drop this process's locks on it.
        if not self.path.exists():
            self.path.touch(mode=0o600)
        connection = sqlite3.connect(self.path, check_same_thread=False)
        if _format_of(connection) == 0:
            connection.execute("PRAGMA auto_vacuum = FULL")
            connection.executescript(_SCHEMA)
        connection.execute("PRAGMA journal_mode = WAL")
        connection.execute("PRAGMA synchronous = FULL")
        connection.execute(f"PRAGMA journal_size_limit = {_WAL_LIMIT_BYTES}")
        os.fsync(self._folder)
        self._connection = connection
        self._snapshot_index, self._epoch = stored.snapshot.index, stored.standing.epoch

    def _commit(self, writes: Sequence[Write]) -> None:
        connection, snapshot_index = self._connection, self._snapshot_index
        if connection is None:
            raise LogDiskError(f"{self.path} is closed")
        epoch = writes[-1].standing.epoch if writes else self._epoch
        if epoch != self._epoch and snapshot_index:
            # An override elsewhere is about to erase this log, which may hold what that one lost.
            self.set_aside = self._spare_name("replaced")
            self.set_aside.touch(mode=0o600)
            connection.execute("VACUUM INTO ?", (str(self.set_aside),))
        with connection:
            for write in writes:
                if write.snapshot is not None:
                    snapshot_index = write.snapshot.index
                _apply(connection, write, snapshot_index)
        self._snapshot_index, self._epoch = snapshot_index, epoch

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _spare_name(self, reason: str) -> Path:
        names = (self.path.with_name(f"{reason}-{number}.sqlite") for number in count(1))
        return next(name for name in names if not name.exists())

    def _move_aside(self, reason: str) -> None:
        self._disconnect()
        self.set_aside = self._spare_name(reason)
        # The main file goes last, so that a crash cannot leave its journal to a new one.
        for suffix in ("-wal", "-shm", "-journal", ""):
            part = Path(f"{self.path}{suffix}")
            if part.exists():
                part.rename(f"{self.set_aside}{suffix}")


def create(folder: Path | str, stored: Stored) -> None:
    """Give a new controller its first log. An existing log is never overwritten."""
    disk = LogDisk(folder)
    try:
        if disk.path.exists():
            raise LogDiskError(f"{disk.path} already exists")
        disk.replace(stored)
    finally:
        disk.close()


def read(path: Path) -> Stored:
    """One consistent view of a log file, even while its controller writes to it."""
    if not path.is_file():
        raise LogDiskError(f"there is no log at {path}")
    connection = sqlite3.connect(path, isolation_level=None)
    try:
        connection.execute("BEGIN")
        return _read(connection, path)
    except sqlite3.DatabaseError as error:
        # A full disk or a missing permission is no reason to throw a log away.
        if getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) & 0xFF in _DAMAGE_CODES:
            raise DamagedError(f"{path} is damaged: {error}") from error
        raise LogDiskError(f"cannot read {path}: {error}") from error
    except (msgspec.DecodeError, ValueError) as error:
        raise DamagedError(f"{path} is damaged: {error}") from error
    finally:
        connection.close()


def _read(connection: sqlite3.Connection, path: Path) -> Stored:
    version = _format_of(connection)
    if version > FORMAT:
        raise LogDiskError(f"{path} has format {version}; this wattlease reads up to {FORMAT}")
    if version == 0 and not connection.execute("SELECT 1 FROM sqlite_master").fetchone():
        return Stored()
    if version != FORMAT or connection.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
        raise ValueError("it fails SQLite's integrity check")
    records = {row[0]: row[1:] for row in connection.execute("SELECT * FROM records")}
    rows = connection.execute("SELECT * FROM entries ORDER BY number").fetchall()
    if not records and not rows:
        return Stored()
    summary = unseal(records.get("summary", (None, None)), _Summary)
    snapshot = unseal(records["snapshot"], Snapshot) if "snapshot" in records else Snapshot()
    entries = [unseal(row[1:], Entry) for row in rows]
    expected = list(range(summary.snapshot_index + 1, summary.last_index + 1))
    if snapshot.index != summary.snapshot_index or not (
        expected == [entry.index for entry in entries] == [row[0] for row in rows]
    ):
        raise ValueError("entries are missing")
    return Stored(summary.standing, summary.commit_index, snapshot, entries)


def _apply(connection: sqlite3.Connection, write: Write, snapshot_index: int) -> None:
    put = "INSERT OR REPLACE INTO records VALUES (?, ?, ?)"
    connection.execute("DELETE FROM entries WHERE number >= ?", (write.start,))
    if write.snapshot is not None:
        connection.execute("DELETE FROM entries WHERE number <= ?", (snapshot_index,))
        connection.execute(put, ("snapshot", *seal(write.snapshot)))
    rows = [(entry.index, *seal(entry)) for entry in write.entries]
    connection.executemany("INSERT INTO entries VALUES (?, ?, ?)", rows)
    last_index = max(write.start - 1, snapshot_index) + len(rows)
    summary = _Summary(write.standing, write.commit_index, snapshot_index, last_index)
    connection.execute(put, ("summary", *seal(summary)))


def seal(record: Struct) -> tuple[bytes, int]:
    body = msgpack.encode(record)
    return body, crc32(body)


def unseal(sealed: tuple[object, ...], kind: type[Record]) -> Record:
    body, checksum = sealed
    if not isinstance(body, bytes) or crc32(body) != checksum:
        raise ValueError("a record fails its checksum")
    return msgpack.decode(body, type=kind)


def _format_of(connection: sqlite3.Connection) -> int:
    return int(connection.execute("PRAGMA user_version").fetchone()[0])


def _lock(folder: Path) -> int:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise LogDiskError(f"a running controller is using {folder}; stop it first") from None
    return descriptor
