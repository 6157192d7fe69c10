"""Checkpoints for an unmodified program that, when told, writes its files and exits.

This runs as the job's user and among the job's processes. So it is frozen with them, and a link
in the working folder leads nowhere that the job could not go itself.
"""

import encodings.idna  # noqa: F401  (sockets load it late, when the job's user may not read it)
import os
import signal
import time
from contextlib import suppress
from pathlib import Path, PurePath

from wattlease.job.attendance import POLL_S, GangMember, Proposal
from wattlease.job.mailbox import say
from wattlease.model.jobs import ExitCheckpoint, JobSpec
from wattlease.model.tasks import Start
from wattlease.runner import procfs
from wattlease.runner.folders import KEEPER_LOST
from wattlease.runner.kept_files import KeptFiles, Stamp
from wattlease.runner.procfs import Process
from wattlease.runner.unmodified import ProcessTree, expects, files_being_written

HANDLER_PATIENCE_S = 30.0
"""How long an order waits for a starting program to set its handler, before it is answered "no"."""
HELPER_PATIENCE_S = 5.0
"""How long the files must stand still before what is left, such as a monitor, is killed."""
WRITER_PATIENCE_S = 600.0
"""The same, while what is left may yet write them. It is the leader's patience with a save."""
LOOK_S = 0.5
"""Each look at what is left reads the whole process table."""
PASSED_ON = (signal.SIGUSR1, signal.SIGUSR2, signal.SIGTERM)
"""A wrapper may turn our signal into any of these."""
NO_FORMAT = 256
"""Above every format. A meeting gives the greatest value, so formats are counted down from here."""


class ExitMode:
    def __init__(self, start: Start, environment: dict[str, str]) -> None:
        self._rule = checked_rule(start.spec)
        self._signal = _signal_named(self._rule.signal) if self._rule.signal else None
        self._saved_codes = {0, 128 + self._signal if self._signal else 0, *self._rule.saved_codes}
        self._environment = environment
        self._member = GangMember(environment | {"LOCAL_RANK": "0", "LOCAL_WORLD_SIZE": "1"})
        self._files = KeptFiles(self._rule, self._member.mailbox.work)
        self._first = self._rule.resume if start.shard is not None else start.spec.command
        self._helper_patience_s = HELPER_PATIENCE_S + start.spec.pause_s
        self._ran_s = self._started_s = start.progress_s
        self._format = start.format or NO_FORMAT - 1
        """The oldest in which a rank of the gang was started. Its keepers' protocol is followed."""

    def run(self) -> int:
        """Run the program, and again after each checkpoint, until it really ends."""
        program = self._start(self._first)
        while not (code := program.poll()):
            proposal = self._member.agree(extra=(code is None) * (NO_FORMAT - self._format))
            if not proposal.extra:
                return 0
            self._format = min(self._format, NO_FORMAT - proposal.extra)
            if proposal.save and self._is_adrift(program):
                return KEEPER_LOST
            if not proposal.save or not self._may_interrupt(program, proposal):
                self._sleep()
                continue
            before = self._files.stamps()
            codes = self._interrupt(program, before)
            wrote = _changed(before, self._files.stamps())
            if self._is_adrift(program):
                return KEEPER_LOST
            if code := self._failure(codes, wrote):
                return code
            if not self._member.on_any_rank(wrote):
                return 0  # It ended without writing its files, so its work is done.
            copy = self._files.copy_plainly if self._format == 2 else self._files.copy
            self._member.attend(self._member.agree(), copy, self._ran_s)
            if self._is_adrift(program):
                return KEEPER_LOST
            program = self._start(self._rule.resume)
        self._await_upload()
        return code

    def _await_upload(self) -> None:
        """A rank's end ends its upload. Yet it may have failed only because we resumed it."""
        while self._ran_s < self._started_s + WRITER_PATIENCE_S:
            orders = self._member.mailbox.read_orders()
            if not orders.acknowledged < orders.save == self._member.status.saved:
                return
            self._sleep()

    def _start(self, command: tuple[str, ...]) -> ProcessTree:
        if self._rule.stop_file:
            Path(self._rule.stop_file).unlink(missing_ok=True)
        self._started_s = self._ran_s
        return ProcessTree(command, self._environment)

    def _is_adrift(self, program: ProcessTree) -> bool:
        """With its folder replaced it would seem to have finished, or would resume from nothing."""
        with suppress(OSError):
            if os.path.samefile(".", self._member.mailbox.work):
                return False
        self._kill(program)
        say("its working folder is gone, so it goes back to its last checkpoint")
        return True

    def _may_interrupt(self, program: ProcessTree, proposal: Proposal) -> bool:
        """Whatever can be known to fail is refused now, while no rank has been stopped."""
        cause = self._obstacle(program)
        if self._format == 2:  # A keeper of 0.2.0 has one round here.
            if cause:
                self._member.fail(proposal.save, cause)
            return not self._member.on_any_rank(bool(cause) or not self._listens(program))
        if self._member.on_any_rank(bool(cause)):
            self._member.fail(proposal.save, cause)
            return False
        return not self._member.on_any_rank(not self._listens(program))

    def _obstacle(self, program: ProcessTree) -> str:
        if program.poll() is not None:
            return "a rank has ended, so there is no whole gang to resume"
        if not self._listens(program):
            late = self._ran_s - self._started_s > HANDLER_PATIENCE_S
            return f"the program has no handler for {self._rule.signal}" if late else ""
        try:
            self._files.check()
        except (OSError, ValueError) as error:
            return str(error)
        return ""

    def _listens(self, program: ProcessTree) -> bool:
        """Until the program has set its handler, the signal would kill it."""
        return self._signal is None or expects(program.pid, self._signal)

    def _interrupt(self, program: ProcessTree, before: dict[str, Stamp]) -> list[int]:
        """Tell the program to checkpoint, and wait for all of it. Gives the codes that matter."""
        if self._rule.stop_file:
            Path(self._rule.stop_file).touch()
        if self._signal is not None:
            program.watch(filter(self._can_be_told, program.processes()))
            os.kill(program.pid, self._signal)
        while (code := program.poll()) is None:
            self._sleep()
        codes = [code]
        if code in self._saved_codes:
            whole = self._outwait(program, before)
            codes += program.watched_codes if whole else [128 + signal.SIGKILL]
        self._kill(program)
        return codes

    def _kill(self, program: ProcessTree) -> None:
        while not program.gone:
            procfs.send(program.processes(), signal.SIGKILL)
            self._sleep()
            program.poll()

    def _outwait(self, program: ProcessTree, before: dict[str, Stamp]) -> bool:
        """A wrapper's `wait` returns at the signal, while its program has yet to write.

        False if it gives up on a process that was writing the files, or may never have been told.
        """
        seen, still_since = before, self._ran_s
        while self._lingers(program):
            if (stamps := self._files.stamps()) != seen:
                seen, still_since = stamps, self._ran_s
            left, inodes = program.processes(), {inode for inode, _, _ in stamps.values()}
            writers = [each.name for each in left if inodes & files_being_written(each.pid)]
            wrote, listens = _changed(before, stamps), any(map(self._can_be_told, left))
            idle = wrote and not (writers or listens)
            patience_s = self._helper_patience_s if idle else WRITER_PATIENCE_S
            if self._ran_s - still_since > patience_s:
                names = ", ".join(writers or [each.name for each in left])
                say(f"{names} did not end with the program, and is killed")
                return not writers and (wrote or not listens)
        return True

    def _lingers(self, program: ProcessTree) -> bool:
        until_s = self._ran_s + LOOK_S
        while not program.gone and self._ran_s < until_s:
            self._sleep()
            program.poll()
        return not program.gone

    def _can_be_told(self, process: Process) -> bool:
        signals = (self._signal, *PASSED_ON) if self._signal else ()
        return any(expects(process.pid, number) for number in signals)

    def _failure(self, codes: list[int], wrote: bool) -> int:
        """The code with which a program that was told to save has failed; 0 if it has not."""
        code = next((x for x in codes if x not in (self._saved_codes if wrote else {0})), 0)
        if code and wrote:
            say(
                f"it wrote its files when told to, but exited with {code}, so they are not used. "
                f"If that code means that it has saved, submit it with --saved-code {code}"
            )
        elif code:
            say(f"it was told to save, but exited with {code} and wrote none of its files")
        return code

    def _sleep(self) -> None:
        time.sleep(POLL_S)
        self._ran_s += POLL_S  # Counted, not read from a clock, to leave out time spent frozen.


def checked_rule(spec: JobSpec) -> ExitCheckpoint:
    """The spec's `on_exit`, or `ValueError` if it cannot be followed."""
    rule = spec.on_exit
    if rule is None or not (rule.signal or rule.stop_file):
        raise ValueError("checkpoint = exit needs on_exit with a signal or a stop file")
    if spec.pause == "step":
        raise ValueError("an unmodified program has no steps to pause between: use freeze or never")
    for name in (*rule.files, rule.stop_file or "."):
        if PurePath(name).is_absolute() or ".." in PurePath(name).parts:
            raise ValueError(f"{name!r} is outside the job's working folder")
    return rule


def _changed(before: dict[str, Stamp], after: dict[str, Stamp]) -> bool:
    return any(before.get(name) != stamp for name, stamp in after.items())


def _signal_named(name: str) -> signal.Signals:
    number = signal.Signals.__members__.get("SIG" + name.upper().removeprefix("SIG"))
    if number is None or number in (signal.SIGKILL, signal.SIGSTOP):
        raise ValueError(f"{name!r} is not a signal that a program can catch")
    return number
