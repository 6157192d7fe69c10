"""Plays a scenario's events, jobs and faults against a running cluster, wherever that runs."""

import asyncio
from collections import Counter
from collections.abc import Coroutine
from math import inf
from random import Random

from wattlease.client.asynchronous import AsyncClient
from wattlease.security.profile import Profile
from wattlease_lab.checks.findings import CheckTerms, Expected
from wattlease_lab.driver.clients import GridPartner, submit_jobs
from wattlease_lab.driver.history import HistoryRecorder
from wattlease_lab.driver.readers import Readers
from wattlease_lab.faults.injector import Faultable, Injector
from wattlease_lab.scenario.genesis import Genesis
from wattlease_lab.scenario.schema import Scenario, ScenarioFault

LAST_ANSWER_S = 10.0
"""How long past its end a run waits for an answer that is still due."""
_POLL_S = 0.05


def terms_of(scenario: Scenario) -> CheckTerms:
    waiting = Counter(fault.on_accept for fault in scenario.faults)
    return CheckTerms(
        scenario.duration_s,
        scenario.servers,
        scenario.site.ramp_mw_per_s,
        tuple(Expected(it.id, it.expect, it.take_offer, waiting[it.id]) for it in scenario.events),
        sum(fault.at_s is not None for fault in scenario.faults),
        unregistered_load=not all(job.registered for job in scenario.jobs),
    )


class Script:
    def __init__(
        self, genesis: Genesis, cluster: Faultable, readers: Readers, recorder: HistoryRecorder
    ) -> None:
        self._scenario, self._arrivals = genesis.scenario, genesis.arrivals
        self._injector = Injector(cluster, readers, recorder)
        self._recorder = recorder
        self._group = asyncio.TaskGroup()
        self._tasks: list[asyncio.Task[None]] = []

    async def play(self, grid: Profile, operator: Profile) -> None:
        """Return at the scenario's end, leaving in force the faults that have not ended."""
        async with (
            AsyncClient(grid, timeout_s=inf) as grid_client,
            AsyncClient(operator, timeout_s=inf) as job_client,
            self._group,
        ):
            partner = GridPartner(grid_client, self._recorder, self._on_accept)
            self._start(grid_client.warm())
            self._start(submit_jobs(job_client, self._recorder, self._arrivals))
            for number, fault in enumerate(self._scenario.faults):
                if fault.at_s is not None:
                    self._start(self._inject(number, fault))
            for event in self._scenario.events:
                self._start(partner.play(event))
            await self._until_end(partner)
            for task in self._tasks:
                task.cancel()

    async def _until_end(self, partner: GridPartner) -> None:
        end_s = self._scenario.duration_s
        await self._recorder.until(end_s + _POLL_S)
        while partner.unanswered and self._recorder.now_s() < end_s + LAST_ANSWER_S:
            await asyncio.sleep(_POLL_S)

    def _start(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.append(self._group.create_task(work))

    def _on_accept(self, event_id: str) -> None:
        for number, fault in enumerate(self._scenario.faults):
            if fault.on_accept == event_id:
                self._start(self._inject(number, fault))

    async def _inject(self, number: int, fault: ScenarioFault) -> None:
        await self._recorder.until(fault.at_s or 0.0)
        await self._injector.inject(fault, Random(f"{self._scenario.seed} fault {number}"))
