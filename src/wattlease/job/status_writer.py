"""Writes a rank's status so that a full or hung state disk does not stop its steps."""

import threading
from contextlib import suppress
from dataclasses import replace

from wattlease.job.mailbox import Mailbox, RankStatus
from wattlease.job.wait_flag import WaitFlag

PATIENCE_S = 1.0
"""How long a step waits for its progress to be written, once in each hang."""


class StatusWriter:
    """Only progress may be written late, and whether the rank waits once the flag has shown that.

    The agent acts on all else, such as that the rank has saved or is held at a checkpoint. So the
    rank must not go on before that is on the disk.
    """

    def __init__(self, mailbox: Mailbox, flag: WaitFlag | None = None) -> None:
        self._mailbox, self._flag = mailbox, flag
        self._waits = False
        self._written: RankStatus | None = None
        self._writing: threading.Thread | None = None

    def publish(self, status: RankStatus) -> None:
        """What is not written now is written by a later call."""
        # A wait begins on the flag only after its status, so that the agent finds that as well.
        self._waits &= status.waiting
        flagged = self._flag is not None and self._flag.show(self._waits)
        self._write_in_time(status, flagged)
        if self._flag and status.waiting > self._waits:
            self._waits = self._flag.show(waiting=True)

    def _write_in_time(self, status: RankStatus, flagged: bool) -> None:
        if (written := self._written) == status:
            return
        if written and flagged:
            written = replace(written, waiting=status.waiting)
        if written and replace(written, progress_s=status.progress_s) == status:
            self._write_unless_hung(status)
            return
        if self._writing:
            self._writing.join()
        self._write(status)

    def _write_unless_hung(self, status: RankStatus) -> None:
        if self._writing and self._writing.is_alive():
            return
        writing = threading.Thread(target=self._write, args=(status,), daemon=True)
        try:
            writing.start()
        except RuntimeError:  # The program has used up its threads.
            self._write(status)
        else:
            self._writing = writing
            writing.join(PATIENCE_S)

    def _write(self, status: RankStatus) -> None:
        with suppress(OSError):  # A full disk must not kill the job.
            self._mailbox.write_status(status)
            self._written = status
