"""What a leader needs of the log that it writes to."""

from typing import Protocol

from wattlease.raft import Member


class LogSeat(Protocol):
    """A `raft.Node` is one. So is a cell's lease on its part of the root's log."""

    @property
    def name(self) -> str: ...

    @property
    def term(self) -> int: ...

    @property
    def quorum_sent_at(self) -> float:
        """The last time at which this leader surely led."""

    @property
    def last_index(self) -> int: ...

    @property
    def stored_index(self) -> int: ...

    @property
    def contacts(self) -> tuple[Member, ...]: ...

    def propose(self, data: bytes, now: float) -> int:
        """Returns the entry's index. It raises `raft.BusyError` if the log has no room."""
