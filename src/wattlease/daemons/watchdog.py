"""The one lease time that an agent shares with its guard."""

import math
import os
import struct
from pathlib import Path

_RECORD = struct.Struct("<B36sdd")
_VERSION = 1
_NOTE = struct.Struct("<ddd")
"""After the record: a cap, its slope, and the record's time again. An agent of an earlier release
writes only the record, and so voids the note."""
_LIMIT, _LIMIT_AT = struct.Struct("<Qd"), _RECORD.size + _NOTE.size
"""After the note: an instance's token, and what is left of its time limit."""
_FALLS, _FALLS_AT = struct.Struct("<36sdd"), _LIMIT_AT + _LIMIT.size
"""After that: a boot, and the times of the booked falls in it."""


class FileWatchdog:
    """A record in a small file, best on tmpfs, where writing it never waits for a disk.

    Anything but a whole record of this boot reads as 0, which makes the guard cap: lease time
    starts again at each boot, so an older boot's time would look like a very long lease.
    """

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes()[:36]
        self._fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        self._noted = self.noted_cap()

    def write(self, attended_until: float) -> None:
        record = _RECORD.pack(_VERSION, self._boot_id, *[attended_until] * 2)
        note = _NOTE.pack(*self._noted, attended_until) if self._noted[0] else b""
        os.pwrite(self._fd, record + note, 0)

    def note_cap(self, cap_w: float, slope_s: float) -> None:
        self._noted = cap_w, slope_s
        os.pwrite(self._fd, _NOTE.pack(cap_w, slope_s, self.read()), _RECORD.size)

    def noted_cap(self) -> tuple[float, float]:
        if len(note := os.pread(self._fd, _NOTE.size, _RECORD.size)) < _NOTE.size:
            return 0.0, 0.0
        cap_w, slope_s, attended_until = _NOTE.unpack(note)
        whole = 0 < attended_until == self.read() and 0 < cap_w < math.inf
        return (cap_w, slope_s) if whole else (0.0, 0.0)

    def note_falls(self, cap_at: float, floor_at: float) -> None:
        os.pwrite(self._fd, _FALLS.pack(self._boot_id, cap_at, floor_at), _FALLS_AT)

    def noted_falls(self) -> tuple[float, float]:
        note = os.pread(self._fd, _FALLS.size, _FALLS_AT).ljust(_FALLS.size)
        boot_id, cap_at, floor_at = _FALLS.unpack(note)
        return (cap_at, floor_at) if boot_id == self._boot_id else (math.inf, math.inf)

    def note_limit(self, token: int, left_s: float) -> None:
        os.pwrite(self._fd, _LIMIT.pack(token, left_s), _LIMIT_AT)

    def noted_limit(self) -> tuple[int, float]:
        note = os.pread(self._fd, _LIMIT.size, _LIMIT_AT)
        return _LIMIT.unpack(note) if len(note) == _LIMIT.size else (0, 0.0)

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
