"""The electrical tree: the feeds, halls, rows and racks whose power can be limited.

Each of them is a *scope*, as is the whole site. The inventory puts every server in a rack and a
hall. The site file's `[[scopes]]` add feeds and rows, and say what feeds what. A rack that two
feeds reach counts in full on both, since either may fail, so scopes can overlap.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping
from functools import cached_property
from typing import Literal, NamedTuple, Protocol, TypeVar

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import force_setattr

from wattlease.model.rollout import Rack

ScopeKind = Literal["feed", "hall", "row", "rack"]
RATING_OF = "rating of "
"""With a scope's name, this is the id under which its rating is listed among the risks."""
Key = TypeVar("Key", bound=Hashable)
ScopeDrop = tuple[str | None, tuple[str, ...], float]
"""A scope's name, the `Position.within` that it has, and a drop there."""


class Scope(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """One of the site file's `[[scopes]]`."""

    name: str
    kind: ScopeKind
    fed_by: tuple[str, ...] = ()
    rating_w: float | None = None
    """The most that its servers may draw, at any time."""
    hall: str | None = None
    """Of a rack, whose name need be unique only there."""

    @property
    def where(self) -> "Where":
        if self.kind == "rack":
            return Where(self.hall, self.name)
        return Where(self.name) if self.kind == "hall" else Where(scope=self.name)

    @property
    def title(self) -> str:
        return f"{self.kind} {self.name!r}" + (f" of hall {self.hall!r}" if self.hall else "")


class Placed(Protocol):
    """A request or a view that may name a scope."""

    @property
    def hall(self) -> str | None: ...
    @property
    def rack(self) -> str | UnsetType | None: ...
    @property
    def scope(self) -> str | UnsetType | None: ...


def check_one_scope(request: Placed) -> None:
    if request.rack and request.scope:
        raise ValueError("give at most one of rack and scope")


def leave_out_unused(request: Struct, *fields: str) -> None:
    """A field that is unset is not written, so a request that lacks it reads as it always did."""
    for name in fields:
        if not getattr(request, name):
            force_setattr(request, name, UNSET)


class Where(NamedTuple):
    """A scope as the log names it: a hall, a rack with its hall, or else a feed or a row."""

    hall: str | None = None
    rack: str | None = None
    scope: str | None = None

    @classmethod
    def of(cls, placed: Placed) -> "Where":
        return cls(placed.hall, placed.rack or None, placed.scope or None)

    @property
    def name(self) -> str | None:
        """None for the whole site."""
        return f"{self.hall}/{self.rack}" if self.rack else self.scope or self.hall

    @property
    def title(self) -> str:
        if self.rack:
            return f"rack {self.rack!r}"
        return f"hall {self.hall!r}" if self.hall else f"scope {self.scope!r}"


class Position(Struct, frozen=True, omit_defaults=True, gc=False):
    """How an event's scope lay among the feeds and halls, so that its record needs no site file."""

    within: tuple[str, ...] = ()
    """Those that have all of its servers."""
    meets: tuple[str, ...] = ()
    """Those that have any."""
    is_sold: bool = True
    """False for a row, whose drop is sold to nobody. A rack's request says so itself."""


class Section(NamedTuple):
    """The racks of one hall that are on the same feeds. Halls and feeds are made of these."""

    hall: str
    feeds: frozenset[str]


class Tree:
    def __init__(self, scopes: Iterable[Scope], racks: Iterable[Rack]) -> None:
        self.declared = {scope.where: scope for scope in scopes}
        self.racks = tuple(racks)
        """In the order of their first servers."""
        self.feeds, self.rows = (
            tuple(x.name for x in self.declared.values() if x.kind == kind)
            for kind in ("feed", "row")
        )
        self._fed_by = {x.name: x.fed_by for x in self.declared.values() if x.kind != "rack"}
        self._upstream: dict[tuple[str, ...], frozenset[str]] = {}

    def upstream(self, names: tuple[str, ...]) -> frozenset[str]:
        """These feeds, halls and rows, with all that feeds them."""
        if names not in self._upstream:
            found = list(names)
            for name in found:
                found += (x for x in self._fed_by.get(name, ()) if x not in found)
            self._upstream[names] = frozenset(found)
        return self._upstream[names]

    def above(self, rack: Rack) -> frozenset[str]:
        """The feeds, halls and rows that a rack lies in."""
        own = self.declared.get(Where(*rack))
        return self.upstream((rack[0], *own.fed_by) if own else rack[:1])

    @cached_property
    def racks_in(self) -> dict[str, list[int]]:
        """By feed, hall or row: the place of each of its racks in `racks`."""
        found: defaultdict[str, list[int]] = defaultdict(list)
        for place, rack in enumerate(self.racks):
            for name in self.above(rack):
                found[name].append(place)
        return dict(found)

    @cached_property
    def sections(self) -> dict[Section, int]:
        """Each with its number. On a site with no feeds, they are its halls."""
        found = dict.fromkeys(map(self._section, self.racks))
        return {section: number for number, section in enumerate(found)}

    @cached_property
    def section_of(self) -> dict[Rack, int]:
        return {rack: self.sections[self._section(rack)] for rack in self.racks}

    def _section(self, rack: Rack) -> Section:
        return Section(rack[0], self.above(rack).intersection(self.feeds))

    def has(self, where: Where, rack: Rack) -> bool:
        """Whether a rack lies in a scope."""
        if where.rack:
            return where[:2] == rack
        return where.name is None or where.name in self.above(rack)


def added_up(figures: Mapping[Key, float], around: Callable[[Key], Collection[Key]]) -> float:
    """What drops in several scopes come to. Each counts toward a scope that is `around` it.

    The drops of scopes that overlap only in part are added, which is the most that they can need.
    """
    outermost: dict[Key, float] = {}
    for scope in sorted(figures, key=lambda x: -len(around(x))):
        inside = [x for x in outermost if scope in around(x)]
        outermost[scope] = max(figures[scope], sum(map(outermost.pop, inside)))
    return sum(outermost.values())


def drops_added_up(drops: Iterable[ScopeDrop]) -> float:
    """The same for the site, its feeds and its halls, in each of which the deepest drop counts."""
    deepest: dict[str | None, float] = {}
    around: defaultdict[str | None, set[str | None]] = defaultdict(set)
    for name, within, drop in drops:
        deepest[name] = max(drop, deepest.get(name, 0.0))
        around[name].update((None, *within) if name else ())
    return added_up(deepest, around.__getitem__)
