"""Jobs that are parts of one job of another scheduler's, and so go at one speed."""

import numpy as np

from wattlease.control.arrays import Floats, Ints, sum_by


class Ties:
    """Made from one number for each job, which is the same for the parts of one whole."""

    def __init__(self, whole: Ints) -> None:
        _, whole, parts = np.unique(whole, return_inverse=True, return_counts=True)
        self.rows = np.flatnonzero(parts[whole] > 1)
        self._whole = whole[self.rows]

    def total(self, values: Floats) -> Floats:
        """For each job: the sum over the whole that it is a part of."""
        totals = values.astype(np.float64)
        totals[self.rows] = sum_by(self._whole, totals[self.rows], len(values))[self._whole]
        return totals

    def least(self, values: Floats) -> Floats:
        lowest, least = np.full(len(values), np.inf), values.copy()
        np.minimum.at(lowest, self._whole, values[self.rows])
        least[self.rows] = lowest[self._whole]
        return least
