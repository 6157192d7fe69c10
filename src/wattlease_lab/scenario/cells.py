"""A scenario's site divided into cells, each with its own relays, stores, planners and ledger."""

from collections.abc import Sequence
from datetime import datetime
from math import ceil

from msgspec.structs import replace

from wattlease.ledger.records import State
from wattlease.model.cells import LEAST_STORES, Cell, parts_of
from wattlease.model.site import SERVERS_PER_RELAY, Relay, Site
from wattlease.root.ledger import CellRecord, RootState
from wattlease_lab.scenario.genesis import Genesis, Put
from wattlease_lab.scenario.schema import Scenario

NUMBERS_A_CELL = 1 << 24
"""The plant tells jobs and instances apart by their numbers, so no two cells use the same."""


def with_stores_for(scenario: Scenario, cells: int) -> Scenario:
    layout = scenario.site
    stores = cells * max(layout.stores, LEAST_STORES)
    return replace(scenario, site=replace(layout, stores=stores))


class CellGenesis(Genesis):
    def __init__(self, scenario: Scenario, count: int, teams: Sequence[str] = ()) -> None:
        super().__init__(scenario, teams)
        halls, stores = self.site.halls, [store.name for store in self.site.stores]
        self.cells = [
            Cell(
                f"cell-{number}",
                halls[number * len(halls) // count : (number + 1) * len(halls) // count],
                (f"planner-{number}a", f"planner-{number}b"),
                tuple(stores[number::count]),
            )
            for number in range(count)
        ]
        self.site = _with_own_relays(self.site, self.cells)
        self.parts = parts_of(self.site, self.cells)
        self._cell_of = {hall: cell for cell in self.cells for hall in cell.halls}

    def cell_of(self, server: int) -> Cell:
        return self._cell_of[self.site.servers[server].hall]

    def seed(self, put: Put, calendar: datetime, hosts: Sequence[str] = ()) -> RootState:
        whole, index_of = super().seed(put, calendar, hosts), self.site.index_of
        states = {}
        for number, cell in enumerate(self.cells):
            last = whole.last_job + number * NUMBERS_A_CELL
            states[cell.name] = State(last_job=last, last_token=last)
        for number, job in whole.jobs.items():
            states[self.cell_of(index_of[job.servers[0]]).name].jobs[number] = job
        return RootState(cells={name: CellRecord(state) for name, state in states.items()})

    def _stores_of(self, server: int, pairs: list[tuple[str, str]]) -> tuple[str, str]:
        stores = self.cell_of(server).stores
        return stores[server % len(stores)], stores[(server + 1) % len(stores)]


def _with_own_relays(site: Site, cells: Sequence[Cell]) -> Site:
    servers, relays = list(site.servers), list[Relay]()
    rows: dict[str, list[int]] = {hall: [] for hall in site.halls}
    for row, hall in enumerate(site.column("hall")):
        rows[hall].append(row)
    for cell in cells:
        own = [row for hall in cell.halls for row in rows[hall]]
        count = max(2, ceil(len(own) / SERVERS_PER_RELAY))
        names = [f"relay-{len(relays) + number}" for number in range(count)]
        pairs = list(zip(names, [*names[1:], names[0]], strict=True))
        for place, row in enumerate(own):
            servers[row] = replace(servers[row], relays=pairs[place * count // len(own)])
        relays += (Relay(name, "") for name in names)
    return replace(site, servers=tuple(servers), relays=tuple(relays))
