"""Sets of servers that do not overlap, and moving figures between servers and their sets."""

from functools import cached_property

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, pick, sum_by
from wattlease.control.frozen import freeze


class Groups:
    """The groups are rows, numbered from 0 in the order of their heads.

    A group's head is one of its servers. Rows move up as other groups come and go, but a head
    stays, so whatever is remembered about a group between rounds is kept under its head.
    """

    def __init__(self, head: Ints) -> None:
        """`head` has the head of each server's group, or -1 for a server that is in none."""
        self.head: Ints = freeze(head.copy())
        self.heads = freeze(np.flatnonzero(head == np.arange(len(head))))
        self.count = len(self.heads)
        rows = np.empty(len(head) + 1, np.intp)
        rows[self.heads], rows[-1] = np.arange(self.count), self.count
        self.row: Ints = freeze(rows[head])
        """By server. One that is in no group has the row after the last, which is `count`."""

    @cached_property
    def size(self) -> Floats:
        return freeze(np.bincount(self.row, minlength=self.count + 1)[:-1].astype(np.float64))

    def sum(self, values: Floats | Mask) -> Floats:
        return sum_by(self.row, values, self.count + 1)[:-1]

    def tally(self, servers: Mask) -> Ints:
        """How many of each group's servers these are. Quick when they are few."""
        return np.bincount(self.row[servers], minlength=self.count + 1)[:-1]

    def spread(self, values: Floats, empty: float = 0.0) -> Floats:
        """Gives each server its group's value."""
        by_row = np.empty(self.count + 1, np.float32)
        by_row[:-1], by_row[-1] = values, empty
        return pick(by_row, self.row)

    def servers(self, groups: Mask) -> Mask:
        return pick(np.append(groups, False), self.row)
