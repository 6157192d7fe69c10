"""How far the plan is to spare each job for the time that it has lost, as a view has that."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints
from wattlease.control.frozen import freeze
from wattlease.control.servers.job_columns import FrozenAllocations


class Favours(NamedTuple):
    """By server, as they were when lost time was last counted. Empty if none has been lost."""

    number: Ints
    """Of the job that was there. One that has come since is neither spared nor preferred."""
    favour: Floats
    """It is added to the logarithm of the price at which that job is paused."""

    def by_unit(self, allocations: FrozenAllocations) -> Floats:
        heads = allocations.units.heads
        if not len(self.number):
            return np.zeros(len(heads))
        return np.where(self.number[heads] == allocations.number[heads], self.favour[heads], 0.0)


NO_FAVOURS = freeze(Favours(np.zeros(0, int), np.zeros(0)))
