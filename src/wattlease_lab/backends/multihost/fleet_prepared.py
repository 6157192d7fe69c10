"""A fleet's prepared folder: its own plan and keys, and an ordinary one for each site."""

from datetime import UTC, datetime
from functools import cached_property
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from wattlease.model.site import Site
from wattlease.security import credentials
from wattlease.security.profile import Profile
from wattlease_lab.backends.multihost.acceptances import Awaited
from wattlease_lab.backends.multihost.fleet_layout import FleetLayout
from wattlease_lab.backends.multihost.layout import Machine, SpreadError
from wattlease_lab.backends.multihost.prepared import (
    CREDENTIALS_FOLDER,
    Prepared,
    prepare,
    require_empty,
)
from wattlease_lab.scenario.fleets import FleetScenario, site_name
from wattlease_lab.scenario.genesis import fleet_of, site_of

FLEET_FILE = "fleet.json"
FLEET_FOLDER = "fleet"
"""Beside each `site-N`, among a machine's disks and among the records."""


class FleetDrillPlan(Struct, frozen=True):
    format: Literal[1]
    scenario: FleetScenario
    layout: FleetLayout
    made_at: datetime


class PreparedFleet:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        self.credentials = credentials.Credentials(self.folder / CREDENTIALS_FOLDER)
        try:
            self.plan = msgspec.json.decode((folder / FLEET_FILE).read_bytes(), type=FleetDrillPlan)
        except (OSError, msgspec.DecodeError) as error:
            raise SpreadError(f"{folder} is not a prepared folder: {error}") from error
        self.sites = [Prepared(folder / site_name(n)) for n in range(len(self.plan.scenario.sites))]

    @cached_property
    def site(self) -> Site:
        """It has only the fleet's own controllers."""
        return _place(self.plan.scenario, self.plan.layout, None)

    def profile(self, token: str) -> Profile:
        return Profile.read(self.credentials.profile_file(token))

    def awaited(self) -> Awaited:
        return {
            event.id: (
                event,
                (self if event.site is None else self.sites[event.site]).profile("read"),
            )
            for event in self.plan.scenario.events
        }

    def awaiting(self) -> list[Machine]:
        """The machines of each cluster that has a fault which waits for an acceptance."""
        scenario, own = self.plan.scenario, self.plan.scenario.own_faults
        sites = {None if x in own else x.site for x in scenario.faults if x.on_accept}
        return [each for site in sites for each in self.plan.layout.of(scenario, site).machines]


def open_prepared(folder: Path) -> Prepared | PreparedFleet:
    return PreparedFleet(folder) if (folder / FLEET_FILE).exists() else Prepared(folder)


def prepare_fleet(
    fleet: FleetScenario, layout: FleetLayout, agents_per_process: int, folder: Path
) -> None:
    """Nothing is written unless every site's layout is sound."""
    layout.check(fleet)
    cluster, *_ = (_place(fleet, layout, site) for site in (None, *range(len(fleet.sites))))
    require_empty(folder)
    credentials.create(cluster, folder / CREDENTIALS_FOLDER)
    for number, site in enumerate(fleet.each_site()):
        own = layout.of(fleet, number)
        sharing = {x.name: layout.named(x.name).sharing(fleet, number) for x in own.machines}
        prepare(site, own, agents_per_process, folder / site_name(number), sharing)
    plan = FleetDrillPlan(1, fleet, layout, datetime.now(UTC))
    (folder / FLEET_FILE).write_bytes(msgspec.json.encode(plan))


def _place(fleet: FleetScenario, layout: FleetLayout, site: int | None) -> Site:
    try:
        return layout.of(fleet, site).place(
            fleet_of(fleet) if site is None else site_of(fleet.site(site))
        )
    except SpreadError as error:
        whose = "the fleet's own controllers" if site is None else f"site {site}"
        raise SpreadError(f"{whose}: {error}") from error
