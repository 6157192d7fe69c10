"""The clients of a drill on separate machines: events, arriving jobs, moves and status reads."""

import asyncio
import gc
import sys
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path
from random import Random

from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.model.views import Status
from wattlease.system.limits import raise_file_limit
from wattlease_lab.backends.local.run import beside
from wattlease_lab.backends.local.timing import follow_timelines
from wattlease_lab.backends.multihost.acceptances import announce
from wattlease_lab.backends.multihost.fleet_prepared import FLEET_FOLDER, PreparedFleet
from wattlease_lab.backends.multihost.layout import Machine
from wattlease_lab.backends.multihost.machine_log import CLIENTS, Closed, Entry, MachineLog, Summary
from wattlease_lab.backends.multihost.prepared import TAIL_S, Prepared, zero_of
from wattlease_lab.backends.multihost.status_poller import compare_clocks
from wattlease_lab.driver import live
from wattlease_lab.driver.joining import JOIN_S, join_site
from wattlease_lab.driver.pipe import ClusterError
from wattlease_lab.driver.readers import READS_PER_S, SITE_READS_PER_S, Readers, is_steady
from wattlease_lab.driver.script import SETTLE_S, lead_s
from wattlease_lab.record import EventAnswer, ReserveAnswer
from wattlease_lab.scenario.fleets import site_name
from wattlease_lab.scenario.genesis import Genesis

CLOCK_TURN_S = 0.2
"""Between one site's comparison of clocks and the next, which would delay each other's reads."""
PROGRESS_S = 30.0
"""Until a cluster is steady, the clients say this often what it is doing."""


class _ClientsLog(MachineLog):
    """It also tells these machines of each acceptance that is written down."""

    awaiting: Sequence[Machine] = ()

    def write(self, line: Entry) -> None:
        if isinstance(line, EventAnswer | ReserveAnswer) and line.result == "accepted":
            announce(line.id, self.awaiting)
        super().write(line)


class _Mover:
    """Asks for random jobs to be moved. A refusal is no fault: there may be no room."""

    def __init__(self, genesis: Genesis, client: AsyncClient) -> None:
        self._jobs = [job.id for job in genesis.running if job.spec.pause != "never"]
        self._client, self._rng = client, Random(f"{genesis.scenario.seed} moves")
        self.asked = self.refused = 0

    async def play(self, every_s: float) -> None:
        while self._jobs:
            await asyncio.sleep(every_s)
            self.asked += 1
            try:
                await self._client.move_job(self._rng.choice(self._jobs))
            except ApiError:
                self.refused += 1


class _ClusterClients:
    """The clients of one site, or of a fleet's own controllers. They write one log."""

    def __init__(
        self, prepared: Prepared | PreparedFleet, out: Path, start: float, reads_per_s: float
    ) -> None:
        self._prepared, cluster_id = prepared, prepared.credentials.cluster_key().cluster_id
        self.log = _ClientsLog(zero_of(start), out, CLIENTS, cluster_id, start)
        self._readers = Readers(prepared.site, prepared.profile("read"), reads_per_s)
        self._operator = AsyncClient(prepared.profile("operator"))
        self._mover: _Mover | None = None
        self._lapses_before = 0

    async def open(self, stack: AsyncExitStack) -> None:
        await stack.enter_async_context(self._readers)
        await stack.enter_async_context(self._operator)

    async def until_steady(
        self, for_s: float, is_ready: Callable[[Status], bool] = is_steady
    ) -> None:
        """Its machines may start much later than the clients, so the only limit is time 0."""
        tell_s = self.log.now_s() + PROGRESS_S

        def check() -> None:
            nonlocal tell_s
            if self.log.now_s() > 0:
                name = self._prepared.site.name
                raise ClusterError(f"{name} was not steady by the start: {self._doing()}")
            if self.log.now_s() > tell_s:
                tell_s += PROGRESS_S
                self._tell(f"is not steady yet: {self._doing()}")

        await self._readers.until(is_ready, for_s, check)
        self._tell("is steady")

    async def join(self, fleet: AsyncClient, steady_s: float) -> None:
        """As soon as this site is steady, so that any trouble shows long before the start."""
        await self.until_steady(steady_s)
        await join_site(fleet, self._prepared.site.name, self._prepared.profile("operator"))

    def _doing(self) -> str:
        if (status := self._readers.status) is None:
            return self._readers.last_error
        figures = f"{status.power_mw:.4g} MW, {status.servers.silent} silent, term {status.term}"
        return f"{status.doing}; {figures}"

    def _tell(self, news: str) -> None:
        print(f"{self.log.now_s():.0f} s: {self._prepared.site.name} {news}", file=sys.stderr)

    def begin(self) -> None:
        self._readers.recorder, self._lapses_before = self.log, self._lapses()

    async def compare_clocks(self, at_s: float = 0.0) -> None:
        await self.log.until(at_s)
        await compare_clocks(self._prepared.profile("read"), self.log)

    async def move_jobs(self, genesis: Genesis, every_s: float | None) -> None:
        if every_s:
            self._mover = _Mover(genesis, self._operator)
            await self._mover.play(every_s)

    def finish(self) -> None:
        moves = (self._mover.asked, self._mover.refused) if self._mover else (0, 0)
        lapses = self._lapses() - self._lapses_before
        self.log.write(Summary(self.log.now_s(), self._readers.elections, lapses, *moves))
        self.log.write(Closed(self.log.now_s()))

    def _lapses(self) -> int:
        return self._readers.status.lapses if self._readers.status else 0


async def run_clients(
    prepared: Prepared, out: Path, start: float, move_every_s: float | None
) -> None:
    """Raises `ClusterError` if the site is not steady by the start."""
    genesis = Genesis(prepared.plan.scenario)
    site = _ClusterClients(prepared, out, start, READS_PER_S)
    site.log.awaiting = prepared.plan.layout.machines
    async with AsyncExitStack() as stack:
        await site.open(stack)
        await site.until_steady(prepared.plan.lead_s + SETTLE_S)
        await _begin(site)
        timelines = follow_timelines(
            genesis.scenario, prepared.profile("read"), site.log, site.log.write
        )
        async with beside(site.compare_clocks(), site.move_jobs(genesis, move_every_s), timelines):
            end_s = genesis.scenario.duration_s + TAIL_S / 2
            await live.play(live.LiveSite(genesis, site.log, prepared.profile), until_s=end_s)
    site.finish()


async def run_fleet_clients(
    prepared: PreparedFleet, out: Path, start: float, move_every_s: float | None
) -> None:
    """They also join the sites to the fleet, as its operator would."""
    scenario = prepared.plan.scenario
    fleet = _ClusterClients(prepared, out / FLEET_FOLDER, start, READS_PER_S)
    sites, stages = [], []
    for number, each in enumerate(prepared.sites):
        sites.append(_ClusterClients(each, out / site_name(number), start, SITE_READS_PER_S))
        stages.append(live.LiveSite(Genesis(each.plan.scenario), sites[-1].log, each.profile))
    raise_file_limit()  # Each controller of each site takes a few connections.
    awaiting, steady_s = prepared.awaiting(), lead_s(scenario) + SETTLE_S
    async with AsyncExitStack() as stack:
        for clients in (fleet, *sites):
            clients.log.awaiting = awaiting
            await clients.open(stack)
        async with AsyncClient(prepared.profile("operator"), timeout_s=JOIN_S) as operator:
            await asyncio.gather(*(site.join(operator, steady_s) for site in sites))
        await fleet.until_steady(SETTLE_S, partial(_has_members, len(sites)))
        await _begin(fleet, *sites)
        clocks = (x.compare_clocks(n * CLOCK_TURN_S) for n, x in enumerate((fleet, *sites)))
        moves = (x.move_jobs(stages[n].genesis, move_every_s) for n, x in enumerate(sites))
        async with beside(*clocks, *moves):
            whole = live.LiveFleet(scenario, stages, fleet.log, prepared.profile)
            await live.play(whole, until_s=scenario.duration_s + TAIL_S / 2)
    for clients in (fleet, *sites):
        clients.finish()


def _has_members(count: int, fleet: Status) -> bool:
    """The fleet's own `steady` would not do: it is false while any one site makes a raise."""
    return sum(site.state == "member" and site.in_reach for site in fleet.sites or ()) == count


async def _begin(*clusters: _ClusterClients) -> None:
    gc.freeze()
    await clusters[0].log.until(0)
    for each in clusters:
        each.begin()
