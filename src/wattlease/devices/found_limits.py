"""The limits that a server had before its first cap, kept for `wattlease release`."""

import os
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from wattlease.devices.control import Control, Limits
from wattlease.model.ports import DeviceError
from wattlease.system.files import sync_folder, write_private
from wattlease.system.sidetrack import Sidetrack

DISK_S = 0.5
"""The longest that the first cap waits for the state disk, at each of its two steps."""


class FoundLimits:
    """The agent and the guard share these files. Whichever caps first has recorded the limits."""

    def __init__(self, state: Path) -> None:
        self._record = state / "limits.json"
        self._untouched = state / "limits-untouched"

    def mark_untouched(self) -> None:
        """The hardware's limits are not ours, so the next cap must record them."""
        write_private(self._untouched, b"")

    def forget(self) -> None:
        self.mark_untouched()
        self._record.unlink(missing_ok=True)

    @property
    def untouched(self) -> bool:
        return self._untouched.exists() and not self._record.exists()

    def record(self, limits: Limits | None) -> None:
        """Call it before a cap. If this fails they stay unknown: later ones might be our own."""
        draft = self._record.with_name(f"limits.{os.getpid()}")
        with suppress(OSError):
            if limits is not None:
                write_private(draft, msgspec.json.encode(limits))
                if self._untouched.exists():
                    os.link(
                        draft, self._record
                    )  # Unlike a rename, it fails if the other was first.
        with suppress(OSError):
            draft.unlink(missing_ok=True)
            self._untouched.unlink(missing_ok=True)
            sync_folder(self._record.parent)

    def read(self) -> Limits | None:
        try:
            return msgspec.json.decode(self._record.read_bytes(), type=dict[str, Any])
        except (FileNotFoundError, msgspec.DecodeError):
            return None


class RecordingControl:
    """A control that records the limits before its first cap, unless the disk would delay that."""

    def __init__(self, control: Control, found: FoundLimits) -> None:
        self._control, self._found = control, found
        self.record_again()

    def record_again(self) -> None:
        """The limits are their owner's, so the next cap is a first one."""
        self._disk: Sidetrack | None = Sidetrack("recording the limits")

    def __getattr__(self, name: str) -> Any:
        return getattr(self._control, name)

    def set_cap(self, cap_w: float) -> None:
        if disk := self._disk:
            self._disk = None
            untouched: list[bool] = []
            disk.start(lambda: untouched.append(self._found.untouched), DISK_S)
            if untouched != [False]:  # If the disk has not said, it is told that they are ours now.
                record = partial(self._found.record, self._limits() if untouched else None)
                Sidetrack("recording the limits").start(record, DISK_S)
        self._control.set_cap(cap_w)

    def _limits(self) -> Limits | None:
        with suppress(DeviceError):
            return self._control.limits()
        return None
