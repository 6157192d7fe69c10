"""An unmodified program's processes, as their parent sees them. That parent adopts orphans."""

import os
import signal
import stat
import subprocess
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from wattlease.runner import procfs
from wattlease.runner.procfs import Process


def shell_code(return_code: int) -> int:
    """A death by signal as a shell reports it."""
    return return_code if return_code >= 0 else 128 - return_code


class ProcessTree:
    def __init__(self, command: tuple[str, ...], environment: dict[str, str]) -> None:
        self._first = subprocess.Popen(command, env=environment)
        self.pid = self._first.pid
        self._watched: set[int] = set()
        self.watched_codes: list[int] = []
        """Of the watched processes that outlived their parents."""
        self.gone = False
        """No process is left, of any generation."""

    def poll(self) -> int | None:
        """The first process's exit code."""
        try:
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                code = shell_code(os.waitstatus_to_exitcode(ended[1]))
                if ended[0] == self.pid and self._first.returncode is None:
                    self._first.returncode = code
                elif ended[0] in self._watched:
                    self.watched_codes.append(code)
        except ChildProcessError:
            self.gone = True
        return self._first.returncode

    def processes(self) -> list[Process]:
        return procfs.descendants([os.getpid()], procfs.everything())

    def watch(self, processes: Iterable[Process]) -> None:
        self._watched = {process.pid for process in processes}


def expects(pid: int, number: signal.Signals) -> bool:
    status = procfs.status(pid)
    caught, blocked = (int(status.get(name, ["0"])[0], 16) for name in ("SigCgt", "SigBlk"))
    # Blocking one signal means waiting for it. Shells block them all for a moment, to fork.
    awaited = 0 if blocked >> (signal.SIGSEGV - 1) & 1 else blocked
    return bool((caught | awaited) >> (number - 1) & 1)


def files_being_written(pid: int) -> set[int]:
    """Their inodes."""
    found = set()
    with suppress(OSError):
        for handle in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if handle.lstat().st_mode & stat.S_IWUSR:
                    found.add(handle.stat().st_ino)
    return found
