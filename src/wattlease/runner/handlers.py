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
"""A helper, such as one that unpacks the input, may have had a handler that the job does not need.
So a job that has never saved is tried once that has been gone for this many times as long as it
was there."""


@dataclass
class Listener:
    """A process that has been seen with a handler."""

    process: Process
    first_s: float
    last_s: float
    direct: bool
    """Only shells and launchers are above it, so it is not a program's own helper."""


class HandlerWatch:
    def __init__(self, number: signal.Signals | None, clock: AwakeClock, proven: bool) -> None:
        """It is `proven` that the job saves when told. With no signal, nothing is in the way."""
        self._number, self._clock, self._proven = number, clock, proven
        self.needless: set[str] = set()
        """The names of the programs without whose handlers an order has brought progress."""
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
        with stop_signals.stopped([each for each in processes if not _is_launcher(each)]):
            if not (why := self._judge(program.pid, processes, self._number, starting=False)):
                os.kill(program.pid, self._number)
        return why

    def note_progress(self) -> None:
        """The last signal made the job save."""
        self._proven = True
        self.needless |= {each.process.name for each in self._missed}

    def _judge(
        self, first: int, processes: list[Process], number: signal.Signals, starting: bool
    ) -> str:
        self._follow(processes, number)
        name, now_s = number.name.removeprefix("SIG"), self._clock.now_s
        if (process := procfs.look(first)) and not _hears(process, processes, number, starting):
            return f"the program has no handler for {name}"
        for each in self._missed:
            if self._proven or now_s - each.last_s < TRIAL_WAIT * (each.last_s - each.first_s):
                return f"{each.process.name} no longer has a handler for {name}"
        return ""

    def _follow(self, processes: list[Process], number: signal.Signals) -> None:
        now_s, pids = self._clock.now_s, {each.pid for each in processes}
        relays, seen, listening = set[int](), {}, []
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
        self._seen = seen
        missed = [x for x in seen.values() if x.direct and x not in listening]
        missed = [x for x in missed if not ignores(x.process.pid, number)]
        if (worker := self._worker) and self._lacks(worker, listening):
            missed.append(worker)
        else:
            self._worker = max(reversed(listening), key=_cpu_ticks, default=None)
        self._missed = [each for each in missed if each.process.name not in self.needless]

    def _lacks(self, worker: Listener, listening: list[Listener]) -> bool:
        """Whether it has dropped its handler, or has ended and no next stage has set one."""
        if worker.process.name in self.needless:
            return False
        if alive := self._seen.get((worker.process.pid, worker.process.started)):
            return alive not in listening
        return worker.direct and all(each.first_s <= worker.last_s for each in listening)


def _cpu_ticks(listener: Listener) -> int:
    return procfs.cpu_ticks(listener.process.pid)


def _is_launcher(process: Process) -> bool:
    return process.name.partition(".")[0] in LAUNCHERS and not is_shell(process.pid)


def _hears(process: Process, table: list[Process], number: signal.Signals, starting: bool) -> bool:
    """While a launcher is `starting`, a child of its that has no handler may yet set one."""
    if not expects(process.pid, number) or not _is_launcher(process):
        return expects(process.pid, number)
    children = (x for x in table if x.parent == process.pid and not ignores(x.pid, number))
    heard = [_hears(child, table, number, starting) for child in children]
    return any(heard) and (all(heard) or not starting)
