"""The leader's side of forwarded requests: each runs once, and large answers go in pieces."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from wattlease.model.api import Outcome, Problem
from wattlease.model.timing import LONG_AGO, NEVER, LeaseTime
from wattlease.replication.wire import AnswerChunk, ForwardedAnswer, ForwardedRequest

PIECE_BYTES = 128 << 10
PIECE_S = 0.003
"""Pieces are this far apart, so that a heartbeat never queues behind much on its link."""


@dataclass
class _Session:
    """What one boot of one peer has asked."""

    oldest: int = 0
    outcomes: dict[int, Outcome | None] = field(default_factory=dict)
    """None while the request is under way."""

    def forget_before(self, oldest: int) -> None:
        self.oldest = max(self.oldest, oldest)
        while self.outcomes and (number := next(iter(self.outcomes))) < self.oldest:
            del self.outcomes[number]


class Answers:
    def __init__(
        self, boot: int, send: Callable[[str, ForwardedAnswer | AnswerChunk], None]
    ) -> None:
        self._boot = boot
        self._send = send
        self._sessions: defaultdict[tuple[str, int], _Session] = defaultdict(_Session)
        self._outgoing: dict[tuple[str, int], Iterator[AnswerChunk]] = {}
        self._send_at = LONG_AGO

    @property
    def wake_at(self) -> LeaseTime:
        return self._send_at if self._outgoing else NEVER

    def is_new(self, peer: str, ask: ForwardedRequest) -> bool:
        """If it is a repeat, any answer that it has had is sent again."""
        session = self._sessions[peer, ask.boot]
        session.forget_before(ask.oldest)
        if ask.number < session.oldest:
            return False
        if ask.number not in session.outcomes:
            session.outcomes[ask.number] = None
            return True
        if (outcome := session.outcomes[ask.number]) is not None:
            self.give(peer, ask, outcome)
        return False

    def give(self, peer: str, ask: ForwardedRequest, outcome: Outcome) -> None:
        self._sessions[peer, ask.boot].outcomes[ask.number] = outcome
        if isinstance(outcome, Problem):
            self._send(peer, ForwardedAnswer(ask.number, b"", outcome))
        elif len(outcome) <= PIECE_BYTES:
            self._send(peer, ForwardedAnswer(ask.number, outcome, None))
        else:
            self._outgoing.setdefault((peer, ask.number), self._pieces(ask.number, outcome))

    def tick(self, now: LeaseTime) -> None:
        """Answers take turns, so that a very large one holds up no other."""
        while now >= self.wake_at:
            key = next(iter(self._outgoing))
            pieces = self._outgoing.pop(key)
            if piece := next(pieces, None):
                self._outgoing[key], self._send_at = pieces, now + PIECE_S
                self._send(key[0], piece)

    def _pieces(self, number: int, body: bytes) -> Iterator[AnswerChunk]:
        starts = range(0, len(body), PIECE_BYTES)
        for index, start in enumerate(starts):
            yield AnswerChunk(
                number, self._boot, index, len(starts), body[start : start + PIECE_BYTES]
            )
