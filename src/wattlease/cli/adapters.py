"""What the adapters' commands share."""

import os
import signal
import socket
import threading
import time
from collections.abc import Callable, Coroutine
from importlib.util import find_spec
from typing import TYPE_CHECKING

from wattlease.cli.terminal import Exit, fail

if TYPE_CHECKING:
    from wattlease.client.asynchronous import AsyncClient
    from wattlease.system.logs import Log

NOT_OURS = "`servers` leaves these nodes out, so what runs there is capped, and is lent no time"


def require_extra(extra: str, *modules: str) -> None:
    for module in modules:
        if find_spec(module) is None:
            fail(f"this needs {module}: pip install 'wattlease[{extra}]'", Exit.FAILED)


def run_until_stopped(
    work: Callable[[], Coroutine[None, None, None]], client: "AsyncClient", log: "Log"
) -> None:
    """Runs an asyncio adapter until a signal comes, and then closes its client."""
    import asyncio

    from wattlease.system.service import run_service, start_task

    async def main(stop: asyncio.Event) -> None:
        async with client:
            task = start_task(work())
            await stop.wait()
            task.cancel()
            await asyncio.wait([task])

    log.capture_logging()
    run_service(log, main)


def adapter_name() -> str:
    return f"{socket.gethostname()}:{os.getpid()}"


def stop_on_signals() -> threading.Event:
    stop = threading.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: stop.set())
    return stop


def repeat(step: Callable[[float], None], every_s: float, stop: threading.Event) -> None:
    """`step` is given the Unix time."""
    while not stop.is_set():
        next_at = time.monotonic() + every_s
        step(time.time())
        stop.wait(next_at - time.monotonic())
