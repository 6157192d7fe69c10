"""Whether a rank waits at a safe point, said so that a hung state disk cannot hold it up.

The job may write nothing to the agent's tmpfs, which it could fill. So it locks bytes of a file
there that it can only read. The locks end with its process.
"""

import fcntl
import os
import struct
from contextlib import suppress
from pathlib import Path

IN_USE, WAITING = 0, 1
"""The bytes."""
_FLOCK = struct.Struct("hhqqi4x")


class WaitFlag:
    """The rank's side. It is never closed, since that would free all the process's locks on it."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._file: int | None = None

    def show(self, waiting: bool) -> bool:
        """False if the agent has made no such file."""
        with suppress(OSError):
            if self._file is None:
                self._file = os.open(self._path, os.O_RDONLY)
            fcntl.lockf(self._file, fcntl.LOCK_SH if waiting else fcntl.LOCK_UN, 1, WAITING)
            fcntl.lockf(self._file, fcntl.LOCK_SH, 1, IN_USE)
            return os.fstat(self._file).st_nlink > 0
        return False


def shown_by(path: Path) -> bool | None:
    """The agent's side. None if no process uses the flag."""
    with suppress(OSError), path.open("rb", buffering=0) as file:
        if _is_locked(file.fileno(), IN_USE):
            return _is_locked(file.fileno(), WAITING)
    return None


def _is_locked(file: int, byte: int) -> bool:
    wish = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, byte, 1, 0)
    return bool(_FLOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, wish))[0] != fcntl.F_UNLCK)
