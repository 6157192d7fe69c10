"""What /proc shows of a process's part in a save. It may end while we look."""

import os
import signal
import stat
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from wattlease.runner import procfs

SHELLS = ("sh", "bash", "dash", "ash", "ksh", "ksh93", "zsh", "csh", "tcsh", "busybox")
_ESTABLISHED = "01"


def expects(pid: int, number: signal.Signals) -> bool:
    status = procfs.status(pid)
    caught, blocked = (int(status.get(name, ["0"])[0], 16) for name in ("SigCgt", "SigBlk"))
    # Blocking one signal means waiting for it. Shells block them all for a moment, to fork.
    awaited = 0 if blocked >> (signal.SIGSEGV - 1) & 1 else blocked
    return bool((caught | awaited) >> (number - 1) & 1)


def is_shell(pid: int) -> bool:
    with suppress(OSError):
        return Path(f"/proc/{pid}/exe").readlink().name.removesuffix(" (deleted)") in SHELLS
    return False


def command(pid: int) -> bytes:
    """A process that was only forked has its parent's."""
    with suppress(OSError):
        return Path(f"/proc/{pid}/cmdline").read_bytes()
    return b""


def bytes_written(pid: int) -> float:
    """To files, pipes and terminals, since it began. Infinite if that cannot be seen."""
    counts = dict(line.split(": ") for line in _lines(f"/proc/{pid}/io"))
    return float(counts.get("wchar", "inf"))


def files_being_written(pid: int) -> set[int]:
    """Their inodes."""
    return {seen.st_ino for _, writes, seen in _open_files(pid) if writes}


def files_mapped_for_writing(pid: int) -> set[int]:
    """Their inodes. A write to a page that is dirty already does not change its file's time."""
    rows = (line.split() for line in _lines(f"/proc/{pid}/maps"))
    return {int(row[4]) for row in rows if row[1][1] == "w" and row[1][3] == "s"}


def pipes(pid: int, writing: bool) -> set[int]:
    """The inodes of those that it has open for writing, or else only for reading."""
    ends = [(x.st_ino, writes) for _, writes, x in _open_files(pid) if stat.S_ISFIFO(x.st_mode)]
    written = {inode for inode, writes in ends if writes}
    return written if writing else {inode for inode, _ in ends} - written


def is_connected(pid: int) -> bool:
    """Over TCP or InfiniBand, as a rank is that works in step with its gang."""
    held = {target for target, _, _ in _open_files(pid)}
    if not any(target.startswith(("socket:", "/dev/infiniband/")) for target in held):
        return False
    rows = (x.split() for table in ("tcp", "tcp6") for x in _lines(f"/proc/{pid}/net/{table}"))
    return any(target.startswith("/dev/infiniband/") for target in held) or any(
        row[3] == _ESTABLISHED and f"socket:[{row[9]}]" in held for row in rows
    )


def _open_files(pid: int) -> Iterator[tuple[str, bool, os.stat_result]]:
    """What each is called, whether it is open for writing, and what it is."""
    with suppress(OSError):
        for handle in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                writes = bool(handle.lstat().st_mode & stat.S_IWUSR)
                yield os.readlink(handle), writes, handle.stat()


def _lines(path: str) -> list[str]:
    with suppress(OSError):
        return os.fsdecode(Path(path).read_bytes()).split("\n")[:-1]
    return []
