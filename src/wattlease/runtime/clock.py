"""The clock that leases are timed on."""

import time

from wattlease.model.timing import LeaseTime


def now() -> LeaseTime:
    """Unlike the monotonic clock, this one runs on while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
