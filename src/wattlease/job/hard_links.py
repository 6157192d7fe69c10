"""Hard links from a checkpoint to files that the program may go on to change."""

import errno
import os
import shutil
import stat
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

CHUNK_BYTES = 1 << 20


def detach(home: Path) -> None:
    """Replace each file of ours that also has a name outside `home` with a copy.

    Raises `OSError` if one cannot be copied, since the program could then change the checkpoint.
    """
    names: defaultdict[int, list[Path]] = defaultdict(list)
    for parent, _, files in os.walk(home):
        for path in (Path(parent, name) for name in files):
            with suppress(OSError):
                seen = path.lstat()
                own = stat.S_ISREG(seen.st_mode) and seen.st_uid == os.geteuid()
                if own and seen.st_nlink > 1:
                    names[seen.st_ino].append(path)
    for paths in names.values():
        seen = paths[0].lstat()
        if seen.st_nlink > len(paths):
            needed, free = 512 * seen.st_blocks, shutil.disk_usage(home).free
            if 2 * needed > free:  # The job needs room too.
                raise OSError(
                    f"{str(paths[0].relative_to(home))!r} is a hard link, and the disk has "
                    f"{free} bytes free where twice its size is {2 * needed}"
                )
            _replace(paths, home.with_name("copy.draft"), home.with_name("link.draft"))


def _replace(paths: list[Path], copy: Path, link: Path) -> None:
    try:
        _copy(paths[0], copy)
        for path in paths:
            link.hardlink_to(copy)
            _move_in(link, path)
    finally:
        copy.unlink(missing_ok=True)
        link.unlink(missing_ok=True)


def _move_in(link: Path, path: Path) -> None:
    """Its folder keeps its mode and its times."""
    folder = path.parent.stat()
    path.parent.chmod(folder.st_mode | stat.S_IWUSR)
    try:
        link.replace(path)
    finally:
        path.parent.chmod(folder.st_mode)
        os.utime(path.parent, ns=(folder.st_atime_ns, folder.st_mtime_ns))


def _copy(path: Path, copy: Path) -> None:
    """Holes stay holes, and are not read."""
    with path.open("rb", buffering=0) as source, copy.open("xb") as target:
        file, size = source.fileno(), path.stat().st_size
        offset = _next_data(file, 0, size)
        while offset < size:
            length = min(os.lseek(file, offset, os.SEEK_HOLE) - offset, CHUNK_BYTES)
            target.seek(offset)
            target.write(chunk := os.pread(file, length, offset))
            offset = _next_data(file, offset + len(chunk), size)
        target.truncate(size)
    shutil.copystat(path, copy)


def _next_data(file: int, offset: int, size: int) -> int:
    try:
        return os.lseek(file, offset, os.SEEK_DATA)
    except OSError as error:
        if error.errno == errno.ENXIO:  # The rest is a hole.
            return size
        raise
