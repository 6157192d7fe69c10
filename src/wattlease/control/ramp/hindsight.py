"""The site's past levels, corrected by what is later learnt of servers that were silent.

A silent server may have obeyed an order that it never confirmed. When it answers again, the site's
counted level falls and its true power does not. Taken for a dip, that would be undone at once by a
real rise. So such a fall is dated to when the server was last heard. See journal/minute-ramp.md.
"""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import Floats, Mask, excess
from wattlease.model.minute_ramp import MEAN_S, MINUTE_S
from wattlease.model.timing import LeaseTime


@dataclass
class _Level:
    level_w: float
    unread_w: float = np.inf
    """The most that may still be taken off it."""
    inherited: bool = False


class Hindsight:
    def __init__(self, first_reports_s: float) -> None:
        self._first_reports_s = first_reports_s
        """A new leader has read every healthy server within this long."""
        self._first_look_at = np.inf
        self._levels: dict[int, _Level] = {}
        """By whole second, oldest first."""
        self._unread: Mask = np.zeros(0, bool)
        """By server: whether it has been silent, with no reading since."""
        self._counted_w: Floats = np.zeros(0)
        self._heard: Floats = np.zeros(0)
        """These two have one value for each unread server."""

    def inherit(self, at: LeaseTime, level_w: float, unread_w: float) -> None:
        self._levels[int(at)] = _Level(level_w, unread_w, inherited=True)

    def record(self, now: LeaseTime, level_w: float) -> None:
        level = self._levels.setdefault(int(now), _Level(level_w))
        level.level_w = min(level.level_w, level_w)
        while (oldest := next(iter(self._levels))) < int(now - MINUTE_S - MEAN_S):
            del self._levels[oldest]

    def revise(
        self, now: LeaseTime, counted_w: Floats, silent: Mask, metered: Mask, heard: Floats
    ) -> Mask:
        """Takes one look at every server, and returns those that are still unread."""
        self._first_look_at = min(self._first_look_at, now)
        unread = silent.copy()
        if len(before := self._unread) == len(silent) and before.any():
            self._backdate(excess(self._counted_w - counted_w[before]), now)
            unread |= before & ~metered
            heard = heard.copy()
            heard[before] = self._heard
        self._unread, self._counted_w, self._heard = unread, counted_w[unread], heard[unread]
        return unread

    def _backdate(self, falls_w: Floats, now: LeaseTime) -> None:
        if not len(fallen := np.flatnonzero(falls_w)):
            return
        fallen = fallen[np.argsort(self._heard[fallen])]
        heard, sums_w = self._heard[fallen], np.append(0.0, np.cumsum(falls_w[fallen], dtype=float))
        # A new leader's first guesses were no part of the levels that it inherited.
        guessing = now < self._first_look_at + self._first_reports_s
        for second, level in self._levels.items():
            if not (level.inherited and guessing):
                fall_w = min(float(sums_w[heard.searchsorted(second + 1)]), level.unread_w)
                level.level_w -= fall_w
                level.unread_w -= fall_w

    def levels_w(self, times: Floats) -> Floats:
        """The least that the site may have drawn at each of these recorded times."""
        return np.array([self._levels[int(at)].level_w for at in times])
