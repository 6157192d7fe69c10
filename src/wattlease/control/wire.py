"""What controllers say to each other beside the log, and all that one can receive."""

from msgspec import Struct

from wattlease import raft
from wattlease.control.metering.history import Pulse
from wattlease.model.api import Problem, Request, Role
from wattlease.model.copies import FromStore
from wattlease.model.leases import Digest


class Ask(Struct, frozen=True, array_like=True, tag="c.ask"):
    """A client's request, passed to the leader."""

    number: int
    actor: str
    request: Request
    role: Role = "read"
    boot: int = 0
    """Random for each start of the sender."""
    oldest: int = 0
    """The sender waits for no request with a lower number."""


class Answer(Struct, frozen=True, array_like=True, tag="c.answer"):
    number: int
    body: bytes
    problem: Problem | None


class Piece(Struct, frozen=True, array_like=True, tag="c.piece"):
    """Part of a large answer's body."""

    number: int
    boot: int
    index: int
    count: int
    data: bytes


class Chime(Struct, frozen=True, array_like=True, tag="c.chime"):
    """The sender's calendar, in seconds since 1970."""

    calendar_s: float


Forwarding = Ask | Answer | Piece
ToController = raft.Message | Forwarding | Chime | Pulse | Digest | FromStore
