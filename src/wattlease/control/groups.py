"""Sets of servers that do not overlap, and moving figures between servers and their sets."""

from functools import cached_property

import numpy as np

from wattlease.control.arrays import SHORT, Floats, Ints, Mask, pick, sum_by
from wattlease.control.frozen import freeze

SHORTEST_STRETCH = 8
"""Adding up a stretch of servers costs as much as adding this many one by one."""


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
        rows = np.full(len(head) + 1, -1)
        rows[self.heads], rows[-1] = np.arange(self.count), self.count
        self.row: Ints = freeze(rows[head])
        """By server. One that is in no group has the row after the last, which is `count`."""
        if self.row.min(initial=0) < 0:
            raise ValueError(f"the head of server {self.row.argmin()} is not in its own group")

    def regrouped(self, servers: Ints, labels: Ints) -> "Groups":
        """With these servers moved into new groups, one for each label.

        A server that is named twice gets its last label. A group that loses its head gets another.
        """
        head, count = self.head.copy(), len(self.head)
        head[servers] = count + labels
        beheaded = self.servers(head[self.heads] >= count)
        moved = np.flatnonzero(beheaded | (head >= count))
        _, first, group = np.unique(head[moved], return_index=True, return_inverse=True)
        head[moved] = moved[first][group]
        return Groups(head)

    @cached_property
    def size(self) -> Floats:
        return freeze(np.bincount(self.row, minlength=self.count + 1)[:-1].astype(np.float64))

    def sum(self, values: Floats | Mask) -> Floats:
        if (stretches := self._stretches) is None:
            return sum_by(self.row, values, self.count + 1)[:-1]
        # Most groups are one server, and most servers lie beside others of a large group.
        starts, gang_of, gangs = stretches
        sums = pick(values, self.heads).astype(np.float64, copy=False)
        by_stretch = np.add.reduceat(values, starts, dtype=np.result_type(values, np.float32))
        sums[gangs] = sum_by(gang_of, by_stretch, len(gangs) + 1)[:-1]
        return sums

    @cached_property
    def _stretches(self) -> tuple[Ints, Ints, Ints] | None:
        """Where each stretch of neighbours begins, its gang's place in the gangs, and their rows.

        A gang is a group of several servers. The servers between gangs count as one more gang.
        None if the stretches are too short to be worth adding up by themselves.
        """
        if len(self.row) < SHORT:
            return None
        gangs = np.flatnonzero(self.size > 1)
        place = np.full(self.count + 1, len(gangs), np.int32)
        place[gangs] = np.arange(len(gangs))
        gang = pick(place, self.row)
        starts = np.flatnonzero(np.append(True, gang[1:] != gang[:-1]))
        if len(starts) * SHORTEST_STRETCH > len(gang):
            return None
        return freeze((starts, gang[starts].astype(np.intp), gangs))

    def tally(self, servers: Mask) -> Ints:
        """How many of each group's servers these are. Quick when they are few."""
        return np.bincount(self.row.compress(servers), minlength=self.count + 1)[:-1]

    def spread(self, values: Floats, empty: float = 0.0) -> Floats:
        """Gives each server its group's value."""
        by_row = np.empty(self.count + 1, np.float32)
        by_row[:-1], by_row[-1] = values, empty
        return pick(by_row, self.row)

    def servers(self, groups: Mask) -> Mask:
        by_row = np.zeros(self.count + 1, groups.dtype)
        by_row[:-1] = groups
        return pick(by_row, self.row)
