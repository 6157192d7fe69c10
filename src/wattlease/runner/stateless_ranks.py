"""Whether a rank whose check prints `none`, beside ranks that have saved, really has no state.

It may instead have yet to finish its first save. A gang in step that went on from there would have
that rank at its beginning and the others far ahead. See journal/ranks-with-no-state.md.
"""

import os
import re
import signal
from pathlib import Path

from wattlease.job.attendance import GangMember
from wattlease.runner.check import CheckResult, greatest_number
from wattlease.runner.kept_files import KeptFiles

FAULTS = signal.SIGKILL, signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE
"""No program ends so because it was told to. A worker may well abort when its gang has gone."""


def _series(path: str) -> str:
    """Its name without its numbers. One more of a series, such as a frame, is output."""
    return re.sub(r"\d+", "0", path)


class StatelessRanks:
    """Every rank makes the same calls, since they are meetings."""

    def __init__(self, gang: GangMember, files: KeptFiles, known: bool) -> None:
        """It is `known` which ranks have state once the gang has had a whole save."""
        self._gang, self._files, self._known = gang, files, known
        self._work = Path.cwd()
        self._first_dump = 0.0
        self._before_order: set[str] = set()

    @property
    def _in_question(self) -> bool:
        return not self._known and self._gang.confers

    def doubt_of_dump(self, reading: CheckResult) -> str:
        """For a copy of a running program's files. Gives why it may not count, if it may not.

        Ranks work in step, so once one has dumped twice, all are past their first dump.
        """
        if not self._in_question or not (newest := greatest_number(reading, self._gang)):
            return ""
        self._first_dump = self._first_dump or newest
        self._known = newest > self._first_dump
        if self._known or not reading.is_none:
            return ""
        return "its check prints none, and only the gang's next dump shows if it has yet to save"

    def note_order(self) -> None:
        """The program is about to be told to save."""
        if self._in_question:
            self._before_order = set(map(_series, self._other_files()))

    def doubt_of_exit(self, reading: CheckResult, code: int) -> str:
        """For a program that was told, and has ended. Gives any sign that its save was cut short.

        `code` is its exit code, or 0 if we had to end it.
        """
        if not self._in_question:
            return ""
        left = {name for name in self._other_files() if _series(name) not in self._before_order}
        ending = 2 * (code + 1) + bool(left)
        if not (of_savers := self._gang.agree(extra=ending * reading.is_number).extra):
            return ""
        self._known = True  # Or else the instance ends here.
        if reading.is_none and code - 128 in FAULTS:
            return "its check prints none, so it may have been killed before it had saved"
        if reading.is_none and left and ending != of_savers:
            name = os.path.relpath(min(left), self._work)
            return f"its check prints none, and it has left {name!r}, which may be half a save"
        return ""

    def _other_files(self) -> set[str]:
        """Those in the working folder that are not kept, and so are not for the check to judge."""
        walk = (each for each in os.walk(self._work) if not each[0].endswith("__pycache__"))
        found = {f"{parent}/{name}" for parent, _, names in walk for name in names}
        try:
            return found - self._files.stamps().keys()
        except OSError:  # No error of ours may cost the program its life.
            return found
