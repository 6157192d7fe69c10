"""The driver in real time, against a cluster of real processes."""

import asyncio
from collections.abc import Callable
from math import inf
from random import Random

from wattlease.client.asynchronous import AsyncClient
from wattlease.security.profile import Profile
from wattlease.system import clock
from wattlease_lab.driver import script
from wattlease_lab.driver.backend import HistoryWriter, Work
from wattlease_lab.driver.clients import ClientContext
from wattlease_lab.driver.injector import Injector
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


async def play(
    genesis: Genesis,
    history: HistoryWriter,
    profile: Callable[[str], Profile],
    injector: Callable[[Tasks], Injector | None],
    *,
    until_s: float,
    last_answer_s: float = 0.0,
) -> None:
    """Leaves in force the faults that have not ended by `until_s`.

    It waits up to `last_answer_s` longer for an answer that is still due.
    """
    async with (
        AsyncClient(profile("grid"), timeout_s=inf) as grid,
        AsyncClient(profile("operator"), timeout_s=inf) as user,
        asyncio.TaskGroup() as group,
    ):
        tasks = Tasks(group.create_task)
        tasks.spawn(grid.warm())
        callers = ClientContext(tasks, history, grid), ClientContext(tasks, history, user)
        events = script.start(genesis, *callers, injector(tasks))
        await history.until(until_s)
        while any(each.unanswered for each in events) and history.now_s() < until_s + last_answer_s:
            await asyncio.sleep(_POLL_S)
        await tasks.cancel()
