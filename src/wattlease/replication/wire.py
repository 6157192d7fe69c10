"""What controllers say to each other beside the log."""

from msgspec import Struct

from wattlease import raft
from wattlease.model.api import Problem, Request, Role
from wattlease.model.calls import Call


class ForwardedRequest(Struct, frozen=True, array_like=True, tag="c.ask"):
    """A client's request, passed to the leader."""

    number: int
    actor: str
    request: Request
    role: Role = "read"
    boot: int = 0
    """Random for each start of the sender."""
    oldest: int = 0
    """The sender waits for no request with a lower number."""
    token: str = ""
    """The hash of the client's token."""
    call: Call | None = None


class ForwardedAnswer(Struct, frozen=True, array_like=True, tag="c.answer"):
    number: int
    body: bytes
    problem: Problem | None


class AnswerChunk(Struct, frozen=True, array_like=True, tag="c.piece"):
    """Part of a large answer's body."""

    number: int
    boot: int
    index: int
    count: int
    data: bytes


class ClockSample(Struct, frozen=True, array_like=True, tag="c.chime"):
    """The sender's calendar, in seconds since 1970."""

    calendar_s: float
    build: int = 0
    lacks_stores: bool = False
    """It leads, and has long been unable to take a checkpoint for want of stores."""
    reaches_stores: bool = False
    """In answer to that."""
    has_relays: bool = True
    """It has had links to most relays for as long as a leader may go without them."""


Forwarding = ForwardedRequest | ForwardedAnswer | AnswerChunk
BetweenReplicas = raft.Message | Forwarding | ClockSample
