"""Reaches power switches for a controller, a few at a time and never for long."""

import asyncio
from collections.abc import Callable, Coroutine

from wattlease.model.ports import DeviceError, Switches
from wattlease.runtime.logs import Log

MAX_AT_ONCE = 32
TIMEOUT_S = 10.0


class Switchboard:
    """Every read is answered, later, through `answer`: with None if the switch is out of reach."""

    def __init__(
        self, switches: Switches | None, answer: Callable[[str, bool | None], None], log: Log
    ) -> None:
        self._switches, self._answer, self._log = switches, answer, log
        self._turns = asyncio.Semaphore(MAX_AT_ONCE)
        self._tasks: dict[tuple[str, str], asyncio.Task[None]] = {}

    def read(self, server: str) -> None:
        # An answer must come from after the question, or "off" could predate a boot.
        if earlier := self._tasks.pop(("read", server), None):
            earlier.cancel()
        self._start(("read", server), self._read(server))

    def turn_on(self, server: str) -> None:
        if ("turn on", server) not in self._tasks:
            self._start(("turn on", server), self._turn_on(server))

    def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    def _start(self, key: tuple[str, str], work: Coroutine[None, None, None]) -> None:
        def finish(task: asyncio.Task[None]) -> None:
            if self._tasks.get(key) is task:
                del self._tasks[key]
            if not task.cancelled():
                task.result()

        self._tasks[key] = asyncio.create_task(work)
        self._tasks[key].add_done_callback(finish)

    async def _read(self, server: str) -> None:
        on = None
        if self._switches is not None:
            try:
                async with self._turns, asyncio.timeout(TIMEOUT_S):
                    on = await self._switches.is_on(server)
            except (DeviceError, TimeoutError) as error:
                self._log.rarely("switch_unreadable", server=server, why=repr(error))
        self._answer(server, on)

    async def _turn_on(self, server: str) -> None:
        if self._switches is None:
            return
        try:
            # The wait for a turn counts too: a boot that comes late is outside the ramp budget.
            async with asyncio.timeout(TIMEOUT_S), self._turns:
                await self._switches.turn_on(server)
        except (DeviceError, TimeoutError) as error:
            self._log.rarely("switch_failed", server=server, why=repr(error))
