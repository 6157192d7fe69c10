"""What a controller does when its own code fails as it leads."""

from traceback import extract_tb
from typing import Literal

import msgspec

from wattlease.model.formats import FormatError
from wattlease.model.timing import LONG_AGO, NEVER, LeaseTime

LEADER_FAILED = "leader failed"
LOCAL_ERRORS = FormatError, msgspec.DecodeError, MemoryError, OSError
"""Others may well apply an entry that fails so. To go on would part this ledger from theirs."""
SOUND_S = 10.0
"""A leader that has worked for this long is past whatever made the last one fail."""
PROVED_S = 5.0
"""After failing again and again, one must work this long before it may promise anything."""
RETRY_S = 10.0
"""Longer than a lease, so that attempts to govern keep no server above its safe cap."""
AFTER_A_CHANGE_S = 0.5
"""The answer to an operator's change gets out before the next attempt ends the term."""
REMEMBERED_S = 60.0
"""Time enough for every other controller to have tried."""

Remedy = Literal["start afresh", "resign", "stand by"]
REMEDIES: tuple[Remedy, ...] = ("start afresh", "resign", "stand by")
"""In turn: the cause may be in this leader's memory, in this controller, or in the log."""


class LeaderFailures:
    def __init__(self) -> None:
        self._count, self._cause, self._at = 0, "", LONG_AGO
        self._began_at = self.retry_at = NEVER

    @property
    def governing(self) -> bool:
        return self._began_at < NEVER

    @property
    def lasting(self) -> bool:
        """Starting afresh has not helped."""
        return self._count > 1

    @property
    def first(self) -> str | None:
        """The cause, if there has just been one failure, and none before."""
        return self._cause if self._count == 1 and not self.governing else None

    @property
    def fault(self) -> str | None:
        if not self._count:
            return None
        if not self.lasting:
            return f"it failed once, with {self._cause}, and has started afresh"
        return (
            f"it fails with {self._cause}, so leases lapse: take back the last change that "
            "`wattlease audit` shows"
        )

    def failed(self, error: Exception, now: LeaseTime) -> Remedy:
        self._cause, self._at, self._began_at = cause_of(error), now, NEVER
        self._count = min(self._count + 1, len(REMEDIES))
        remedy = REMEDIES[self._count - 1]
        self.retry_at = now + RETRY_S if remedy == "stand by" else NEVER
        return remedy

    def began(self, now: LeaseTime) -> None:
        self._began_at, self.retry_at = now, NEVER

    def ended(self) -> None:
        self._began_at = self.retry_at = NEVER

    def ledger_changed(self, now: LeaseTime) -> None:
        if self.retry_at < NEVER:
            self.retry_at = min(self.retry_at, now + AFTER_A_CHANGE_S)

    def tick(self, now: LeaseTime) -> None:
        if self.lasting and now > self._began_at + PROVED_S:
            self._count = 1
        if now > min(self._began_at + SOUND_S, self._at + REMEMBERED_S):
            self._count = 0


def cause_of(error: Exception) -> str:
    """Without its message, which may quote a job's secrets."""
    frame = extract_tb(error.__traceback__)[-1]
    file = frame.filename.rpartition("/")[2]
    return f"{type(error).__name__} in {frame.name} ({file}, line {frame.lineno})"
