"""The files that `--file` names in an unmodified program's working folder."""

import glob
import os
import shutil
import stat
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from wattlease.job.links import LinkRules
from wattlease.model.jobs import ExitCheckpoint
from wattlease.system.sparse import BLOCK_BYTES, data_spans

SPARE_BYTES = 64 << 10
"""With less room than this, not even a program that has no files yet is told to write them."""
COPY_TRIES = 3
"""Of files that the program may be writing. The leader orders the save again in any case."""


class KeptFiles:
    def __init__(self, rule: ExitCheckpoint, work: Path, links: LinkRules) -> None:
        self._rule, self._links = rule, links
        self._work = work
        self._stop_file = work / (rule.stop_file or "")

    def check(self, expected_bytes: int) -> None:
        """Raise `OSError` or `ValueError` if the files could not be written, or not be kept."""
        found = self._found()
        for path, seen in found.items():
            if stat.S_ISLNK(seen.st_mode):
                with suppress(FileNotFoundError):
                    self._links.inner_target(Path(path), self._work)
            else:
                self._require_readable(path, seen)
        present = BLOCK_BYTES * sum(seen.st_blocks for seen in found.values())
        needed = SPARE_BYTES + max(present, expected_bytes)
        if (free := shutil.disk_usage(self._work).free) < needed:
            raise OSError(f"the disk has {free} bytes free, and a copy of the files needs {needed}")

    def stamps(self) -> dict[str, tuple[int, int, int]]:
        """A value that changes whenever a kept file does."""
        return _stamps(self._found())

    def copy(self, folder: Path, running: bool) -> None:
        """Of a `running` program, only files that all stood still while they were copied."""
        for _ in range(COPY_TRIES):
            found, error = self._found(), None
            try:
                self._copy(folder, found)
            except OSError as raised:
                error = raised
            before, after = _stamps(found), _stamps(self._found() if running else found)
            if before == after:
                if error:
                    raise error
                return
            shutil.rmtree(folder)
            folder.mkdir()
        name = min(path for path, _ in before.items() ^ after.items())
        raise OSError(f"{os.path.relpath(name, self._work)!r} kept changing while it was copied")

    def _copy(self, folder: Path, files: dict[str, os.stat_result]) -> None:
        found = sorted(files.items())  # Folders come before what is in them.
        copies = [(path, f"{folder}{path.removeprefix(str(self._work))}", x) for path, x in found]
        first_names: dict[int, str] = {}
        for path, copy, seen in copies:
            if (first := first_names.setdefault(seen.st_ino, copy)) != copy:
                os.link(first, copy, follow_symlinks=False)
            else:
                self._make(path, copy, seen)
        for _, copy, seen in reversed(copies):
            os.utime(copy, ns=(seen.st_atime_ns, seen.st_mtime_ns), follow_symlinks=False)
            if not stat.S_ISLNK(seen.st_mode):
                os.chmod(copy, stat.S_IMODE(seen.st_mode))

    def _make(self, path: str, copy: str, seen: os.stat_result) -> None:
        if stat.S_ISDIR(seen.st_mode):
            self._require_readable(path, seen)
            os.mkdir(copy)
        elif stat.S_ISLNK(seen.st_mode):
            os.symlink(self._links.portable_target(Path(path), self._work), copy)
        elif stat.S_ISREG(seen.st_mode):
            _copy_content(path, copy, seen.st_size)
        else:
            os.mknod(copy, seen.st_mode)

    def _require_readable(self, path: str, seen: os.stat_result) -> None:
        needed = stat.S_IRUSR | stat.S_IXUSR * stat.S_ISDIR(seen.st_mode)
        if seen.st_mode & needed != needed:
            raise ValueError(f"{os.path.relpath(path, self._work)!r} cannot be read")

    def _matches(self) -> list[Path]:
        work, patterns = self._work, self._rule.files
        named = (glob.glob(x, root_dir=work, recursive=True, include_hidden=True) for x in patterns)
        return [work / name for names in named for name in names]

    def _found(self) -> dict[str, os.stat_result]:
        """By full path: what matches, with its folders and whatever its links lead to."""
        found: dict[str, os.stat_result] = {}
        waiting, above = self._matches(), set[Path]()
        while waiting:
            folders = self._folders_above(path := waiting.pop())
            path = next((x for x in folders if x not in above and os.path.islink(x)), path)
            above.update(self._folders_above(path))
            waiting += self._add(str(path), found)
        for folder in above:
            with suppress(OSError):
                found[str(folder)] = folder.lstat()
        for path in (self._work, self._stop_file):
            found.pop(str(path), None)
        return found

    def _add(self, path: str, found: dict[str, os.stat_result]) -> Iterator[Path]:
        """Add it and all that is in it. Gives what its links lead to, inside the working folder."""
        if path in found:
            return
        # The running program may delete anything meanwhile, and `check` names what is unfit.
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError, ValueError):
            mode = found.setdefault(path, os.lstat(path)).st_mode
            if stat.S_ISDIR(mode) and os.access(path, os.R_OK | os.X_OK):
                for name in os.listdir(path):
                    yield from self._add(f"{path}/{name}", found)
            elif stat.S_ISLNK(mode):
                yield from filter(None, [self._links.inner_target(Path(path), self._work)])

    def _folders_above(self, path: Path) -> list[Path]:
        """Inside the working folder, the outermost first."""
        return [self._work / each for each in path.relative_to(self._work).parents[-2::-1]]


def _stamps(found: dict[str, os.stat_result]) -> dict[str, tuple[int, int, int]]:
    """What changes when a file is written. A folder's time also shows files that are not kept."""
    files = ((path, seen) for path, seen in found.items() if not stat.S_ISDIR(seen.st_mode))
    return {path: (seen.st_ino, seen.st_mtime_ns, seen.st_size) for path, seen in files}


def _copy_content(path: str, copy: str, size: int) -> None:
    with open(path, "rb", buffering=0) as source, open(copy, "xb", buffering=0) as target:
        for offset, length in data_spans(source.fileno(), size):
            target.seek(offset)
            end = offset + length
            while offset < end:
                if not (
                    sent := os.sendfile(target.fileno(), source.fileno(), offset, end - offset)
                ):
                    raise OSError(f"{os.path.basename(path)!r} shrank while it was copied")
                offset += sent
        target.truncate(size)
