"""Whether a rank whose check prints `none`, beside ranks that have saved, really has no state.

It may instead have yet to finish its first save. A gang in step that went on from there would have
that rank at its beginning and the others far ahead. See journal/ranks-with-no-state.md.
"""

import os
import re
import signal
from pathlib import Path
from typing import NamedTuple

from wattlease.job.attendance import GangMember
from wattlease.model.jobs import SAVERS_VARIABLE
from wattlease.model.tasks import Start
from wattlease.runner.check import CheckResult, greatest_number
from wattlease.runner.kept_files import KeptFiles

FAULTS = signal.SIGKILL, signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE
"""No program ends so because it was told to. A worker may well abort when its gang has gone."""
UNCAUGHT = 1, 128 + signal.SIGABRT
"""The exit codes of an uncaught error. One rank's may have caused those of the ranks that saved."""


class Doubt(NamedTuple):
    why: str = ""
    lasting: bool = False
    """A healthy worker may end in the same way, so another order would settle nothing."""


def _series(path: str) -> str:
    """Its name without its numbers. One more of a series, such as a frame, is output."""
    return re.sub(r"\d+", "0", path)


def _is_said_to_have_state(start: Start) -> bool | None:
    if (count := start.spec.env.get(SAVERS_VARIABLE)) is None:
        return None
    if not (count.isdecimal() and int(count)):
        raise ValueError(f"{SAVERS_VARIABLE} must be a number of ranks, and not {count!r}")
    return start.rank < int(count)


class StatelessRanks:
    """Every rank makes the same calls, since they are meetings."""

    def __init__(self, gang: GangMember, files: KeptFiles, start: Start) -> None:
        self._gang, self._files = gang, files
        independent = bool(start.spec.on_exit and start.spec.on_exit.independent)
        self._known = independent or start.shard is not None
        """Which ranks have state, as a whole save of the gang shows."""
        self._has_state = _is_said_to_have_state(start)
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
        if self._has_state is not None:
            return "it has yet to save" * (self._has_state and reading.is_none)
        self._known = newest > self._first_dump
        if self._known or not reading.is_none:
            return ""
        return "its check prints none, and only the gang's next dump shows if it has yet to save"

    def note_order(self) -> None:
        """The program is about to be told to save."""
        if self._in_question:
            self._before_order = set(map(_series, self._other_files()))

    def doubt_of_exit(self, reading: CheckResult, code: int) -> Doubt:
        """For a program that was told, and has ended. Gives any sign that its save was cut short.

        `code` is its exit code, or 0 if we had to end it.
        """
        if not self._in_question:
            return Doubt()
        left = {name for name in self._other_files() if _series(name) not in self._before_order}
        ending = 2 * (code + 1) + bool(left)
        if not (of_savers := self._gang.agree(extra=ending * reading.is_number).extra):
            return Doubt()
        self._known = True  # Or else the instance ends here.
        if not reading.is_none or self._has_state is False:
            return Doubt()
        if self._has_state:
            return Doubt(f"its check prints none, and {SAVERS_VARIABLE} says that it has state")
        if code - 128 in FAULTS:
            return Doubt("its check prints none, so it may have been killed before it had saved")
        if left and ending != of_savers:
            name = os.path.relpath(min(left), self._work)
            return Doubt(
                f"its check prints none, and it has left {name!r}, which may be half a save"
            )
        if code and (code in UNCAUGHT or ending // 2 != of_savers // 2):
            why = (
                "its check prints none, so its save may have failed. The job starts over, and is "
                f"never told again. If only its first N ranks have state, set {SAVERS_VARIABLE}=N"
            )
            return Doubt(why, lasting=True)
        return Doubt()

    def _other_files(self) -> set[str]:
        """Those in the working folder that are not kept, and so are not for the check to judge."""
        walk = (each for each in os.walk(self._work) if not each[0].endswith("__pycache__"))
        found = {f"{parent}/{name}" for parent, _, names in walk for name in names}
        try:
            return found - self._files.stamps().keys()
        except OSError:  # No error of ours may cost the program its life.
            return found
