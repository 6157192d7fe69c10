"""Holds a server's GPUs to a share of their draw, by locking their clocks. Every call may block.

A chip's switching power goes with its clock and the square of its voltage, and the voltage never
rises as the clock falls. So a share of the clock draws at most that share of the switching power.
That is the clock in use: a GPU at its power limit runs far below its highest one.
"""

import os
from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Protocol

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from wattlease.devices.calls import HUNG_S, DriverCalls
from wattlease.devices.control import PROBE_SHARE, TimeSource
from wattlease.devices.side_by_side import side_by_side
from wattlease.model.ports import DeviceError

READ_WAIT_S = 0.05
"""A lock waits no longer than this to hear which clocks are in use."""
MEMORY_S = 5.0
"""A GPU speeds up in the lulls of a job, so the clock in use is the lowest of this long."""
SETTLE_S = 1.0
"""For this long after a lock has changed, a reading may still show the old one."""
HELD_SHARE = 0.9
"""A busy GPU that runs under this share of its lock is held by its power limit instead."""


class ClockSetting(Struct, frozen=True):
    """A GPU's clock as its owner left it."""

    lowest_mhz: int
    highest_mhz: int
    mode: str
    """In the vendor's terms."""


class ClockedGpu(Protocol):
    @property
    def name(self) -> str: ...

    def busy_mhz(self) -> int | None:
        """The clock in use, or None if it has no work."""

    def clock_setting(self) -> ClockSetting: ...

    def lockable_mhz(self, found: ClockSetting) -> Sequence[int]:
        """In rising order."""

    def lock(self, mhz: int) -> None:
        """It may run slower than this, but no faster."""

    def unlock(self, found: ClockSetting) -> None: ...

    def power_floor_w(self) -> float:
        """What it is set to burn at any clock, to smooth its draw. 0 if nothing."""


class GpuDriver(Protocol):
    def clocked(self) -> Sequence[ClockedGpu]:
        """Start the driver."""

    def close(self) -> None: ...


class LockNote(Struct, frozen=True):
    """Written before any lock, so that another process can go on from it, or undo it."""

    share: float
    free_mhz: int
    """The clock of which `share` is a share."""
    found: dict[str, ClockSetting]
    took: bool = True
    """False if every GPU has refused every lock, so that a refused release is no failure."""


class ClockLocks:
    def __init__(self, driver: GpuDriver, count: int, note: Path, clock: TimeSource) -> None:
        """`note` is a file in memory: like the locks, it lasts until the server boots."""
        self._driver, self._count, self._path, self._clock = driver, count, note, clock
        self._calls = DriverCalls()
        self._opened: Sequence[ClockedGpu] | None = None
        self._unwritten: LockNote | None = None
        self._seen: deque[tuple[float, int]] = deque(maxlen=64)
        """When the GPUs were seen busy with no lock, and at what clock."""
        self._changed_at = self._locked_mhz = 0.0

    def noted(self) -> LockNote | None:
        with suppress(OSError, msgspec.DecodeError):
            return self._unwritten or msgspec.json.decode(self._path.read_bytes(), type=LockNote)
        return None

    def set_share(self, share: float) -> None:
        """At 1 it undoes our locks, and touches nothing if there are none."""
        note = self.noted()
        if share < 1:
            self._lock(share, note)
        elif note is not None:
            self._unlock(note)

    def look(self) -> None:
        """Note the clock in use, and raise `DeviceError` if a lock could not lower the draw."""
        gpus = self._gpus()
        if self.noted() is None:
            self._see_free_clock(gpus)
        _raise_first(self._on_each(gpus, _check) + self._miscount(gpus))

    def probe(self) -> None:
        """Lock a little for a moment, since only that shows that it is allowed."""
        self.look()
        if self.noted() is None:
            try:
                self.set_share(PROBE_SHARE)
            finally:
                if (note := self.noted()) and note.share == PROBE_SHARE:  # Else it is an agent's.
                    self._unlock(note)

    def _lock(self, share: float, note: LockNote | None) -> None:
        gpus = self._gpus()
        found = dict(note.found) if note else {}
        failures = self._on_each(
            [gpu for gpu in gpus if gpu.name not in found],
            lambda gpu: found.update({gpu.name: gpu.clock_setting()}),
        )
        # If another process has locked meanwhile, what was read here may be its lock.
        note = self.noted() or note
        found = found | (note.found if note else {})
        if not found:
            _raise_first(failures or self._miscount(gpus))
        top_mhz = min(setting.highest_mhz for setting in found.values())
        free_mhz = min(self._free_mhz(gpus, share, note) or top_mhz, top_mhz)
        self._note(LockNote(share, free_mhz, found))
        locked_mhz = []

        def lock(gpu: ClockedGpu) -> None:
            steps = gpu.lockable_mhz(found[gpu.name])
            locked_mhz.append(mhz := steps[max(0, bisect_right(steps, share * free_mhz) - 1)])
            gpu.lock(mhz)

        known = [gpu for gpu in gpus if gpu.name in found]
        refusals = self._on_each(known, lock)
        if len(refusals) == len(known) and not (note and note.took) and not self._calls.under_way:
            self._note(LockNote(share, free_mhz, found, took=False))
        failures += refusals
        if min(locked_mhz, default=0) > self._locked_mhz:
            self._changed_at = self._clock.monotonic()
        self._locked_mhz = min(locked_mhz, default=0)
        _raise_first(failures + self._miscount(gpus))

    def _unlock(self, note: LockNote) -> None:
        self._note(replace(note, share=1.0))
        gpus = [gpu for gpu in self._gpus() if gpu.name in note.found]
        failures = self._on_each(gpus, lambda gpu: gpu.unlock(note.found[gpu.name]))
        if note.took:
            _raise_first(failures)
        self._changed_at, self._locked_mhz = self._clock.monotonic(), 0
        self._seen.append((self._changed_at, note.free_mhz))
        self._unwritten = None
        with suppress(OSError):
            self._path.unlink()

    def _free_mhz(
        self, gpus: Sequence[ClockedGpu], share: float, note: LockNote | None
    ) -> int | None:
        """The clock at which the job would run with no lock. None if no job has been seen."""
        if note is None:
            self._see_free_clock(gpus)
            since = self._clock.monotonic() - MEMORY_S
            return min((mhz for at, mhz in self._seen if at >= since), default=None)
        if share < note.share:  # A lock above what the power limit allows would do nothing.
            busy_mhz = self._busy_mhz(gpus)
            if busy_mhz and busy_mhz < HELD_SHARE * note.share * note.free_mhz:
                return busy_mhz
        return note.free_mhz

    def _see_free_clock(self, gpus: Sequence[ClockedGpu]) -> None:
        if busy_mhz := self._busy_mhz(gpus):
            self._seen.append((self._clock.monotonic(), busy_mhz))

    def _busy_mhz(self, gpus: Sequence[ClockedGpu]) -> int | None:
        """The slowest busy GPU's, since a job runs at that one's speed."""
        if self._clock.monotonic() < self._changed_at + SETTLE_S:
            return None
        clocks: list[int | None] = []
        # Under another name, so that a slow reading does not keep the lock from its GPU.
        self._on_each(gpus, lambda gpu: clocks.append(gpu.busy_mhz()), READ_WAIT_S, "'s clock")
        return min(filter(None, clocks), default=None)

    def _note(self, note: LockNote) -> None:
        """A lock goes ahead without its note, which only this process can then undo."""
        draft = self._path.with_name(f"{self._path.name}.{os.getpid()}")
        self._unwritten = note
        with suppress(OSError):
            draft.parent.mkdir(parents=True, exist_ok=True)
            draft.write_bytes(msgspec.json.encode(note))
            draft.replace(self._path)
            self._unwritten = None

    def _gpus(self) -> Sequence[ClockedGpu]:
        if self._opened is None:
            self._opened = self._calls.call("the driver", self._driver.clocked)
        return self._opened

    def forget_driver(self) -> None:
        """After a failure: it may have been loaded anew. It is kept while a call is still in it."""
        if not self._calls.under_way:
            self._opened = None
            self._driver.close()

    def _on_each(
        self,
        gpus: Sequence[ClockedGpu],
        action: Callable[[ClockedGpu], None],
        wait_s: float = HUNG_S,
        part: str = "",
    ) -> list[DeviceError]:
        steps = (partial(self._calls.call, gpu.name + part, action, gpu) for gpu in gpus)
        return side_by_side(steps, wait_s)

    def _miscount(self, gpus: Sequence[ClockedGpu]) -> list[DeviceError]:
        if len(gpus) >= self._count:
            return []
        return [DeviceError(f"the driver shows {len(gpus)} of the server's {self._count} GPUs")]


def _check(gpu: ClockedGpu) -> None:
    if not gpu.lockable_mhz(gpu.clock_setting()):
        raise DeviceError(f"{gpu.name} has no clock that can be locked")
    if floor_w := gpu.power_floor_w():
        raise DeviceError(f"{gpu.name} has a power floor of {floor_w:.0f} W, at any clock")


def _raise_first(failures: Sequence[DeviceError]) -> None:
    if failures:
        raise failures[0]
