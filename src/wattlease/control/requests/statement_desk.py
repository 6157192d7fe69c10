"""Statements, made a piece in each step so that a full month delays no urgent request."""

from collections import deque

from wattlease.model.api import Reply
from wattlease.model.chronicle import Statement
from wattlease.replication.calls import BUSY
from wattlease.replication.handler import encode
from wattlease.replication.pieces import Pieces

MOST_WAITING = 8


class StatementDesk:
    def __init__(self) -> None:
        self._waiting: deque[tuple[Pieces[Statement], Reply]] = deque()

    @property
    def unfinished(self) -> bool:
        return bool(self._waiting)

    def begin(self, pieces: Pieces[Statement], reply: Reply) -> None:
        """One that needs a single piece is answered at once. A refusal is raised here."""
        if _is_answered(pieces, reply):
            return
        if len(self._waiting) < MOST_WAITING:
            self._waiting.append((pieces, reply))
        else:
            reply(BUSY)

    def go_on(self) -> None:
        """If this raises, the oldest is dropped, and its client asks again."""
        if not _is_answered(*(oldest := self._waiting.popleft())):
            self._waiting.appendleft(oldest)


def _is_answered(pieces: Pieces[Statement], reply: Reply) -> bool:
    try:
        next(pieces)
    except StopIteration as end:
        reply(encode(end.value))
        return True
    return False
