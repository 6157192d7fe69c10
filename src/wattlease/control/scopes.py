"""The scopes whose power can be limited, as the leader numbers them. See `model.tree`."""

from collections.abc import Hashable, Iterable, Mapping
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple, TypeVar

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, sum_by
from wattlease.control.frozen import freeze
from wattlease.model.api import ProblemError
from wattlease.model.site import Server, Site
from wattlease.model.site_diff import some
from wattlease.model.tree import Position, ScopeKind, Where

WHOLE_SITE = -1
"""It has every server. As an index it is the last element of an array by scope."""
MOST_REMEMBERED = 256
"""Of scopes whose servers are remembered. A site can have thousands of rows and racks."""
MOST_PARTITIONS = 16
INNERMOST_FIRST = "rack", "row", "hall", "feed", None
Name = TypeVar("Name", bound=Hashable)


def numbered(names: Iterable[Name], index_of: Mapping[Name, int]) -> Ints:
    return np.fromiter(map(index_of.__getitem__, names), np.intp)


class _Extent(NamedTuple):
    sections: frozenset[int]
    """Those in which it has any server."""
    halls: frozenset[int]
    racks: frozenset[int] | None = None
    """None if it has the whole of each of its sections."""


class Partition(NamedTuple):
    """The servers in zones, each of which lies in the same ones of some scopes."""

    zone: Ints
    """By server."""
    lies_in: Mask
    """By zone and scope."""
    nested: bool
    """Each scope lies wholly in any later one with which it has a server in common."""


class Scopes:
    """A scope is a number: halls count from 0, and then come feeds, rows and racks.

    The halls, the feeds and the site are *recorded*: an array by scope has an element for each, so
    they have a history and a baseline, and their drops can be sold. Rows and racks are too many
    for that. Each is summed only while something is promised in it.
    """

    def __init__(self, site: Site) -> None:
        self._site = site
        self._feeds, rows = (site.tree.feeds, site.tree.rows) if site.scopes else ((), ())
        self._names = *site.halls, *self._feeds, *rows
        self._number = {name: number for number, name in enumerate(self._names)}
        self.halls = len(site.halls)
        self.recorded = (*range(self.halls + len(self._feeds)), WHOLE_SITE)
        self.hall_index = {name: index for index, name in enumerate(site.halls)}
        self.hall: Ints = freeze(numbered(site.column("hall"), self.hall_index))
        self.section = self.hall
        """By server, as is `hall`."""
        of_sections = [[hall] for hall in range(self.halls)]
        if self._feeds:
            self.section = freeze(numbered(site.tree.racks, site.tree.section_of)[self.rack])
            names = ((x.hall, *x.feeds) for x in site.tree.sections)
            of_sections = [[self._number[name] for name in each] for each in names]
        self.sections, self._section_halls = len(of_sections), [x[0] for x in of_sections]
        pairs = [(scope, section) for section, each in enumerate(of_sections) for scope in each]
        self._pairs: Ints = freeze(np.array(pairs).T)
        """A sparse matrix: each hall or feed, over a section that it has."""
        self._runs = freeze(np.flatnonzero(np.diff(self.section, prepend=-1)))
        """Where each stretch of servers in one section begins."""
        self._run_sections = freeze(self.section[self._runs])
        self._everywhere: Mask = freeze(np.ones(len(self.hall), bool))
        self._masks: dict[int, Mask] = {}
        self._servers: dict[int, Ints] = {}
        self._extents: dict[int, _Extent] = {}
        self._partitions: dict[tuple[int, ...], Partition] = {}

    @cached_property
    def racks(self) -> dict[tuple[str, str], int]:
        """By the names of its hall and itself: each rack's place among the racks."""
        return {rack: index for index, rack in enumerate(self._site.tree.racks)}

    @cached_property
    def rack(self) -> Ints:
        """By server: its rack's place among the racks."""
        return freeze(numbered(map(attrgetter("hall", "rack"), self._site.servers), self.racks))

    def named(
        self, hall: str | None = None, rack: str | None = None, scope: str | None = None
    ) -> int:
        """The scope that a request names. With no names it is the site."""
        if (found := self.find(Where(hall, rack, scope))) is not None:
            return found
        if scope is not None:
            known = some(self._names)
            raise ProblemError("invalid", f"there is no scope {scope!r}; the site has {known}")
        if hall is None:
            raise ProblemError("invalid", f"say which hall rack {rack!r} is in")
        if hall not in self.hall_index:
            known = ", ".join(self._site.halls)
            raise ProblemError("invalid", f"there is no hall {hall!r}; the halls are {known}")
        raise ProblemError("invalid", f"hall {hall!r} has no rack {rack!r}")

    def find(self, where: Where) -> int | None:
        if where.scope is not None:
            return self._number.get(where.scope)
        if where.hall is None:
            return None if where.rack else WHOLE_SITE
        if where.rack is None:
            return self.hall_index.get(where.hall)
        place = self.racks.get((where.hall, where.rack))
        return None if place is None else len(self._names) + place

    def names(self, scope: int) -> Where:
        """Those for which `named` gives this scope."""
        if scope >= len(self._names):
            return Where(*self._site.tree.racks[scope - len(self._names)])
        if scope >= self.halls:
            return Where(scope=self._names[scope])
        return Where() if scope == WHOLE_SITE else Where(self._names[scope])

    def of_added(self, site: Site, server: Server) -> set[int]:
        """Those of these scopes in which another inventory has one of its servers."""
        rack = server.hall, server.rack
        found = (
            self.find(x) for x in (Where(*rack), *(Where(scope=x) for x in site.tree.above(rack)))
        )
        return {WHOLE_SITE, *(scope for scope in found if scope is not None)}

    def kind(self, scope: int) -> ScopeKind | None:
        """None for the site."""
        if self.is_recorded(scope):
            return "feed" if scope >= self.halls else None if scope == WHOLE_SITE else "hall"
        return "row" if scope < len(self._names) else "rack"

    def is_recorded(self, scope: int) -> bool:
        return scope < len(self.recorded) - 1

    def inner_first(self, scope: int) -> tuple[int, int]:
        """A key by which to sort."""
        return INNERMOST_FIRST.index(self.kind(scope)), scope

    def sections_of(self, scope: int) -> frozenset[int]:
        return self._extent(scope).sections

    def halls_of(self, scopes: Iterable[int]) -> frozenset[int]:
        """The halls in which any of these has a server."""
        return frozenset().union(*(self._extent(scope).halls for scope in scopes))

    def touches(self, scope: int, hall: int) -> bool:
        return hall in self._extent(scope).halls

    def share_a_hall(self, one: int, other: int) -> bool:
        return not self._extent(one).halls.isdisjoint(self._extent(other).halls)

    def meet(self, one: int, other: int) -> bool:
        """Whether they have any server in common."""
        a, b = self._extent(one), self._extent(other)
        if a.racks is None or b.racks is None:
            return not a.sections.isdisjoint(b.sections)
        return not a.racks.isdisjoint(b.racks)

    def lies_in(self, inner: int, outer: int) -> bool:
        """Whether the outer has all its servers. Of two that are equal, only one is outer."""
        if inner == outer or not self._has(outer, inner):
            return False
        return self.inner_first(inner) < self.inner_first(outer) or not self._has(inner, outer)

    def nest(self, one: int, other: int) -> bool:
        """Whether either has all the servers of the other."""
        return self._has(one, other) or self._has(other, one)

    def position(self, scope: int) -> Position | None:
        """None where its name says it all."""
        if not self.is_recorded(scope):
            return Position(is_sold=False) if self.kind(scope) == "row" else None
        if scope == WHOLE_SITE or not self._feeds:
            return None
        others = [x for x in self.recorded[:WHOLE_SITE] if x != scope and self.meet(x, scope)]
        within = (self._names[x] for x in others if self.lies_in(scope, x))
        return Position(tuple(within), tuple(self._names[x] for x in others))

    def _has(self, outer: int, inner: int) -> bool:
        sections, _, racks = self._extent(outer)
        if not (has_sections := self.sections_of(inner) <= sections) or racks is None:
            return has_sections
        return inner != WHOLE_SITE and self.racks_of(inner) <= racks

    def racks_of(self, scope: int) -> frozenset[int]:
        if scope >= len(self._names):
            return frozenset([scope - len(self._names)])
        return frozenset(self._site.tree.racks_in[self._names[scope]])

    def _extent(self, scope: int) -> _Extent:
        if scope not in self._extents:
            racks, sections = None, list(range(self.sections))
            if not self.is_recorded(scope):
                racks, tree = self.racks_of(scope), self._site.tree
                sections = [tree.section_of[tree.racks[rack]] for rack in racks]
            elif scope != WHOLE_SITE:
                sections = self._pairs[1, self._pairs[0] == scope].tolist()
            halls = frozenset(self._section_halls[x] for x in sections)
            self._extents[scope] = _Extent(frozenset(sections), halls, racks)
        return self._extents[scope]

    def within(self, scope: int) -> Mask:
        """Its servers."""
        if scope == WHOLE_SITE:
            return self._everywhere
        if scope not in self._masks:
            if len(self._masks) >= MOST_REMEMBERED:
                self._masks.clear()
            self._masks[scope] = freeze(self._among(slice(None), scope))
        return self._masks[scope]

    def _among(self, servers: Ints | slice, scope: int) -> Mask:
        sections, _, racks = self._extent(scope)
        part, own = (self.section, sections) if racks is None else (self.rack, racks)
        return np.isin(part[servers], list(own), kind="table")

    def zones(self, scopes: tuple[int, ...]) -> Partition:
        if scopes not in self._partitions:
            if len(self._partitions) >= MOST_PARTITIONS:
                self._partitions.clear()
            part = self.section if all(map(self.is_recorded, scopes)) else self.rack
            sample = np.empty(part.max() + 1, np.intp)
            sample[part] = np.arange(len(part))
            inside = np.array([self._among(sample, scope) for scope in scopes]).T
            lies_in, zone = np.unique(inside, axis=0, return_inverse=True)
            shared = lies_in.T.astype(np.float32) @ lies_in
            nested = not np.triu((shared > 0) & (shared < shared.diagonal()[:, None])).any()
            by_server = zone.ravel().astype(np.min_scalar_type(-len(lies_in) - 1))[part]
            self._partitions[scopes] = Partition(freeze(by_server), freeze(lies_in), nested)
        return self._partitions[scopes]

    def total(self, values: Floats | Mask, scope: int) -> float:
        """The sum over a scope of a figure that each server has."""
        return float(values[self.index(scope)].sum(dtype=np.float64))

    def index(self, scope: int) -> Ints | Mask | slice:
        """Whatever picks its servers out of an array soonest."""
        if self.is_recorded(scope):
            return slice(None) if scope == WHOLE_SITE else self.within(scope)
        if scope not in self._servers:
            if len(self._servers) >= MOST_REMEMBERED:
                self._servers.clear()
            self._servers[scope] = freeze(np.flatnonzero(self.within(scope)))
        return self._servers[scope]

    def by_scope(self, values: Floats | Mask) -> Floats:
        """The same for every recorded scope, in one pass."""
        runs: Floats = np.add.reduceat(values, self._runs, dtype=np.float64)
        if len(runs) != self.sections:
            runs = sum_by(self._run_sections, runs, self.sections)
        return self.from_sections(runs)

    def from_sections(self, values: Floats) -> Floats:
        """An array by scope, from a figure that each section has."""
        sums = sum_by(self._pairs[0], values[self._pairs[1]], len(self.recorded))
        sums[WHOLE_SITE] = sums[: self.halls].sum()
        return sums

    def halls_with(self, servers: Mask) -> Mask:
        """The halls that have any of these servers."""
        runs = np.logical_or.reduceat(servers, self._runs)
        sections = sum_by(self._run_sections, runs, self.sections)
        return self.from_sections(sections)[: self.halls] > 0

    @cached_property
    def feeds_halls(self) -> Mask:
        """By feed and hall: whether the feed has a server there."""
        feeds = self.recorded[self.halls : WHOLE_SITE]
        rows = [[self.touches(feed, hall) for hall in range(self.halls)] for feed in feeds]
        return freeze(np.array(rows, bool).reshape(-1, self.halls))
