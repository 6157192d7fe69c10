"""A cell's hold on its part of the root's log, for one epoch. It has no disk of its own."""

from collections import deque

from wattlease import raft
from wattlease.model.budgets import CellBudget, LogPart
from wattlease.model.timing import LONG_AGO, LeaseTime

BATCH_BYTES = 256 << 10
MOST_UNLOGGED_BYTES = 2 << 20
"""So that any batch fits into one of the root's entries."""


class CellSeat:
    """Its epoch is its leader's term, which relays, agents and stores check as they always do."""

    contacts: tuple[raft.Member, ...] = ()

    def __init__(self, name: str, epoch: int, logged: int, drift: float) -> None:
        self.name, self.term, self._drift = name, epoch, drift
        self.stored_index = logged
        self.quorum_sent_at: LeaseTime = LONG_AGO
        self._unlogged: deque[bytes] = deque()
        self._unlogged_bytes = 0

    @property
    def last_index(self) -> int:
        return self.stored_index + len(self._unlogged)

    def renew(self, budget: CellBudget) -> None:
        """The quoted report left before it arrived, so this is no later than the true time."""
        vouched_at = budget.stamp - budget.quorum_age_s * (1 + self._drift)
        self.quorum_sent_at = max(self.quorum_sent_at, vouched_at)

    def propose(self, data: bytes, now: float) -> int:
        if self._unlogged_bytes + len(data) > MOST_UNLOGGED_BYTES:
            raise raft.BusyError
        self._unlogged.append(data)
        self._unlogged_bytes += len(data)
        return self.last_index

    def logged(self, data: bytes) -> None:
        """The root logs no other epoch's entries after this one's appointment."""
        if not self._unlogged or self._unlogged.popleft() != data:
            raise RuntimeError(f"entry {self.stored_index + 1} is not this epoch's")
        self.stored_index += 1
        self._unlogged_bytes -= len(data)

    def unlogged(self) -> LogPart | None:
        batch, size = [], 0
        for data in self._unlogged:
            batch.append(data)
            if (size := size + len(data)) > BATCH_BYTES:
                break
        return LogPart(self.stored_index, batch) if batch else None
