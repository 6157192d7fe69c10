"""A fleet's controller: its replica, with its disk, its links, the API and clients of its sites."""

from functools import partial
from pathlib import Path
from random import SystemRandom

from wattlease.daemons.member import FROM_MEMBERS, MemberDaemon, run_member
from wattlease.daemons.network import DIRECT, Connectors
from wattlease.daemons.site_clients import SiteClients, SiteProfile, open_site_link
from wattlease.fleet.replica import FleetReplica
from wattlease.model.api import JoinSite, Outcome, Problem, Request, ShareRequest
from wattlease.model.lanes import HANDLING
from wattlease.model.site import Site
from wattlease.persistence.logdisk import LogDisk
from wattlease.security.keys import Keyring
from wattlease.security.tokens import Tokens
from wattlease.system import clock


class FleetDaemon(MemberDaemon[FleetReplica]):
    is_fleet = True
    accepts = {"controller": FROM_MEMBERS}

    def __init__(
        self,
        cluster: Site,
        keys: Keyring,
        disk: LogDisk,
        tokens: Tokens,
        network: Connectors = DIRECT,
        authority: bytes = b"",
    ) -> None:
        stored = disk.load()
        super().__init__(cluster, keys, disk, tokens, network, authority)
        self._clients = SiteClients(network.site_link or open_site_link, self._site_answered)
        self._start(
            lambda: FleetReplica(cluster, self.name, stored, self, SystemRandom(), clock.now())
        )

    @property
    def site(self) -> Site:
        return self._replica.site

    def ask_site(self, number: int, site: str, request: ShareRequest) -> None:
        if not self._clients.is_open(self._replica.state.sites[site].credentials):
            self._follow_sites()
        self._clients.ask(number, request, urgent=HANDLING[type(request)].lane == "event")

    def close(self) -> None:
        super().close()
        self._clients.follow({})

    async def _housekeep(self) -> None:
        self._follow_sites()

    def _follow_sites(self) -> None:
        self._clients.follow(
            {name: it.credentials for name, it in self._replica.state.sites.items()}
        )

    def _unsendable(self, request: Request) -> Problem | None:
        if isinstance(request, JoinSite):
            try:
                SiteProfile(request).check()
            except ValueError as error:
                return Problem("invalid", str(error))
        return super()._unsendable(request)

    def _site_answered(self, number: int, outcome: Outcome) -> None:
        self._step(self._replica.site_answered, number, outcome)


def run_fleet_controller(
    cluster: Site, keys: Keyring, folder: Path, node_folder: Path, *, network: Connectors = DIRECT
) -> None:
    """Serve as the controller that `keys` names, with its log in `folder`, until SIGTERM."""
    run_member(
        cluster, keys, folder, node_folder, partial(FleetDaemon, cluster, keys, network=network)
    )
