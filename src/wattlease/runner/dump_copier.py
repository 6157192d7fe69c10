"""Making a checkpoint of an unmodified program's files, and judging the copy."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from wattlease.job.attendance import GangMember, SaveRefusedError
from wattlease.runner.check import CheckResult, objection
from wattlease.runner.kept_files import KeptFiles


class UnfitCopyError(SaveRefusedError):
    """The files were copied, but the job could not go on from that copy."""


@dataclass
class DumpCopier:
    files: KeptFiles
    read: Callable[[Path], CheckResult]
    """Runs the owner's check in a folder."""
    gang: GangMember
    independent: bool

    def copy(self, folder: Path, floor: float, stopped_at: CheckResult | None) -> CheckResult:
        """Gives what the check says of the copy, or raises. Every rank must call it.

        `floor` is the progress of the rank's last checkpoint. `stopped_at` is what the check said
        once the program had ended. With none, the program runs on meanwhile.
        """
        gang, error, reading = self.gang, None, CheckResult()
        try:
            self.files.copy(folder, running=stopped_at is None)
            reading = self.read(folder)
        except Exception as raised:
            error = raised
        if gang.on_any_rank(error is not None):
            raise error or SaveRefusedError
        cause = objection(reading, floor, self.independent, gang)
        if stopped_at and reading != stopped_at:
            cause = f"its check {stopped_at}, but on a copy of the kept files it {reading}"
        if gang.on_any_rank(bool(cause)):
            raise UnfitCopyError(cause)
        if not gang.on_any_rank(reading.is_number):
            raise SaveRefusedError("its check finds no saved progress yet")
        return reading
