"""Which of a server's processes this is, and making sure that none goes uncounted.

A checkpoint is whole once every counted process has saved. So one that nobody counted would be
missing from it, and the job must not go on as if it could be moved.
"""

import errno
import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

ADVICE = "set LOCAL_RANK and LOCAL_WORLD_SIZE in each process that makes a Job, before it does"


class Place(NamedTuple):
    rank: int
    size: int


def local_place(environment: Mapping[str, str]) -> Place:
    """torchrun gives both numbers. Lightning's launcher gives only the size of the whole job."""
    whole = int(environment.get("WORLD_SIZE", 1)) if "LOCAL_RANK" in environment else 1
    size = environment.get("LOCAL_WORLD_SIZE") or whole // int(environment["WATTLEASE_SIZE"]) or 1
    return Place(int(environment.get("LOCAL_RANK", 0)), int(size))


class Seat:
    """A lock on a file, which the kernel frees when its process ends."""

    def __init__(self, outbox: Path, place: Place) -> None:
        self._outbox = outbox
        self._place = place
        self._miscounted = outbox / "miscounted"
        self._file = outbox / f"seat-{place.rank}-of-{place.size}"
        self._taken = False
        self._lock: int | None = None
        if not 0 <= place.rank < place.size:
            self._refuse(f"LOCAL_RANK is {place.rank} on a server with {place.size} processes")

    def check(self) -> None:
        """Take the seat, and raise if any process of this server has been refused one."""
        if not self._taken:
            self._taken = True
            with suppress(OSError):  # A full disk must not kill the job.
                self._take()
        if os.path.exists(self._miscounted):  # It raises nothing while the folder is made again.
            raise RuntimeError(f"a process on this server is missing from checkpoints: {ADVICE}")

    def is_anothers(self) -> bool:
        """Whether this process only stands by, as a data loader that imports its program again."""
        with suppress(OSError):
            return not self._taken and not _lock(self._open(), os.F_TEST)
        return False

    def is_intact(self) -> bool:
        """False once the rank's folder has been emptied or replaced, even if it is there again."""
        with suppress(OSError):
            return os.path.samestat(os.fstat(self._open()), self._file.stat())
        return False

    def renew(self) -> None:
        """Take the seat again, if it was lost with its folder."""
        if not self.is_intact():
            self.leave()
            self._take()

    def leave(self) -> None:
        if self._lock is not None:
            os.close(self._lock)
        self._lock = None

    def _open(self) -> int:
        """It stays open, since to close any handle of a file frees the process's lock on it."""
        if self._lock is None:
            self._lock = os.open(self._file, os.O_RDWR | os.O_CREAT, 0o600)
        return self._lock

    def _take(self) -> None:
        rank, size = self._place
        if not _lock(self._open()):
            self._refuse(f"two processes on this server both have LOCAL_RANK {rank}")
        for other in self._outbox.glob("seat-*"):
            if not other.name.endswith(f"-of-{size}"):
                with other.open("rb+") as file:
                    if not _lock(file.fileno()):
                        self._refuse("the processes on this server disagree on how many they are")

    def _refuse(self, why: str) -> None:
        with suppress(OSError):
            self._miscounted.touch()
        raise RuntimeError(f"{why}: {ADVICE}")


def _lock(file: int, how: int = os.F_TLOCK) -> bool:
    try:
        os.lockf(file, how, 0)
    except OSError as error:
        if error.errno in (errno.EACCES, errno.EAGAIN):
            return False
        raise
    return True
