"""The clock that leases are timed on."""

import time
from collections.abc import Callable

from wattlease.model.timing import LeaseTime

Later = Callable[[float, Callable[[], None]], object]
"""Runs a callback after a delay in seconds."""


def now() -> LeaseTime:
    """Unlike the monotonic clock, this one runs on while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
