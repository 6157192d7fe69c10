"""What every asyncio daemon needs: signals, a timer for its core, and stopping on any error."""

import asyncio
import signal
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Protocol

import uvloop

from wattlease.system import clock
from wattlease.system.logs import Log
from wattlease.system.loop import LONGEST_WAIT_S, reload_safely

TIMER_STEP_S = 0.001
"""uvloop's timers count whole milliseconds, and may fire up to one early."""


class Core(Protocol):
    @property
    def wake_at(self) -> float: ...

    def tick(self, now: float, /) -> None: ...


def stop_daemon(error: Exception) -> None:
    """Have `run_service` stop and raise this, from where asyncio would only log it."""
    asyncio.get_running_loop().call_exception_handler({"message": "failed", "exception": error})


class Ticker:
    """Ticks a core when it asks. Call `rearm` after every other call into the core."""

    def __init__(self, core: Core, failed: Callable[[Exception], None] = stop_daemon) -> None:
        self._core, self._failed = core, failed
        self._loop = asyncio.get_running_loop()
        self._handle: asyncio.Handle | None = None
        self._due_at = float("inf")
        self.rearm()

    def rearm(self) -> None:
        wake_at = self._core.wake_at
        if self._handle is not None:
            if wake_at >= self._due_at:
                return
            self._handle.cancel()
        now = clock.now()
        self._due_at = min(wake_at, now + LONGEST_WAIT_S)
        if wake_at <= now:
            # The loop polls its sockets before it runs this, so reading is never starved.
            self._handle = self._loop.call_soon(self._fire)
        else:
            self._handle = self._loop.call_later(self._due_at - now + TIMER_STEP_S, self._fire)

    def close(self) -> None:
        self._due_at = float("-inf")
        if self._handle is not None:
            self._handle.cancel()

    def _fire(self) -> None:
        now = clock.now()
        try:
            if now >= self._core.wake_at:
                self._core.tick(now)
        except Exception as error:
            self.close()
            self._failed(error)
        else:
            self._handle = None
            self.rearm()


def start_task(work: Coroutine[None, None, None]) -> asyncio.Task[None]:
    """A task whose failure stops the daemon. The caller must keep a reference to it."""
    task = asyncio.create_task(work)
    task.add_done_callback(lambda done: done.cancelled() or done.result())
    return task


def _is_of_one_connection(context: dict[str, Any]) -> bool:
    """Any peer can break a connection, so that is no broken invariant.

    When a try is cancelled during its TLS handshake, uvloop leaves the handshake's future behind.
    The error that a peer then causes is reported with only that future, and no transport.
    """
    left_behind = "future" in context and not isinstance(context["future"], asyncio.Task)
    if left_behind and isinstance(context["exception"], OSError):
        return True
    return "protocol" in context or "transport" in context


def run_service(
    log: Log,
    main: Callable[[asyncio.Event], Awaitable[None]],
    reload: Callable[[], None] | None = None,
) -> None:
    """Run `main` until it returns. SIGTERM and SIGINT set its event, and SIGHUP calls `reload`.

    An error in any callback also sets the event, and is raised here: a daemon whose invariant
    broke must start again from its disk and its peers, not carry on.
    """
    failures: list[BaseException] = []

    async def supervise() -> None:
        loop, stop = asyncio.get_running_loop(), asyncio.Event()

        def on_error(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
            error = context.get("exception")
            if error is None or _is_of_one_connection(context):
                log.rarely("connection_error", what=context["message"], why=repr(error))
            else:
                failures.append(error)
                stop.set()

        loop.set_exception_handler(on_error)
        for number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(number, stop.set)
        loop.add_signal_handler(signal.SIGHUP, reload_safely, log, reload)
        await main(stop)
        if failures:
            raise failures[0]

    try:
        uvloop.run(supervise())
    except Exception as error:
        log("failed", why=repr(error))
        raise
    log("stopped")
