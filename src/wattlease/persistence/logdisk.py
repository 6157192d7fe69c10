"""A controller's log on disk, in SQLite.

A batch of writes is one row, added by one statement. Every call into SQLite gives up the
interpreter's lock, and waits 5 ms to get it back from a busy event loop, so a row an entry is slow
just when it matters.
"""

import fcntl
import logging
import os
import sqlite3
import threading
from collections.abc import Sequence
from contextlib import closing
from itertools import count
from pathlib import Path
from secrets import randbits
from tempfile import TemporaryDirectory
from typing import TypeVar
from zlib import crc32

import msgspec
from msgspec import msgpack

from wattlease.persistence import high_water
from wattlease.raft import Stored, Write
from wattlease.system.files import make_private_folder

FORMAT = 1
FILE_NAME = "log.sqlite"
_MOST_ROWS = 100_000
_WAL_LIMIT_BYTES = 8 << 20
_DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_SCHEMA = f"""
    BEGIN;
    CREATE TABLE batches (number INTEGER PRIMARY KEY, whole INTEGER, body BLOB, checksum INTEGER);
    CREATE TRIGGER compact AFTER INSERT ON batches WHEN NEW.whole BEGIN
        DELETE FROM batches WHERE number < NEW.number;
    END;
    PRAGMA user_version = {FORMAT};
    COMMIT;
"""
_LAYOUT = "SELECT type, name, tbl_name, sql FROM sqlite_master ORDER BY name"
"""The integrity check does not read a trigger, and a wrong one can fail writes or delete rows."""

Record = TypeVar("Record")
logger = logging.getLogger(__name__)


class LogDiskError(Exception):
    """The log cannot be used. The message says why."""


class DamagedError(LogDiskError):
    pass


class _Batch(msgspec.Struct, array_like=True):
    place: int
    """How many batches come before it. The first holds the whole log up to then."""
    writes: list[Write]


class LogDisk:
    """Holds the folder's lock until closed. Any one thread at a time may use it."""

    def __init__(self, folder: Path | str) -> None:
        self.path = Path(folder) / FILE_NAME
        make_private_folder(self.path.parent)
        self._folder = _lock(self.path.parent)
        self._mutex = threading.Lock()
        self._connection: sqlite3.Connection | None = None
        self._high_water: high_water.HighWater
        """Open whenever the connection is."""
        self._stored = Stored()
        self._rows = 0
        self.set_aside: Path | None = None
        """Where the previous file went, if it was damaged or replaced."""

    def load(self) -> Stored:
        """A damaged file is set aside and loads as empty: the other members will refill it."""
        with self._mutex:
            try:
                stored = self._read_surely() if self.path.exists() else Stored()
            except DamagedError as error:
                self._move_aside("damaged")
                logger.warning("%s; moved to %s", error, self.set_aside)
                stored = Stored()
            self._open(stored)
            return stored

    def write(self, writes: Sequence[Write]) -> None:
        """Returns once all of them are durable. After an error the controller must stop."""
        if self._connection is None and self._folder >= 0:
            self.load()
        with self._mutex:
            self._commit(writes)

    def replace(self, stored: Stored) -> None:
        """Make this the whole log. The previous file is moved aside once the new one is durable."""
        with self._mutex, TemporaryDirectory(prefix="new-", dir=self.path.parent) as folder:
            with closing(LogDisk(folder)) as draft:
                draft.write([_whole(stored)])
                draft._fold_journal()
            self._disconnect()
            if self.path.exists():
                self._move_aside("replaced")
            draft.path.rename(self.path)
            self._open(stored)

    def close(self) -> None:
        with self._mutex:
            self._disconnect()
            if self._folder >= 0:
                os.close(self._folder)
                self._folder = -1

    def read(self) -> Stored:
        return read(self.path)

    def _read_surely(self) -> Stored:
        """SQLite reports a failed read as damage. The system's own error tells them apart."""
        try:
            return self.read()
        except DamagedError:
            self._disconnect()
        try:
            for part in self.path.parent.glob(f"{FILE_NAME}*"):
                part.read_bytes()
        except OSError as error:
            raise LogDiskError(f"cannot read {self.path}: {error}") from error
        return self.read()

    def _open(self, stored: Stored) -> None:
        self._disconnect()
        # Closing any descriptor of an open database would drop this process's locks on it.
        if not self.path.exists():
            self.path.touch(mode=0o600)
        connection = sqlite3.connect(self.path, isolation_level=None, check_same_thread=False)
        if _format_of(connection) == 0:
            connection.execute("PRAGMA auto_vacuum = FULL")
            connection.executescript(_SCHEMA)
        connection.execute("PRAGMA journal_mode = WAL")
        connection.execute("PRAGMA synchronous = FULL")
        connection.execute(f"PRAGMA journal_size_limit = {_WAL_LIMIT_BYTES}")
        if not _identity_of(connection):
            # In the main file, so that no damage to the journal can take it away.
            connection.execute(f"PRAGMA application_id = {randbits(30) + 1}")
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        self._high_water = high_water.HighWater(self.path, _identity_of(connection))
        os.fsync(self._folder)
        # Counting no rows makes the next batch a whole one.
        self._connection, self._stored, self._rows = connection, stored.copy(), 0

    def _commit(self, writes: Sequence[Write]) -> None:
        connection, stored = self._connection, self._stored
        if connection is None:
            raise LogDiskError(f"{self.path} is closed")
        if not stored.empty and any(w.hard_state.epoch != stored.hard_state.epoch for w in writes):
            # An override elsewhere is about to erase this log, which may hold what that one lost.
            self._copy_aside(connection)
        for write in writes:
            stored.apply(write)
        if self._rows >= _MOST_ROWS or any(write.snapshot is not None for write in writes):
            self._rows = 0
        batch = _Batch(self._rows, list(writes) if self._rows else [_whole(stored)])
        row = self._rows == 0, *seal(batch)
        added = connection.execute("INSERT INTO batches VALUES (NULL, ?, ?, ?)", row)
        self._high_water.note(added.lastrowid or 0)
        self._rows += 1

    def _fold_journal(self) -> None:
        """Closing does this too, but does not say if it fails."""
        if self._connection is not None:
            self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None
            self._high_water.close(folded=not Path(f"{self.path}-wal").exists())

    def _spare_name(self, reason: str) -> Path:
        names = (self.path.with_name(f"{reason}-{number}.sqlite") for number in count(1))
        return next(name for name in names if not name.exists())

    def _copy_aside(self, connection: sqlite3.Connection) -> None:
        self.set_aside = self._spare_name("replaced")
        self.set_aside.touch(mode=0o600)
        with closing(sqlite3.connect(self.set_aside)) as copy:
            copy.execute("PRAGMA synchronous = FULL")
            connection.backup(copy)
        os.fsync(self._folder)

    def _move_aside(self, reason: str) -> None:
        self._disconnect()
        self.set_aside = self._spare_name(reason)
        # The main file goes last, so that a crash cannot leave its journal to a new one.
        for suffix in ("-wal", "-shm", "-journal", "-synced", ""):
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
    # SQLite could make no journal on a read-only disk. A log that has none is not being written.
    still = not (os.access(path.parent, os.W_OK) or Path(f"{path}-wal").exists())
    address = f"{path.absolute().as_uri()}?immutable={int(still)}"
    synced = high_water.read(path)  # First, or a write in between would look like a lost one.
    connection = sqlite3.connect(address, isolation_level=None, uri=True)
    try:
        connection.execute("BEGIN")
        return _read(connection, path, synced)
    except sqlite3.DatabaseError as error:
        # A full disk or a missing permission is no reason to throw a log away.
        if getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) & 0xFF in _DAMAGE_CODES:
            raise DamagedError(f"{path} is damaged: {error}") from error
        raise LogDiskError(f"cannot read {path}: {error}") from error
    except (msgspec.DecodeError, ValueError) as error:
        raise DamagedError(f"{path} is damaged: {error}") from error
    finally:
        connection.close()


def _read(connection: sqlite3.Connection, path: Path, synced: dict[int, int]) -> Stored:
    version = _format_of(connection)
    if version > FORMAT:
        raise LogDiskError(f"{path} has format {version}; this wattlease reads up to {FORMAT}")
    if version == 0 and not connection.execute("SELECT 1 FROM sqlite_master").fetchone():
        return Stored()
    if version != FORMAT or connection.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
        raise ValueError("it fails SQLite's integrity check")
    with closing(sqlite3.connect(":memory:")) as model:
        model.executescript(_SCHEMA)
        if connection.execute(_LAYOUT).fetchall() != model.execute(_LAYOUT).fetchall():
            raise ValueError("its schema is not a log's")
    (last,) = connection.execute("SELECT ifnull(max(number), 0) FROM batches").fetchone()
    if last < synced.get(_identity_of(connection), 0):
        raise ValueError("its journal has lost writes that were synced")
    stored = Stored()
    rows = connection.execute("SELECT body, checksum FROM batches ORDER BY number").fetchall()
    for place, row in enumerate(rows):
        batch = unseal(row, _Batch)
        if batch.place != place:
            raise ValueError("a batch is missing")
        for write in batch.writes:
            stored.apply(write)
    return stored


def _whole(stored: Stored) -> Write:
    return Write(0, stored.hard_state, stored.commit_index, stored.snapshot, 0, stored.entries)


def seal(record: msgspec.Struct) -> tuple[bytes, int]:
    body = msgpack.encode(record)
    return body, crc32(body)


def unseal(sealed: tuple[object, ...], kind: type[Record]) -> Record:
    body, checksum = sealed
    if not isinstance(body, bytes) or crc32(body) != checksum:
        raise ValueError("a record fails its checksum")
    return msgpack.decode(body, type=kind)


def _format_of(connection: sqlite3.Connection) -> int:
    return int(connection.execute("PRAGMA user_version").fetchone()[0])


def _identity_of(connection: sqlite3.Connection) -> int:
    return int(connection.execute("PRAGMA application_id").fetchone()[0])


def _lock(folder: Path) -> int:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise LogDiskError(f"a running controller is using {folder}; stop it first") from None
    return descriptor
