"""Whether an unmodified program would hear its signal at this moment, or be killed by it.

The signal goes to the first process, but a wrapper or a launcher passes it on, and has a handler
whether or not its program has one. So the processes behind it are watched as well.
See journal/who-hears-the-signal.md.
"""

import os
import signal
import time
from dataclasses import dataclass

from wattlease.runner import procfs, stop_signals
from wattlease.runner.procfs import Process
from wattlease.runner.unmodified import AwakeClock, ProcessTree, expects, ignores, is_shell

LAUNCHERS = (
    *("mpirun", "mpiexec", "orterun", "prterun", "orted", "prted", "hydra_pmi_proxy"),
    *("torchrun", "pt_elastic", "timeout", "tini", "dumb-init"),
)
"""These never save anything themselves. They pass a signal on to their children, or end them."""
LOOK_S = 0.5
LOOK_REST = 100
"""After a look, wait this many times as long as it took, since a job may have many threads."""
TRIAL_WAIT = 10
"""A process that has ended may have been a mere helper, such as one that unpacks the input. So the
job is told all the same, once that has been gone for this many times as long as it was there."""
JOB_CONTROL = signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU, signal.SIGCONT
"""To continue a stopped process would discard one of these, or send it twice."""


@dataclass
class Listener:
    """A process that has been seen with a handler."""

    process: Process
    first_s: float
    last_s: float
    direct: bool
    """Only shells and launchers are above it, so it is not a program's own helper."""


class HandlerWatch:
    def __init__(
        self,
        number: signal.Signals | None,
        clock: AwakeClock,
        proven: bool,
        savers: dict[str, float] | None,
    ) -> None:
        """It is `proven` that the job saves when told. With no signal, nothing is in the way."""
        self._number, self._clock, self._proven = number, clock, proven
        self._savers = savers
        """By name: the programs that had handlers when orders brought progress, and for how long
        in all. It is empty if the wrapper needs none, and None until there has been such an order.
        """
        self._wrapped = False
        self._deaf_since_s: dict[tuple[int, int], float] = {}
        """The programs that have never been seen with a handler, and when each was first seen."""
        self._listening: list[Listener] = []
        self._seen: dict[tuple[int, int], Listener] = {}
        self._worker: Listener | None = None
        """The listener that has used the most CPU time. It is most likely the one that saves."""
        self._missed: list[Listener] = []
        self._next_look_s = 0.0

    def is_due(self) -> bool:
        return self._clock.now_s >= self._next_look_s

    def objection(self, program: ProcessTree, starting: bool = False) -> str:
        """Look, and say why the signal must not be sent now, if it must not."""
        if self._number is None or program.poll() is not None:
            return ""
        began_s = time.process_time()
        why = self._judge(program.pid, procfs.own_descendants(), self._number, starting)
        rest_s = max(LOOK_S, LOOK_REST * (time.process_time() - began_s))
        self._next_look_s = self._clock.now_s + rest_s
        return why

    def send(self, program: ProcessTree) -> str:
        """Send the signal, or say why not. No handler can change between the look and that."""
        if self._number is None or program.poll() is not None:
            return ""
        processes = procfs.own_descendants()
        # A launcher never drops its handler, and would print a line when it is continued.
        others = [each for each in processes if not _is_launcher(each)]
        with stop_signals.stopped([] if self._number in JOB_CONTROL else others):
            if not (why := self._judge(program.pid, processes, self._number, starting=False)):
                os.kill(program.pid, self._number)
        return why

    def note_progress(self) -> None:
        """The last signal made the job save. Those that did not hear every such one are helpers."""
        earlier = self._savers or {}
        heard = {each.process.name: each.last_s - each.first_s for each in self._listening}
        names = heard.keys() & earlier.keys() or heard.keys()
        self._savers = {name: heard[name] + earlier.get(name, 0.0) for name in names}
        self._proven = True

    @property
    def savers_to_note(self) -> dict[str, float] | None:
        """For the next instance, which can do without them if the program is its first process."""
        return self._savers if self._wrapped else None

    def _judge(
        self, first: int, processes: list[Process], number: signal.Signals, starting: bool
    ) -> str:
        self._follow(processes, number)
        name = number.name.removeprefix("SIG")
        if (process := procfs.look(first)) and not _hears(process, processes, number, starting):
            return f"the program has no handler for {name}"
        if self._missed:
            return f"{self._missed[0].process.name} no longer has a handler for {name}"
        return ""

    def _follow(self, processes: list[Process], number: signal.Signals) -> None:
        now_s, pids = self._clock.now_s, {each.pid for each in processes}
        relays, seen, listening, deaf = set[int](), {}, [], {}
        for each in processes:
            key, direct = (each.pid, each.started), each.parent in relays or each.parent not in pids
            if is_shell(each.pid) or _is_launcher(each):
                relays |= {each.pid} if direct else set()
            elif expects(each.pid, number):
                first_s = self._seen[key].first_s if key in self._seen else now_s
                seen[key] = Listener(each, first_s, now_s, direct)
                listening.append(seen[key])
            elif key in self._seen:
                seen[key] = self._seen[key]
            elif each.name != "sleep":
                deaf[key] = self._deaf_since_s.get(key, now_s)
        self._deaf_since_s = deaf
        self._seen, self._listening, self._wrapped = seen, listening, bool(relays)
        dropped = (x for x in seen.values() if x.direct and not ignores(x.process.pid, number))
        self._missed = [each for each in dropped if self._is_missed(each)]
        if self._worker and self._is_missed(self._worker):
            self._missed.append(self._worker)
        elif not self._is_between_stages():
            self._worker = max(reversed(listening), key=_cpu_ticks, default=None)

    def _is_between_stages(self) -> bool:
        """Whether the worker has ended, and only the wrapper that started it listens.

        One look does not count: a new process has its parent's handler until it runs its command.
        """
        if self._worker is None:
            return False
        worker = self._worker.process
        lasting = {each.process.pid for each in self._listening if each.last_s > each.first_s}
        return (worker.pid, worker.started) not in self._seen and lasting == {worker.parent}

    def _is_missed(self, listener: Listener) -> bool:
        """Whether it has dropped its handler or has ended, and the job may not save without it."""
        process, savers = listener.process, self._savers
        alive = self._seen.get((process.pid, process.started))
        if alive in self._listening:
            return False
        heard = any(each.process.name in (savers or ()) for each in self._listening)
        if savers is not None and process.name not in savers and (heard or not savers):
            return False
        succeeded = any(each.first_s > listener.last_s for each in self._listening)
        # While others listen, its end matters only if a next stage with no handler has begun.
        once_heard_s = (each.first_s for each in self._seen.values() if each not in self._listening)
        replaced = any(x > listener.last_s for x in (*self._deaf_since_s.values(), *once_heard_s))
        if not alive and (succeeded or (self._listening and not replaced)):
            return False
        there_s = listener.last_s - listener.first_s
        there_s += 0.0 if heard or not savers else savers.get(process.name, 0.0)
        recent = self._clock.now_s - listener.last_s < TRIAL_WAIT * there_s
        return recent or bool(alive and self._proven)


def _cpu_ticks(listener: Listener) -> int:
    return procfs.cpu_ticks(listener.process.pid)


def _is_launcher(process: Process) -> bool:
    return process.name.partition(".")[0] in LAUNCHERS and not is_shell(process.pid)


def _hears(process: Process, table: list[Process], number: signal.Signals, starting: bool) -> bool:
    """While a launcher is `starting`, a child of its that has no handler may yet set one."""
    if not expects(process.pid, number) or not _is_launcher(process):
        return expects(process.pid, number)
    heard = []
    for child in (each for each in table if each.parent == process.pid):
        if is_shell(child.pid):  # A launcher signals its child's whole process group.
            group = child, *procfs.descendants([child.pid], table)
            heard.append(any(expects(each.pid, number) for each in group))
        elif not ignores(child.pid, number):
            heard.append(_hears(child, table, number, starting))
    return any(heard) and (all(heard) or not starting)
