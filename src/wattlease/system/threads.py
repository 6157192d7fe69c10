"""The way back to an asyncio loop, for threads that the daemon does not wait for as it stops."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Executor
from contextlib import closing
from typing import TypeVar

Result = TypeVar("Result")


class LoopInbox:
    """Takes calls from any thread, and makes them on the loop, in order. Create it on the loop.

    It closes by itself before the loop does, however the daemon ends, and then drops every call.
    `call_soon_threadsafe` would raise there, and its traceback would bury the daemon's last line.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._lock, self._open = threading.Lock(), True
        # A loop's runner cancels every task, and waits for them, before it closes the loop.
        self._life = self._loop.create_task(asyncio.Event().wait())
        self._life.add_done_callback(lambda _: self.close())

    def post(self, call: Callable[..., object], *arguments: object) -> None:
        with self._lock:
            if self._open:
                self._loop.call_soon_threadsafe(lambda: self._open and call(*arguments))

    def close(self) -> None:
        """The calls that still wait are dropped too."""
        with self._lock:
            self._open = False
        self._life.cancel()


async def in_pool(pool: Executor, work: Callable[[], Result]) -> Result:
    """Like `run_in_executor`, for work that may go on after the loop has closed."""
    done, future = asyncio.Event(), pool.submit(work)
    with closing(LoopInbox()) as inbox:
        future.add_done_callback(lambda _: inbox.post(done.set))
        try:
            await done.wait()
        finally:
            future.cancel()
    if future.cancelled():  # The pool was shut down before it began.
        raise asyncio.CancelledError
    return future.result()
