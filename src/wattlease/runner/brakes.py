"""How a slicer makes an edge. No call waits for long, so a stop that hangs delays no thaw."""

import os
import signal
import threading
from collections.abc import Iterable
from contextlib import suppress
from queue import SimpleQueue
from typing import Protocol

from wattlease.runner import procfs, stop_signals
from wattlease.runner.groups import Freezers, Group, SignalledGroup
from wattlease.runner.procfs import Process
from wattlease.system import clock

LAUNCHERS = ("srun", "mpirun", "mpiexec", "orterun", "prterun")
"""Left awake: they only pass output on, and would print a line into it for every SIGCONT."""
SEARCH_REST = 20
"""Between two routine searches it rests this many times as long as a search takes."""
LONGEST_REST_S = 2.0


class Brake(Protocol):
    def hold(self, stopped: bool, sliced: bool) -> bool:
        """Stop the job or let it run. Cheap to repeat. False while it cannot find the job."""

    def is_hindered(self, needs_slices: bool) -> bool:
        """Whether it is known that the job could not be slowed just now."""
        return False


def brake_for(group: Group, bell: int) -> Brake:
    return SignalBrake(group, bell) if isinstance(group, SignalledGroup) else FreezerBrake(group)


class FreezerBrake(Brake):
    def __init__(self, group: Group) -> None:
        self._group = group
        self._stopped: bool | None = None

    def hold(self, stopped: bool, sliced: bool) -> bool:
        if stopped != self._stopped:
            (self._group.freeze if stopped else self._group.thaw)()
            self._stopped = stopped
        return True


class SignalBrake(Brake):
    """An edge signals the processes already known. A thread then looks for others.

    That search reads the whole process table, which is slow, and can hang on a process that does.
    """

    def __init__(self, group: SignalledGroup, bell: int) -> None:
        self._group, self._bell = group, bell
        self._stopped = self._sliced = False
        self._handles: dict[Process, int] = {}
        """By the processes as the last search saw them."""
        self._visible = False
        """It was found since the slices began, so with no process left it is between steps."""
        self._freezers = Freezers()
        self._found: SimpleQueue[tuple[dict[Process, int], Freezers]] = SimpleQueue()
        self._search, self._rested_at = threading.Event(), 0.0
        self._search.set()  # An earlier slicer may have left the job stopped.
        threading.Thread(target=self._keep_searching, daemon=True).start()

    def hold(self, stopped: bool, sliced: bool) -> bool:
        if stopped > self._stopped:
            self._stop()
        elif stopped < self._stopped:
            self._resume(self._handles)
        # One search a period is enough, and one at the end for what only the other slicer found.
        if (stopped > self._stopped and clock.now() >= self._rested_at) or sliced != self._sliced:
            self._search.set()
        self._stopped, self._sliced = stopped, sliced
        self._visible &= sliced
        while not self._found.empty():
            self._adopt(*self._found.get())
        return bool(self._handles) or self._visible

    def _adopt(self, found: dict[Process, int], freezers: Freezers) -> None:
        self._let_go(found, freezers)
        known, self._handles, self._freezers = self._handles, found, freezers
        if found:
            self._visible = self._sliced
        elif any(procfs.look_again(each.pid, each.started) for each in known):
            self._visible = False
        for handle in known.values():
            os.close(handle)
        if self._stopped:
            if not freezers.covered:  # A frozen parent would never take its signal.
                freezers.thaw()
            self._stop()
            if _names(self._handles) - _names(known):  # They may have forked before they stopped.
                self._search.set()
        else:
            self._resume(each for each in self._handles if each.state == "T")

    def _let_go(self, kept: Iterable[Process], freezers: Freezers) -> None:
        """A tenant that may no longer be slowed must not be left in the stop that it is in."""
        names = _names(kept)
        dropped = [each for each in self._handles if (each.pid, each.started) not in names]
        if dropped and self._stopped:
            self._group.own_stops.resume(self._freezers.leave(dropped), self._send)
            Freezers(self._freezers.every - freezers.every).thaw()

    def _stop(self) -> None:
        self._freezers.freeze()
        loose = [each for each in self._handles if each.pid not in self._freezers.covered]
        if not self._group.own_stops.stop(loose, self._send):
            self._search.set()  # Its result brings the next try.

    def _resume(self, processes: Iterable[Process]) -> None:
        self._group.own_stops.resume(self._freezers.leave(processes), self._send)
        self._freezers.thaw()

    def _send(self, process: Process, number: signal.Signals) -> None:
        if (handle := self._handles.get(process)) is None:
            stop_signals.send_one(process, number)
        else:
            procfs.send_to(handle, number)

    def _keep_searching(self) -> None:
        while self._search.wait():
            self._search.clear()
            began = clock.now()
            with suppress(OSError):  # The next edge searches again.
                members = self._group.members()
                freezers = self._group.freezers(members)
                wanted = (it for it in members if it.name not in LAUNCHERS)
                opened = ((each, procfs.open_handle(each)) for each in wanted)
                self._found.put(({it: held for it, held in opened if held is not None}, freezers))
                os.write(self._bell, b"1")
            self._rested_at = clock.now() + min(SEARCH_REST * (clock.now() - began), LONGEST_REST_S)


def _names(processes: Iterable[Process]) -> set[tuple[int, int]]:
    return {(process.pid, process.started) for process in processes}
