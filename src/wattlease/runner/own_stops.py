"""Which of a sliced rank's processes we have stopped, so that we continue no others.

Its user or Slurm may stop one too. If that was before our stop, we leave the process out. If it was
during it, their signal is still pending, provided that we have sent only one. So the two slicers
keep one list, in memory and under a lock, and write to it before they send.

To wake a process is a lesser harm than to leave one stopped for ever. So any doubt about the list
deletes it, and with no list every process is continued.
See journal/bugs/slices-woke-the-stopped.md.
"""

import fcntl
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from wattlease.runner import procfs, stop_signals
from wattlease.runner.procfs import Process
from wattlease.runner.stop_signals import Send
from wattlease.system import clock

PATIENCE_S = 0.02
"""How long an edge waits for the lock. The other slicer is making the same edge meanwhile."""
HUNG_S = 0.25
"""A stop that has not had the lock for this long goes on without the list."""
LOOK_S = 0.0005
FROM_A_TERMINAL = signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU
"""SIGCONT discards these. A program may catch them and go on, so they are sent again."""

Counts = dict[str, int]
"""By process: how often it has been sent SIGSTOP since it was last continued."""


class OwnStops:
    def __init__(self, path: Path | None = None) -> None:
        self._path = path
        self._locked_out_at: float | None = None

    def begin(self) -> None:
        """Only for a rank that we have never stopped."""
        if self._path:
            self._path.write_bytes(b"{}")

    def stop(self, processes: list[Process], send: Send) -> bool:
        """False if it must be called again."""
        if not processes:
            return True
        with self._opened() as (file, counts):
            if counts is not None and file is None:
                self._locked_out_at = self._locked_out_at or clock.now()
                if clock.now() < self._locked_out_at + HUNG_S:
                    return False
                self._give_up()
            self._locked_out_at = None
            if counts is None or file is None:
                return stop_signals.stop(processes, send)
            awake = {each for each in processes if not procfs.is_stopping(each.pid)}
            self._write(file, counts | {_name(x): counts.get(_name(x), 0) + 1 for x in awake})
            return stop_signals.stop(processes, lambda x, it: send(x, it) if x in awake else None)

    def resume(self, processes: list[Process], send: Send) -> None:
        self._locked_out_at = None
        with self._opened() as (file, counts):

            def wake(process: Process, number: signal.Signals) -> None:
                if counts is None:
                    send(process, number)
                elif count := counts.pop(_name(process), 0):
                    _continue(process, send, stopped_once=count == 1)

            stop_signals.resume(processes, wake)
            if file and counts is not None:
                self._write(file, {x: count for x, count in counts.items() if _is_alive(x)})

    @contextmanager
    def _opened(self) -> Iterator[tuple[BinaryIO | None, Counts | None]]:
        """The file, unless another has its lock; and the list, unless there is none."""
        try:
            file = self._path.open("r+b", buffering=0) if self._path else None
        except OSError:
            file = None
        if file is None:
            self._give_up()
            yield None, None
            return
        with file:
            locked, counts = _lock(file), None
            with suppress(OSError, ValueError):
                counts = msgspec.json.decode(file.read(), type=Counts)
            if counts is None:
                self._give_up()
            yield file if locked else None, counts

    def _write(self, file: BinaryIO, counts: Counts) -> None:
        """In one call that never shortens the file, since a thaw may read it without the lock."""
        content = msgspec.json.encode(counts).ljust(file.tell())
        with suppress(OSError):
            file.seek(0)
            if file.write(content) == len(content):
                return
        self._give_up()

    def _give_up(self) -> None:
        with suppress(OSError):
            if self._path:
                self._path.unlink()


def _lock(file: BinaryIO) -> bool:
    until = clock.now() + PATIENCE_S
    while clock.now() < until:
        with suppress(OSError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        time.sleep(LOOK_S)
    return False


def _continue(process: Process, send: Send, stopped_once: bool) -> None:
    stopped, pending = procfs.stop_state(process.pid)
    if stopped and stopped_once and signal.SIGSTOP in pending:
        return
    send(process, signal.SIGCONT)
    for number in pending.intersection(FROM_A_TERMINAL):
        send(process, number)


def _name(process: Process) -> str:
    return f"{process.pid} {process.started}"


def _is_alive(name: str) -> bool:
    return procfs.look_again(*map(int, name.split())) is not None
