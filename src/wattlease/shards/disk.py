"""A store's folder: copies as plain files, fences in SQLite."""

import contextlib
import fcntl
import os
import shutil
import sqlite3
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from blake3 import blake3

from wattlease.model.copies import Fence, JobLabel, Room
from wattlease.model.jobs import ShardKey
from wattlease.shards import layout
from wattlease.store.core import Copy
from wattlease.system import clock
from wattlease.system.files import make_private_folder, sync_folder, write_private
from wattlease.system.logs import Log

FORMAT = 1
RESERVE_BYTES = 64 << 20
"""Kept free for fences."""
WRITEBACK_BYTES = 16 << 20
DISTRUST_S = 5.0
"""After a failed write the store asks for no more for this long."""
HISTORY_ROW = 0
"""No job has this number. In place of a token, its row names the history of the other rows."""


class StoreFolderError(ValueError):
    """The folder cannot be this store's."""


class StoreLabel(msgspec.Struct, frozen=True):
    format: int
    cluster_id: str


class ShardDisk:
    """`store.core.Disk`, whose calls the host serialises, and drafts, which it need not."""

    def __init__(self, folder: Path, cluster_id: str, log: Log, byte_scale: float = 1.0) -> None:
        """In a drill, a checkpoint's real size is `byte_scale` times its declared one."""
        self.folder = folder
        self._bytes_per_gb = 1e9 * byte_scale
        self._log = log
        self._failed_at = float("-inf")
        make_private_folder(folder)
        self._lock = os.open(folder, os.O_RDONLY)
        try:
            self._claim(StoreLabel(FORMAT, cluster_id))
        except BaseException:
            os.close(self._lock)
            raise
        layout.make_buckets(folder)
        self.drafts = folder / "drafts"
        shutil.rmtree(self.drafts, ignore_errors=True)
        self.drafts.mkdir(mode=0o700, exist_ok=True)
        # The last run may have died between a rename and its fsync.
        buckets = [layout.bucket(folder, index) for index in range(layout.BUCKETS)]
        for path in (*map(Path, buckets), folder / "shards", folder):
            self.sync_folder(path)
        sync_folder(folder.parent)
        self._database = self._open_fences()
        self._closer = ThreadPoolExecutor(1, "closer")

    def close(self) -> None:
        self._closer.shutdown()
        self._database.close()
        os.close(self._lock)

    def history(self) -> int:
        rows = self._database.execute("SELECT token FROM fences WHERE job = ?", (HISTORY_ROW,))
        return int((rows.fetchone() or (0,))[0])

    def fences(self) -> list[Fence]:
        rows = self._database.execute("SELECT * FROM fences WHERE job != ?", (HISTORY_ROW,))
        return [Fence(*row) for row in rows]

    def labels(self) -> dict[int, JobLabel]:
        return {job: JobLabel(*row) for job, *row in self._database.execute("SELECT * FROM labels")}

    def copies(self) -> Iterator[Copy]:
        for index in range(layout.BUCKETS):
            yield from layout.copies_in(layout.bucket(self.folder, index))

    def size(self, key: ShardKey, digest: bytes) -> int | None:
        try:
            return os.stat(layout.path_of(self.folder, key, digest)).st_size
        except OSError:
            return None

    def save_fences(self, fences: list[Fence], ended: list[int], history: int) -> bool:
        rows = [(fence.job, fence.token, fence.number) for fence in fences]
        labels = [(x.job, *msgspec.structs.astuple(x.label)) for x in fences if x.label]
        gone = [(job,) for job in ended]
        try:
            with self._database as database:
                if history != self.history():
                    database.execute("DELETE FROM fences")
                    rows.append((HISTORY_ROW, history, 0))
                database.executemany("REPLACE INTO fences VALUES (?, ?, ?)", rows)
                database.executemany("REPLACE INTO labels VALUES (?, ?, ?, ?, ?)", labels)
                database.executemany("DELETE FROM fences WHERE job = ?", gone)
                database.executemany("DELETE FROM labels WHERE job = ?", gone)
        except sqlite3.Error as error:
            self._log.rarely("fences_not_saved", error=str(error))
            return False
        return True

    def remove(self, key: ShardKey, digest: bytes) -> None:
        """Freeing a large file is slow and happens at its last close, so a thread does that."""
        path = layout.path_of(self.folder, key, digest)
        try:
            held = os.open(path, os.O_PATH) if os.stat(path).st_size > WRITEBACK_BYTES else None
            try:
                os.unlink(path)
            finally:
                if held is not None:
                    self._closer.submit(os.close, held)
        except FileNotFoundError:
            pass
        except OSError as error:
            self._log.rarely("copy_not_removed", error=str(error))

    def has_room(self) -> bool:
        with contextlib.suppress(OSError), self.noting_failure():
            return clock.now() - self._failed_at > DISTRUST_S and self.fits(0)
        return False

    def room(self) -> Room:
        with contextlib.suppress(OSError):
            free, size = self.free_bytes(), shutil.disk_usage(self.folder).total
            return Room(*(max(x - RESERVE_BYTES, 0) / self._bytes_per_gb for x in (free, size)))
        return Room(0.0, 0.0)

    def fits(self, size: int) -> bool:
        return self.free_bytes() >= size + RESERVE_BYTES

    def free_bytes(self) -> int:
        return shutil.disk_usage(self.folder).free

    def open_copy(self, key: ShardKey, digest: bytes) -> int:
        return os.open(layout.path_of(self.folder, key, digest), os.O_RDONLY)

    def write(self, file: int, data: memoryview) -> int:
        return os.write(file, data)

    def sync(self, descriptor: int) -> None:
        os.fsync(descriptor)

    def sync_folder(self, path: str | Path) -> None:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            self.sync(descriptor)
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def noting_failure(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self._failed_at = clock.now()
            self._log.rarely("disk_failed", error=str(error))
            raise

    def _claim(self, label: StoreLabel) -> None:
        """Another cluster's leader would have every copy here deleted as finished jobs'."""
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise StoreFolderError(f"another store is using {self.folder}") from error
        path = self.folder / "store.json"
        if not path.exists():
            write_private(path, msgspec.json.encode(label))
        try:
            found = msgspec.json.decode(path.read_bytes(), type=StoreLabel)
        except ValueError as error:
            raise StoreFolderError(f"{path} is damaged: {error}") from error
        if found.format != FORMAT:
            raise StoreFolderError(f"{path} has format {found.format}; this version reads {FORMAT}")
        if found != label:
            raise StoreFolderError(f"{self.folder} belongs to the cluster {found.cluster_id}")

    def _open_fences(self) -> sqlite3.Connection:
        """The leader sends every fence again after a restart, so damaged ones can be dropped."""
        path = self.folder / "fences.db"
        try:
            return _connect(path)
        except sqlite3.OperationalError:
            raise
        except sqlite3.DatabaseError as error:
            self._log("fences_damaged", error=str(error))
        for part in self.folder.glob("fences.db*"):
            part.unlink()
        return _connect(path)


def _connect(path: Path) -> sqlite3.Connection:
    database = sqlite3.connect(path, check_same_thread=False)
    try:
        database.executescript(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            "CREATE TABLE IF NOT EXISTS fences (job INTEGER PRIMARY KEY, token, number);"
            "CREATE TABLE IF NOT EXISTS labels"
            " (job INTEGER PRIMARY KEY, id, submitted_by, workload, servers);"
            "SELECT max(token) FROM fences; SELECT max(servers) FROM labels;"
        )
    except sqlite3.Error:
        database.close()
        raise
    return database


class Draft:
    """A copy being written. Closed without `publish`, it leaves nothing behind."""

    def __init__(self, disk: ShardDisk) -> None:
        self._disk = disk
        self._hash = blake3()
        self._size = self._flushed = 0
        self._published = False
        with disk.noting_failure():
            self.file, self._path = tempfile.mkstemp(dir=disk.drafts)

    def write(self, chunk: bytes | memoryview) -> None:
        self._hash.update(chunk)
        self._size += len(chunk)
        left = memoryview(chunk)
        with self._disk.noting_failure():
            while left:
                left = left[self._disk.write(self.file, left) :]
        if self._size - self._flushed >= WRITEBACK_BYTES:
            # On Linux this starts the writeback, so that the disk works while more arrives.
            os.posix_fadvise(self.file, 0, self._size, os.POSIX_FADV_DONTNEED)
            self._flushed = self._size

    def publish(self, key: ShardKey, digest: bytes) -> None:
        """A failed fsync is never retried: the kernel may have dropped the pages."""
        if self._hash.digest() != digest:
            raise OSError("the bytes that arrived do not match their digest")
        disk = self._disk
        with disk.noting_failure():
            disk.sync(self.file)
            os.rename(self._path, layout.path_of(disk.folder, key, digest))
            self._published = True
            disk.sync_folder(layout.bucket(disk.folder, key.job))

    def close(self) -> None:
        os.close(self.file)
        if not self._published:
            os.unlink(self._path)
