"""How far each server's meter reads from its level, which closes the loop on the leader's model.

A shortfall is lent to other jobs. So it must be of the level that the server has now, and its
newest readings must still show it.
"""

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, pick
from wattlease.control.fleet.inventory import Inventory
from wattlease.control.fleet.standing import Standing

SAMPLES = 10
"""A server's error is the mean of about this many readings."""
RECENT_SAMPLES = 3
"""That mean lags a draw that is creeping up. A mean of this many is noisier, but keeps up."""
TRUSTED_SHORTFALL = 0.015
"""Jobs that draw less than usual can take it back at any time, so little of that is lent out."""


class LevelErrors:
    def __init__(self, inventory: Inventory) -> None:
        self._inventory = inventory
        self._mean_w, self._recent_w, self._samples, self._level_w = np.zeros(
            (4, inventory.count), np.float32
        )

    def ordered(self, servers: Ints, trimmed: Mask, change_w: Floats) -> None:
        """An order has changed these levels. A draw follows a trim, and so keeps its error."""
        self.forget(servers[~trimmed])
        self._samples[servers] //= 2
        self._level_w[servers] += change_w

    def follow(self, level_w: Floats, most_share: float) -> None:
        """What is learned of a job changes its level and not its draw."""
        change_w = level_w - self._level_w
        self._level_w[:] = level_w
        self.forget(np.flatnonzero(np.abs(change_w) > most_share * level_w))
        change_w *= self._samples > 0
        self._mean_w -= change_w
        self._recent_w -= change_w

    def learn(self, servers: Ints, seen_w: Floats, capless: Mask) -> None:
        """`seen_w`: how far each of these is from its level."""
        self._samples[servers] = samples = np.minimum(pick(self._samples, servers) + 1, SAMPLES)
        for errors_w, count in ((self._mean_w, samples), (self._recent_w, RECENT_SAMPLES)):
            was_w = pick(errors_w, servers)
            errors_w[servers] = was_w + (seen_w - was_w) / count
        # Its level is unknown until its cap is seen to work, so there is no error to learn.
        self.forget(np.flatnonzero(capless))

    def by_hall_w(self, standing: Standing, level_w: Floats, stray: Mask) -> tuple[Floats, Floats]:
        """What meters show beyond the levels, and the part of it on stopped servers."""
        by_hall, mean_w = self._inventory.by_hall, self._mean_w * standing.responsive
        all_w = by_hall(mean_w)
        if stray.any():  # Unknown load may be at its cap at any time, so it lends nothing.
            all_w = all_w - np.minimum(by_hall(mean_w * stray), 0)
        recent_w = np.minimum(by_hall(self._recent_w * standing.responsive), 0)
        least_w = np.maximum(recent_w, -TRUSTED_SHORTFALL * by_hall(level_w))
        return np.maximum(all_w, least_w), by_hall(mean_w * ~standing.running)

    def forget(self, servers: Ints) -> None:
        self._mean_w[servers] = self._recent_w[servers] = self._samples[servers] = 0
