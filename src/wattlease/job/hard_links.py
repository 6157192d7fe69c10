"""Hard links from a checkpoint to files that the program may go on to change."""

import os
import shutil
import stat
from collections import defaultdict
from pathlib import Path

CHUNK_BYTES = 64 << 10


def detach(home: Path) -> None:
    """Replace each file of ours that also has a name outside `home` with a copy."""
    names: defaultdict[int, list[Path]] = defaultdict(list)
    for parent, _, files in os.walk(home):
        for path in (Path(parent, name) for name in files):
            seen = path.lstat()
            if stat.S_ISREG(seen.st_mode) and seen.st_nlink > 1 and seen.st_uid == os.geteuid():
                names[seen.st_ino].append(path)
    for paths in names.values():
        if paths[0].lstat().st_nlink > len(paths):
            _replace(paths, home / ".wattlease-copy")


def _replace(paths: list[Path], draft: Path) -> None:
    _copy(paths[0], draft)
    for path in paths:
        folder = path.parent.stat()
        path.parent.chmod(folder.st_mode | stat.S_IWUSR)
        path.unlink()
        path.hardlink_to(draft)
        path.parent.chmod(folder.st_mode)
        os.utime(path.parent, ns=(folder.st_atime_ns, folder.st_mtime_ns))
    draft.unlink()


def _copy(path: Path, copy: Path) -> None:
    """Holes stay holes."""
    zeros = bytes(CHUNK_BYTES)
    with path.open("rb") as source, copy.open("xb") as target:
        while chunk := source.read(CHUNK_BYTES):
            if chunk == zeros:
                target.seek(CHUNK_BYTES, os.SEEK_CUR)
            else:
                target.write(chunk)
        target.truncate()
    shutil.copystat(path, copy)
