"""When to ask again for a large message. On a slow link, repeats queue ahead of what is wanted."""

from math import inf

from wattlease.raft.local import Local

LEAST_HEARTBEATS, MOST_HEARTBEATS = 2, 64
LARGE_BYTES = 64 << 10
"""Repeats of smaller answers fill no link, so a lost one is asked for again at once."""


class Patience:
    """It doubles at each repeat, and shrinks only on an answer that needed none, as TCP's does."""

    def __init__(self, local: Local) -> None:
        self._local = local
        self._wait_s = self._least_s = LEAST_HEARTBEATS * local.heartbeat_s
        self._asked_at = -inf
        self._repeated = self.large = False

    @property
    def overdue(self) -> bool:
        return self._local.now >= self._asked_at + self._wait_s

    def saw(self, size: int) -> None:
        self.large |= size >= LARGE_BYTES

    def asked(self) -> None:
        self._repeated = self._asked_at > -inf
        if self._repeated:
            self._wait_for(2 * self._wait_s)
        self._asked_at = self._local.now

    def answered(self) -> None:
        if self._asked_at > -inf and not self._repeated:
            self._wait_for(2 * (self._local.now - self._asked_at))
        self._asked_at = -inf

    def _wait_for(self, wait_s: float) -> None:
        if self.large:
            most_s = MOST_HEARTBEATS * self._local.heartbeat_s
            self._wait_s = min(max(wait_s, self._least_s), most_s)
