"""A store's folder: copies as plain files, fences in SQLite."""

import contextlib
import errno
import fcntl
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from blake3 import blake3

from wattlease.model.copies import Fence, Room
from wattlease.model.jobs import ShardKey
from wattlease.model.papers import LastHeard
from wattlease.shards import layout
from wattlease.shards.fences import FenceFile
from wattlease.shards.health import DiskHealth
from wattlease.shards.testimony import TestimonyFile
from wattlease.store.core import Copy
from wattlease.system.files import make_private_folder, sync_folder, write_private
from wattlease.system.logs import Log

FORMAT = 1
RESERVE_BYTES = 64 << 20
"""Kept free for fences."""
HEADROOM_SHARE, HEADROOM_BYTES = 0.15, 4 << 30
"""Spare copies leave the lesser free, for a controller that may share the disk."""
WRITEBACK_BYTES = 16 << 20
RECHECK_BYTES = 1 << 20
"""Others may write to the disk too, so a draft looks at the free space this often."""


class StoreFolderError(ValueError):
    """The folder cannot be this store's."""


class DiskFullError(OSError):
    def __init__(self) -> None:
        super().__init__(errno.ENOSPC, "the disk is full")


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
        self.health = DiskHealth(log)
        self._promised: dict[Draft, None] = {}
        make_private_folder(folder)
        self._lock = os.open(folder, os.O_RDONLY)
        try:
            self._claim(StoreLabel(FORMAT, cluster_id))
        except BaseException:
            os.close(self._lock)
            raise
        layout.make_buckets(folder)
        self.drafts = folder / "incoming"
        shutil.rmtree(self.drafts, ignore_errors=True)
        self.drafts.mkdir(mode=0o700, exist_ok=True)
        # The last run may have died between a rename and its fsync.
        buckets = [layout.bucket(folder, index) for index in range(layout.BUCKETS)]
        for path in (*map(Path, buckets), folder / "shards", folder):
            self.sync_folder(path)
        sync_folder(folder.parent)
        self._fences = FenceFile(folder, log)
        self.testimony_file = TestimonyFile(folder, log)
        self._follow_earlier_release()
        self._closer = ThreadPoolExecutor(1, "closer")

    def close(self) -> None:
        self._closer.shutdown()
        self._fences.close()
        os.close(self._lock)

    def history(self) -> int:
        return self._fences.history()

    def fences(self) -> list[Fence]:
        return self._fences.fences()

    def copies(self) -> Iterator[Copy]:
        for index in range(layout.BUCKETS):
            yield from layout.copies_in(layout.bucket(self.folder, index))

    def size(self, key: ShardKey, digest: bytes) -> int | None:
        try:
            return os.stat(layout.path_of(self.folder, key, digest)).st_size
        except OSError:
            return None

    def save_fences(self, fences: list[Fence], ended: list[int], history: int) -> bool:
        return self._fences.save(fences, ended, history)

    def papers(self) -> dict[int, bytes]:
        return self._fences.papers()

    def save_papers(self, papers: Mapping[int, bytes | None]) -> bool:
        return self._fences.save_papers(papers)

    def testimony(self) -> dict[int, LastHeard]:
        return self.testimony_file.read()

    def save_testimony(self, testimony: Mapping[int, LastHeard]) -> None:
        self.testimony_file.set(testimony)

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

    def await_removals(self) -> None:
        self._closer.submit(int).result()

    def probe(self, copies: list[Copy]) -> list[Copy]:
        """Read the label from the disk itself, and give the copies whose files are not listed."""
        absent: list[Copy] = []
        with self.health.probing(), (self.folder / "store.json").open("rb", buffering=0) as label:
            if not os.path.samestat(os.fstat(self._lock), self.folder.stat()):
                raise OSError("another folder has taken its place")
            os.posix_fadvise(label.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            label.read()
            absent += layout.absent(self.folder, copies)
        return absent

    def try_writing(self) -> None:
        """A disk that takes no writes offers no room, even while nobody sends it a shard."""
        with contextlib.suppress(OSError), contextlib.closing(Draft(self)) as draft:
            if not self.health.writable:
                draft.write(b"\0")
                with self.health.writing():
                    self.sync(draft.file)

    def stalled(self) -> bool:
        return self.health.stalled

    def has_room(self) -> bool:
        with contextlib.suppress(OSError), self.health.writing():
            return self.health.writable and self.lacking_bytes(0) <= 0
        return False

    def room(self, spare_bytes: int = 0) -> Room:
        with contextlib.suppress(OSError):
            free, size = self.free_bytes() + spare_bytes, shutil.disk_usage(self.folder).total
            return Room(*(max(x - RESERVE_BYTES, 0) / self._bytes_per_gb for x in (free, size)))
        return Room(0.0, 0.0)

    def crowded_bytes(self) -> int:
        """How much of the spare copies should go, though no new copy needs their room."""
        headroom = min(int(HEADROOM_SHARE * shutil.disk_usage(self.folder).total), HEADROOM_BYTES)
        return self.lacking_bytes(max(headroom - RESERVE_BYTES, 0))

    def lacking_bytes(self, size: int) -> int:
        """By how much a new copy would not fit, beside what open drafts have yet to write."""
        promised = sum(draft.left for draft in self._promised.copy())
        return size + promised + RESERVE_BYTES - self.free_bytes()

    @contextlib.contextmanager
    def draft(self, size: int) -> Iterator["Draft"]:
        """Its room is taken from now on. The host begins one at a time."""
        if self.lacking_bytes(size) > 0:
            raise DiskFullError
        draft = Draft(self, size)
        self._promised[draft] = None
        try:
            yield draft
        finally:
            del self._promised[draft]
            draft.close()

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

    def _follow_earlier_release(self) -> None:
        """Its drafts show that it has run here. 0.2.0 may have followed a history that it began.

        It names none, so the one noted here would shut the cluster's own leader out for good.
        """
        if (drafts := self.folder / "drafts").exists() and self._fences.forget_history():
            shutil.rmtree(drafts, ignore_errors=True)


class Draft:
    """A copy being written. Closed without `publish`, it leaves nothing behind."""

    def __init__(self, disk: ShardDisk, size: int = 0) -> None:
        self._disk = disk
        self._hash = blake3()
        self.left = size
        self._size = self._flushed = self._rechecked = 0
        self._published = False
        with disk.health.writing():
            self.file, self._path = tempfile.mkstemp(dir=disk.drafts)

    def write(self, chunk: bytes | memoryview) -> None:
        self._hash.update(chunk)
        self._size += len(chunk)
        left = memoryview(chunk)
        with self._disk.health.writing():
            if self._size - self._rechecked >= RECHECK_BYTES:
                self._rechecked = self._size
                if self._disk.free_bytes() < RESERVE_BYTES:
                    raise DiskFullError
            while left:
                left = left[self._disk.write(self.file, left) :]
        self.left -= len(chunk)
        if self._size - self._flushed >= WRITEBACK_BYTES:
            # On Linux this starts the writeback, so that the disk works while more arrives.
            os.posix_fadvise(self.file, 0, self._size, os.POSIX_FADV_DONTNEED)
            self._flushed = self._size

    def publish(
        self, key: ShardKey, digest: bytes, wanted: Callable[[], bool] = lambda: True
    ) -> None:
        """A failed fsync is never retried: the kernel may have dropped the pages."""
        if self._hash.digest() != digest:
            raise OSError("the bytes that arrived do not match their digest")
        disk = self._disk
        with disk.health.writing():
            disk.sync(self.file)
        if not wanted():
            raise ConnectionError("the client left")
        with disk.health.writing():
            os.rename(self._path, layout.path_of(disk.folder, key, digest))
            self._published = True
            disk.sync_folder(layout.bucket(disk.folder, key.job))

    def close(self) -> None:
        os.close(self.file)
        if not self._published:
            os.unlink(self._path)
