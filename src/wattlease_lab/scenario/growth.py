"""A scenario's site with servers and a relay that are yet to be added, and servers that will go."""

from msgspec.structs import replace

from wattlease.model.relay_pairs import pairs_of, with_relays
from wattlease.model.site import Relay, Site
from wattlease_lab.scenario.genesis import Genesis
from wattlease_lab.scenario.schema import Scenario

BOOT_S = 3.0
NEW_RELAY = "relay-new"


class Growth(Genesis):
    """The plant has every server throughout. Those that come and go are like the first type."""

    def __init__(self, scenario: Scenario, added: int, removed: int) -> None:
        like = replace(scenario.server_types[0], boot_s=BOOT_S)
        extra = replace(like, name="new", count=added), replace(like, name="old", count=removed)
        super().__init__(replace(scenario, server_types=(*extra, *scenario.server_types)))
        self.added, self.removed = (
            [server.name for server in self.site.servers if server.type == kind.name]
            for kind in extra
        )
        needed = replace(scenario, server_types=(extra[1], *scenario.server_types)).relays
        relays = (*self.site.relays[:needed], Relay(NEW_RELAY, ""))
        site = addressed(replace(self.site, relays=relays))
        self.site = with_relays(site, pairs_of(before(site)))


def before(site: Site) -> Site:
    servers = tuple(server for server in site.servers if server.type != "new")
    return replace(site, servers=servers, relays=site.relays[:-1])


def after(site: Site) -> Site:
    return replace(site, servers=tuple(server for server in site.servers if server.type != "old"))


def addressed(site: Site) -> Site:
    """A change is checked as a site file is, so each daemon needs some address."""
    return replace(
        site,
        controllers=tuple(
            replace(node, address=f"{node.name}:1", api=f"{node.name}:2")
            for node in site.controllers
        ),
        relays=tuple(replace(node, address=f"{node.name}:1") for node in site.relays),
        stores=tuple(replace(node, address=f"{node.name}:1") for node in site.stores),
    )
