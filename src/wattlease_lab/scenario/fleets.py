"""A fleet's scenario: many sites under one promise, and the events and faults that they meet."""

from pathlib import Path
from random import Random
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from wattlease_lab.scenario import consistency, schema
from wattlease_lab.scenario.consistency import FLEET_TARGETS, require
from wattlease_lab.scenario.files import ScenarioError, Tables, read_tables
from wattlease_lab.scenario.schema import Positive, Scenario, ScenarioEvent, ScenarioFault, Text

FLEET_CONTROLLERS = ("fleet-0", "fleet-1", "fleet-2")
MOST_SITES = 1000

_SITE_TABLES = ("site", "physics", "server_types", "workloads", "jobs")
"""All that a fleet takes from a site's file."""
_ONE_SITE_ONLY = ("grid", "reserves", "standing_limits", "feeds", "batteries", "other_loads")
_LONGEST_S = 1e9


class _SitesEntry(Struct, frozen=True, forbid_unknown_fields=True):
    scenario: Annotated[str, Meta(min_length=1)]
    count: Annotated[int, Meta(ge=1, le=MOST_SITES)] = 1
    round_trip_ms: Annotated[float, Meta(ge=0, le=10_000)] = 0.0


class _FleetTables(Struct, frozen=True, forbid_unknown_fields=True):
    name: Text
    seed: int
    duration_s: Positive
    sites: Annotated[tuple[_SitesEntry, ...], Meta(min_length=1)]
    events: tuple[ScenarioEvent, ...] = ()
    faults: tuple[ScenarioFault, ...] = ()


class ScenarioSite(Struct, frozen=True):
    template: Scenario
    """Only its servers, physics and jobs count. `FleetScenario.site` fills in the rest."""
    round_trip_ms: float = 0.0
    """Added between this site and the fleet's controllers."""


class FleetScenario(Struct, frozen=True):
    name: str
    seed: int
    duration_s: float
    sites: tuple[ScenarioSite, ...]
    """By number."""
    events: tuple[ScenarioEvent, ...] = ()
    faults: tuple[ScenarioFault, ...] = ()

    @property
    def servers(self) -> int:
        return sum(each.template.servers for each in self.sites)

    @property
    def own_events(self) -> tuple[ScenarioEvent, ...]:
        """Those that go to the fleet's controllers."""
        return tuple(event for event in self.events if event.site is None)

    @property
    def own_faults(self) -> tuple[ScenarioFault, ...]:
        """Those on the fleet's controllers, and on their links to the sites."""
        return tuple(fault for fault in self.faults if fault.target in ("link", *FLEET_TARGETS))

    @property
    def round_trips_s(self) -> dict[str, float]:
        """By the name of each site."""
        return {site_name(n): each.round_trip_ms / 1000 for n, each in enumerate(self.sites)}

    def site(self, number: int) -> Scenario:
        """One site, with a seed of its own, and the events and faults that are inside it.

        Its faults may wait for the acceptance of an event that only the fleet has.
        """
        template = self.sites[number].template
        return replace(
            template,
            name=site_name(number),
            seed=Random(f"{self.seed} site {number}").getrandbits(31),
            duration_s=self.duration_s,
            jobs=tuple(job for job in template.jobs if (job.arrive_s or 0) <= self.duration_s),
            events=tuple(event for event in self.events if event.site == number),
            faults=tuple(x for x in self.faults if x.site == number and x.target != "link"),
        )

    def each_site(self) -> list[Scenario]:
        return [self.site(number) for number in range(len(self.sites))]


def site_name(number: int) -> str:
    return f"site-{number}"


def load_site_or_fleet(path: Path) -> Scenario | FleetScenario:
    tables = read_tables(path)
    try:
        return _from_tables(tables) if "sites" in tables else schema.from_tables(tables)
    except ScenarioError as error:
        raise ScenarioError(f"{path}: {error}") from error


def _from_tables(tables: Tables) -> FleetScenario:
    for key in _SITE_TABLES:
        require(key not in tables, key, "a fleet takes this from each site's own file")
    for key in _ONE_SITE_ONLY:
        require(key not in tables, key, "this is for a single site, and not for a fleet")
    given = schema.convert(tables, _FleetTables)
    total = sum(entry.count for entry in given.sites)
    require(total <= MOST_SITES, "sites", f"over {MOST_SITES} sites")
    sites: list[ScenarioSite] = []
    for index, entry in enumerate(given.sites):
        try:
            template = _read_site(Path(entry.scenario))
            consistency.check_arrivals(template.jobs, given.duration_s)
        except ScenarioError as error:
            raise ScenarioError(f"sites[{index}]: {error}") from error
        sites += [ScenarioSite(template, entry.round_trip_ms)] * entry.count
    fleet = FleetScenario(
        given.name, given.seed, given.duration_s, tuple(sites), given.events, given.faults
    )
    _check_events(fleet)
    _check_faults(fleet)
    return fleet


def _read_site(path: Path) -> Scenario:
    tables = read_tables(path)
    taken = {key: tables[key] for key in (*_SITE_TABLES, "sites") if key in tables}
    try:
        site = schema.template_from_tables(
            taken | {"name": "site", "seed": 0, "duration_s": _LONGEST_S}
        )
        free = site.site.ramp_mw_per_min is None
        require(free, "site.ramp_mw_per_min", "a site in a fleet cannot have this limit")
    except ScenarioError as error:
        raise ScenarioError(f"{path}: {error}") from error
    return site


def _require_site(fleet: FleetScenario, where: str, site: int | None) -> None:
    known = site is None or site < len(fleet.sites)
    require(known, f"{where}.site", f"the sites are 0 to {len(fleet.sites) - 1}")


def _check_events(fleet: FleetScenario) -> None:
    consistency.check_events(fleet.events, fleet.duration_s)
    for index, event in enumerate(fleet.events):
        require(event.hall is None, f"events[{index}].hall", "an event in a fleet has no hall")
        require(event.feed is None, f"events[{index}].feed", "an event in a fleet has no feed")
        _require_site(fleet, f"events[{index}]", event.site)


def _check_faults(fleet: FleetScenario) -> None:
    ids, controllers = [event.id for event in fleet.events], len(FLEET_CONTROLLERS)
    for index, fault in enumerate(fleet.faults):
        where = f"faults[{index}]"
        consistency.check_fault_time(fault, where, ids, fleet.duration_s)
        _require_site(fleet, where, fault.site)
        if fault.site is not None:
            consistency.check_fault_count(fault, where, fleet.sites[fault.site].template)
        else:
            require(fault.target in FLEET_TARGETS, where, f"target {fault.target} needs a site")
            total = 1 if fault.target == "fleet_leader" else controllers
            problem = f"the fleet has {total} of target {fault.target}"
            require(fault.how_many(total) <= total, f"{where}.count", problem)
