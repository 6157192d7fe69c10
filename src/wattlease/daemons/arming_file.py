"""The one thing that a relay keeps on disk: its last arming, for a restart with no leader."""

import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from wattlease.model.triggers import Arming, KeptArming
from wattlease.system import clock
from wattlease.system.files import write_private
from wattlease.system.sidetrack import Sidetrack

FILE_NAME = "arming"


class ArmingFile:
    """Its stamp is by the calendar, since the lease clock starts again when the machine does."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / FILE_NAME
        self._writer = Sidetrack(f"writing {self._path}")
        self.last: Arming | None = None
        """The last that it has written."""

    def read(self) -> KeptArming | None:
        """None if it is missing or damaged. The relay then waits for a leader to arm it."""
        with suppress(OSError, msgspec.DecodeError):
            kept = msgspec.msgpack.decode(self._path.read_bytes(), type=KeptArming)
            return _shifted(kept, clock.now() - time.time())
        return None

    def write(self, kept: KeptArming) -> None:
        """It never waits, and does nothing while an earlier write goes on."""
        self._writer.start(partial(self._write, kept))

    def _write(self, kept: KeptArming) -> None:
        write_private(self._path, msgspec.msgpack.encode(_shifted(kept, time.time() - clock.now())))
        self.last = kept.arming


def _shifted(kept: KeptArming, by_s: float) -> KeptArming:
    return replace(kept, arming=replace(kept.arming, stamp=kept.arming.stamp + by_s))
