"""The tree of places whose power can be limited: the site, its halls, and their racks."""

from collections.abc import Hashable, Iterable, Mapping
from functools import cached_property
from operator import attrgetter
from typing import TypeVar

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, sum_by
from wattlease.control.frozen import freeze
from wattlease.model.api import ProblemError
from wattlease.model.site import Site

WHOLE_SITE = -1
"""The root of the tree. As an index it is the last element of an array by scope."""
MOST_MASKS = 256
"""Of scopes whose servers are remembered as a mask. A site can have thousands of racks."""
Name = TypeVar("Name", bound=Hashable)


def numbered(names: Iterable[Name], index_of: Mapping[Name, int]) -> Ints:
    return np.fromiter(map(index_of.__getitem__, names), np.intp)


class Scopes:
    """A scope is a number. Halls count from 0, racks follow them, and the site is `WHOLE_SITE`."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self.halls = len(site.halls)
        self.hall_index = {name: index for index, name in enumerate(site.halls)}
        self.hall: Ints = freeze(numbered(site.column("hall"), self.hall_index))
        """By server."""
        self._runs = freeze(np.flatnonzero(np.diff(self.hall, prepend=-1)))
        """Where each stretch of servers in one hall begins."""
        self._run_halls = freeze(self.hall[self._runs])
        self._in_order = np.array_equal(self._run_halls, np.arange(self.halls))
        """Each hall is one stretch, as in most site files."""
        self._everywhere: Mask = freeze(np.ones(len(self.hall), bool))
        self._masks: dict[int, Mask] = {}

    @cached_property
    def racks(self) -> dict[tuple[str, str], int]:
        """By the names of its hall and itself: each rack's place among the racks."""
        racks = dict.fromkeys(map(attrgetter("hall", "rack"), self._site.servers))
        return {rack: index for index, rack in enumerate(racks)}

    @cached_property
    def rack(self) -> Ints:
        """By server: its rack's place among the racks."""
        return freeze(numbered(map(attrgetter("hall", "rack"), self._site.servers), self.racks))

    @cached_property
    def _rack_names(self) -> list[tuple[str, str]]:
        return list(self.racks)

    def named(self, hall: str | None, rack: str | None = None) -> int:
        """The scope that a request names. With no names it is the site."""
        if hall is None:
            if rack is not None:
                raise ProblemError("invalid", f"say which hall rack {rack!r} is in")
            return WHOLE_SITE
        if hall not in self.hall_index:
            known = ", ".join(self._site.halls)
            raise ProblemError("invalid", f"there is no hall {hall!r}; the halls are {known}")
        if rack is None:
            return self.hall_index[hall]
        if (hall, rack) not in self.racks:
            raise ProblemError("invalid", f"hall {hall!r} has no rack {rack!r}")
        return self.halls + self.racks[hall, rack]

    def names(self, scope: int) -> tuple[str | None, str | None]:
        """The hall and the rack for which `named` gives this scope."""
        if self.is_rack(scope):
            return self._rack_names[scope - self.halls]
        return None if scope == WHOLE_SITE else self._site.halls[scope], None

    def is_rack(self, scope: int) -> bool:
        return scope >= self.halls

    def path(self, scope: int) -> tuple[int, ...]:
        """The scope, and then each that it lies in, out to the site."""
        if self.is_rack(scope):
            return scope, self.named(self.names(scope)[0]), WHOLE_SITE
        return (WHOLE_SITE,) if scope == WHOLE_SITE else (scope, WHOLE_SITE)

    def within(self, scope: int) -> Mask:
        """Its servers."""
        if scope == WHOLE_SITE:
            return self._everywhere
        if scope not in self._masks:
            if len(self._masks) >= MOST_MASKS:
                self._masks.clear()
            inside = self.rack == scope - self.halls if self.is_rack(scope) else self.hall == scope
            self._masks[scope] = freeze(inside)
        return self._masks[scope]

    def total(self, values: Floats | Mask, scope: int) -> float:
        """The sum over a scope of a figure that each server has."""
        chosen = values if scope == WHOLE_SITE else values[self.within(scope)]
        return float(chosen.sum(dtype=np.float64))

    def by_hall(self, values: Floats | Mask) -> Floats:
        runs: Floats = np.add.reduceat(values, self._runs, dtype=np.float64)
        return runs if self._in_order else sum_by(self._run_halls, runs, self.halls)

    def any_by_hall(self, servers: Mask) -> Mask:
        """The halls that have any of these servers."""
        runs = np.logical_or.reduceat(servers, self._runs)
        return sum_by(self._run_halls, runs, self.halls) > 0
