"""The table of units. A unit is a set of servers that moves as one, with one swing and one speed.

Most units are one job of the ledger's. Another scheduler's job can be larger than those may be, or
lie in several halls, or on several types of server. The ledger then holds it in parts, and all of
them are one unit. A busy server that belongs to no known job is a unit by itself.
"""

from functools import cached_property
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from wattlease.control.arrays import Floats, Ints, Mask, pick, sum_by
from wattlease.control.frozen import freeze
from wattlease.control.groups import Groups
from wattlease.control.scopes import WHOLE_SITE, Scopes

LEFT_ALONE = {"full_speed": 1, "least_share": 1, "pausable": 0, "movable": 0, "parkable": 0}
"""The traits of a unit that has a server in shadow, whatever its job allows."""
Values = TypeVar("Values")


class _Column(Generic[Values]):
    """An attribute that is worked out by its name when it is first read, and then kept."""

    def __set_name__(self, owner: type, name: str) -> None:
        self._name = name

    def __get__(self, table: "TraitColumns", owner: type) -> Values:
        vars(table)[self._name] = freeze(table.column(self._name))
        return vars(table)[self._name]


class TraitColumns:
    """An array for each field of `Traits`, which says what they mean."""

    weight = _Column[Floats]()
    full_speed = _Column[Mask]()
    pausable = _Column[Mask]()
    movable = _Column[Mask]()
    parkable = _Column[Mask]()
    save_s = _Column[Floats]()
    checkpoint_gb = _Column[Floats]()
    least_share = _Column[Floats]()
    may_pulse = _Column[Mask]()
    saves_fail = _Column[Mask]()
    saves = _Column[Mask]()

    def column(self, name: str) -> NDArray[Any]:
        raise NotImplementedError


class Units(Groups, TraitColumns):
    """Each trait is an array with one element a unit, such as `units.pausable`.

    Nothing in the table ever changes. `Allocations` makes a new one when a job comes or goes.
    """

    def __init__(
        self,
        scopes: Scopes,
        part_head: Ints,
        unit_head: Ints | None,
        traits: NDArray[np.void],
        left_alone: Mask | None = None,
    ) -> None:
        """`part_head` has the head of each server's part, or -1.

        The other arrays are read only at those heads. `unit_head` is None if no unit has several
        parts. `traits` has one more element at its end, for the servers that are in no unit.
        """
        self.scopes = scopes
        self._parts = None if unit_head is None else Groups(part_head)
        super().__init__(part_head if unit_head is None else np.append(unit_head, -1)[part_head])
        self._own_traits = self._traits = traits.take(np.append(self.heads, -1))
        if self._parts is not None:
            part_value = traits["weight"][self.parts.heads] * self.parts.size
            self._traits["weight"][:-1] = self.sum_parts(part_value) / self.size
        if left_alone is not None:
            self._traits = self._own_traits.copy()
            for name, value in LEFT_ALONE.items():
                self._traits[name][:-1][left_alone[self.heads]] = value
        self._shares: dict[int, Floats] = {}

    def column(self, name: str) -> NDArray[Any]:
        return self._traits[name][:-1].copy()

    def column_by_server(self, name: str) -> NDArray[Any]:
        return pick(self._traits[name], self.row)

    @cached_property
    def value(self) -> Floats:
        """What each unit earns in a second at full speed."""
        return freeze(self.weight * self.size)

    @property
    def parts(self) -> Groups:
        """The ledger's jobs. The servers of a part share one hall, one type and one workload.

        So a part's head can stand for it in those things, which a unit's head cannot.
        """
        return self if self._parts is None else self._parts

    @cached_property
    def of_part(self) -> Ints:
        """By part: the row of its unit."""
        return freeze(self.row[self.parts.heads])

    def sum_parts(self, values: Floats) -> Floats:
        """By unit, from a figure that each part has."""
        return values if self._parts is None else sum_by(self.of_part, values, self.count)

    def least(self, values: Floats) -> Floats:
        """By unit: the least of a figure that each part has, such as its speed."""
        if self._parts is None:
            return values
        least = np.full(self.count, np.inf, values.dtype)
        np.minimum.at(least, self.of_part, values)
        return least

    def sum_within(self, values: Floats, scope: int) -> Floats:
        """By unit: the sum over its servers in a scope, such as the watts that it draws there."""
        return self.sum(values if scope == WHOLE_SITE else values * self.scopes.within(scope))

    def sum_in_halls(self, values: Floats) -> tuple[Floats, Ints]:
        """One sum for each unit in each hall where it has servers, and the hall of each sum."""
        cell, hall = self._hall_cells
        return sum_by(cell, self.parts.sum(values), len(hall)), hall

    @cached_property
    def _hall_cells(self) -> tuple[Ints, Ints]:
        halls, hall = self.scopes.halls, self.scopes.hall[self.parts.heads]
        if self._parts is None:
            return freeze((self.of_part, hall))
        cells, cell = np.unique(self.of_part * halls + hall, return_inverse=True)
        return freeze((cell, cells % halls))

    def share_within(self, scope: int) -> Floats:
        """By unit: the share of its servers that lie in a scope."""
        if scope not in self._shares:
            self._shares[scope] = freeze(1 - self.tally(~self.scopes.within(scope)) / self.size)
        return self._shares[scope]

    def within(self, scope: int) -> Mask:
        """The units that have any server in a scope."""
        return self.share_within(scope) > 0

    def cross(self, scope: int) -> bool:
        """Whether any unit has servers both in a scope and outside it."""
        share = self.share_within(scope)
        return bool(((share > 0) & (share < 1)).any())

    def under_control(self) -> "Units":
        """The same table as if no server were in shadow."""
        traits = pick(self._own_traits, np.append(self.row, -1))
        unit_head = None if self._parts is None else self.head
        return Units(self.scopes, self.parts.head, unit_head, traits)
