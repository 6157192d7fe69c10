"""Copying the dump of a running program that writes it through a memory map.

A write to a mapped page that is already dirty moves none of the file's times, so neither we nor
the owner's check can see by them that a dump is under way. Such files are known to be whole only
just after a dump. So their contents are noted at that moment, and the copy must have the same.
"""

import hashlib
import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from wattlease.runner import procfs
from wattlease.runner.check import PATIENCE_S, CheckResult
from wattlease.runner.kept_files import KeptFiles
from wattlease.runner.unmodified import AwakeClock

Digests = dict[str, bytes]
"""By the name of a file in the working folder."""

HERE = Path()
GLANCE_S = 0.005
"""Between looks at the times of the files that are not mapped, one of which ends a dump."""
CHECK_S = 0.5
"""Between runs of the check, which alone sees a number that is itself in a mapped file."""
REST = 4
"""After a look or a check, wait this many times as long as it took."""
STEADY_S = 0.1
"""The contents must last this long, in case the next dump had begun when they were noted."""


@dataclass
class MappedDumps:
    files: KeptFiles
    read: Callable[[Path], CheckResult]
    clock: AwakeClock

    def await_whole(self, wanted: Callable[[], bool]) -> Digests:
        """What the mapped files hold as the next dump ends. With none, it returns at once."""
        if not (mapped := self._mapped()):
            return {}
        whole = self._await_dump(mapped, wanted)
        self.clock.sleep(STEADY_S)
        return whole

    def sync(self) -> None:
        """Write the mapped pages out, so that the next write to any moves its file's time."""
        with suppress(OSError):  # No error of ours may cost the program its life.
            for name in self._mapped():
                with open(name, "rb") as file:
                    os.fdatasync(file)

    def _await_dump(self, mapped: set[str], wanted: Callable[[], bool]) -> Digests:
        clock = self.clock
        until_s, check_at_s = clock.now_s + PATIENCE_S, clock.now_s + CHECK_S
        seen, before = self._stamps_beside(mapped), self.read(HERE)
        while wanted() and (began_s := clock.now_s) < until_s:
            changed = seen != (seen := self._stamps_beside(mapped))
            if not changed and began_s < check_at_s:
                clock.sleep(max(GLANCE_S, REST * (clock.now_s - began_s)))
                continue
            digests = _digests(HERE, mapped) if changed else {}
            if self.read(HERE).progress > before.progress:
                in_time = seen == self._stamps_beside(mapped)
                return digests if changed and in_time else _digests(HERE, mapped)
            if not self._mapped():
                break  # The program may have died in the middle of a dump.
            check_at_s = clock.now_s + max(CHECK_S, REST * (clock.now_s - began_s))
        raise OSError(f"{min(mapped)!r} is mapped into memory, and no dump was seen to end")

    def _mapped(self) -> set[str]:
        """The kept files that the program can now change through a map."""
        inodes, stamps = set(_mapped_inodes()), self.files.stamps()
        return {os.path.relpath(path) for path, (inode, *_) in stamps.items() if inode in inodes}

    def _stamps_beside(self, mapped: set[str]) -> object:
        paths = set(map(os.path.abspath, mapped))
        return {path: stamp for path, stamp in self.files.stamps().items() if path not in paths}


def require_contents(copy: Path, whole: Digests) -> None:
    for name, digest in _digests(copy, whole).items():
        if digest != whole[name]:
            raise OSError(f"{name!r} kept changing while it was copied")


def _digests(folder: Path, names: Iterable[str]) -> Digests:
    digests = {}
    for name in names:
        with (folder / name).open("rb") as file:
            digests[name] = hashlib.file_digest(file, "sha256").digest()
    return digests


def _mapped_inodes() -> Iterator[int]:
    """Of the files that the program's processes have mapped as shared, and may write."""
    for process in procfs.descendants([os.getpid()], procfs.everything()):
        with suppress(OSError):
            for row in Path(f"/proc/{process.pid}/maps").read_bytes().splitlines():
                _, access, _, _, inode, *_ = row.split()
                if b"w" in access and b"s" in access:
                    yield int(inode)
