"""The sets of servers that move as one."""

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, sum_by


class Units:
    """The placed jobs, numbered from 0. One more row, the last, stands for no job."""

    def __init__(self, head: Ints) -> None:
        self.head = head.copy()
        self.heads = np.flatnonzero(head == np.arange(len(head)))
        self.count = len(self.heads)
        rows = np.full(len(head) + 1, self.count)
        rows[self.heads] = np.arange(self.count)
        self.row = rows[head]
        self.size = self.sum(np.ones(len(head), bool))

    def sum(self, values: Floats | Mask) -> Floats:
        return sum_by(self.row, values, self.count + 1)[:-1]

    def tally(self, servers: Mask) -> Ints:
        """How many of each job's servers these are. Quick when they are few."""
        return np.bincount(self.row[servers], minlength=self.count + 1)[:-1]

    def spread(self, values: Floats, empty: float = 0.0) -> Floats:
        return np.append(values, empty).astype(np.float32)[self.row]

    def servers(self, jobs: Mask) -> Mask:
        return np.append(jobs, False)[self.row]
