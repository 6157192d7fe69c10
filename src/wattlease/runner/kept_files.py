"""The files that `--file` names in an unmodified program's working folder."""

import glob
import os
import shutil
import stat
from contextlib import suppress
from pathlib import Path

from wattlease.job.links import inner_target, portable_target
from wattlease.model.jobs import ExitCheckpoint
from wattlease.system.sparse import BLOCK_BYTES, data_spans

SPARE_BYTES = 64 << 10
"""With less room than this, not even a program that has no files yet is told to write them."""

Stamp = tuple[int, int, int]
"""What changes when a file is written: its inode, time and size."""


class KeptFiles:
    def __init__(self, rule: ExitCheckpoint, work: Path) -> None:
        self._rule = rule
        self._work = work

    def paths(self) -> list[Path]:
        """Those that match, with their folders and whatever their links lead to. Parents first."""
        work, found = self._work, set[Path]()
        waiting = [
            work / name
            for each in self._rule.files
            for name in glob.glob(each, root_dir=work, recursive=True, include_hidden=True)
        ]
        while waiting:
            path = waiting.pop()
            links = (x for x in self._folders_above(path) if x.is_symlink())
            if (path := next(links, path)) in found or not os.path.lexists(path):
                continue
            found.add(path)
            with suppress(FileNotFoundError, ValueError):  # `check` names a bad link.
                if path.is_symlink():
                    waiting += filter(None, [inner_target(path, work, work.parent)])
                elif path.is_dir():
                    waiting += path.iterdir()
        found.update(*[self._folders_above(path) for path in found])
        return sorted(found - {work, work / (self._rule.stop_file or "")})

    def stamps(self) -> dict[Path, Stamp]:
        """Links are followed here: a program may write through one to shared storage."""
        work, stamps = self._work, {}
        named = (glob.glob(each, root_dir=work, recursive=True) for each in self._rule.files)
        matches = {work / name for names in named for name in names}
        beyond = (path.rglob("*") for path in matches if path.is_symlink())
        for path in matches.union(self.paths(), *beyond) - {work / (self._rule.stop_file or "")}:
            with suppress(OSError):  # The running program has just replaced it.
                if stat.S_ISREG((found := path.stat()).st_mode):
                    stamps[path] = found.st_ino, found.st_mtime_ns, found.st_size
        return stamps

    def check(self) -> None:
        """Raise `OSError` or `ValueError` if the files, as they are now, could not be kept."""
        needed = SPARE_BYTES
        for path in self.paths():
            with suppress(FileNotFoundError):
                needed += path.lstat().st_blocks * BLOCK_BYTES
                if path.is_symlink():
                    inner_target(path, self._work, self._work.parent)
                elif not os.access(path, os.R_OK):
                    raise ValueError(f"{str(path.relative_to(self._work))!r} cannot be read")
        if (free := shutil.disk_usage(self._work).free) < needed:
            raise OSError(f"the disk has {free} bytes free, and a copy of the files needs {needed}")

    def copy(self, folder: Path) -> None:
        copies = {path: folder / path.relative_to(self._work) for path in self.paths()}
        first_names: dict[int, Path] = {}
        for path, copy in copies.items():
            found = path.lstat()
            if (first := first_names.setdefault(found.st_ino, copy)) != copy:
                os.link(first, copy, follow_symlinks=False)
            elif stat.S_ISDIR(found.st_mode):
                copy.mkdir()
            elif stat.S_ISLNK(found.st_mode):
                copy.symlink_to(portable_target(path, self._work, self._work.parent))
            elif stat.S_ISREG(found.st_mode):
                _copy_content(path, copy, found.st_size)
            else:
                os.mknod(copy, found.st_mode)
        for path, copy in reversed(copies.items()):
            shutil.copystat(path, copy, follow_symlinks=False)

    def _folders_above(self, path: Path) -> list[Path]:
        """Inside the working folder, the outermost first."""
        return [self._work / each for each in path.relative_to(self._work).parents[-2::-1]]


def _copy_content(path: Path, copy: Path, size: int) -> None:
    with path.open("rb", buffering=0) as source, copy.open("xb", buffering=0) as target:
        for offset, length in data_spans(source.fileno(), size):
            target.seek(offset)
            end = offset + length
            while offset < end:
                if not (
                    sent := os.sendfile(target.fileno(), source.fileno(), offset, end - offset)
                ):
                    raise OSError(f"{path.name!r} shrank while it was copied")
                offset += sent
        target.truncate(size)
