"""The driver in real time, against a cluster of real processes."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack
from math import inf
from random import Random
from typing import NamedTuple

from wattlease.client.asynchronous import AsyncClient
from wattlease.security.profile import Profile
from wattlease.system import clock
from wattlease_lab.driver import script
from wattlease_lab.driver.backend import HistoryWriter, Work
from wattlease_lab.driver.clients import ClientContext
from wattlease_lab.driver.injector import FleetInjector, Injector
from wattlease_lab.scenario.fleets import FleetScenario
from wattlease_lab.scenario.genesis import Genesis

_POLL_S = 0.05


class Tasks:
    """The `Scheduler` on asyncio. Give it a task group's `create_task` for failures to spread."""

    def __init__(self, create: Callable[[Work], asyncio.Task[None]] = asyncio.create_task) -> None:
        self._create = create
        self._running: set[asyncio.Task[None]] = set()

    def now(self) -> float:
        return clock.now()

    async def sleep(self, seconds: float) -> None:
        """Never short, though the loop's timers may be."""
        until = clock.now() + seconds
        await asyncio.sleep(seconds)
        while (left_s := until - clock.now()) > 0:
            await asyncio.sleep(left_s)

    def spawn(self, work: Work) -> None:
        self._running.add(task := self._create(work))
        task.add_done_callback(self._running.discard)

    async def cancel(self) -> None:
        for task in self._running:
            task.cancel()
        await asyncio.gather(*self._running, return_exceptions=True)


def fault_rng(seed: int, number: int) -> Random:
    """A stream for each fault, so that its victims do not depend on what ran first."""
    return Random(f"{seed} fault {number}")


class LiveSite(NamedTuple):
    """A site's running cluster, as its clients and its fault injector reach it."""

    genesis: Genesis
    history: HistoryWriter
    profile: Callable[[str], Profile]
    """Given a token's name."""
    injector: Callable[[Tasks], Injector | None] = lambda _: None


class LiveFleet(NamedTuple):
    scenario: FleetScenario
    sites: Sequence[LiveSite]
    history: HistoryWriter
    profile: Callable[[str], Profile]
    injector: Callable[[Tasks], FleetInjector | None] = lambda _: None


async def play(live: LiveSite | LiveFleet, *, until_s: float, last_answer_s: float = 0.0) -> None:
    """Leaves in force the faults that have not ended by `until_s`.

    It waits up to `last_answer_s` longer for an answer that is still due.
    """
    async with AsyncExitStack() as clients, asyncio.TaskGroup() as group:
        tasks, history = Tasks(group.create_task), live.history
        if isinstance(live, LiveSite):
            events = script.start(_stage(live, clients, tasks))
        else:
            stages = [_stage(site, clients, tasks) for site in live.sites]
            grid = _caller(live, "grid", clients, tasks)
            events = script.start_fleet(live.scenario, grid, live.injector(tasks), stages)
        await history.until(until_s)
        while any(each.unanswered for each in events) and history.now_s() < until_s + last_answer_s:
            await asyncio.sleep(_POLL_S)
        await tasks.cancel()


def _stage(site: LiveSite, clients: AsyncExitStack, tasks: Tasks) -> script.SiteStage:
    grid, user = (_caller(site, token, clients, tasks) for token in ("grid", "operator"))
    return script.SiteStage(site.genesis, grid, user, site.injector(tasks))


def _caller(
    live: LiveSite | LiveFleet, token: str, clients: AsyncExitStack, tasks: Tasks
) -> ClientContext:
    client = AsyncClient(live.profile(token), timeout_s=inf)
    clients.push_async_callback(client.close)
    if token == "grid":
        tasks.spawn(client.warm())
    return ClientContext(tasks, live.history, client)
