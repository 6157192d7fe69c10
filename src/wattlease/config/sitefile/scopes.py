"""Reads a site file's `[[scopes]]`. One table can stand for a range of rows or racks."""

from collections import defaultdict

from msgspec import Struct

from wattlease.config.sitefile.document import Document
from wattlease.config.sitefile.tables import read_tables
from wattlease.model import hosts
from wattlease.model.names import Spellings
from wattlease.model.site import Site
from wattlease.model.tree import Scope, ScopeKind


class _ScopesTable(Struct, frozen=True):
    name: str
    kind: ScopeKind
    fed_by: str | int | tuple[str | int, ...] = ()
    """Halls are often numbered."""
    rating_w: float | None = None
    hall: str | None = None


def read_scopes(document: Document, site: Site) -> tuple[tuple[Scope, ...], list[int]]:
    """The scopes, and the index of the table from which each comes."""
    if not (tables := read_tables(document, "scopes", _ScopesTable)):
        return (), []
    halls_with: defaultdict[str, list[str]] = defaultdict(list)
    for place in site.tree.racks:
        halls_with[place[1]].append(place[0])
    spelled, rack_spelled = Spellings(site.halls), Spellings(halls_with)
    scopes, places = [], []
    for at, table in enumerate(tables):
        feeders = table.fed_by if isinstance(table.fed_by, tuple) else (table.fed_by,)
        fed_by = tuple(dict.fromkeys(spelled(str(name)) for name in feeders))
        try:
            is_range = "[" in table.name and table.name not in halls_with
            for name in hosts.expand(table.name) if is_range else [table.name]:
                name = (rack_spelled if table.kind == "rack" else spelled)(name)
                hall = table.hall and spelled(table.hall)
                if table.kind == "rack" and hall is None:
                    hall = _only_hall(name, halls_with.get(name, []))
                scopes.append(Scope(name, table.kind, fed_by, table.rating_w, hall))
                places.append(at)
        except ValueError as error:
            raise document.error(("scopes", at, "name"), str(error)) from error
    return tuple(scopes), places


def _only_hall(rack: str, halls: list[str]) -> str:
    if not halls:
        raise ValueError(f"no server is in rack {rack[:100]!r}")
    if len(halls) > 1:
        raise ValueError(f"several halls have a rack {rack!r}: add the key hall")
    return halls[0]
