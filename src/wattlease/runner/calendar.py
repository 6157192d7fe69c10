"""The calendar that slices are timed by: the system's while it can be trusted.

Otherwise it runs on from the last trusted time by the boot clock. The kernel marks its clock as
unsynchronised whenever the time is set, so a wrong `date -s` takes no rank out of step.
"""

import ctypes
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from wattlease.job.mailbox import replace_file
from wattlease.model.timing import Ratings
from wattlease.runner import procfs
from wattlease.system import clock

CLOCK_ERROR_S = Ratings().clock_error_s
MOST_MAXERROR_S = 2.0
"""The kernel adds 0.5 ms a second until the next update, so this is about an hour without one."""
SAME_OFFSET_S = 0.001
"""Slewing moves both clocks alike, so only a step changes their offset by more than this."""
STA_NANO = 0x2000

_LIBC = ctypes.CDLL(None)


class _Timex(ctypes.Structure):
    _fields_ = (
        ("modes", ctypes.c_uint),
        *((name, ctypes.c_long) for name in ("offset", "freq", "maxerror", "esterror")),
        ("status", ctypes.c_int),
        ("rest", ctypes.c_long * 32),
    )


def kernel_doubts(rated_s: float = CLOCK_ERROR_S) -> bool:
    """By what the time daemon has told the kernel. Not by STA_UNSYNC: chrony can leave it set."""
    state = _Timex()
    if _LIBC.adjtimex(ctypes.byref(state)) < 0:
        return True
    unslewed_s = abs(state.offset) / (1e9 if state.status & STA_NANO else 1e6)
    error_s: float = state.esterror / 1e6 + unslewed_s
    return error_s > max(rated_s, SAME_OFFSET_S) or state.maxerror / 1e6 > MOST_MAXERROR_S


def system_offset_s() -> float:
    while True:
        before, calendar_s, after = clock.now(), time.time(), clock.now()
        if after - before < SAME_OFFSET_S / 2:
            return calendar_s - before


class TrustedCalendar:
    """Every process on a server that opens the same file has the same one."""

    def __init__(
        self,
        path: Path,
        trusted: bool = False,
        rated_s: float = CLOCK_ERROR_S,
        doubts: Callable[[float], bool] = kernel_doubts,
        offset_s: Callable[[], float] = system_offset_s,
    ) -> None:
        self.path, self.trusted, self.rated_s = path, trusted, rated_s
        self._doubts, self._system_offset_s = doubts, offset_s
        self._boot = procfs.boot_id()
        self._offset_s: float | None = None

    def in_doubt(self) -> bool:
        return not self.trusted and self._doubts(self.rated_s)

    def offset_s(self) -> float:
        """What to add to the boot clock."""
        system_s = self._system_offset_s()  # First, so that a step before this shows as doubt.
        if self.in_doubt():
            self._recall()
            if self._offset_s is not None:
                return self._offset_s
        elif self._offset_s is None:
            self._recall()  # To spare a write, which can wait for the disk.
        if self._offset_s is None or abs(system_s - self._offset_s) > SAME_OFFSET_S:
            self._offset_s = system_s
            with suppress(OSError):  # On a full disk each process goes by its own memory.
                replace_file(self.path, msgspec.json.encode((self._boot, system_s)))
        return self._offset_s

    def _recall(self) -> None:
        with suppress(OSError, ValueError):
            boot, kept_s = msgspec.json.decode(self.path.read_bytes(), type=tuple[str, float])
            if boot == self._boot:
                self._offset_s = kept_s
