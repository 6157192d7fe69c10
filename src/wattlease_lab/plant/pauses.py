"""When each server is really stopped: by an order, and after its queue."""

from collections.abc import Callable

import numpy as np

from wattlease_lab.plant.physics import Columns, Flags, Reals

OnEdges = Callable[[Columns, Flags, Reals], None]
"""Given distinct servers, whether each stopped or resumed, and when."""


class Pauses:
    """Edges are given at their own times, and each server's in order, wherever steps fall."""

    def __init__(self, count: int, on_edges: OnEdges) -> None:
        self._on_edges = on_edges
        self._queue_s = np.zeros(count)
        self._hold_at = np.full(count, np.inf)
        """When its order takes hold."""
        self._quiet_until = np.inf
        self.asked: Flags = np.zeros(count, bool)
        """Its job is paused, as its agent sees it."""
        self.stopped: Flags = np.zeros(count, bool)

    def load(self, column: int, queue_s: float) -> None:
        self._queue_s[column] = queue_s

    def unload(self, column: int) -> None:
        self.asked[column] = self.stopped[column] = False
        self._hold_at[column] = np.inf

    def order(self, columns: Columns, asked: Flags, at: Reals) -> None:
        """A stop takes hold after the queue. A resume acts at once, and cancels one."""
        self._take_hold(columns[self._hold_at[columns] <= at])
        new = asked & ~self.asked[columns]
        self.asked[columns] = asked
        self._hold_at[columns[new]] = at[new] + self._queue_s[columns[new]]
        self._hold_at[columns[~asked]] = np.inf
        resumed = ~asked & self.stopped[columns]
        self._edges(columns[resumed], False, at[resumed])
        self._quiet_until = -np.inf

    def run_to(self, now: float) -> None:
        if now >= self._quiet_until:
            self._take_hold((self._hold_at <= now).nonzero()[0])
            self._quiet_until = self._hold_at.min(initial=np.inf)

    def _take_hold(self, columns: Columns) -> None:
        at, self._hold_at[columns] = self._hold_at[columns], np.inf
        self._edges(columns, True, at)

    def _edges(self, columns: Columns, stopped: bool, at: Reals) -> None:
        if len(columns):
            self.stopped[columns] = stopped
            self._on_edges(columns, self.stopped[columns], at)
