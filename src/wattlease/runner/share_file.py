"""The share that the throttle was last asked for, which every process on the server can read.

A dip ends by itself here, by the clock, so it ends with both daemons dead. No slicer writes the
file, since its write could land on a daemon's newer one.
"""

import os
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from wattlease.model.lever import DIP_HOLD_S, DIP_RETURN_S
from wattlease.runner import procfs
from wattlease.system import clock

OVERDUE_S = DIP_HOLD_S + DIP_RETURN_S
"""An agent has ended a dip by then. One that only begins its return then, at the usual pace, still
leaves the job a fifth of any 20 s."""


class Dip(NamedTuple):
    began: float
    deepest: float
    least: float

    def share_at(self, now: float) -> float:
        """The least that the job gets then, whatever has become of the daemons."""
        to_come = 1 - (now - self.began - OVERDUE_S) / DIP_RETURN_S
        if to_come >= 1:
            return self.deepest
        return self.least - max(to_come, 0.0) * (self.least - self.deepest)


class ShareFile:
    """It is in memory, and holds the share, the boot id and any dip. A job reads the first."""

    def __init__(self, path: Path, now: Callable[[], float] = clock.now) -> None:
        self.path, self._now = path, now
        self._boot = procfs.boot_id()

    def read(self) -> float | None:
        """None if nobody has asked in this boot, or if the file is lost."""
        share, dip = self._written()
        return max(share, dip.share_at(self._now())) if share and dip else share

    def write(self, share: float, least: float = 0.0) -> None:
        """A share under `least` is a dip, which returns to that.

        The agent and the guard may both be writing, so each thread has a draft of its own.
        """
        _, dip = before = self._written()
        if share >= least:
            dip = None
        elif dip is None or share < dip.deepest or dip.least != least:
            dip = Dip(self._now(), share, least)
        if (share, dip) == before:
            return
        draft = self.path.with_name(f"{self.path.name}.{threading.get_native_id()}")
        with draft.open("w", encoding="ascii") as file:
            os.fchmod(file.fileno(), 0o644)
            file.write(" ".join(map(str, (share, self._boot, *(dip or ())))))
        draft.replace(self.path)

    def _written(self) -> tuple[float | None, Dip | None]:
        with suppress(OSError, ValueError, TypeError):
            share, boot, *dip = self.path.read_text("ascii").split()
            if boot == self._boot:
                return float(share), Dip(*map(float, dip)) if dip else None
        return None, None
