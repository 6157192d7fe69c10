"""The helper that starts, signals and reaps a local cluster's processes.

It imports everything once and then forks, so that hundreds of processes start in a second and
share most of their memory. When its input ends it kills them all and deletes their disks.
"""

import ctypes
import gc
import os
import resource
import shutil
import signal
import sqlite3
import sys
import traceback
from contextlib import suppress
from typing import NoReturn

from wattlease.persistence.logdisk import LogDiskError
from wattlease_lab.backends.local.blueprint import Blueprint, Folders, Unit
from wattlease_lab.backends.local.launch_orders import Exited, Signal, StartUnits
from wattlease_lab.backends.local.real_jobs import stop_real_jobs
from wattlease_lab.backends.local.roles import Roles
from wattlease_lab.driver.pipe import Parent

_REAP_S = 0.1
_PR_SET_PDEATHSIG = 1
_STREAMS = (1, 2)


class Launcher:
    def __init__(self, parent: Parent, blueprint: Blueprint) -> None:
        self._parent, self._blueprint = parent, blueprint
        self._roles = Roles(blueprint)
        self._pids: dict[Unit, int] = {}
        self._libc = ctypes.CDLL(None)

    def serve(self) -> NoReturn:
        # The collector would otherwise write to, and so copy, every shared page in every child.
        gc.freeze()
        while True:
            match self._parent.receive(StartUnits | Signal, _REAP_S):
                case StartUnits(units):
                    self._parent.reply([self._start(unit) for unit in units])
                case Signal(units, number):
                    self._signal(units, number)
                    self._parent.reply([])
            self._reap()

    def close(self) -> None:
        self._signal(list(self._pids), signal.SIGKILL)
        if self._blueprint.real_jobs:
            stop_real_jobs(self._blueprint, range(len(self._blueprint.site.servers)))

    def _start(self, unit: Unit) -> int:
        if unit not in self._pids:
            launcher = os.getpid()
            self._pids[unit] = os.fork() or self._become(unit, launcher)
        return self._pids[unit]

    def _become(self, unit: Unit, launcher: int) -> NoReturn:
        exit_code = 1
        try:
            self._libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            self._parent.disown()
            with self._blueprint.log_of(unit).open("ab") as log:
                for stream in _STREAMS:
                    os.dup2(log.fileno(), stream)
            if os.getppid() == launcher:
                self._roles.run(unit)
                exit_code = 0
        except (LogDiskError, sqlite3.OperationalError) as error:
            print(f"error: {error}", file=sys.stderr, flush=True)
        except BaseException:
            traceback.print_exc()
        finally:
            # Unwinding any further would run the launcher's own clean-up.
            os._exit(exit_code)

    def _signal(self, units: list[Unit], number: int) -> None:
        running = [unit for unit in units if unit in self._pids]
        for unit in running:
            os.kill(self._pids[unit], number)
        if number == signal.SIGKILL:
            for unit in running:
                os.waitpid(self._pids.pop(unit), 0)

    def _reap(self) -> None:
        while self._pids and (ended := os.waitpid(-1, os.WNOHANG))[0]:
            unit = next(unit for unit, pid in self._pids.items() if pid == ended[0])
            del self._pids[unit]
            self._parent.notify(Exited(unit, os.waitstatus_to_exitcode(ended[1])))


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    parent = Parent()
    # The folders come first, so that they are deleted however early the parent dies.
    folders: Folders = parent.receive(Folders)
    launcher = None
    try:
        parent.reply([])
        launcher = Launcher(parent, parent.receive(Blueprint))
        parent.reply([])
        launcher.serve()
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        if launcher is not None:
            launcher.close()
        shutil.rmtree(folders.state, ignore_errors=True)


if __name__ == "__main__":
    with suppress(EOFError, BrokenPipeError):
        main()
