"""Shared memory of a rank's own, which the kernel frees with the rank's last process."""

import ctypes
import os
from contextlib import suppress
from pathlib import Path

FOLDER = Path("/dev/shm")
CLONE_NEWNS, CLONE_NEWIPC = 0x20000, 0x8000000
MS_NOSUID, MS_NODEV, MS_BIND, MS_REC, MS_SLAVE = 0x2, 0x4, 0x1000, 0x4000, 0x80000

_LIBC = ctypes.CDLL(None, use_errno=True)


def make_private(job_uid: int) -> None:
    """Where this process may not make namespaces, as in a container, it stays as it is."""
    if not (FOLDER.is_dir() and own_mounts(CLONE_NEWNS | CLONE_NEWIPC)):
        return
    shared = os.open(FOLDER, os.O_RDONLY | os.O_DIRECTORY)
    disk = os.statvfs(shared)
    options = f"mode=1777,size={disk.f_blocks * disk.f_frsize}"
    if mount("tmpfs", str(FOLDER), MS_NOSUID | MS_NODEV, "tmpfs", options):
        for entry in os.scandir(shared):
            with suppress(OSError):  # It has just been deleted.
                _show(entry, shared, job_uid)
    os.close(shared)


def _show(entry: os.DirEntry[str], shared: int, job_uid: int) -> None:
    """What an operator has put there, such as a data set, stays in view."""
    if entry.is_symlink() or entry.stat(follow_symlinks=False).st_uid == job_uid:
        return
    place = FOLDER / entry.name
    place.mkdir() if entry.is_dir() else place.touch()
    mount(f"/proc/self/fd/{shared}/{entry.name}", str(place), MS_BIND | MS_REC)


def own_mounts(namespaces: int) -> bool:
    """What the server mounts later, such as an automounted share, still reaches the job."""
    return _LIBC.unshare(namespaces) == 0 and mount("none", "/", MS_REC | MS_SLAVE)


def mount(source: str, target: str, flags: int, kind: str = "", options: str = "") -> bool:
    names = map(os.fsencode, (source, target, kind))
    return bool(_LIBC.mount(*names, ctypes.c_ulong(flags), options.encode()) == 0)
