"""Symbolic links in a checkpoint, which comes back under another path, and on another server."""

import ipaddress
import os
import re
import stat
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from wattlease.job.mailbox import FOLDER_VARIABLE

BEGAN_VARIABLE = "WATTLEASE_BEGAN_S"
SHARED_MEMORY = Path("/dev/shm")
MOUNTS = Path("/proc/self/mounts")
OWN_DISKS = {"ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "ramfs", "overlay"}
"""Kinds of file system that no other machine sees. Any other is taken to be shared."""


class LinkRules:
    def __init__(self, environment: Mapping[str, str]) -> None:
        """A site whose servers are reached at a loopback address is all on one machine."""
        self._rank_folder = Path(environment[FOLDER_VARIABLE])
        self._began_s = float(environment.get(BEGAN_VARIABLE, "inf"))  # 0.3.0 does not say.
        host = environment["WATTLEASE_HOSTS"].split(",")[0]
        self._one_machine = host == "localhost"
        with suppress(ValueError):
            self._one_machine = ipaddress.ip_address(host).is_loopback

    def inner_target(self, link: Path, home: Path) -> Path | None:
        """Where a link in `home` leads, or None if that is a place that every server has.

        Raises `ValueError` if it leads to something that would be left behind.
        """
        written = link.readlink()
        target = Path(os.path.normpath(link.parent / written))
        if target.is_relative_to(home):
            return target
        if written.is_absolute() and not self._is_left_behind(target):
            return None
        name = str(link.relative_to(home))
        raise ValueError(f"{name!r} is a link to {str(written)!r}, which would be left behind")

    def portable_target(self, link: Path, home: Path) -> Path:
        """What the link must say, so as to lead to the same thing wherever `home` is put."""
        written, target = link.readlink(), self.inner_target(link, home)
        if target is None or not written.is_absolute():
            return written
        return Path(os.path.relpath(target, link.parent))

    def make_portable(self, home: Path) -> None:
        for link in filter(Path.is_symlink, _tree(home)):
            if (target := self.portable_target(link, home)) != link.readlink():
                was = link.lstat()
                link.unlink()
                link.symlink_to(target)
                os.utime(link, ns=(was.st_atime_ns, was.st_mtime_ns), follow_symlinks=False)

    def _is_left_behind(self, target: Path) -> bool:
        """What others have put on the server, such as a data set, is not the rank's."""
        real, rank_folder = Path(os.path.realpath(target)), self._rank_folder
        if target.is_relative_to(rank_folder) or real.is_relative_to(rank_folder):
            return True
        if real.is_relative_to(SHARED_MEMORY):
            return real == SHARED_MEMORY or not real.exists() or real.stat().st_uid == os.geteuid()
        if self._one_machine:
            return False
        for link in filter(os.path.islink, (target, *target.parents)):
            if self._has_written(link) and _kind_of_disk(link.parent.resolve()) in OWN_DISKS:
                return True
        if _kind_of_disk(real) not in OWN_DISKS:
            return False
        return any(map(self._has_written, _within_reach(real) if os.path.isdir(real) else [real]))

    def _has_written(self, path: Path) -> bool:
        """A file's mode says nothing, since a program may make its own files read-only."""
        with suppress(OSError):
            seen = path.lstat()
            own = stat.S_IFMT(seen.st_mode) in (stat.S_IFREG, stat.S_IFLNK)
            # Python's caches and lock files are no part of anyone's work.
            own &= seen.st_size > 0 and path.parent.name != "__pycache__"
            return own and seen.st_uid == os.geteuid() and seen.st_ctime >= self._began_s
        return False


def _within_reach(top: Path) -> Iterator[Path]:
    """What is in the folders that this user owns or may write. A data set has millions of files."""
    for parent, folders, files in os.walk(top):
        with suppress(OSError):
            if os.stat(parent).st_uid == os.geteuid() or os.access(parent, os.W_OK):
                yield from (Path(parent, name) for name in folders + files)


def _tree(top: Path) -> Iterator[Path]:
    for parent, folders, files in os.walk(top):
        yield from (Path(parent, name) for name in folders + files)


def _kind_of_disk(real: Path) -> str:
    """Of two mounts in one place, the later is in view. The table writes a space as `\\040`."""
    kinds = {}
    for row in MOUNTS.read_bytes().splitlines():
        _, place, kind, *_ = row.split(b" ")
        place = re.sub(rb"\\([0-7]{3})", lambda code: bytes([int(code[1], 8)]), place)
        kinds[Path(os.fsdecode(place))] = kind.decode(errors="replace")
    return next((kinds[folder] for folder in (real, *real.parents) if folder in kinds), "")
