"""What controllers say to each other beside the log, and all that one can receive."""

from msgspec import Struct

from wattlease import raft
from wattlease.control.history import Pulse
from wattlease.model.api import Problem, Request
from wattlease.model.copies import FromStore
from wattlease.model.leases import Digest


class Ask(Struct, frozen=True, array_like=True, tag="c.ask"):
    """A client's request, passed to the leader."""

    number: int
    actor: str
    request: Request


class Answer(Struct, frozen=True, array_like=True, tag="c.answer"):
    number: int
    body: bytes
    problem: Problem | None


class Chime(Struct, frozen=True, array_like=True, tag="c.chime"):
    """The sender's calendar, in seconds since 1970."""

    calendar_s: float


ToController = raft.Message | Ask | Answer | Chime | Pulse | Digest | FromStore
