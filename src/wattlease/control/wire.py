"""What controllers say to each other beside the log, and all that one can receive."""

from msgspec import Struct

from wattlease import raft
from wattlease.model.api import Problem, Request
from wattlease.model.copies import FromStore
from wattlease.model.leases import Digest

Span = tuple[float, float, float]
"""A calendar time, how many seconds before it a reading covers, and the reading."""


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


class Second(Struct, frozen=True, array_like=True):
    """About a second of readings. Each list has the halls, and then the site."""

    calendar_s: float
    power_w: list[float]
    estimated_w: list[float]
    work_share: float


class Pulse(Struct, frozen=True, array_like=True, tag="c.pulse"):
    """The leader's recent readings, so that its successor has a baseline."""

    term: int
    seconds: list[Second]
    free: list[list[Span]]
    held: list[bool]


ToController = raft.Message | Ask | Answer | Chime | Pulse | Digest | FromStore
