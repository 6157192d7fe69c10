"""Remembering what was worked out from arrays, by their contents.

A round asks what slices draw under the same caps thirty times, from parts that know nothing of
each other. To compare an array takes a tenth of the time that working that out does.
"""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

from numpy.typing import NDArray

Answer = TypeVar("Answer")

MOST_KEPT = 6
"""Each holds copies of its arrays, and a search for orders tries many that never come again."""


class Recall(Generic[Answer]):
    """For one function whose other inputs never change. Answers are shared, so change none."""

    def __init__(self) -> None:
        self._kept: list[tuple[list[object], Answer]] = []

    def __call__(self, work: Callable[..., Answer], *arrays: NDArray[Any]) -> Answer:
        key: list[object] = [each.tobytes() for each in arrays]
        at = next((at for at, (known, _) in enumerate(self._kept) if known == key), None)
        newest = (key, work(*arrays)) if at is None else self._kept.pop(at)
        self._kept = [newest, *self._kept[: MOST_KEPT - 1]]
        return newest[1]
