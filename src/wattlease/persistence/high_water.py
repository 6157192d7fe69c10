"""A note of how far the log has been synced, kept outside SQLite's own files.

SQLite takes damage in its journal for a write that a crash cut short, and drops all that follows.
What is left is an older, sound log, so only such a note can show that anything is missing.
"""

import os
import struct
from pathlib import Path
from zlib import crc32

_NOTE = struct.Struct("<QQ")


def _path(log: Path) -> Path:
    return log.with_name(f"{log.name}-synced")


def _packed(identity: int, row: int) -> bytes:
    body = _NOTE.pack(identity, row)
    return body + crc32(body).to_bytes(4)


def read(log: Path) -> dict[int, int]:
    """By the log's identity, its last row that is known to be synced. A torn note says nothing."""
    try:
        note = _path(log).read_bytes()
        identity, row = _NOTE.unpack_from(note)
    except (FileNotFoundError, struct.error):
        return {}
    return {identity: row} if note == _packed(identity, row) else {}


class HighWater:
    """Synced after each row and before that is acknowledged, so it covers all that was promised.

    It is never ahead of the log, so a write that a crash cut short raises no false alarm.
    """

    def __init__(self, log: Path, identity: int) -> None:
        self._path, self._identity = _path(log), identity
        # A separate call to sync would wait once more for the interpreter's lock.
        self._file = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)

    def note(self, row: int) -> None:
        os.pwrite(self._file, _packed(self._identity, row), 0)

    def close(self, folded: bool) -> None:
        """Once the journal is `folded` into the main file, the note has no more to guard."""
        os.close(self._file)
        if folded:
            self._path.unlink(missing_ok=True)
