"""One order to an unmodified program: telling it, waiting for all of it, and judging how it ended.

Its processes are sorted once, as it is told. A guess here may fail a save, but must not cut one
short and keep the files.
"""

import os
import signal
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from wattlease.job.mailbox import say
from wattlease.model.jobs import ExitCheckpoint
from wattlease.runner import habits, procfs
from wattlease.runner.kept_files import KeptFiles, Stamp, Stamps, changed, gained_lines
from wattlease.runner.procfs import Process
from wattlease.runner.tracebacks import Tracebacks
from wattlease.runner.unmodified import AwakeClock, End, ProcessTree

HELPER_PATIENCE_S = 5.0
"""How long the files must stand still before a bystander, such as a monitor, is killed."""
WRITER_PATIENCE_S = 600.0
"""How long anything may outlive the first process, beside the job's time to a safe point. It is
the leader's patience with a save."""
TELL_AGAIN_S = WRITER_PATIENCE_S - 10
"""Many programs abort at a second signal, so one is sent only after this long with no answer."""
PROMPT_S = 1.0
"""An exit this soon after the order was caused by it."""
LOOK_S = 0.5
"""Each look at what is left reads the whole process table."""
CHATTER_BYTES = 4096
"""A sidecar may print this much while its program saves."""
PASSED_ON = (signal.SIGUSR1, signal.SIGUSR2, signal.SIGTERM)
"""A wrapper may turn our signal into any of these."""
STOPPED = {128 + number for number in PASSED_ON}
KILLED = 128 + signal.SIGKILL
CRASHES = {
    128 + number
    for number in (signal.SIGABRT, signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL)
} | {128 + signal.SIGXFSZ}


@dataclass(frozen=True)
class HowToTell:
    """How a job's programs are told."""

    rule: ExitCheckpoint
    signal: signal.Signals | None
    pause_s: float

    @property
    def signal_code(self) -> int:
        return 128 + self.signal if self.signal else 0

    @property
    def saved_codes(self) -> set[int]:
        return {0, self.signal_code, *self.rule.saved_codes}

    def listeners(self, processes: list[Process]) -> list[Process]:
        signals = (self.signal, *PASSED_ON) if self.signal else ()
        return [x for x in processes if any(habits.expects(x.pid, each) for each in signals)]

    def principals(self, processes: list[Process]) -> set[int]:
        """The pids of those that catch the signal itself."""
        return {x.pid for x in processes if self.signal and habits.expects(x.pid, self.signal)}

    def handlers(self, processes: list[Process]) -> Counter[tuple[str, bool]]:
        """By name: the listeners, and once more those that catch the signal itself."""
        listeners = self.listeners(processes)
        principals = self.principals(listeners)
        found = Counter((each.name, False) for each in listeners)
        return found + Counter((each.name, True) for each in listeners if each.pid in principals)


@dataclass(frozen=True)
class Answer:
    """How a program that was told has ended."""

    failure: int
    """The code with which it failed, and its files are of no use; 0 if it has not."""
    wrote: bool
    unready: bool
    """The signal killed it before it had a handler, or had touched its files."""
    took_s: float
    tidied: bool = False
    """It has deleted some of its files, as a program does that has its result."""


class Telling:
    def __init__(
        self,
        order: HowToTell,
        program: ProcessTree,
        files: KeptFiles,
        at_start: Stamps,
        clock: AwakeClock,
    ) -> None:
        """Only looks. `at_start` is the files as they were before the program was started."""
        self._order, self._program, self._files, self._clock = order, program, files, clock
        self._at_start = at_start
        self._killed: set[int] = set()
        self._told_s = self._ended_s = clock.now_s
        self._before = files.stamps()
        self._left_by_program: Stamps | None = None
        """The files as they were when a process that seems to have saved them ended well."""
        self._sort(self._before)

    def _sort(self, stamps: Stamps) -> None:
        order, program, self.at_ns = self._order, self._program, time.time_ns()
        self.written_untold = changed(self._at_start, stamps)
        """Logs, and what a program saves by itself."""
        everyone, inodes = program.processes(), {inode for inode, _, _ in stamps.values()}
        others = [each for each in everyone if each.pid != program.pid]
        self.listeners = order.listeners(others)
        self.connected = any(habits.is_connected(each.pid) for each in everyone)
        self._principals = order.principals(others)
        mappers = [x for x in everyone if inodes & habits.files_mapped_for_writing(x.pid)]
        self._mapped = bool(mappers)
        idle = _bystanders(others, self.listeners + [x for x in mappers if x in others])
        self._bystanders = set(map(_identity, idle))
        self._owners = _owners(everyone, stamps)
        self._their_files = self._owned_by({each.pid for each in idle})
        self._shells = {each.pid for each in everyone if habits.is_shell(each.pid)}
        self._hidden = [each for each in others if each.parent in self._shells]
        self._workers = {x.pid for x in self._hidden if x.name != "sleep"} - self._shells
        self._output = {each.pid: habits.bytes_written(each.pid) for each in self._hidden}
        self._only_scripts = all(x.pid in self._shells or x.name == "sleep" for x in others)
        command = habits.command(program.pid)
        self._forks = {each.pid for each in others if habits.command(each.pid) == command}
        self._launchers = _ancestors(self.listeners, everyone)
        read, fed = (
            {inode for x in everyone for inode in habits.pipes(x.pid, writing)}
            for writing in (False, True)
        )
        self._dry_pipes = read - fed
        """Such as a here-document's."""
        self.handlers, self.names = order.handlers(everyone), {each.name for each in everyone}

    def carry_out(self, newest_order: Callable[[], int], tracebacks: Tracebacks) -> Answer:
        """Tell the program, and wait until no process of it is left."""
        program = self._program
        tracebacks.forget()
        code = self._await_first(newest_order, tracebacks)
        whole = code in self._order.saved_codes and self._outwait(code)
        ends = {pid: end for pid, end in program.ends.items() if pid not in self._killed}
        program.kill()
        failure = code if code not in self._order.saved_codes else 0 if whole else KILLED
        if crash := self._crash(code, ends, tracebacks):
            advice = f". If its wrapper kills it, use --saved-code {KILLED}" * (crash == KILLED)
            say(f"it crashed with {crash} when told to save, so its files are not used{advice}")
            return Answer(crash, False, False, 0.0)
        return self._answer(code, failure or self._orphans_failure(ends), ends)

    @property
    def saved_untold(self) -> bool:
        return bool(self.written_untold - self._their_files)

    @property
    def _prompt(self) -> bool:
        return self._ended_s - self._told_s <= PROMPT_S

    def _await_first(self, newest_order: Callable[[], int], tracebacks: Tracebacks) -> int:
        number, looked_s = newest_order(), self._clock.now_s
        self._tell()
        watched = set(self._workers)
        while (code := self._program.poll()) is None:
            self._keep_stop_file()
            if ended := watched & self._program.ends.keys():
                watched -= ended
                self._note_ends(ended, watched, tracebacks)
            if self._order.signal and self._clock.now_s > looked_s + LOOK_S:
                if self._was_missed(ordered_again=newest_order() > number):
                    number = newest_order()
                    with suppress(OSError):
                        self._sort(self._files.stamps())
                    self._tell()
                looked_s = self._clock.now_s
            self._clock.sleep()
        self._ended_s = self._clock.now_s
        return code

    def _note_ends(self, pids: set[int], left: set[int], tracebacks: Tracebacks) -> None:
        """These wrote the save only if none of the others has written enough to have done so."""
        if any(self._program.ends[pid].code for pid in pids):
            return
        stamps = self._files.stamps()
        least = min(CHATTER_BYTES, *[stamps[name][2] for name in self._written(stamps)] or [0])
        quiet = all(habits.bytes_written(pid) - self._output.get(pid, 0) < least for pid in left)
        inodes = {stamps[name][0] for name in self._written(stamps)}
        quiet &= not any(inodes & habits.files_mapped_for_writing(pid) for pid in left)
        if quiet and not (tracebacks.unread or tracebacks.seen):
            self._left_by_program = stamps

    def _was_missed(self, ordered_again: bool) -> bool:
        """A wrapper that has yet to start its program has nobody to pass the signal on to.

        A newcomer that comes with a write may instead be a compressor, at work on the save.
        """
        overdue = self._clock.now_s - self._told_s > TELL_AGAIN_S + self._order.pause_s
        overdue, newcomers = overdue and ordered_again, bool(self._newcomers())
        if overdue and newcomers:
            return True
        return (overdue or newcomers) and not self._written(self._files.stamps())

    def _newcomers(self) -> list[Process]:
        """Those that catch the signal now, if none did under the wrapper when it was told."""
        if self._principals or not habits.is_shell(self._program.pid):
            return []
        new = [x for x in self._program.processes() if x.pid not in _pids(self.listeners)]
        catching = self._order.principals([x for x in new if not habits.is_shell(x.pid)])
        return [each for each in new if each.pid in catching]

    def _tell(self) -> None:
        self._program.watch(self._hidden)
        self._keep_stop_file()
        number, pid = self._order.signal, self._program.pid
        if number is not None and habits.expects(pid, number):
            os.kill(pid, number)
        self._told_s = self._clock.now_s

    @property
    def _hit(self) -> bool:
        """The signal itself has killed a process."""
        code = self._order.signal_code
        return bool(code) and any(end.code == code for end in self._program.ends.values())

    def _keep_stop_file(self) -> None:
        """A wrapper may remove a stale one as it starts."""
        if (name := self._order.rule.stop_file) and not os.path.lexists(name):
            with suppress(OSError):
                Path(name).touch()

    def _outwait(self, code: int) -> bool:
        """A wrapper's `wait` returns at the signal, while its program has yet to write.

        False if it gives up on a process that may have been saving.
        """
        began_s = still_since_s = self._clock.now_s
        seen, working, logs = self._before, True, set(self.written_untold)
        interrupted = self._prompt and self._order.signal is not None
        bare = self._program.pid not in self._shells
        by_first = self._files.stamps() if bare else {}
        if bare and (self._only_scripts or self._written(by_first) - self.written_untold):
            interrupted = False  # It was the program itself, and no launcher.
        while self._lingers(working) and not self._has_failed():
            stamps, left = self._files.stamps(), self._program.processes()
            news = changed(seen, stamps)
            logs -= {name for name in news if not _grew(seen.get(name), stamps[name])}
            # With no sign of the program, it may be any of those that catch no signal.
            unknown = interrupted and not (self._principals or self._mapped or self._hit)
            ignored = set() if unknown and code == self._order.signal_code else logs
            if news - (ignored & changed(self._before, seen)):
                still_since_s = self._clock.now_s
            seen, awaited = stamps, unknown and not self._seems_saved(stamps, left)
            idle = self._idle(left, self._writers(left, stamps, ignored))
            working = awaited or len(idle) < len(left)
            if self._clock.now_s - began_s > WRITER_PATIENCE_S + self._order.pause_s:
                # A pool's workers inherit the handler, and idle on when their program has saved.
                saved = self._written(by_first) and not changed(by_first, stamps) - logs
                principals = self._principals & _pids(left)
                if saved:
                    principals -= principals if self._beyond_logs(by_first) else self._forks
                saving = self._writers(left, stamps, logs) or principals
                self._kill(left)
                return not saving and bool(self._written(stamps) or not self.listeners)
            still_s = self._clock.now_s - still_since_s
            # A pipe's reader waits for its writers. No other part of the program is hurried.
            alone = all(each in idle or self._is_fed(each) for each in left)
            if alone and not awaited and still_s > HELPER_PATIENCE_S + self._order.pause_s:
                self._kill(idle)
        return True

    def _is_fed(self, process: Process) -> bool:
        return bool(habits.pipes(process.pid, writing=False) - self._dry_pipes)

    def _has_failed(self) -> bool:
        """The program itself has, and nothing that is left can change that."""
        failure = self._orphans_failure(self._program.ends) if self._principals else 0
        return bool(failure) and failure not in STOPPED

    def _lingers(self, working: bool) -> bool:
        until_s, ends = self._clock.now_s + LOOK_S, len(self._program.ends)
        while not self._program.gone and self._clock.now_s < until_s:
            self._clock.sleep()
            self._program.poll()
            if working and len(self._program.ends) > ends:
                ends, self._ended_s = len(self._program.ends), self._clock.now_s
        return not self._program.gone

    def _idle(self, left: list[Process], writers: list[Process]) -> list[Process]:
        """The bystanders and what they have started since, but none that has work to finish."""
        pids: set[int] = set()
        for each in left:
            if _identity(each) in self._bystanders or each.parent in pids:
                self._bystanders.add(_identity(each))
                pids.add(each.pid)
        busy = [x for x in left if x in writers or self._is_fed(x)]
        return [each for each in left if each.pid in pids and each not in busy]

    def _writers(self, processes: list[Process], stamps: Stamps, logs: set[str]) -> list[Process]:
        """Those that have a kept file open, unless that is a log that a bystander had open."""
        logs = logs & self._their_files
        inodes = {inode for name, (inode, _, _) in stamps.items() if name not in logs}
        return [each for each in processes if inodes & habits.files_being_written(each.pid)]

    def _owned_by(self, pids: set[int]) -> set[str]:
        return {name for name, owners in self._owners.items() if owners <= pids}

    def _written(self, stamps: Stamps) -> set[str]:
        """A bystander's open files are no sign of a save."""
        return changed(self._before, stamps) - self._their_files

    def _beyond_logs(self, stamps: Stamps) -> bool:
        """Whether more has been written than a few lines at the ends of files."""
        return any(
            not gained_lines(name, self._before.get(name), stamps[name], CHATTER_BYTES)
            for name in self._written(stamps)
        )

    def _seems_saved(self, stamps: Stamps, left: list[Process]) -> bool:
        """A wrapper may log the order, while its program is on its way to the save."""
        if self._workers - _pids(left):
            return bool(self._written(stamps))
        return self._beyond_logs(stamps)

    def _kill(self, processes: list[Process]) -> None:
        if names := [each.name for each in processes if each.pid not in self._killed]:
            say(f"{', '.join(names)} did not end with the program, and is killed")
        self._killed.update(each.pid for each in processes)
        procfs.send(processes, signal.SIGKILL)

    def _may_be_program(self, pid: int, end: End, code: int) -> bool:
        """A sidecar may crash because the program has gone, and that says nothing of the save."""
        if pid not in {bystander for bystander, _ in self._bystanders}:
            return True
        wrapped = self._program.pid in self._shells and not self._principals
        return wrapped and (not end.orphan or code == self._order.signal_code)

    def _crash(self, code: int, ends: dict[int, End], tracebacks: Tracebacks) -> int:
        """A wrapper may hide any code that means "saved" to its program, but not these."""
        ends = {pid: end for pid, end in ends.items() if self._may_be_program(pid, end, code)}
        for pid, end in ends.items():
            # A wrapper that goes on to give its own code may itself have killed the program.
            unjudged = end.orphan or code == self._order.signal_code
            killed = end.code == KILLED and pid in self._principals and unjudged
            if (killed or end.code in CRASHES) and end.code not in self._order.saved_codes:
                return end.code
        codes = {self._program.pid: code} | {pid: end.code for pid, end in ends.items()}
        # A launcher such as torchrun ends with a traceback whenever it is signalled.
        if not any(each == 1 and pid not in self._launchers for pid, each in codes.items()):
            return 0
        if code != 1 and self._left_by_program == self._files.stamps():
            return 0  # Any traceback came after the save, and so is a sidecar's.
        while tracebacks.unread:
            self._clock.sleep()
        self._clock.sleep()
        return int(tracebacks.seen)

    def _orphans_failure(self, ends: dict[int, End]) -> int:
        """A helper that its wrapper or program stopped has not failed. The program itself has."""
        # A shell with a trap on its exit catches every signal, whatever its part.
        judged = self._principals - self._shells or _pids(self.listeners)
        codes = [(end.code, end.orphan) for pid, end in ends.items() if pid in judged]
        excused = self._order.saved_codes
        wrapped = self._principals and self._program.pid in self._shells
        if not wrapped or any(code not in STOPPED for code, _ in codes):
            excused |= STOPPED
        return next((code for code, orphan in codes if orphan and code not in excused), 0)

    def _answer(self, code: int, failure: int, ends: dict[int, End]) -> Answer:
        stamps, took_s = self._files.stamps(), self._ended_s - self._told_s
        # A bystander that ended by itself may have been the program.
        signalled = self._order.signal_code
        struck = {pid for pid, end in ends.items() if 0 < signalled == end.code}
        logs = self._owned_by(self._killed | struck) & self._their_files
        written = changed(self._before, stamps) - logs
        if written or self._mapped:
            if failure:
                say(
                    f"it wrote its files when told to, but exited with {failure}, so they are not "
                    "used. If that code means that it has saved, submit it with "
                    f"--saved-code {failure}"
                )
            return Answer(failure, True, False, took_s)
        theirs = [ends[pid].code for pid in self._principals if pid in ends]
        if code == signalled and theirs:  # The wrapper's `wait` was interrupted, and says nothing.
            code = next(filter(None, theirs), 0)
        hit = (struck and self._prompt) or 0 < signalled == code
        if hit and not (self._principals or self.saved_untold):
            return Answer(0, False, True, took_s)
        if failure := failure or code:
            say(f"it was told to save, but exited with {failure} and wrote none of its files")
        return Answer(failure, False, False, took_s, bool(self._before.keys() - stamps.keys()))


def _identity(process: Process) -> tuple[int, int]:
    return process.pid, process.started


def _pids(processes: list[Process]) -> set[int]:
    return {each.pid for each in processes}


def _grew(was: Stamp | None, now: Stamp) -> bool:
    return was is not None and now[0] == was[0] and now[2] > was[2]


def _ancestors(processes: list[Process], table: list[Process]) -> set[int]:
    parents, found = {each.pid: each.parent for each in table}, set()
    for pid in (each.parent for each in processes):
        while pid in parents:
            found.add(pid)
            pid = parents[pid]
    return found


def _bystanders(processes: list[Process], listeners: list[Process]) -> list[Process]:
    """Those that cannot be told, and did not start one that can."""
    involved = _pids(listeners) | _ancestors(listeners, processes)
    return [each for each in processes if each.pid not in involved]


def _owners(processes: list[Process], stamps: Stamps) -> dict[str, set[int]]:
    """By file: the processes that have it open for writing, and did not just inherit it."""
    held = {each.pid: habits.files_being_written(each.pid) for each in processes}
    by_inode = defaultdict(set)
    for each in processes:
        for inode in held[each.pid] - held.get(each.parent, set()):
            by_inode[inode].add(each.pid)
    return {name: by_inode[inode] for name, (inode, _, _) in stamps.items() if inode in by_inode}
