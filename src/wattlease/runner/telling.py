"""One order to a gang of unmodified programs: telling them, and waiting until all have ended.

Nothing here judges a save. Every rank makes the same calls, since each call is a meeting.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from wattlease.job.attendance import GangMember
from wattlease.job.mailbox import say
from wattlease.model.jobs import ExitCheckpoint, signal_named
from wattlease.runner.bystanders import Bystanders
from wattlease.runner.check import DONE, CheckResult, objection
from wattlease.runner.handlers import HandlerWatch
from wattlease.runner.unmodified import AwakeClock, ProcessTree, is_shell

DEADLINE_S = 600.0
"""How long a program has to end, beside its time to a safe point. It is the leader's patience."""
LINGER_S = 3.0
"""How long the check must show the same new progress, before what has not ended is killed."""
LOOK_S = 0.5
"""Each look runs the check, or reads the whole process table."""


class Telling:
    def __init__(
        self,
        rule: ExitCheckpoint,
        pause_s: float,
        program: ProcessTree,
        handlers: HandlerWatch,
        gang: GangMember,
        read: Callable[[], CheckResult],
        floor: float,
        clock: AwakeClock,
        bystanders: Bystanders,
    ) -> None:
        """Only looks. `read` runs the check on the working folder."""
        self._rule, self._pause_s, self._program, self._gang = rule, pause_s, program, gang
        self._read, self._floor, self._clock = read, floor, clock
        self._handlers, self._bystanders = handlers, bystanders
        self._owed = False
        """The other ranks have been told, and this one's program had no handler at that moment."""
        self._signal = signal_named(rule.signal) if rule.signal else None
        self.found = read()
        self.before = max(self.found.progress, floor)
        self.running = program.poll() is None
        self.listeners = program.listeners(self._signal)
        self.cut_short = False
        """A rank's first process had to be killed."""
        self._told_s = self._looked_s = self._steady_since_s = clock.now_s
        self._last = self.found
        self._finished = None if self.running else True
        self._may_be_missed = bool(self._signal and not self.listeners and is_shell(program.pid))

    def tell(self) -> str:
        """Gives why the signal was not sent, if it was not."""
        self._bystanders.begin_order(self._program, self._signal)
        self._keep_stop_file()
        self._owed = bool(why := self._handlers.send(self._program))
        return why

    def has_any_ended(self) -> bool:
        """A rank that has finished waits for no resume, so it is no reason to hurry the others."""
        ended = self._program.poll() is not None
        if ended and self._finished is None:
            self._finished = self._read().progress == DONE
        waits = ended and not self._finished
        return self._gang.on_any_rank(waits) or not self._gang.on_any_rank(not ended)

    def await_first(self) -> bool:
        """False if no rank's first process has ended by the deadline. The order is then lifted."""
        while not self.has_any_ended():
            if self._gang.on_any_rank(self._is_late()):
                remove_stop_file(self._rule)
                return False
            self._remind()
            self._clock.sleep()
        return True

    def renew_deadline(self) -> None:
        self._told_s = self._clock.now_s

    def await_all(self) -> None:
        """A wrapper's `wait` returns at the signal, while its program has yet to write."""
        gang, program = self._gang, self._program
        while gang.on_any_rank(program.poll() is None or not program.gone):
            working = gang.on_any_rank(program.poll() is None)
            if gang.on_any_rank(self._is_late()) or (not working and self._is_over()):
                self.cut_short = working
                if self._owed and program.poll() is None:  # It has disobeyed no order.
                    self._clock.sleep()
                    continue
                if names := ", ".join(each.name for each in program.processes()):
                    say(f"{names} did not end when the program was told to save, and is killed")
                program.kill()
            elif working:
                self._remind()
                self._clock.sleep()
            else:
                self._keep_stop_file()
                program.await_gone(LOOK_S)

    def brought_progress(self, reading: CheckResult) -> bool:
        """Whether every rank that has state has saved newer work, or has finished."""
        has_state = reading.is_number or self._rule.independent
        stalled = self.running and has_state and reading.progress <= self.before
        stalled |= self.cut_short
        return not self._gang.on_any_rank(stalled) and self._gang.on_any_rank(reading.is_number)

    def _is_late(self) -> bool:
        return self._clock.now_s > self._told_s + DEADLINE_S + self._pause_s

    def _is_over(self) -> bool:
        """Every rank's first process has ended. Whether nothing that is left can be saving."""
        self._bystanders.look(self._program)
        if self._has_saved():
            self._bystanders.note_save(self._steady_since_s - self._told_s)
            return True
        return self._bystanders.have_had_their_time()

    def _has_saved(self) -> bool:
        reading, now_s, gang = self._read(), self._clock.now_s, self._gang
        if reading != self._last:
            self._last, self._steady_since_s = reading, now_s
        advanced = reading.progress > self.before
        unsure = bool(objection(reading, self._floor, self._rule.independent, gang))
        unsure |= advanced and now_s < self._steady_since_s + LINGER_S
        unsure |= now_s < self._told_s + self._pause_s
        if self.running and not advanced:  # Only a rank with no state has nothing to wait for.
            unsure |= reading.is_number or self._rule.independent
            unsure |= bool(self._program.listeners(self._signal))
        return not gang.on_any_rank(unsure) and gang.on_any_rank(advanced)

    def _remind(self) -> None:
        """A wrapper that had yet to start its program had nobody to pass the signal on to."""
        self._keep_stop_file()
        if self._owed:
            if self._handlers.is_due() and not self._handlers.objection(self._program):
                self.tell()
        elif self._may_be_missed and self._clock.now_s > self._looked_s + LOOK_S:
            self._looked_s = self._clock.now_s
            if self._program.listeners(self._signal):
                self._may_be_missed = False  # Many programs abort at a second signal.
                if self._read() == self.found:
                    self.tell()

    def _keep_stop_file(self) -> None:
        """A wrapper may remove a stale one as it starts."""
        if (name := self._rule.stop_file) and self.running and not os.path.lexists(name):
            with suppress(OSError):
                Path(name).touch()


def remove_stop_file(rule: ExitCheckpoint) -> None:
    if rule.stop_file:
        with suppress(OSError):
            os.unlink(rule.stop_file)
