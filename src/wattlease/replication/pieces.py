"""Long work that a leader does a piece at a time, so that the log and clients need not wait for it.

The work still sees the world as if it were one step. Until it ends, no entry is applied and nothing
that the leader hears is given to it. Between two pieces only the log's own messages and status
reads are served. A request of the grid's cannot be judged in the middle, so it ends the work early.
"""

from collections import deque
from collections.abc import Callable, Generator, Iterator
from typing import TypeVar

from wattlease.model.timing import NEVER, LeaseTime

MOST_CUT, OF_LAST = 2, 5
"""At most this many of the last so many are cut short, so that a flood of events stops nothing."""
LONGEST_HELD_S = 0.5
"""Work that has taken this long goes on to its end in one step. Relays get no grant while their
digests are held, and on a busy loop the turns between the pieces could add up to seconds."""

Result = TypeVar("Result")
Pieces = Generator[None, None, Result]
"""Work that yields wherever it may be interrupted, and returns its result."""


def at_once(pieces: Pieces[Result]) -> Result:
    try:
        while True:
            next(pieces)
    except StopIteration as end:
        result: Result = end.value
        return result


class LongWork:
    def __init__(self) -> None:
        self._rest: Iterator[None] | None = None
        self._given_up: Callable[[], None] | None = None
        self._held: deque[Callable[[LeaseTime], None]] = deque()
        self._were_cut: deque[bool] = deque(maxlen=OF_LAST)
        self._hurry_at = NEVER

    @property
    def under_way(self) -> bool:
        return self._rest is not None

    @property
    def busy(self) -> bool:
        """It is under way, or what was held back for it has yet to be handed over."""
        return self._rest is not None or bool(self._held)

    def begin(self, pieces: Iterator[None], given_up: Callable[[], None] | None) -> None:
        """It may be cut short only if there is a `given_up`, which is then called."""
        if self._rest is not None:
            raise RuntimeError("other work is under way")
        self._rest, self._given_up, self._hurry_at = pieces, given_up, NEVER

    def afterwards(self, take: Callable[[LeaseTime], None], now: LeaseTime) -> None:
        """Give the leader some news: now if it is free, and otherwise in its turn."""
        if self.busy:
            self._held.append(take)
        else:
            take(now)

    def go_on(self, now: LeaseTime) -> None:
        if self._rest is None:
            # All at once. On a busy loop, news could otherwise come faster than it was taken.
            while self._held:
                self._held.popleft()(now)
            return
        self._hurry_at = min(self._hurry_at, now + LONGEST_HELD_S)
        if now >= self._hurry_at:
            deque(self._rest, maxlen=0)
        if next(self._rest, self) is self:
            self._end(was_cut=False)

    def cut_short(self) -> None:
        """End it here, if that is allowed."""
        if (given_up := self._given_up) and sum(self._were_cut) < MOST_CUT:
            self._end(was_cut=True)
            given_up()

    def clear(self) -> None:
        """Its leader is gone."""
        self._rest = self._given_up = None
        self._held.clear()

    def _end(self, was_cut: bool) -> None:
        if self._given_up:
            self._were_cut.append(was_cut)
        self._rest = self._given_up = None
