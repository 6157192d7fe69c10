"""Whether a rank whose check prints `none`, beside ranks that have saved, really has no state.

Its first save may have failed instead, and nothing that can be seen from outside tells the two
apart. A gang in step that went on from there would have that rank at its beginning and the others
far ahead. So only the owner's word makes a rank a worker. See journal/ranks-with-no-state.md.
"""

import signal
from typing import NamedTuple

from wattlease.job.attendance import GangMember
from wattlease.model.jobs import SAVERS_VARIABLE
from wattlease.model.tasks import Start
from wattlease.runner.check import CheckResult

FAULTS = signal.SIGKILL, signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE
"""No program ends so because it was told to. A worker may well abort when its gang has gone."""
ADVICE = f"If only its first N ranks have state, set {SAVERS_VARIABLE}=N"


class Doubt(NamedTuple):
    why: str = ""
    lasting: bool = False
    """A healthy worker would end in the same way, so another order would settle nothing."""


def _saving_ranks(start: Start) -> int | None:
    if (count := start.spec.env.get(SAVERS_VARIABLE)) is None:
        return None
    if not (count.isdecimal() and int(count)):
        raise ValueError(f"{SAVERS_VARIABLE} must be a number of ranks, and not {count!r}")
    return int(count)


class StatelessRanks:
    """Every rank makes the same calls, since they are meetings."""

    def __init__(self, gang: GangMember, start: Start) -> None:
        self._gang, savers = gang, _saving_ranks(start)
        self._is_stated = savers is not None
        independent = bool(start.spec.on_exit and start.spec.on_exit.independent)
        # After a restore, the checkpoint shows which ranks have state, and none may fall behind it.
        self._is_asked = not independent and start.shard is None
        self._must_save = savers is None or start.rank < savers

    def doubt_of_dump(self, reading: CheckResult) -> str:
        """For a copy of a running program's files. Gives why it may not count, if it may not."""
        if not self._is_left_behind(reading):
            return ""
        return "it has yet to save" if self._is_stated else f"it has yet to save. {ADVICE}"

    def doubt_of_exit(self, reading: CheckResult, code: int) -> Doubt:
        """For a program that has ended. `code` is its exit code, or 0 if we had to end it."""
        if not self._is_left_behind(reading):
            return Doubt()
        if self._is_stated:
            return Doubt(f"its check prints none, and {SAVERS_VARIABLE} says that it has state")
        if code - 128 in FAULTS:
            return Doubt("its check prints none, so it may have been killed before it had saved")
        why = "its check prints none, so its save may have failed, and the job starts over"
        return Doubt(f"{why}. {ADVICE}", lasting=True)

    def _is_left_behind(self, reading: CheckResult) -> bool:
        others_saved = self._is_asked and self._gang.on_any_rank(reading.is_number)
        return others_saved and reading.is_none and self._must_save
