"""A plain epoll loop on lease time, for agents and guards, where asyncio would cost megabytes."""

import heapq
import itertools
import os
import select
import signal
import time
from collections.abc import Callable

from wattlease.runtime import clock
from wattlease.runtime.logs import Log

LONGEST_WAIT_S = 1.0
"""Kernel waits stand still while the machine is suspended, and lease time does not."""
TIMERS_A_TURN = 256
"""After this many, the sockets get their turn."""

Callback = Callable[[], None]


def reload_safely(log: Log, reload: Callback | None) -> None:
    """Answer SIGHUP. A bad file is reported, and the daemon goes on with what it had."""
    if reload is None:
        return
    try:
        reload()
    except (OSError, ValueError) as error:
        log("reload_failed", why=str(error))
    else:
        log("reloaded")


class Loop:
    """With `grain_s`, work gathers for that long between turns.

    That is for a process with many agents or guards, where waking costs more than the work.
    """

    def __init__(self, grain_s: float = 0.0) -> None:
        self._grain_s = grain_s
        self._epoll = select.epoll()
        self._readers: dict[int, Callback] = {}
        self._timers: list[tuple[float, int, Callback]] = []
        self._order = itertools.count()
        self._stopping = self._behind = False

    def watch(self, fd: int, callback: Callback) -> None:
        self._epoll.register(fd, select.EPOLLIN)
        self._readers[fd] = callback

    def unwatch(self, fd: int) -> None:
        if self._readers.pop(fd, None) is not None:
            self._epoll.unregister(fd)

    def call_at(self, when: float, callback: Callback) -> None:
        heapq.heappush(self._timers, (when, next(self._order), callback))

    def call_later(self, delay_s: float, callback: Callback) -> None:
        self.call_at(clock.now() + delay_s, callback)

    def stop(self) -> None:
        self._stopping = True

    def run(self, on_hangup: Callback | None = None) -> None:
        """Turn until `stop`, SIGTERM or SIGINT. Only the main thread may call this."""
        # A signal only writes its number to a pipe, so nothing runs in the middle of a callback.
        reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        earlier_writer = signal.set_wakeup_fd(writer)
        numbers = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
        earlier = {number: signal.signal(number, lambda *_: None) for number in numbers}
        self.watch(reader, lambda: self._on_signals(os.read(reader, 64), on_hangup))
        try:
            while not self._stopping:
                next_turn_at = clock.now() + self._grain_s
                self.turn()
                if (rest_s := next_turn_at - clock.now()) > 0 and not self._behind:
                    time.sleep(rest_s)
        finally:
            self._stopping = False
            self.unwatch(reader)
            signal.set_wakeup_fd(earlier_writer)
            for number, handler in earlier.items():
                signal.signal(number, handler)
            os.close(reader)
            os.close(writer)

    def turn(self, longest_s: float = LONGEST_WAIT_S) -> None:
        """Wait once, then run the readers that are ready and the timers that are due."""
        timers = self._timers
        wait_s = min(max(timers[0][0] - clock.now(), 0.0), longest_s) if timers else longest_s
        for fd, _ in self._epoll.poll(wait_s):
            if reader := self._readers.get(fd):
                reader()
        now = clock.now()
        for _ in range(TIMERS_A_TURN):
            if not timers or timers[0][0] > now:
                break
            heapq.heappop(timers)[2]()
        self._behind = bool(timers) and timers[0][0] <= now

    def _on_signals(self, numbers: bytes, on_hangup: Callback | None) -> None:
        if signal.SIGTERM in numbers or signal.SIGINT in numbers:
            self.stop()
        elif signal.SIGHUP in numbers and on_hangup is not None:
            on_hangup()


class Alarm:
    """One movable timer. The heap cannot remove entries, so outdated ones fire and do nothing."""

    __slots__ = ("_callback", "_due_at", "_loop")

    def __init__(self, loop: Loop, callback: Callback) -> None:
        self._loop, self._callback = loop, callback
        self._due_at: float | None = None

    def ring_by(self, when: float) -> None:
        """Ring at `when`, unless set to ring sooner."""
        if self._due_at is None or when < self._due_at:
            self._due_at = when
            self._loop.call_at(when, lambda: self._ring(when))

    def cancel(self) -> None:
        self._due_at = None

    def _ring(self, when: float) -> None:
        if when == self._due_at:
            self._due_at = None
            self._callback()
