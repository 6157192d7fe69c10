"""Reaches power switches for a controller, a few at a time and never for long."""

import asyncio
from collections.abc import Callable, Coroutine

from wattlease.model.ports import Switches
from wattlease.system.logs import Log
from wattlease.system.service import start_task

MAX_AT_ONCE = 32
"""Of each kind: power-ons, reads, and reads of switches that last failed."""
TIMEOUT_S = 10.0


class SwitchPool:
    """Every read is answered, later, through `answer`: with None if the switch is out of reach.

    No driver's fault, of whatever kind, may stop a controller.
    """

    def __init__(
        self, switches: Switches | None, answer: Callable[[str, bool | None], None], log: Log
    ) -> None:
        self._switches, self._answer, self._log = switches, answer, log
        self._power_ons, self._reads, self._retries = (
            asyncio.Semaphore(MAX_AT_ONCE) for _ in range(3)
        )
        self._failing: set[str] = set()
        self._tasks: set[asyncio.Task[None]] = set()

    def read(self, server: str) -> None:
        self._start(self._read(server))

    def turn_on(self, server: str) -> None:
        self._start(self._turn_on(server))

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _start(self, work: Coroutine[None, None, None]) -> None:
        task = start_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _read(self, server: str) -> None:
        on = None
        if self._switches is not None:
            turns = self._retries if server in self._failing else self._reads
            try:
                async with turns, asyncio.timeout(TIMEOUT_S):
                    on = await self._switches.is_on(server)
                self._failing.discard(server)
            except Exception as error:
                self._failing.add(server)
                self._log.rarely("switch_unreadable", server=server, why=repr(error))
        self._answer(server, on)

    async def _turn_on(self, server: str) -> None:
        if self._switches is None:
            return
        try:
            # The wait for a turn counts too: a boot that comes late is outside the ramp budget.
            async with asyncio.timeout(TIMEOUT_S), self._power_ons:
                await self._switches.turn_on(server)
        except Exception as error:
            self._log.rarely("switch_failed", server=server, why=repr(error))
