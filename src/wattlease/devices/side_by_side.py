"""Runs one step for each chip, so that no chip's failure or delay holds up another."""

import threading
import time
from collections.abc import Callable, Iterable

from wattlease.model.ports import DeviceError


def side_by_side(
    steps: Iterable[Callable[[], None]], wait_s: float | None = None
) -> list[DeviceError]:
    """Gives the failures, in the steps' order. A step that outlasts `wait_s` is left running.

    One write of a limit has taken 33 ms, which is over a quarter of a second for eight in turn.
    """
    began_at = time.monotonic()
    outcomes: dict[int, DeviceError | None] = {}

    def run(index: int, step: Callable[[], None]) -> None:
        try:
            step()
            outcomes[index] = None
        except Exception as error:
            outcomes[index] = error if isinstance(error, DeviceError) else DeviceError(repr(error))

    threads = []
    for index, step in enumerate(steps):
        outcomes[index] = DeviceError("a chip does not answer")
        thread = threading.Thread(target=run, args=(index, step), name="chip", daemon=True)
        try:
            thread.start()
            threads.append(thread)
        except RuntimeError:  # A job can use up the server's threads.
            run(index, step)
    for thread in threads:
        thread.join(None if wait_s is None else began_at + wait_s - time.monotonic())
    return [failure for failure in outcomes.values() if failure]
