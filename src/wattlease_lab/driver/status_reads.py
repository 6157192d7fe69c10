"""Status reads, from each controller in turn. None waits for another."""

from collections.abc import Awaitable, Callable, Sequence
from itertools import count

from wattlease.model.views import Status
from wattlease_lab.driver.backend import HistoryWriter, Scheduler
from wattlease_lab.record import StatusRead

_CATCH_UP_S = 1.0
"""Reads that a stall has made later than this are not made up for."""


class StatusReads:
    """`ask` tries one controller once. `history` gives None before time 0."""

    def __init__(
        self,
        scheduler: Scheduler,
        ask: Callable[[str], Awaitable[Status | None]],
        history: Callable[[], HistoryWriter | None],
    ) -> None:
        self._scheduler, self._ask, self._history = scheduler, ask, history

    async def keep_reading(self, controllers: Sequence[str], every_s: float) -> None:
        scheduler, due = self._scheduler, self._scheduler.now()
        for turn in count(1):
            scheduler.spawn(self.read(controllers[turn % len(controllers)]))
            due = max(due, scheduler.now() - _CATCH_UP_S)
            await scheduler.sleep(every_s - (scheduler.now() - due))
            due += every_s

    async def read(self, controller: str) -> None:
        sent_at = self._scheduler.now()
        status = await self._ask(controller)
        if status and (history := self._history()):
            sent_s = sent_at - history.zero
            history.write(StatusRead(history.now_s(), sent_s, status.accepted_ids, controller))
