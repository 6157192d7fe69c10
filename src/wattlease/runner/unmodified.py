"""An unmodified program's processes, as their parent sees them. That parent adopts orphans."""

import os
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from wattlease.job.attendance import POLL_S
from wattlease.job.mailbox import say
from wattlease.runner import procfs
from wattlease.runner.folders import CANNOT_START
from wattlease.runner.procfs import Process

SHELLS = ("sh", "bash", "dash", "ash", "ksh", "ksh93", "zsh", "csh", "tcsh", "busybox")


def shell_code(return_code: int) -> int:
    """A death by signal as a shell reports it."""
    return return_code if return_code >= 0 else 128 - return_code


def expects(pid: int, number: signal.Signals) -> bool:
    status = procfs.status(pid)
    caught, blocked = (int(status.get(name, ["0"])[0], 16) for name in ("SigCgt", "SigBlk"))
    # Blocking one signal means waiting for it. Shells block them all for a moment, to fork.
    awaited = 0 if blocked >> (signal.SIGSEGV - 1) & 1 else blocked
    return bool((caught | awaited) >> (number - 1) & 1)


def ignores(pid: int, number: signal.Signals) -> bool:
    return bool(int(procfs.status(pid).get("SigIgn", ["0"])[0], 16) >> (number - 1) & 1)


def is_shell(pid: int) -> bool:
    with suppress(OSError):
        return Path(f"/proc/{pid}/exe").readlink().name.removesuffix(" (deleted)") in SHELLS
    return False


class AwakeClock:
    """Counted, not read from a clock, to leave out time spent frozen.

    Throttled time counts by the `share` that the program is left, so it has as much work's worth.
    """

    def __init__(self, share: Callable[[], float] = lambda: 1.0) -> None:
        self._share = share
        self.slept_s = 0.0

    @property
    def now_s(self) -> float:
        return self.slept_s + time.process_time()

    def sleep(self, seconds: float = POLL_S) -> None:
        began = time.monotonic()
        time.sleep(seconds)
        self.slept_s += min(seconds, (time.monotonic() - began) * self._share())


class ProcessTree:
    def __init__(
        self, command: tuple[str, ...], environment: dict[str, str], clock: AwakeClock
    ) -> None:
        """With no command, it stands for a program that has finished."""
        self.pid = 0
        self.gone = False
        """No process is left, of any generation."""
        self._clock = clock
        self._started_s = clock.now_s
        self._code: int | None = None if command else 0
        if command:
            self._start(command, environment)

    def _start(self, command: tuple[str, ...], environment: dict[str, str]) -> None:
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
                if ended[0] == self.pid and self._code is None:
                    code = shell_code(os.waitstatus_to_exitcode(ended[1]))
                    self._first.returncode = self._code = code
        except ChildProcessError:
            self.gone = True
        return self._code

    def processes(self) -> list[Process]:
        """Parents first."""
        return procfs.descendants([os.getpid()], procfs.everything())

    def listeners(self, number: signal.Signals | None) -> set[str]:
        """The names of the programs that have a handler for this signal.

        A shell with a trap on its exit seems to have one for every signal, so shells do not count.
        """
        if number is None:
            return set()
        others = (each for each in self.processes() if not is_shell(each.pid))
        return {each.name for each in others if expects(each.pid, number)}

    def await_gone(self, most_s: float) -> None:
        until_s = self._clock.now_s + most_s
        while self._clock.now_s < until_s:
            self._clock.sleep()
            self.poll()
            if self.gone:
                return

    def kill(self) -> None:
        while not self.gone:
            procfs.send(self.processes(), signal.SIGKILL)
            self._clock.sleep()
            self.poll()
