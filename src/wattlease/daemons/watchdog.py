"""The one lease time that an agent shares with its guard."""

import math
import os
import struct
from pathlib import Path

_RECORD = struct.Struct("<B36sdd")
_VERSION = 1


class FileWatchdog:
    """A record in a small file, best on tmpfs, where writing it never waits for a disk.

    Anything but a whole record of this boot reads as 0, which makes the guard cap: lease time
    starts again at each boot, so an older boot's time would look like a very long lease.
    """

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes()[:36]
        self._fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)

    def write(self, attended_until: float) -> None:
        os.pwrite(self._fd, _RECORD.pack(_VERSION, self._boot_id, *[attended_until] * 2), 0)

    def read(self) -> float:
        # A read can overlap a write. The time is there twice, to show that, and then the next
        # read finds the write finished.
        for _ in range(3):
            record = os.pread(self._fd, _RECORD.size, 0)
            if len(record) < _RECORD.size:
                break
            version, boot_id, first, second = _RECORD.unpack(record)
            if (version, boot_id, first) == (_VERSION, self._boot_id, second):
                return float(first) if math.isfinite(first) else 0.0
        return 0.0

    def close(self) -> None:
        os.close(self._fd)
