"""What orders to save have shown of an unmodified program, and so whether it is told again.

Every rank of a gang comes to the same answer, since each is given only what all have agreed on.
"""

from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.job.attendance import GangMember
from wattlease.job.mailbox import say
from wattlease.model.jobs import REHEARSAL_S, Rehearsal

PROVING_ORDERS = 2
"""So many orders must bring new progress, since one may meet a program's very first dump."""
LEVEL_ORDERS = 4
"""A program may have just saved by itself when it is told. So one that has passed its rehearsal is
given up only after this many orders in a row with nothing new, and one more for each good one."""
LONGEST_LAPSE_S = REHEARSAL_S
"""A shorter pause in a program's dumps may be one in its steps, so it is given a second trial."""
FIRST_TRIAL, LAST_TRIAL = 1, 2
NOTES_FILE = ".wattlease-rehearsal"


class Notes(Struct, frozen=True):
    """What the next instance must know beside the outcome. It travels inside the checkpoint."""

    lapse_s: float = 0.0
    """As `Verdict.lapse_s`."""
    savers: dict[str, float] | None = None
    """As `HandlerWatch.savers_to_note`."""

    def leave_in(self, folder: Path) -> None:
        if self != Notes():
            (folder / NOTES_FILE).write_bytes(msgspec.json.encode(self))

    @classmethod
    def take_from(cls, folder: Path) -> "Notes":
        with suppress(OSError, ValueError):
            content = (folder / NOTES_FILE).read_bytes()
            (folder / NOTES_FILE).unlink()
            return msgspec.json.decode(content, type=cls)
        return cls()


class Verdict:
    def __init__(self, gang: GangMember, outcome: Rehearsal, lapse_s: float) -> None:
        self._gang = gang
        self.lapse_s = lapse_s
        """Not 0 if this rank's own dumps came so often that they may have passed for its saves.
        It then loses little while they go on. Once none has come for this long, it is tried again.
        """
        self._fruitful = self._level = 0
        """How many orders have brought this instance new progress, and how many since have not."""
        self.note(outcome)

    def note(self, outcome: Rehearsal) -> None:
        self.outcome = outcome
        self._gang.status = replace(self._gang.status, rehearsal=outcome)

    @property
    def allows_a_move(self) -> bool:
        return self.outcome == "passed" or (self.outcome == "due" and self._fruitful > 0)

    @property
    def next_trial(self) -> int:
        return FIRST_TRIAL if self.lapse_s < LONGEST_LAPSE_S else LAST_TRIAL

    def after_progress(self, lapse_s: float, lapsed: int) -> None:
        """`lapse_s` is not 0 if a dump of its own was due. `lapsed`: its dumps had ceased."""
        self._fruitful, self._level = self._fruitful + 1, 0
        if lapsed:
            self.lapse_s = lapse_s
        elif self.outcome == "due":
            self.lapse_s = max(self.lapse_s, lapse_s)

    def after_nothing_new(self, starting: bool, lapsed: int) -> None:
        """`lapsed` is the gang's greatest `next_trial` among ranks whose dumps had ceased."""
        if lapsed == FIRST_TRIAL:
            self.lapse_s = self.lapse_s and max(self.lapse_s, LONGEST_LAPSE_S)
        elif lapsed or (self.outcome == "due" and not starting):
            self.give_up()
        elif self.outcome != "due" and not starting:
            self._level += 1
            # A promise may rest on its leaving, so an order to hold is never the last straw.
            if not self._gang.agree().hold and self._level >= LEVEL_ORDERS + self._fruitful:
                self.give_up()

    def after_copy(self, fit: bool) -> None:
        if self.outcome == "due" and not fit:
            self.note("failed")
        elif self.outcome == "due" and self._fruitful >= PROVING_ORDERS:
            self.note("passed")

    def give_up(self) -> None:
        if self.outcome != "failed":
            say("the order to save brought no new progress, so the job is never told again")
        self.note("failed")
