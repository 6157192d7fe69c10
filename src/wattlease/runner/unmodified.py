"""An unmodified program's processes, as their parent sees them. That parent adopts orphans."""

import os
import signal
import subprocess
import time
from typing import NamedTuple

from wattlease.job.attendance import POLL_S
from wattlease.job.mailbox import say
from wattlease.runner import procfs, tracing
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
        """By pid, of orphans and traced processes."""
        self.gone = False
        """No process is left, of any generation."""
        self._clock = clock
        self._started_s = clock.now_s
        self._code: int | None = None
        try:
            # In a group of its own, so that `kill 0` in a wrapper spares us.
            self._first = subprocess.Popen(command, env=environment, process_group=0)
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
            while changed := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                self._collect(changed.si_pid)
        except ChildProcessError:
            self.gone = True
        return self._code

    def processes(self) -> list[Process]:
        """Parents first."""
        return procfs.descendants([os.getpid()], procfs.everything())

    def kill(self) -> None:
        while not self.gone:
            procfs.send(self.processes(), signal.SIGKILL)
            self._clock.sleep()
            self.poll()

    def _collect(self, pid: int) -> None:
        orphan = procfs.status(pid).get("PPid") == [str(os.getpid())]
        found, status = os.waitpid(pid, os.WNOHANG)
        if not found:
            return
        if os.WIFSTOPPED(status):
            tracing.let_go_on(pid, status)
            return
        code = shell_code(os.waitstatus_to_exitcode(status))
        if pid == self.pid and self._code is None:
            self._first.returncode = self._code = code
        else:
            self.ends[pid] = End(code, orphan)
