"""The share that the throttle was last asked for, which every process on the server can read."""

import os
import threading
from contextlib import suppress
from pathlib import Path

from wattlease.runner import procfs


class ShareFile:
    """It is in memory, and holds the share and the boot id. A job's library reads the first."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._boot = procfs.boot_id()

    def read(self) -> float | None:
        """None if nobody has asked in this boot, or if the file is lost."""
        with suppress(OSError, ValueError):
            share, boot = self.path.read_text("ascii").split()
            return float(share) if boot == self._boot else None
        return None

    def write(self, share: float) -> None:
        """The agent and the guard may both be writing, so each thread has a draft of its own."""
        draft = self.path.with_name(f"{self.path.name}.{threading.get_native_id()}")
        with draft.open("w", encoding="ascii") as file:
            os.fchmod(file.fileno(), 0o644)
            file.write(f"{share!r} {self._boot}")
        draft.replace(self.path)
