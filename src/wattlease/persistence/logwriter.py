"""Writes the log on a thread, so that a slow disk never delays a heartbeat."""

import queue
import threading
from collections.abc import Callable, Sequence
from typing import Protocol

from wattlease.persistence.logdisk import LogDiskError
from wattlease.raft import Write
from wattlease.system.threads import LoopInbox


class LogStorage(Protocol):
    def write(self, writes: Sequence[Write]) -> None: ...


class LogWriter:
    """All that waits goes into one transaction. `written` is called, on the loop, after its sync.

    After a failure nothing more is written or reported, and the error is raised on the loop. What
    the disk holds after a failed sync is unknown, and a restart trusts no disk.
    """

    def __init__(self, disk: LogStorage, written: Callable[[int], None]) -> None:
        self._disk, self._written = disk, written
        self._inbox = LoopInbox()
        self._waiting: queue.SimpleQueue[Write | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._work, name="log writer", daemon=True)
        self._thread.start()

    def write(self, write: Write) -> None:
        self._waiting.put(write)

    def close(self) -> None:
        """Wait for the transaction in progress. Later writes were never acknowledged, and go."""
        self._inbox.close()
        self._waiting.put(None)
        self._thread.join()

    def _work(self) -> None:
        while batch := self._next_batch():
            try:
                self._disk.write(batch)
            except Exception as error:
                self._inbox.post(_give_up, error)
                return
            self._inbox.post(self._written, batch[-1].id)

    def _next_batch(self) -> list[Write]:
        batch = []
        while (write := self._waiting.get()) is not None:
            batch.append(write)
            if self._waiting.empty():
                return batch
        return []


def _give_up(error: Exception) -> None:
    raise LogDiskError(f"cannot write the log, so this controller stops: {error}") from error
