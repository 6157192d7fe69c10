"""What a replica needs of the machine that it runs on."""

from collections.abc import Callable
from datetime import datetime
from typing import Any, Protocol

from msgspec import Struct

from wattlease.raft import Write


class LogHost(Protocol):
    def send(self, to: str, message: Any) -> None: ...

    def connected(self, name: str) -> bool:
        """False once a peer's link has closed, which takes a while if it is only silent."""

    def write(self, write: Write) -> None:
        """Make it durable, in order, and then call `LogReplica.written`."""

    def make_snapshot(self, encode: Callable[[], bytes]) -> None:
        """Give `LogReplica.snapshot_made`, later, what `encode` would return at this moment."""

    def calendar(self) -> datetime: ...

    def log(self, event: str, **fields: object) -> None: ...


class Health(Struct, frozen=True):
    """One controller's own view, which needs no quorum."""

    role: str
    leader: str | None
    term: int
    ready: bool
    commit_index: int
    waiting_for: tuple[str, ...] = ()
    """While recovering: the members that have not answered."""
    fault: str | None = None
    """Why it cannot lead, such as a file that does not fit the ledger."""
