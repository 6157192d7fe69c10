"""The clients of a drill on separate machines: events, arriving jobs, moves and status reads."""

import asyncio
import gc
from contextlib import AsyncExitStack
from pathlib import Path
from random import Random

from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease_lab.backends.local.run import beside
from wattlease_lab.backends.multihost.fleet_prepared import FLEET_FOLDER, PreparedFleet
from wattlease_lab.backends.multihost.machine_log import CLIENTS, Closed, MachineLog, Summary
from wattlease_lab.backends.multihost.prepared import TAIL_S, Prepared, zero_of
from wattlease_lab.backends.multihost.status_poller import compare_clocks
from wattlease_lab.driver import live
from wattlease_lab.driver.joining import join_sites
from wattlease_lab.driver.pipe import ClusterError
from wattlease_lab.driver.readers import READS_PER_S, SITE_READS_PER_S, Readers
from wattlease_lab.driver.script import SETTLE_S, lead_s
from wattlease_lab.scenario.fleets import site_name
from wattlease_lab.scenario.genesis import Genesis

CLOCK_TURN_S = 0.2
"""Between one site's comparison of clocks and the next, which would delay each other's reads."""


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
        self.log = MachineLog(zero_of(start), out, CLIENTS, cluster_id, start)
        self._readers = Readers(prepared.site, prepared.profile("read"), reads_per_s)
        self._operator = AsyncClient(prepared.profile("operator"))
        self._mover: _Mover | None = None
        self._lapses_before = 0

    async def open(self, stack: AsyncExitStack) -> None:
        await stack.enter_async_context(self._readers)
        await stack.enter_async_context(self._operator)

    async def until_steady(self, for_s: float) -> None:
        readers = self._readers

        def check() -> None:
            if self.log.now_s() > 0:
                why = readers.last_error if readers.status is None else readers.status.doing
                raise ClusterError(f"{self._prepared.site.name} was not steady by the start: {why}")

        await readers.until_steady(for_s, check)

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
    async with AsyncExitStack() as stack:
        await site.open(stack)
        await site.until_steady(prepared.plan.lead_s + SETTLE_S)
        await _begin(site)
        async with beside(site.compare_clocks(), site.move_jobs(genesis, move_every_s)):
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
    async with AsyncExitStack() as stack:
        for site in sites:
            await site.open(stack)
        for site in sites:
            await site.until_steady(0)
        await join_sites(prepared.profile("operator"), [x.profile("operator") for x in stages])
        await fleet.open(stack)
        await fleet.until_steady(lead_s(scenario) + SETTLE_S)
        await _begin(fleet, *sites)
        clocks = (x.compare_clocks(n * CLOCK_TURN_S) for n, x in enumerate((fleet, *sites)))
        moves = (x.move_jobs(stages[n].genesis, move_every_s) for n, x in enumerate(sites))
        async with beside(*clocks, *moves):
            whole = live.LiveFleet(scenario, stages, fleet.log, prepared.profile)
            await live.play(whole, until_s=scenario.duration_s + TAIL_S / 2)
    for clients in (fleet, *sites):
        clients.finish()


async def _begin(*clusters: _ClusterClients) -> None:
    gc.freeze()
    await clusters[0].log.until(0)
    for each in clusters:
        each.begin()
