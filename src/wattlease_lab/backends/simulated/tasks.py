"""The driver's `Scheduler` and `History` in virtual time.

A coroutine is stepped straight from the world's queue, with no event loop. It starts when it is
spawned and resumes the moment its result is there, so its order is as fixed as the queue's.
"""

from collections.abc import Callable, Generator
from contextlib import suppress
from datetime import datetime
from functools import partial
from typing import Any, Generic, TypeVar

from wattlease_lab.backends.simulated.replicas import SimReplicas
from wattlease_lab.driver.backend import Work
from wattlease_lab.record import Line, StatusRead

Value = TypeVar("Value")


class Called(Generic[Value]):
    """Awaits a callback. `begin` is given it, and must not call it at once or twice."""

    def __init__(self, begin: Callable[[Callable[[Value], None]], object]) -> None:
        self._begin = begin

    def __await__(self) -> Generator[Any, Value, Value]:
        return (yield self._begin)


def _step(work: Any, result: object = None) -> None:
    with suppress(StopIteration):
        work.send(result)(partial(_step, work))


class SimTime:
    def __init__(self, cluster: SimReplicas[Any]) -> None:
        self._cluster, self._world = cluster, cluster.world

    @property
    def zero(self) -> float:
        return self._world.zero

    def now(self) -> float:
        return self._world.now

    def now_s(self) -> float:
        return self._world.t_s

    def calendar(self, t_s: float) -> datetime:
        return self._world.calendar(t_s - self._world.t_s)

    def time_of(self, moment: datetime) -> float:
        return self._world.t_s + (moment - self._world.calendar()).total_seconds()

    def spawn(self, work: Work) -> None:
        _step(work)

    async def sleep(self, seconds: float) -> None:
        await Called[None](lambda resume: self._world.after(seconds, resume, None))

    async def until(self, t_s: float) -> None:
        await Called[None](lambda resume: self._world.at(t_s, resume, None))

    def write(self, line: Line) -> None:
        if isinstance(line, StatusRead):
            self._cluster.history.append(line)  # They would swamp a trace.
        else:
            self._cluster.record(line)
