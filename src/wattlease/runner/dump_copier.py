"""Making a checkpoint of an unmodified program's files, and judging the copy."""

from collections.abc import Callable
from pathlib import Path

from wattlease.job.attendance import GangMember, SaveRefusedError
from wattlease.model.tasks import Start
from wattlease.runner.check import CheckResult, objection
from wattlease.runner.kept_files import KeptFiles
from wattlease.runner.mapped_dumps import Digests, MappedDumps, require_contents
from wattlease.runner.stateless_ranks import StatelessRanks
from wattlease.runner.unmodified import AwakeClock


class UnfitCopyError(SaveRefusedError):
    """The files were copied, but the job could not go on from that copy."""


class DumpCopier:
    def __init__(
        self,
        files: KeptFiles,
        read: Callable[[Path], CheckResult],
        gang: GangMember,
        start: Start,
        clock: AwakeClock,
    ) -> None:
        """`read` runs the owner's check in a folder."""
        self._files, self._read, self._gang, self._clock = files, read, gang, clock
        self._independent = bool(start.spec.on_exit and start.spec.on_exit.independent)
        self._mapped = MappedDumps(files, read, clock)
        self.stateless = StatelessRanks(gang, start)
        self._began_with_s = self._work_s = start.progress_s

    def work_s(self) -> float:
        """The work in the last copy. It stays as it was if no rank's number has grown."""
        return self._work_s

    def prepare_for_order(self) -> None:
        """The program is about to be told to save. See that a save that is cut short will show."""
        self._mapped.sync()

    def copy(self, folder: Path, floor: float, stopped_at: CheckResult | None) -> CheckResult:
        """Gives what the check says of the copy, or raises. Every rank must call it.

        `floor` is the progress of the rank's last checkpoint. `stopped_at` is what the check said
        once the program had ended. With none, the program runs on meanwhile.
        """
        gang, error, reading = self._gang, None, CheckResult()
        try:
            whole = self._await_dump() if stopped_at is None else {}
            self._files.copy(folder, running=stopped_at is None)
            require_contents(folder, whole)
            reading = self._read(folder)
        except Exception as raised:
            error = raised
        if gang.on_any_rank(error is not None):
            raise error or SaveRefusedError
        cause = objection(reading, floor, self._independent, gang)
        if stopped_at and reading != stopped_at:
            cause = f"its check {stopped_at}, but on a copy of the kept files it {reading}"
        if stopped_at is None:
            cause = self.stateless.doubt_of_dump(reading) or cause
        if gang.on_any_rank(bool(cause)):
            raise UnfitCopyError(cause)
        if not gang.on_any_rank(reading.is_number or (self._independent and not reading.is_none)):
            raise SaveRefusedError("its check finds no saved progress yet")
        grown = reading.progress > floor
        if gang.on_any_rank(grown) if gang.confers else grown:
            self._work_s = self._began_with_s + self._clock.slept_s
        return reading

    def _await_dump(self) -> Digests:
        """All ranks wait for one that has mapped files, or they would copy the dump before its."""
        read_orders = self._gang.mailbox.read_orders
        order = read_orders().save  # This rank's agent may have yet to hear of it.
        try:
            return self._mapped.await_whole(lambda: not order or read_orders().save == order)
        finally:
            if self._gang.confers:
                self._gang.agree()
