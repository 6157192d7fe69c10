"""The program that keeps a server busy while it is calibrated."""

import os
import signal
import subprocess
import sys
from collections.abc import Sequence
from contextlib import suppress

from wattlease.model.ports import DeviceError


class ProcessLoad:
    def __init__(self, command: Sequence[str]) -> None:
        try:
            # Its output goes to stderr, so that stdout holds only the site file's lines.
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=sys.__stderr__, start_new_session=True
            )
        except OSError as error:
            raise DeviceError(f"cannot start {command[0]}: {error.strerror}") from error

    def freeze(self) -> None:
        self._signal(signal.SIGSTOP)

    def thaw(self) -> None:
        self._signal(signal.SIGCONT)

    def close(self) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()

    def _signal(self, number: int) -> None:
        if self._process.poll() is not None:
            raise DeviceError(f"the load ended early, with exit code {self._process.returncode}")
        os.killpg(self._process.pid, number)
