"""How a site is divided into cells, each of which plans for the servers of some halls."""

from collections import Counter
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec import Struct, structs

from wattlease.model.schedulers import schedulers_of
from wattlease.model.site import Site

LEAST_STORES = 3
"""A checkpoint needs two, and one may be lost."""


class Cell(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    halls: tuple[str, ...]
    planners: tuple[str, ...]
    """Its processes. The root appoints one, and the others stand by."""
    stores: tuple[str, ...]


class CellSize(NamedTuple):
    servers: int
    peak_w: float
    most_in_a_hall: dict[str, int]

    @classmethod
    def of(cls, part: Site) -> "CellSize":
        return cls(len(part.servers), peak_w(part), part.most_in_a_hall)


def parts_of(site: Site, cells: Sequence[Cell]) -> dict[str, Site]:
    """Each cell's part of the site. Its share of the ramp and the storage goes by its size."""
    if problem := next(_problems(site, cells), None):
        raise ValueError(problem)
    cell_of = {hall: cell.name for cell in cells for hall in cell.halls}
    rows: dict[str, list[int]] = {cell.name: [] for cell in cells}
    for row, hall in enumerate(site.column("hall")):
        rows[cell_of[hall]].append(row)
    parts = {cell.name: _part(site, cell, rows[cell.name]) for cell in cells}
    served = Counter(relay for part in parts.values() for relay in part.relay_named)
    if shared := [relay for relay, count in served.items() if count > 1]:
        raise ValueError(f"relay {shared[0]!r} has servers in two cells, and can obey only one")
    return parts


def peak_w(site: Site) -> float:
    return sum(site.count_of_type[kind.name] * kind.peak_w for kind in site.server_types)


def _part(site: Site, cell: Cell, rows: list[int]) -> Site:
    servers, pairs = site.servers, site.pairs
    own = [structs.replace(servers[row], relays=pairs[row]) for row in rows]
    relays = {relay for pair in {pairs[row] for row in rows} for relay in pair}
    part = structs.replace(
        site,
        servers=tuple(own),
        relays=tuple(relay for relay in site.relays if relay.name in relays),
        stores=tuple(store for store in site.stores if store.name in cell.stores),
        storage_gb_per_s=site.storage_gb_per_s * len(cell.stores) / len(site.stores),
    )
    return structs.replace(part, ramp_mw_per_s=site.ramp_mw_per_s * peak_w(part) / peak_w(site))


def _problems(site: Site, cells: Sequence[Cell]) -> Iterator[str]:
    for kind, listed, known in (
        ("hall", Counter(hall for cell in cells for hall in cell.halls), site.halls),
        ("store", Counter(x for cell in cells for x in cell.stores), [x.name for x in site.stores]),
    ):
        yield from (f"there is no {kind} {name!r}" for name in listed.keys() - set(known))
        yield from (f"{kind} {x!r} must be in exactly one cell" for x in known if listed[x] != 1)
    for cell in cells:
        if not (cell.halls and cell.planners) or len(cell.stores) < LEAST_STORES:
            yield f"cell {cell.name!r} needs a hall, a planner and {LEAST_STORES} stores"
    lacking = {
        "ramp_mw_per_min": site.ramp_mw_per_min is not None,
        "fault_budget_hall": site.fault_budget_hall,
        "scopes": site.scopes,
        "shadow mode": site.control is not None,
        "a site meter": site.is_metered,
        "another scheduler": schedulers_of(site),
    }
    yield from (f"a site of several cells cannot have {x} yet" for x, it in lacking.items() if it)
