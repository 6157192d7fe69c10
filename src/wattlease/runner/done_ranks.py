"""Keeping an independent rank that has finished from being run again when another one fails.

Such a rank says so, and the leader logs that. It also asks for a checkpoint, which keeps its files.
A rank that fails meanwhile waits for that, since a failure takes the gang back to its last one.
"""

import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from wattlease.job.attendance import GangMember
from wattlease.model.tasks import Start
from wattlease.runner.check import DONE, CheckResult
from wattlease.runner.telling import DEADLINE_S
from wattlease.runner.unmodified import AwakeClock

TRIES = 2
"""A failure waits for this many saves that are refused. Its own torn files may be the cause."""
LONE_LOOK_S = 0.5
"""How often a rank looks at its program while it waits for another rank at a meeting."""


def read_as_done(_: Path) -> CheckResult:
    """The check of a rank that the log knows to be done. Its files may be older than that."""
    return CheckResult(DONE)


class DoneRanks:
    def __init__(
        self,
        start: Start,
        gang: GangMember,
        clock: AwakeClock,
        has_finished: Callable[[], bool | None],
    ) -> None:
        """`has_finished` gives None for as long as the program runs."""
        self._gang, self._clock, self._has_finished = gang, clock, has_finished
        self._independent = start.spec.on_exit is not None and start.spec.on_exit.independent
        self.handed_in = 0
        """The last checkpoint that this rank has handed over since it was done."""
        self.logged = False
        """An acknowledged checkpoint says that this rank is done."""
        self._awaited = False
        self._failed_s: float | None = None
        self._refusals: set[int] = set()
        if self._independent and start.spec.servers > 1:
            gang.while_meeting = self._looking_alone

    def meet(self, done: bool) -> bool:
        """Every rank must call it. Gives whether this one needs a checkpoint."""
        if not (self._independent and self._gang.confers):
            return False
        self.logged |= 0 < self.handed_in <= self._gang.mailbox.read_orders().acknowledged
        wants_save = done and not self.logged
        self._awaited = self._gang.on_any_rank(wants_save)
        return wants_save

    @contextmanager
    def _looking_alone(self) -> Iterator[None]:
        """A meeting waits for a lost server for as long as that takes, and the program runs on."""

        def look(*_: object) -> None:
            if (finished := self._has_finished()) is None:
                signal.setitimer(signal.ITIMER_REAL, LONE_LOOK_S)
            elif finished and not self.logged:
                self._gang.status = replace(self._gang.status, wants_save=True)
                self._gang.report(self._gang.status.waiting)

        signal.signal(signal.SIGALRM, look)
        signal.setitimer(signal.ITIMER_REAL, LONE_LOOK_S)
        try:
            yield
        finally:
            signal.signal(signal.SIGALRM, lambda *_: None)  # One may be on its way.
            signal.setitimer(signal.ITIMER_REAL, 0)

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
