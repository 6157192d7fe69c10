"""The processes of an unmodified program, such as monitors, that a save does not need.

While a save has yet to show, a monitor looks just like the program that is still writing. But one
that has outlived a whole save is known, by its command line, and is waited for only briefly.
"""

import signal

from wattlease.job.attendance import GangMember
from wattlease.runner import procfs
from wattlease.runner.unmodified import AwakeClock, ProcessTree, expects, is_shell

LEAST_WAIT_S = 10.0
SAVES_WAITED = 10
"""In case one of them does the saving after all, they have this many times the longest save."""


class Bystanders:
    def __init__(self, gang: GangMember, alone: bool, clock: AwakeClock) -> None:
        self._gang, self._alone, self._clock = gang, alone, clock
        self._known: set[bytes] = set()
        self._needed: set[bytes] = set()
        """The commands that may be what saves, though a process of theirs may stay afterwards."""
        self._seen: dict[tuple[int, int], bytes] = {}
        self._left: dict[tuple[int, int], bytes] = {}
        self._wait_s, self._busy_s = LEAST_WAIT_S, 0.0

    def begin_order(self, program: ProcessTree, number: signal.Signals | None) -> None:
        """The busiest process is taken to be needed, and so is each that has a handler."""
        self._seen, self._left, self._busy_s = {}, {}, self._clock.now_s
        self._find(program)
        busiest = max([program.pid, *(pid for pid, _ in self._left)], key=procfs.cpu_ticks)
        for (pid, _), line in self._left.items():
            if pid == busiest or (number and expects(pid, number) and not is_shell(pid)):
                self._needed.add(line)

    def look(self, program: ProcessTree) -> None:
        """A process that only one look finds, such as a monitor's `date`, is not waited for."""
        before = self._left
        self._find(program)
        lasting = (line for key, line in self._left.items() if key in before)
        if not set(lasting) <= self._known - self._needed:
            self._busy_s = self._clock.now_s

    def note_save(self, took_s: float) -> None:
        """The save is whole, though the processes of the last look were still there."""
        self._known.update(self._left.values())
        self._needed.update(line for key, line in self._seen.items() if key not in self._left)
        self._wait_s = max(self._wait_s, SAVES_WAITED * took_s)

    def have_had_their_time(self) -> bool:
        """Whether no other process has been left on any rank for that long. It is a meeting."""
        waits = self._clock.now_s < self._busy_s + self._wait_s
        return (self._alone or self._gang.confers) and not self._gang.on_any_rank(waits)

    def _find(self, program: ProcessTree) -> None:
        """Without the first process, or a script's `sleep`, for which the script itself stands.

        A shell's fork has its parent's command line until its exec, so it counts at a second look.
        """
        before, self._left = self._left, {}
        for each in program.processes():
            if each.pid != program.pid and each.name != "sleep":
                key = each.pid, each.started
                counts = key in before or not is_shell(each.pid)
                self._left[key] = procfs.command_line(each.pid)
                if counts:
                    self._seen[key] = self._left[key]
