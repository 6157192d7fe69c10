"""The clients of a drill on separate machines: events, arriving jobs, moves and status reads."""

import asyncio
import gc
from pathlib import Path
from random import Random

from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease_lab.backends.multihost.machine_log import CLIENTS, Closed, MachineLog, Summary
from wattlease_lab.backends.multihost.prepared import TAIL_S, Prepared, zero_of
from wattlease_lab.backends.multihost.status_poller import compare_clocks
from wattlease_lab.driver import live
from wattlease_lab.driver.pipe import ClusterError
from wattlease_lab.driver.readers import Readers
from wattlease_lab.driver.script import SETTLE_S
from wattlease_lab.scenario.genesis import Genesis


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


async def run_clients(
    prepared: Prepared, out: Path, start: float, move_every_s: float | None
) -> None:
    """Raises `ClusterError` if the site is not steady by the start."""
    genesis, cluster_id = (
        Genesis(prepared.plan.scenario),
        prepared.credentials.cluster_key().cluster_id,
    )
    machine_log = MachineLog(zero_of(start), out, CLIENTS, cluster_id, start)
    async with (
        Readers(prepared.site, prepared.profile("read")) as readers,
        AsyncClient(prepared.profile("operator")) as operator,
    ):
        await _warm_up(readers, machine_log, prepared.plan.lead_s)
        readers.recorder, lapses = machine_log, _lapses(readers)
        mover, end_s = _Mover(genesis, operator), genesis.scenario.duration_s + TAIL_S / 2
        async with asyncio.TaskGroup() as group:
            beside = live.Tasks(group.create_task)
            beside.spawn(compare_clocks(prepared.profile("read"), machine_log))
            if move_every_s:
                beside.spawn(mover.play(move_every_s))
            await live.play(live.LiveSite(genesis, machine_log, prepared.profile), until_s=end_s)
            await beside.cancel()
        elections, lapses = max(len(readers.terms) - 1, 0), _lapses(readers) - lapses
    machine_log.write(Summary(machine_log.now_s(), elections, lapses, mover.asked, mover.refused))
    machine_log.write(Closed(machine_log.now_s()))


async def _warm_up(readers: Readers, machine_log: MachineLog, lead_s: float) -> None:
    def check() -> None:
        if machine_log.now_s() > 0:
            why = readers.last_error if readers.status is None else readers.status.servers
            raise ClusterError(f"the site was not steady by the start: {why}")

    await readers.until_steady(lead_s + SETTLE_S, check)
    gc.freeze()
    await machine_log.until(0)


def _lapses(readers: Readers) -> int:
    return readers.status.lapses if readers.status else 0
