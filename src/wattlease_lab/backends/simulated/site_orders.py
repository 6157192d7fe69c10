"""What an operator or the grid asks of the site as a whole. It may turn any of these down."""

from collections.abc import Callable

from msgspec.structs import replace

from wattlease.cli.site import proposal
from wattlease.model import api
from wattlease.model.site import Site
from wattlease.model.site_changes import SiteRevision
from wattlease_lab.backends.simulated.clients import Clients, view_of
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.plan import Order, OrderKind
from wattlease_lab.driver.backend import Work
from wattlease_lab.record import PeriodCancelSent, ReserveAnswer, StandingLimitAnswer

MAINTENANCE_S = (4.0, 18.0)


class SiteOrders:
    def __init__(self, cluster: SimCluster, clients: Clients) -> None:
        self._cluster, self._clients, self._time = cluster, clients, clients.time
        self._rng = cluster.world.rng("site orders")

    def give(self, order: Order) -> None:
        """An order about one job or server is passed on to the clients."""
        kinds: dict[OrderKind, Callable[[], Work]] = {
            "site_change": self._change_site,
            "maintenance": self._maintain,
            "cancel_reserve": self._cancel_reserve,
            "cancel_limit": self._cancel_limit,
        }
        if order.kind in kinds:
            self._time.spawn(kinds[order.kind]())
        else:
            self._clients.give(order)

    async def _ask(self, request: api.Request) -> None:
        answer = await self._clients.call(request)
        self._cluster.world.note("operator", type(request).__name__, answer=answer)

    async def _change_site(self) -> None:
        in_force = view_of(await self._clients.call(api.GetSite()), SiteRevision)
        await self._ask(proposal(self._changed(self._cluster.site), in_force)[1])

    def _changed(self, site: Site) -> Site:
        """The plant stays as it is, so each change leaves the site file true, or more cautious."""
        share = self._rng.uniform(0.7, 1)
        slower = tuple(replace(kind, boot_s=kind.boot_s / share) for kind in site.server_types)
        unused = replace(site.workloads[0], name=f"unused-{self._rng.randrange(1000)}")
        changes = (
            replace(site, storage_gb_per_s=site.storage_gb_per_s * share),
            replace(site, server_types=slower),
            replace(site, workloads=(*site.workloads, unused)),
        )
        return self._rng.choice(changes)

    async def _maintain(self) -> None:
        """Half are ended early, and the others run out."""
        for_s, ended = self._rng.uniform(*MAINTENANCE_S), self._rng.random() < 0.5
        await self._ask(api.StartMaintenance(self._cluster.world.calendar(for_s)))
        if ended:
            await self._time.sleep(for_s / 2)
            await self._ask(api.EndMaintenance())

    async def _cancel_reserve(self) -> None:
        await self._cancel(ReserveAnswer, api.CancelReserve)

    async def _cancel_limit(self) -> None:
        await self._cancel(StandingLimitAnswer, api.CancelStandingLimit)

    async def _cancel(
        self, kind: type[ReserveAnswer | StandingLimitAnswer], request: Callable[[str], api.Request]
    ) -> None:
        answers = (line for line in self._cluster.history if isinstance(line, kind))
        if accepted := [answer.id for answer in answers if answer.result == "accepted"]:
            name = self._rng.choice(accepted)
            self._time.write(PeriodCancelSent(self._time.now_s(), name))
            await self._ask(request(name))
