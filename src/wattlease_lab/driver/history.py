"""A drill's own clock, and the lines that its clients and its fault injector write."""

import asyncio
from datetime import UTC, datetime, timedelta

from wattlease.system import clock
from wattlease_lab.record import Line


class HistoryRecorder:
    def __init__(self, zero: float) -> None:
        self.zero = zero
        self._calendar_zero = datetime.now(UTC) - timedelta(seconds=self.now_s())
        self.lines: list[Line] = []

    def now_s(self) -> float:
        return clock.now() - self.zero

    def calendar(self, t_s: float) -> datetime:
        return self._calendar_zero + timedelta(seconds=t_s)

    def time_of(self, moment: datetime) -> float:
        return (moment - self._calendar_zero).total_seconds()

    async def until(self, t_s: float) -> None:
        while (left_s := t_s - self.now_s()) > 0:
            await asyncio.sleep(left_s)

    def write(self, line: Line) -> None:
        self.lines.append(line)
