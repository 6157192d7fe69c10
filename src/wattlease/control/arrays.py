"""Names for the array types that the leader works in: one element a server, job or hall."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.floating[Any]]
Ints = NDArray[np.integer[Any]]
Mask = NDArray[np.bool_]

NEVER = float("inf")
LONG_AGO = -1e9


def sum_by(group: Ints, values: Floats | Mask, groups: int) -> Floats:
    return np.bincount(group, values, groups).astype(np.float64, copy=False)


def enough(amounts: Floats, needed: float) -> int:
    """How many of `amounts`, from the front, it takes to reach `needed`."""
    return int(np.searchsorted(np.cumsum(amounts), needed)) + 1 if needed > 0 else 0


def fitting(amounts: Floats, room: float) -> int:
    """How many of `amounts`, from the front, fit in `room`."""
    return int(np.searchsorted(np.cumsum(amounts), max(room, 0.0), side="right"))


def largest(values: Floats, count: int) -> Floats:
    """The `count` largest of those values that are positive, in no order."""
    positive = values[values > 0]
    surplus = len(positive) - max(count, 0)
    return np.sort(positive)[surplus:] if surplus > 0 else positive


def only_largest(values: Floats, count: int) -> Floats:
    """The same values, with all but the `count` largest made 0."""
    kept = np.zeros_like(values)
    if count > 0:
        at = np.argpartition(values, -min(count, len(values)))[-count:]
        kept[at] = values[at]
    return kept


def largest_sum(values: Floats, count: int) -> float:
    return float(largest(values, count).sum(dtype=np.float64))
