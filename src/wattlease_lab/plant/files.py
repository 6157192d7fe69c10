"""The checkpoint file of a simulated job."""

import os
import shutil
import struct
from collections import Counter
from pathlib import Path
from typing import Protocol

from wattlease.model.jobs import JobSpec
from wattlease_lab.plant.ailments import Ailment

FILE_NAME = "state"
_HEAD = struct.Struct("<4sQId")
_FORMAT = b"WLP1"


def shard_bytes(spec: JobSpec, byte_scale: float) -> int:
    return max(_HEAD.size, round(spec.checkpoint_gb * 1e9 * byte_scale / spec.servers))


def shard_content(job: int, rank: int, progress_s: float, size: int) -> bytes:
    return _HEAD.pack(_FORMAT, job, rank, progress_s).ljust(size, b"\0")


def first_content(size: int) -> bytes:
    """Any rank's checkpoint at progress 0. Being alike, a large site's can share their blocks."""
    return shard_content(0, 0, 0.0, size)


def progress_in(content: bytes, job: int, rank: int) -> float | None:
    """None unless this is a checkpoint of that very rank, or a first one."""
    if len(content) < _HEAD.size:
        return None
    *owner, progress_s = _HEAD.unpack_from(content)
    return progress_s if owner in ([_FORMAT, job, rank], [_FORMAT, 0, 0]) else None


class CheckpointFiles(Protocol):
    """One server's local disk, as folders that each hold one checkpoint file."""

    def empty(self, name: str) -> str:
        """Make this folder empty, and give its path."""

    def write(self, name: str, content: bytes) -> str:
        """Make `content` the folder's file, and give the folder's path."""

    def read(self, name: str) -> bytes:
        """The folder's file; nothing if it has none."""

    def ails(self, ailments: tuple[Ailment, ...]) -> bool:
        """Whether the server has any of these. They are kept here, where the injector can reach."""


class DiskFiles:
    def __init__(self, root: Path) -> None:
        self._root = root

    def empty(self, name: str) -> str:
        folder = self._root / name
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True, exist_ok=True)
        return str(folder)

    def write(self, name: str, content: bytes) -> str:
        folder = self.empty(name)
        Path(folder, FILE_NAME).write_bytes(content)
        return folder

    def read(self, name: str) -> bytes:
        try:
            return (self._root / name / FILE_NAME).read_bytes()
        except FileNotFoundError:
            return b""

    def ails(self, ailments: tuple[Ailment, ...]) -> bool:
        """Every report asks this, and `pathlib` would take three times as long."""
        return any(os.access(f"{self._root}/{each}", os.F_OK) for each in ailments)

    def afflict(self, ailment: Ailment, begins: bool) -> None:
        """Each fault adds a file, since several may overlap."""
        folder = self._root / ailment
        if begins:
            folder.mkdir(parents=True, exist_ok=True)
            (folder / str(len(list(folder.iterdir())))).touch()
        elif faults := sorted(folder.glob("*"), key=lambda path: int(path.name)):
            faults.pop().unlink()
            if not faults:
                folder.rmdir()


class MemoryFiles:
    """For the simulator. A folder's path is its name."""

    def __init__(self) -> None:
        self._contents: dict[str, bytes] = {}
        self._ailments = Counter[Ailment]()

    def empty(self, name: str) -> str:
        return self.write(name, b"")

    def write(self, name: str, content: bytes) -> str:
        self._contents[name] = content
        return name

    def read(self, name: str) -> bytes:
        return self._contents.get(name, b"")

    def ails(self, ailments: tuple[Ailment, ...]) -> bool:
        return any(self._ailments[each] for each in ailments)

    def afflict(self, ailment: Ailment, begins: bool) -> None:
        self._ailments[ailment] += 1 if begins else -1
