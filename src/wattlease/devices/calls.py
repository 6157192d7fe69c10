"""Keeps a driver's fault, of whatever kind, to the part that has it."""

import time
from collections.abc import Callable
from typing import TypeVar

from wattlease.model.ports import DeviceError

HUNG_S = 2.0
"""A chip answers within tens of milliseconds. A call that takes this long is given up on."""

Answer = TypeVar("Answer")


class DriverCalls:
    """A call that hangs keeps its thread, and its part fails at once in every other thread."""

    def __init__(self) -> None:
        self._began_at: dict[str, float] = {}
        self.failed = False
        """Set by any failure, and cleared by the caller."""

    @property
    def hung(self) -> int:
        now = time.monotonic()
        return sum(now - at > HUNG_S for at in list(self._began_at.values()))

    @property
    def under_way(self) -> bool:
        return bool(self._began_at)

    def call(self, part: str, action: Callable[..., Answer], *arguments: object) -> Answer:
        began_at = time.monotonic()
        if self._began_at.setdefault(part, began_at) is not began_at:
            raise DeviceError(f"{part} does not answer")
        try:
            answer = action(*arguments)
        except Exception as error:
            self.failed = True
            if isinstance(error, DeviceError):
                raise
            raise DeviceError(f"{part}: {error!r}") from error
        finally:
            del self._began_at[part]
        # Another thread has taken over by now, so this one must not act on what it knows.
        if (took_s := time.monotonic() - began_at) > HUNG_S:
            raise DeviceError(f"{part} took {took_s:.0f} s to answer")
        return answer
