"""One store's share of a drill's storage bandwidth. Production has no such limit."""

import os
import threading
import time
from collections.abc import Callable

from wattlease.shards.pack import HEADER
from wattlease.system import clock

WRITE_SHARE = 0.5
"""Of a shard's size: the cost of one copy, new or a replacement."""
READ_SHARE = 1.0


class Bandwidth:
    """Serves transfers one at a time. Only the files' content counts, not the packing."""

    def __init__(self, gb_per_s: float, byte_scale: float) -> None:
        self.byte_scale = byte_scale
        self._bytes_per_s = gb_per_s * 1e9 * byte_scale
        self._turn = threading.Lock()
        self._free_at = 0.0

    def charge(self, file: int, share: float, wanted: Callable[[], bool]) -> None:
        """Wait as long as the packed shard in `file` takes, unless its client leaves first."""
        asked_at = clock.now()
        header = os.pread(file, HEADER.size, 0).ljust(HEADER.size, b"\0")
        payload = min(HEADER.unpack(header)[1], os.fstat(file).st_size)
        with self._turn:
            if not wanted():
                raise ConnectionError("the client left")
            # Counting from when the last one was due keeps late wake-ups from adding up.
            self._free_at = max(self._free_at, asked_at) + payload * share / self._bytes_per_s
            if (wait_s := self._free_at - clock.now()) > 0:
                time.sleep(wait_s)
