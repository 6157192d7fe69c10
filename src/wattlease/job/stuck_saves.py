"""Ends a gang whose ranks wait for one whose `save` has raised.

If a `save` raises before a collective of the program's own, the other ranks wait in that
collective, from which no library can call them back. They look just like ranks that are still
writing, and ending those would cost the work since the last checkpoint. So the rank that raised
waits for far longer than the gang's saves have taken, and only then fails the gang.
"""

import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from wattlease.job.mailbox import say

STUCK_S = 600.0
"""As long as the leader ever waits for a save."""
LEAST_STUCK_S = 30.0
SAVES_WAITED = 10
"""A throttle can make a save four times as slow, and a cap twice."""
STUCK_VARIABLE = "WATTLEASE_STUCK_SAVE_S"
STUCK_SAVE = 124
"""The exit code, which is that of `timeout`."""
LOOK_S = 0.1
"""Time is counted in looks, so a freeze counts as one look. A throttled look counts for less."""
LOOKS_BEFORE_TELLING = 20


def patience_s(longest_save_s: float | None) -> float:
    """With None, the gang has yet to finish a save, and nothing shows how long one takes."""
    if longest_save_s is None:
        return STUCK_S
    return min(max(SAVES_WAITED * longest_save_s, LEAST_STUCK_S), STUCK_S)


@contextmanager
def ending_if_stuck(
    cause: str, tell_agent: Callable[[], None], stuck_s: float, share: Callable[[], float]
) -> Iterator[None]:
    """Around the wait for the other ranks. With no `cause`, this rank's save has not raised."""
    returned = threading.Event()

    def watch() -> None:
        looks, waited_s = 0, 0.0
        while not returned.wait(LOOK_S):
            looks, waited_s = looks + 1, waited_s + LOOK_S * share()
            if looks == LOOKS_BEFORE_TELLING:
                tell_agent()
            if waited_s > stuck_s:
                say(f"the other ranks are still in `save`, {stuck_s:g} s after it raised {cause}")
                os._exit(STUCK_SAVE)

    watcher = threading.Thread(target=watch, daemon=True)
    if cause:
        with suppress(RuntimeError):  # With no thread to spare, the wait goes unwatched.
            watcher.start()
    try:
        yield
    finally:
        returned.set()
        if watcher.is_alive():
            watcher.join()
