"""Stopping and continuing processes by signals, so that no parent finds its child stopped.

A shell with job control that finds its child stopped gives up on it, and runs its next command.
So a child is only ever stopped while its parent is. Sending the parent's signal first is not
enough: a parent that is woken from `wait` looks at its children before it looks at its signals.
"""

import signal
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from wattlease.runner import procfs
from wattlease.runner.procfs import Process
from wattlease.system import clock

PATIENCE_S = 0.02
"""The longest that one call waits for parents. They need a core to stop, which takes a few ticks
of the scheduler on a busy server. The caller tries again for the rest."""
LOOK_S = 0.0002
MOMENT_S = 0.05
"""The longest that `stopped` waits for them all. It is under any job's longest stall."""

Send = Callable[[Process, signal.Signals], None]


def send_one(process: Process, number: signal.Signals) -> None:
    procfs.send([process], number)


def stop(processes: list[Process], send: Send = send_one) -> bool:
    """False if some were left running, because their parents have not stopped yet."""
    generation, children = _tree(processes)
    deadline = clock.now() + PATIENCE_S
    parents: list[Process] = []
    while True:
        for process in generation:
            send(process, signal.SIGSTOP)
        parents += [process for process in generation if process.pid in children]
        if not parents:
            return True
        if not (ready := _next_to_stop(parents, deadline)):
            return False
        parents.remove(ready)
        generation = children.pop(ready.pid)


def resume(processes: list[Process], send: Send = send_one) -> None:
    """SIGCONT takes effect as it is sent, so it is enough to send the children's first."""
    known = {process.pid for process in processes}
    for process in reversed(_parents_first(processes)):
        _resume_strangers(process, known, send)
        send(process, signal.SIGCONT)


@contextmanager
def stopped(processes: list[Process]) -> Iterator[None]:
    """Hold them still for a moment. Those that somebody else has stopped are left so."""
    awake = [process for process in processes if not procfs.is_stopping(process.pid)]
    deadline = clock.now() + MOMENT_S
    try:
        while not (stop(awake) and all(map(_cannot_look, awake))) and clock.now() < deadline:
            time.sleep(LOOK_S)
        yield
    finally:
        procfs.send(reversed(_parents_first(awake)), signal.SIGCONT)


def _parents_first(processes: list[Process]) -> list[Process]:
    roots, _ = _tree(processes)
    return roots + procfs.descendants((root.pid for root in roots), processes)


def _resume_strangers(parent: Process, known: set[int], send: Send) -> None:
    """The other slicer may have found and stopped a new child that this one has yet to find."""
    for child in map(procfs.look, set(procfs.children(parent.pid)) - known):
        if child and child.state == "T":
            _resume_strangers(child, known, send)
            send(child, signal.SIGCONT)


def _tree(processes: list[Process]) -> tuple[list[Process], dict[int, list[Process]]]:
    """Those whose parents are not among them, and the others by their parents' pids."""
    pids = {process.pid for process in processes}
    children = defaultdict(list)
    for process in processes:
        if process.parent in pids:
            children[process.parent].append(process)
    return [process for process in processes if process.parent not in pids], children


def _next_to_stop(parents: list[Process], deadline: float) -> Process | None:
    while not (ready := next(filter(_cannot_look, parents), None)) and clock.now() < deadline:
        time.sleep(LOOK_S)
    return ready


def _cannot_look(parent: Process) -> bool:
    """Whether a process that has been sent SIGSTOP can no longer see its children stop.

    A thread in state D, as in `vfork` or on a hung mount, is not in `wait`. It stops on its way
    out of the kernel if the signal is its own, or if another thread has begun the stop.
    """
    states = [state for state in procfs.thread_states(parent.pid) if state not in "ZX"]
    return set(states) <= set("TtD") and (len(states) <= 1 or set(states) != {"D"})
