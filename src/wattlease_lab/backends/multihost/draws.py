"""Which servers drew more than their safe caps, kept for the lease promise.

Only the merged record tells which servers were out of reach, so it is checked afterwards. Few
servers change from one look to the next, so each look is stored as its difference from the last.
"""

import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from wattlease_lab.faults.leaseless import LeaseMonitor
from wattlease_lab.plant.plant import Plant

_HEAD = struct.Struct("<dI")
_ROWS = 3
_WORD = "<u4"


class DrawsFile:
    def __init__(self, path: Path, servers: slice) -> None:
        self._path, self._servers = path, servers
        self._last = np.zeros((_ROWS, 1), _WORD)

    def append(self, t_s: float, plant: Plant, watch: LeaseMonitor) -> None:
        excess = watch.excess(plant.capped_draws(), plant.speed_caps_w())
        whole = excess, plant.stuck(), plant.ignored_caps()
        rows = np.array([row[self._servers] for row in whole], _WORD)
        packed, self._last = zlib.compress((rows ^ self._last).tobytes(), 1), rows
        with self._path.open("ab") as file:
            file.write(_HEAD.pack(t_s, len(packed)) + packed)


def read(path: Path) -> Iterator[tuple[float, NDArray[np.uint32]]]:
    """Each look's time, and rows of excesses, of which servers are stuck and of ignored caps."""
    rows = np.zeros((_ROWS, 1), _WORD)
    with path.open("rb") as file:
        while head := file.read(_HEAD.size):
            t_s, size = _HEAD.unpack(head)
            rows = rows ^ np.frombuffer(zlib.decompress(file.read(size)), _WORD).reshape(_ROWS, -1)
            yield t_s, rows
