"""What offers have lately been based on, so that one which is taken in time still stands."""

from collections import defaultdict, deque

from wattlease.model.timing import LeaseTime

QUOTED_S = 2.5
"""An offer stands for 2 s from when it is read, and may have been made a moment before that."""


class Quotes:
    """By scope: the load that was taken to have ended since its baseline."""

    def __init__(self) -> None:
        self._ended_w: defaultdict[int, deque[tuple[LeaseTime, float]]] = defaultdict(deque)

    def least_w(self, scope: int, ended_w: float, now: LeaseTime) -> float:
        """The least that any offer which still stands has counted, or else `ended_w`."""
        standing = (its_w for at, its_w in self._ended_w.get(scope, ()) if at >= now - QUOTED_S)
        return min(next(standing, ended_w), ended_w)

    def note(self, scope: int, ended_w: float, now: LeaseTime) -> None:
        rising = self._ended_w[scope]
        while rising and rising[-1][1] >= ended_w:
            rising.pop()
        rising.append((now, ended_w))
        while rising[0][0] < now - QUOTED_S:
            rising.popleft()
