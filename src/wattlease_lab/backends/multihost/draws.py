"""Each server's true draw before its fans' lag, kept for the lease promise.

Only the merged record tells which servers were out of reach, so it is checked afterwards.
"""

import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from wattlease_lab.plant.plant import Plant

_HEAD = struct.Struct("<dI")
_ROWS = 3


def append(path: Path, t_s: float, plant: Plant, servers: slice) -> None:
    rows = plant.capped_draws()[servers], plant.stuck()[servers], plant.ignored_caps()[servers]
    packed = zlib.compress(np.array(rows, "<f4").tobytes(), 1)
    with path.open("ab") as file:
        file.write(_HEAD.pack(t_s, len(packed)) + packed)


def read(path: Path) -> Iterator[tuple[float, NDArray[np.float32]]]:
    """Each look's time, and rows of draws, of which servers are stuck and of ignored caps."""
    with path.open("rb") as file:
        while head := file.read(_HEAD.size):
            t_s, size = _HEAD.unpack(head)
            yield t_s, np.frombuffer(zlib.decompress(file.read(size)), "<f4").reshape(_ROWS, -1)
