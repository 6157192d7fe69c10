"""A fleet's machines file, and the ordinary layout that it gives each site."""

from collections import Counter
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from wattlease_lab.backends.multihost.blueprint import PortSharing
from wattlease_lab.backends.multihost.layout import Machine, MachineLayout, SpreadError
from wattlease_lab.scenario.fleets import FleetScenario
from wattlease_lab.scenario.placement import spread
from wattlease_lab.scenario.schema import Scenario

SiteNumber = Annotated[int, Meta(ge=0)]
_PARTS = ("controllers", "relays", "stores", "halls")


class FleetMachine(Machine, frozen=True):
    site: SiteNumber | None = None
    """The site whose `controllers`, `relays`, `stores` and `halls` are meant."""
    whole_sites: tuple[SiteNumber, ...] = ()
    fleet_controllers: tuple[int, ...] = ()

    def __post_init__(self) -> None:
        if self.site is None and any(getattr(self, key) for key in _PARTS):
            raise ValueError("give the site that its controllers, relays, stores and halls are of")
        if len({self.site, *self.whole_sites}) <= len(self.whole_sites):
            raise ValueError("a site is given twice")

    def shares(self, fleet: FleetScenario) -> dict[int | None, Machine]:
        """This machine as each cluster on it sees it, by site. None is the fleet's own cluster."""
        bare = Machine(self.name, self.host)
        shares: dict[int | None, Machine] = {}
        if self.fleet_controllers:
            shares[None] = replace(bare, controllers=self.fleet_controllers)
        if self.site is not None:
            shares[self.site] = replace(bare, **{key: getattr(self, key) for key in _PARTS})
        for number in self.whole_sites:
            shares[number] = replace(bare, **_all_parts(fleet.sites[number].template))
        port = self.first_port
        for key, share in shares.items():
            shares[key] = replace(share, first_port=port)
            port = shares[key].news_port + 1
        return shares

    def sharing(self, fleet: FleetScenario, site: int) -> PortSharing:
        shares = self.shares(fleet)
        before = sum(
            spread(kind.count, fleet.sites[number].template.site.halls)[hall]
            for number, share in shares.items()
            if number is not None and number < site
            for kind in fleet.sites[number].template.server_types
            for hall in share.halls
        )
        last_port = max(share.news_port for share in shares.values())
        return PortSharing(before, (self.first_port, last_port + 1))


def _all_parts(site: Scenario) -> dict[str, tuple[int, ...]]:
    counts = site.site.controllers, site.relays, site.site.stores, site.site.halls
    return {key: tuple(range(count)) for key, count in zip(_PARTS, counts, strict=True)}


class FleetLayout(Struct, frozen=True, forbid_unknown_fields=True):
    machines: tuple[FleetMachine, ...]

    def check(self, fleet: FleetScenario) -> None:
        """Each cluster's own layout checks the rest."""
        for name, uses in Counter(machine.name for machine in self.machines).items():
            if uses > 1:
                raise SpreadError(f"{uses} machines are named {name!r}")
        for machine in self.machines:
            if (last := max(machine.site or 0, *machine.whole_sites, 0)) >= len(fleet.sites):
                raise SpreadError(
                    f"the scenario's sites are 0 to {len(fleet.sites) - 1}, and not {last}"
                )

    def named(self, name: str) -> FleetMachine:
        return self.machines[self.machines.index(MachineLayout(self.machines).named(name))]

    def of(self, fleet: FleetScenario, site: int | None) -> MachineLayout:
        """Of one site, or with None of the fleet's own controllers."""
        shares = (machine.shares(fleet).get(site) for machine in self.machines)
        return MachineLayout(tuple(share for share in shares if share))
