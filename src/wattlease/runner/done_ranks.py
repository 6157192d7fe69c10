"""Keeping an independent rank that has finished from being run again when another one fails.

Only a checkpoint records that a rank is done. So such a rank asks for one, and a rank that fails
meanwhile waits for it, since a failure takes the whole gang back to its last checkpoint.
"""

from wattlease.job.attendance import GangMember
from wattlease.model.tasks import WANTS_SAVE_FROM_FORMAT, Start
from wattlease.runner.telling import DEADLINE_S
from wattlease.runner.unmodified import AwakeClock

TRIES = 2
"""A failure waits for this many saves that are refused. Its own torn files may be the cause."""


class DoneRanks:
    def __init__(self, start: Start, gang: GangMember, clock: AwakeClock) -> None:
        self._gang, self._clock = gang, clock
        self._independent = start.spec.on_exit is not None and start.spec.on_exit.independent
        self._may_ask = not 0 < start.format < WANTS_SAVE_FROM_FORMAT
        self.handed_in = 0
        """The last checkpoint that this rank has handed over since it was done."""
        self.logged = False
        """An acknowledged checkpoint says that this rank is done."""
        self._awaited = False
        self._failed_s: float | None = None
        self._refusals: set[int] = set()

    def meet(self, done: bool) -> bool:
        """Every rank must call it. Gives whether this one needs a checkpoint."""
        if not (self._independent and self._gang.confers):
            return False
        self.logged |= 0 < self.handed_in <= self._gang.mailbox.read_orders().acknowledged
        wants_save = done and self._may_ask and not self.logged
        self._awaited = self._gang.on_any_rank(wants_save)
        return wants_save

    @property
    def has_failed(self) -> bool:
        return self._failed_s is not None

    def holds_up_a_failure(self) -> bool:
        """This rank's program has failed. Gives whether the rank must stay for a checkpoint."""
        if self._failed_s is None:
            self._failed_s = self._clock.now_s
        self._refusals.add(self._gang.status.failed)
        patient = self._clock.now_s < self._failed_s + DEADLINE_S and len(self._refusals) <= TRIES
        return self._awaited and patient
