"""Orders to save that no report has answered. A write draws power even if its report is lost."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Ints
from wattlease.control.frozen import unshare
from wattlease.control.servers.readings import ServerReadings
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime, Timing


class AskedSaves:
    def __init__(self, servers: int, timing: Timing) -> None:
        self._reach_s = timing.reach_s
        self._first_at, self._last_at = np.full(servers, NEVER), np.full(servers, LONG_AGO)
        self.unanswered: Ints = np.zeros(0, np.intp)
        """The servers whose answers were overdue at the last look, and which may be writing."""

    def ask(self, server: int, now: LeaseTime) -> None:
        unshare(self, "_first_at", "_last_at")
        self._first_at[server], self._last_at[server] = min(self._first_at[server], now), now

    def answer(self, servers: Ints | int) -> None:
        unshare(self, "_first_at")
        self._first_at[servers] = NEVER

    def take_reports(self, readings: ServerReadings, now: LeaseTime) -> None:
        """A report of a running job may have crossed the order, so only a later one answers it."""
        at = np.flatnonzero(self._first_at < NEVER)
        heard, running = readings["heard"][at], readings["phase"][at] == Phase.RUNNING.value
        answered = heard > np.where(running, self._last_at[at] + self._reach_s, self._first_at[at])
        if answered.any():
            self.answer(at[answered])
        self.unanswered = at[self._first_at[at] < now - self._reach_s]
