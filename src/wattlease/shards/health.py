"""What a store knows of its disk from the calls that it makes on it."""

import contextlib
import errno
from collections.abc import Iterator
from math import inf

from wattlease.system import clock
from wattlease.system.logs import Log

DISTRUST_S = 5.0
"""After a failed write the store asks for no more for this long."""
STALL_S = 3.0
"""A write or an fsync that has taken this long makes the store the last choice for new copies."""
EVIDENCE_S = 30.0
"""The copies count while a look at the disk takes less. A busy disk can be that slow."""
SHORTAGES = (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS, errno.EAGAIN)
"""These say nothing about a disk or a copy, however long they last."""


class DiskHealth:
    """For any thread."""

    def __init__(self, log: Log) -> None:
        self._log = log
        self._failed_at = -inf
        self._doubted_from = inf
        self._writes: dict[object, float] = {}

    @property
    def writable(self) -> bool:
        return clock.now() - self._failed_at > DISTRUST_S

    @property
    def stalled(self) -> bool:
        return any(clock.now() - began > STALL_S for began in self._writes.copy().values())

    @property
    def readable(self) -> bool:
        return clock.now() < self._doubted_from

    @contextlib.contextmanager
    def writing(self) -> Iterator[None]:
        self._writes[call := object()] = clock.now()
        try:
            yield
        except OSError as error:
            self._failed_at = clock.now()
            self._log.rarely("disk_failed", error=str(error))
            raise
        finally:
            del self._writes[call]

    @contextlib.contextmanager
    def probing(self) -> Iterator[None]:
        """Round a read that shows whether the disk is there. Its error goes no further."""
        self._doubted_from = min(self._doubted_from, clock.now() + EVIDENCE_S)
        try:
            yield
        except OSError as error:
            if error.errno not in SHORTAGES:
                self._doubted_from = -inf
                self._log.rarely("disk_gone", error=str(error))
                return
        self._doubted_from = inf
