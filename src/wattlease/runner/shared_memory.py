"""Shared memory of a rank's own, which the kernel frees with the rank's last process."""

import ctypes
import os
from contextlib import suppress
from pathlib import Path

FOLDER = Path("/dev/shm")
CLONE_NEWNS, CLONE_NEWIPC = 0x20000, 0x8000000
MS_NOSUID, MS_NODEV, MS_BIND, MS_REC, MS_SLAVE = 0x2, 0x4, 0x1000, 0x4000, 0x80000

IPC_LIMITS = ("kernel/shm[am]*", "kernel/sem", "kernel/msgm*", "fs/mqueue/*")
"""In /proc/sys. A new namespace has the kernel's defaults for these, and not the server's."""

_LIBC = ctypes.CDLL(None, use_errno=True)


def make_private(hidden_uid: int | None) -> None:
    """Where this process may not make namespaces, as in a container, it stays as it is.

    The files of `hidden_uid` are left out: in an account that jobs share, they are a stranger's.
    """
    limits = {path: path.read_bytes() for x in IPC_LIMITS for path in Path("/proc/sys").glob(x)}
    if not (FOLDER.is_dir() and own_mounts(CLONE_NEWNS | CLONE_NEWIPC)):
        return
    for path, limit in limits.items():
        with suppress(OSError):  # A container's /proc/sys is read-only.
            path.write_bytes(limit)
    shared = os.open(FOLDER, os.O_RDONLY | os.O_DIRECTORY)
    disk = os.statvfs(shared)
    options = f"mode=1777,size={disk.f_blocks * disk.f_frsize}"
    if mount("tmpfs", str(FOLDER), MS_NOSUID | MS_NODEV, "tmpfs", options):
        for entry in os.scandir(shared):
            with suppress(OSError):  # It has just been deleted.
                _show(entry, shared, hidden_uid)
    os.close(shared)


def _show(entry: os.DirEntry[str], shared: int, hidden_uid: int | None) -> None:
    """What an operator or the job's owner has put there, such as a data set, stays in view."""
    if entry.stat(follow_symlinks=False).st_uid == hidden_uid:
        return
    place = FOLDER / entry.name
    if entry.is_symlink():
        place.symlink_to(os.readlink(entry.name, dir_fd=shared))
        return
    place.mkdir() if entry.is_dir() else place.touch()
    mount(f"/proc/self/fd/{shared}/{entry.name}", str(place), MS_BIND | MS_REC)


def own_mounts(namespaces: int) -> bool:
    """What the server mounts later, such as an automounted share, still reaches the job."""
    return _LIBC.unshare(namespaces) == 0 and mount("none", "/", MS_REC | MS_SLAVE)


def mount(source: str, target: str, flags: int, kind: str = "", options: str = "") -> bool:
    names = map(os.fsencode, (source, target, kind))
    return bool(_LIBC.mount(*names, ctypes.c_ulong(flags), options.encode()) == 0)
