"""An unmodified program's processes, as their parent sees them. That parent adopts orphans."""

import os
import signal
import subprocess
import time
from contextlib import suppress
from typing import NamedTuple

from wattlease.job.attendance import POLL_S
from wattlease.job.mailbox import say
from wattlease.runner import procfs
from wattlease.runner.folders import CANNOT_START
from wattlease.runner.procfs import Process


def shell_code(return_code: int) -> int:
    """A death by signal as a shell reports it."""
    return return_code if return_code >= 0 else 128 - return_code


class AwakeClock:
    """Counted, not read from a clock, to leave out time spent frozen."""

    def __init__(self) -> None:
        self.slept_s = 0.0

    @property
    def now_s(self) -> float:
        return self.slept_s + time.process_time()

    def sleep(self, seconds: float = POLL_S) -> None:
        time.sleep(seconds)
        self.slept_s += seconds


class End(NamedTuple):
    code: int
    orphan: bool
    """If not, its parent was there to act on the code."""


class ProcessTree:
    def __init__(
        self, command: tuple[str, ...], environment: dict[str, str], clock: AwakeClock
    ) -> None:
        self.command = command
        self.pid = 0
        self.ends: dict[int, End] = {}
        """By pid, of orphans and watched processes."""
        self.gone = False
        """No process is left, of any generation."""
        self._clock = clock
        self._started_s = clock.now_s
        self._code: int | None = None
        self._watched: dict[int, int] = {}
        try:
            # Its own group spares us from `kill 0`. It must not lead it, or `setsid` would fail.
            with subprocess.Popen(("/bin/sh", "-c", ""), process_group=0) as leader:
                self._first = subprocess.Popen(command, env=environment, process_group=leader.pid)
            self.pid = self._first.pid
        except OSError as error:
            say(f"cannot run {command[0]!r} as {environment['USER']}: {error}")
            self._code = CANNOT_START

    @property
    def age_s(self) -> float:
        return self._clock.now_s - self._started_s

    def poll(self) -> int | None:
        """The first process's exit code."""
        try:
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                pid, code = ended[0], shell_code(os.waitstatus_to_exitcode(ended[1]))
                if pid == self.pid and self._code is None:
                    self._first.returncode = self._code = code
                else:
                    self.ends[pid] = End(code, orphan=True)
        except ChildProcessError:
            self.gone = True
        for pid, handle in self._watched.items():
            if pid not in self.ends and (status := procfs.wait_status(handle)) is not None:
                self.ends[pid] = End(shell_code(os.waitstatus_to_exitcode(status)), orphan=False)
        return self._code

    def watch(self, processes: list[Process]) -> None:
        """Learn how these end, though their parents may hide it. Earlier ends are forgotten."""
        self.ends.clear()
        while self._watched:
            os.close(self._watched.popitem()[1])
        for process in processes:
            with suppress(OSError):
                if (handle := procfs.open_handle(process)) is not None:
                    self._watched[process.pid] = handle

    def processes(self) -> list[Process]:
        """Parents first."""
        return procfs.descendants([os.getpid()], procfs.everything())

    def kill(self) -> None:
        while not self.gone:
            procfs.send(self.processes(), signal.SIGKILL)
            self._clock.sleep()
            self.poll()
        self.watch([])
