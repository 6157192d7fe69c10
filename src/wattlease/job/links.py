"""Symbolic links in a checkpoint, which comes back under another path."""

import os
from pathlib import Path

SHARED_MEMORY = Path("/dev/shm")


def inner_target(link: Path, home: Path, rank_folder: Path) -> Path | None:
    """Where a link in `home` leads, or None if that is a place that every server has.

    Raises `ValueError` if it leads to something that would be left behind.
    """
    written = link.readlink()
    target = Path(os.path.normpath(link.parent / written))
    if target.is_relative_to(home):
        return target
    if written.is_absolute() and not _ends_with_rank(target, rank_folder):
        return None
    name = str(link.relative_to(home))
    raise ValueError(f"{name!r} is a link to {str(written)!r}, which would be left behind")


def _ends_with_rank(target: Path, rank_folder: Path) -> bool:
    """What other users have put in shared memory, such as a data set, is not the rank's."""
    real = Path(os.path.realpath(target))
    if target.is_relative_to(rank_folder) or real.is_relative_to(rank_folder):
        return True
    if not real.is_relative_to(SHARED_MEMORY):
        return False
    return real == SHARED_MEMORY or not real.exists() or real.stat().st_uid == os.geteuid()


def portable_target(link: Path, home: Path, rank_folder: Path) -> Path:
    """What the link must say, so as to lead to the same thing wherever `home` is put."""
    written, target = link.readlink(), inner_target(link, home, rank_folder)
    if target is None or not written.is_absolute():
        return written
    return Path(os.path.relpath(target, link.parent))


def make_portable(home: Path, rank_folder: Path) -> None:
    for parent, folders, files in os.walk(home):
        for link in filter(Path.is_symlink, (Path(parent, name) for name in folders + files)):
            if (target := portable_target(link, home, rank_folder)) != link.readlink():
                was = link.lstat()
                link.unlink()
                link.symlink_to(target)
                os.utime(link, ns=(was.st_atime_ns, was.st_mtime_ns), follow_symlinks=False)
